// steady HOST RATE: replaces rules 1 to 1,000 in turn. For each line of input it prints, of the changes since
// the last: how many took effect, how many did not, and a sample's milliseconds from being due until in
// force, at p50, p99 and worst. Changes wait for room, so that a busy machine refuses none, unless STRICT is
// set.
#include <algorithm>
#include <gracetree/classifier/cluster.hpp>
#include <iostream>
#include <mutex>
#include <thread>

using namespace gracetree;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** words) {
  std::mutex mutex;
  std::uint64_t applied = 0;
  std::uint64_t failed = 0;
  std::vector<double> times;

  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const cluster::ClientOptions patient{.timeout = 60s, .max_in_flight = 1 << 20, .wait_for_room = true};
  classifier::RuleClient rules(config, config.index_of(words[1]),
                               std::getenv("STRICT") != nullptr ? cluster::ClientOptions{} : patient);
  const auto submit = [&](std::uint32_t count, Clock::time_point due) {
    const classifier::RuleEdit edit{.number = count % 1000 + 1, .action = count};
    rules.submit({&edit, 1}, [&, count, due](const classifier::ChangeReceipt& receipt) {
      if (receipt && count % 50 == 0) {
        rules.cluster().when_in_force(receipt.position, [&, due](cluster::Receipt) {
          const std::lock_guard lock(mutex);
          times.push_back(std::chrono::duration<double, std::milli>(Clock::now() - due).count());
        });
      }
      const std::lock_guard lock(mutex);
      ++(receipt ? applied : failed);
      if (!receipt && failed == 1) std::cerr << receipt.reason << std::endl;
    });
  };
  std::thread([&, gap = 1'000'000'000ns / std::stoi(words[2])] {
    std::uint32_t count = 0;
    for (auto due = Clock::now();; std::this_thread::sleep_for(1ms)) {
      for (; due < Clock::now(); due += gap) submit(count++, due);
    }
  }).detach();

  for (std::string line; std::getline(std::cin, line);) {
    const std::lock_guard lock(mutex);
    times.push_back(0);
    std::ranges::sort(times);
    std::cout << std::exchange(applied, 0) << ' ' << std::exchange(failed, 0) << ' '
              << times[times.size() / 2] << ' ' << times[times.size() * 99 / 100] << ' ' << times.back()
              << std::endl;
    times.clear();
  }
  std::_Exit(0);
}
