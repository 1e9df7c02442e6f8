// Opens host0's domain with pins, and prints any error.
#include <gracetree/gracetree.hpp>
#include <iostream>

int main() try {
  gracetree::Options options;
  options.allow_pins = true;
  gracetree::Domain::open("host0-data", options);
} catch (const gracetree::Error& error) {
  std::cout << error.what() << '\n';
}
