// app agent MEMBER     A replica that takes 4 µs for each step of a record, asleep, so that it needs no core.
//                      A third word sets another number of µs.
// app write HOST RATE  Offers that many records a second for 6 s, and prints how many verdicts came, how many
//                      of them were refusals, how many took over 1 s, and the longest in seconds.
#include <gracetree/cluster.hpp>
#include <iostream>
#include <thread>

using namespace gracetree;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::uint32_t kSteps = 100;

struct Slow final : cluster::Replica {
  std::chrono::microseconds step = 4us;
  void begin_batch(std::span<const cluster::Record> records) override {
    std::this_thread::sleep_for(step * kSteps * records.size());
  }
  void apply(const cluster::Record&) override {}
  void release(cluster::Position) override {}
  void snapshot(std::ostream&) override {}
  void restore(std::istream&) override {}
};

int main(int count, char** words) {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const auto member = config.index_of(words[2]);
  if (words[1] == std::string("agent")) {
    auto domain = config.open_domain(member);
    Slow replica;
    if (count > 3) replica.step = std::stoi(words[3]) * 1us;
    cluster::Agent(config, member, domain, replica).run();
    return 0;
  }
  const int rate = std::stoi(words[3]);
  std::atomic<int> verdicts = 0, refused = 0, late = 0;
  std::atomic<Clock::duration> longest{};
  cluster::Client client(config, member);
  const auto began = Clock::now();
  for (int sent = 0; sent < 6 * rate; ++sent) {
    std::this_thread::sleep_until(began + sent * 1'000'000us / rate);
    client.submit({.update = "change", .steps = kSteps}, [&, since = Clock::now()](cluster::Receipt receipt) {
      const auto took = Clock::now() - since;
      if (took > longest.load()) longest = took;
      late += took > 1s;
      refused += !receipt;
      ++verdicts;
    });
  }
  while (verdicts < 6 * rate) std::this_thread::sleep_for(10ms);
  std::cout << verdicts << ' ' << refused << ' ' << late << ' '
            << std::chrono::duration<double>(longest.load()).count() << '\n';
}
