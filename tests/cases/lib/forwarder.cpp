// forwarder DOMAIN: enters a section and looks one packet up. For each line of input it prints the action of
// the rule that it still holds.
#include <gracetree/classifier.hpp>
#include <iostream>

using namespace gracetree;
using namespace gracetree::classifier;

int main(int, char** words) try {
  const Domain domain = Domain::open(words[1], {.create = false});
  const std::optional<Table> table = Table::open(domain);
  Processor self(domain, "forwarder");
  if (!table || self.try_busy(std::chrono::seconds(1)) != Status::ok)
    throw std::runtime_error("not admitted");
  const Packet packets[] = {parse_packet("10.1.2.3 192.0.2.1 5000 80 6")};
  const Rule* rules[1] = {};
  table->lookup(packets, rules);
  std::string line;
  do std::cout << "action " << (rules[0] != nullptr ? rules[0]->action : 0) << std::endl;
  while (std::getline(std::cin, line));
  self.idle();
} catch (const std::exception& error) {
  std::cout << "refused: " << error.what() << std::endl;
}
