// Has the domain of that name open until its input ends.
#include <gracetree/domain.hpp>
#include <iostream>

int main(int, char** argv) {
  const auto domain = gracetree::Domain::open(argv[1], {.housekeeping = false});
  std::cout << "open" << std::endl;
  std::cin.get();
}
