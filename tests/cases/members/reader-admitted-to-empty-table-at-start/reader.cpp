// A forwarder that starts with its machine. It never creates the domain: it waits until the agent has made
// the domain and the table, then for admission, and then looks one packet up for a second. Exits with 1 if a
// lookup missed the rule, 0 if none did, and 3 if it was not admitted within the time given.
#include <gracetree/classifier.hpp>
#include <iostream>
#include <thread>

using namespace gracetree;
using namespace gracetree::classifier;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** words) {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const auto deadline = Clock::now() + std::chrono::seconds(std::stoi(words[1]));
  std::optional<Table> table;
  for (; !table; std::this_thread::sleep_for(1ms)) {
    if (Clock::now() > deadline) return 3;
    try {
      table = Table::open(Domain::open(config.members.back().domain, {.create = false}));
    } catch (const std::exception&) {
    }
  }
  Processor self(table->domain(), "forwarder");
  if (self.try_busy(deadline - Clock::now()) != Status::ok) return 3;
  std::uint64_t all = 0, missed = 0;
  for (const auto end = Clock::now() + 1s; Clock::now() < end; self.quiescent(), ++all)
    missed += table->lookup(parse_packet("192.0.2.66 10.0.0.1 1 80 6")) == nullptr;
  std::cout << missed << " of " << all << " lookups found no rule; the table is at revision "
            << table->revision() << '\n';
  return missed != 0;
}
