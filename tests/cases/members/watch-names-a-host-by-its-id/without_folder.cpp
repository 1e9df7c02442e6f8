// Prints the author of each change that a host remembers, with no way to its agent.
#include <gracetree/classifier/watch.hpp>
#include <iostream>

int main(int, char** words) {
  auto config = gracetree::cluster::Config::load(words[1]);
  config.state_directory = "absent";
  gracetree::classifier::RuleWatch watch(config, config.index_of(words[2]), 0);
  while (const auto change = watch.next({})) std::cout << change->author << '\n';
}
