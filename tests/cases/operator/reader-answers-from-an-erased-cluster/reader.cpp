// For each line of input, prints the action for one packet, or that the host admits no reader.
#include <gracetree/classifier.hpp>
#include <iostream>

using namespace gracetree;

int main() {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const Domain domain = Domain::open(config.members.at(config.coordinator_count()).domain, {.create = false});
  const classifier::Table table = classifier::Table::open(domain).value();
  Processor self(domain, "forwarder");
  for (std::string line; std::getline(std::cin, line);) {
    if (self.try_busy(std::chrono::seconds(1)) != Status::ok) {
      std::cout << "not admitted" << std::endl;
      continue;
    }
    const classifier::Rule* rule = table.lookup(classifier::Packet{.destination = 0x0a000007});
    std::cout << (rule ? "action " + std::to_string(rule->action) : "no rule") << std::endl;
    if (line == "go idle") self.idle();
  }
}
