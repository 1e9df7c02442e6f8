// app agent MEMBER: handler 1 throws at once, as when its destination refuses connections. Handler 2 works.
// app fill KIND: submits 130,000 records that name the handler, which is within the cap. Then, for up to 12
// s, it makes ten plain changes a second. It prints how many of the first were accepted, and the slowest
// verdict of the others in ms.
#include <atomic>
#include <gracetree/cluster.hpp>
#include <gracetree/gracetree.hpp>
#include <iostream>
#include <thread>

using namespace gracetree;
using namespace std::chrono_literals;

struct Nothing final : cluster::Replica {
  void apply(const cluster::Record&) override {}
  void release(cluster::Position) override {}
  void snapshot(std::ostream& out) override { out << 0; }
  void restore(std::istream&) override {}
};

int main(int, char** words) {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  if (std::string(words[1]) == "fill") {
    std::atomic<int> open = 0, accepted = 0;
    cluster::Client client(config, config.index_of("host0"));
    for (int sent = 0; sent < 130'000; ++sent) {
      if (sent % 50 == 0) std::this_thread::sleep_for(1ms);  // 50,000 a second at most
      ++open;
      client.submit({"change", 0, cluster::HandlerKind(std::stoi(words[2]))}, [&](cluster::Receipt receipt) {
        accepted += bool(receipt);
        --open;
      });
    }
    while (open > 0) std::this_thread::sleep_for(1ms);
    using Clock = std::chrono::steady_clock;
    Clock::duration slowest{};
    for (const auto end = Clock::now() + 12s; Clock::now() < end && slowest <= 1s;
         std::this_thread::sleep_for(100ms)) {
      const auto began = Clock::now();
      client.submit({"change"});
      slowest = std::max(slowest, Clock::now() - began);
    }
    std::cout << accepted << ' ' << slowest / 1ms << '\n';
    return 0;
  }
  const auto member = config.index_of(words[2]);
  auto domain = config.open_domain(member);
  Nothing replica;
  cluster::AgentOptions options;
  options.handlers[cluster::HandlerKind{1}] = [](auto, auto) {
    throw std::runtime_error("connection refused");
  };
  options.handlers[cluster::HandlerKind{2}] = [](auto, auto) {};
  cluster::Agent(config, member, domain, replica, options).run();
}
