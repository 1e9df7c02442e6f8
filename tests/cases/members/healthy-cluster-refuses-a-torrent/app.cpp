// app agent MEMBER     A replica that does nothing.
// app write HOST RATE  Offers that many records of 4 kB a second for 8 s, and prints how many got kBusy and
//                      how many kStoreFull.
#include <gracetree/cluster.hpp>
#include <iostream>
#include <thread>

using namespace gracetree;
using namespace std::chrono_literals;

struct Idle final : cluster::Replica {
  void apply(const cluster::Record&) override {}
  void release(cluster::Position) override {}
  void snapshot(std::ostream&) override {}
  void restore(std::istream&) override {}
};

int main(int, char** words) {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const auto member = config.index_of(words[2]);
  if (words[1] == std::string("agent")) {
    auto domain = config.open_domain(member);
    Idle replica;
    cluster::Agent(config, member, domain, replica).run();
    return 0;
  }
  const int rate = std::stoi(words[3]);
  const std::string update(4000, 'x');
  std::atomic<int> verdicts = 0, busy = 0, full = 0;
  cluster::Client client(config, member);
  const auto began = std::chrono::steady_clock::now();
  for (int sent = 0; sent < 8 * rate; ++sent) {
    std::this_thread::sleep_until(began + sent * 1'000'000us / rate);
    client.submit({.update = update}, [&](cluster::Receipt receipt) {
      busy += receipt.outcome == cluster::Outcome::kBusy;
      full += receipt.outcome == cluster::Outcome::kStoreFull;
      ++verdicts;
    });
  }
  while (verdicts < 8 * rate) std::this_thread::sleep_for(10ms);
  std::cout << busy << ' ' << full << '\n';
}
