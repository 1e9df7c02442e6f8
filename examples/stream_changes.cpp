// Streams replacements to the rule table that `gracetree up` serves, at a steady rate.
//
//   stream_changes RULES RATE SECONDS [HOST]
//
// It gives rules 1 to RULES new versions at random. Each action is seal(number, version), as in the files of
// `gracetree rules generate --actions`, so a reader can check every rule that it gets.
#include <atomic>
#include <gracetree/classifier.hpp>
#include <iostream>
#include <mutex>
#include <random>
#include <thread>

namespace cluster = gracetree::cluster;
using namespace gracetree::classifier;
using namespace std::chrono_literals;

int main(int argc, char** argv) try {
  if (argc < 4) throw std::invalid_argument("usage: stream_changes RULES RATE SECONDS [HOST]");
  const auto rules = static_cast<std::uint32_t>(std::stoul(argv[1]));
  const std::uint64_t rate = std::stoul(argv[2]);
  const std::uint64_t total = rate * std::stoul(argv[3]);

  std::atomic<std::uint64_t> applied = 0;
  std::atomic<std::uint64_t> answered = 0;
  std::once_flag complained;
  const auto count = [&](const ChangeReceipt& receipt) {  // runs on the client's thread
    if (!receipt) std::call_once(complained, [&] { std::cerr << receipt.reason << '\n'; });
    applied += receipt ? 1 : 0;
    ++answered;
  };

  const auto config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient client(config, config.index_of(argc > 4 ? argv[4] : "host0"));

  std::mt19937 random(std::random_device{}());
  std::uniform_int_distribution<std::uint32_t> any_rule(1, std::max(rules, 1U));
  const auto start = std::chrono::steady_clock::now();
  for (std::uint64_t sent = 0; sent < total; std::this_thread::sleep_for(1ms)) {
    const std::uint64_t due = (std::chrono::steady_clock::now() - start) / 1ms * rate / 1000;
    for (; sent < std::min(due, total); ++sent) {
      const std::uint32_t number = any_rule(random);
      const auto version = static_cast<std::uint32_t>(sent % (UINT32_MAX - 1) + 2);
      const RuleEdit edit{.number = number, .action = seal(number, version), .version = version};
      client.submit({&edit, 1}, count);  // returns at once; several edits in the span are one change
    }
  }
  while (answered < total) std::this_thread::sleep_for(1ms);

  // Once this returns, no reader on any host still has a version that was replaced.
  const bool in_force = static_cast<bool>(client.cluster().synchronize());
  std::cout << applied << " of " << total << " replacements applied; revision " << client.table().revision()
            << '\n';
  return in_force && applied == total ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
