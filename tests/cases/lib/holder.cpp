// holder DOMAIN: looks up 10.0.1.1 -> port 80 in one section, which lasts until standard input ends.
// Each line of input prints the action of the rule that it still holds.
#include <gracetree/classifier.hpp>
#include <iostream>

using namespace gracetree;
using namespace gracetree::classifier;

int main(int, char** words) {
  const Domain domain = Domain::open(words[1], {.create = false});
  const auto table = Table::open(domain);
  Processor self(domain, "holder");
  const Guard guard(self);
  const Rule* rule = table->lookup(parse_packet("10.0.1.1 1.1.1.1 5000 80 6"));
  std::string line;
  do std::cout << "holding action " << (rule != nullptr ? rule->action : 0) << std::endl;
  while (std::getline(std::cin, line));
}
