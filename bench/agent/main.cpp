// What each hop of a replacement costs. Runs the shipped agents on this machine, each host on one core,
// streams real edits through the installed client, and prints the waits and each thread's share of a core.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <random>
#include <thread>

#include "classifier/generate/generator.hpp"
#include "gracetree/classifier.hpp"
#include "gracetree/processor.hpp"
#include "machines.hpp"
#include "threads.hpp"

namespace gracetree::bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using cluster::MemberIndex;

struct Options {
  unsigned hosts = 4;
  unsigned fanout = 0;
  unsigned rate = 50'000;
  unsigned seconds = 5;
  unsigned rules = 990'000;
  unsigned seed = 1;
  unsigned first_core = 0;
  unsigned reader_percent = 10;
  std::string fault;
};

/// Takes its share of the host's core in clumps of short sections, as a paced reader does.
void read(const std::stop_token& stop, const std::string& domain, unsigned core, unsigned percent) {
  const OnCore pinned(core);
  Processor processor(Domain::open(domain, {.create = false, .housekeeping = false}), "reader");
  while (!stop.stop_requested()) {
    processor.busy();
    for (const auto end = Clock::now() + 20us * percent; Clock::now() < end;) processor.quiescent();
    if (percent < 100) processor.idle();
    std::this_thread::sleep_for(20us * (100 - percent));
  }
  processor.offline();
}

/// Belongs to the client's thread until every replacement has been answered.
struct Waits {
  std::vector<Clock::duration> applied, in_force;
  std::vector<Clock::time_point> began;  // For each of in_force.
  std::atomic<std::uint64_t> accepted{0}, refused{0}, unknown{0}, sampled{0}, ended{0};
};

void write(classifier::RuleClient& rules, const classifier::Generator& generator, const Options& options,
           Waits& waits) {
  constexpr std::uint64_t kSampleEvery = 16;
  std::mt19937_64 random(options.seed);
  const auto start = Clock::now();
  const std::uint64_t total = std::uint64_t{options.rate} * options.seconds;
  for (std::uint64_t sent = 0; sent < total; std::this_thread::sleep_for(200us)) {
    const auto due = static_cast<std::uint64_t>(std::chrono::duration<double>(Clock::now() - start).count() *
                                                options.rate);
    for (; sent < std::min(due, total); ++sent) {
      const auto index = static_cast<std::uint32_t>(random() % generator.size());
      classifier::RuleEdit edit{.number = classifier::Generator::number(index), .action = sent % 100};
      if (sent % 2 == 0) edit.match = generator.rematch(index, random()).key.match;
      const auto began = sent % kSampleEvery == 0 ? Clock::now() : Clock::time_point{};
      rules.submit({&edit, 1}, [&rules, &waits, began](const classifier::ChangeReceipt& receipt) {
        if (receipt && began != Clock::time_point{}) {
          waits.applied.push_back(Clock::now() - began);
          ++waits.sampled;
          rules.cluster().when_in_force(receipt.position, [&waits, began](cluster::Receipt) {
            waits.in_force.push_back(Clock::now() - began);
            waits.began.push_back(began);
            ++waits.ended;
          });
        }
        ++(receipt                                          ? waits.accepted
           : receipt.effect == classifier::Effect::kRefused ? waits.refused
                                                            : waits.unknown);
      });
    }
  }
  while (waits.accepted + waits.refused + waits.unknown < total || waits.ended < waits.sampled)
    std::this_thread::sleep_for(1ms);
}

std::string describe(std::vector<Clock::duration> times) {
  std::ranges::sort(times);
  const auto at = [&](std::size_t percent) {
    return std::chrono::duration<double, std::milli>(times.at((times.size() - 1) * percent / 100)).count();
  };
  return fmt::format("p50 {:.2f} ms, p99 {:.2f} ms, max {:.1f} ms", at(50), at(99), at(100));
}

/// Returns when the fault is over, as far as an operator can end it.
void inflict(const std::string& fault, Machines& cluster, cluster::Client& client) {
  const auto status = client.status();
  if (fault == "root") return cluster.kill(cluster.config.index_of(status.root.value().name));
  const auto below = std::ranges::find_if(
      status.hosts, [](const auto& host) { return !host.parent.empty() && host.parent != "host0"; });
  if (below == status.hosts.end())
    throw cluster::Error("no host but the writer's relays; ask for more hosts");
  const auto relay = cluster.config.index_of(below->parent);
  if (fault == "pause") ::kill(cluster.pid(relay), SIGSTOP);
  if (fault != "pause") cluster.kill(relay);
  std::this_thread::sleep_for(2s);
  if (fault == "pause") ::kill(cluster.pid(relay), SIGCONT);
  if (fault == "restart") cluster.start(relay);
  if (fault == "fence") client.fence(below->parent);
}

void run_fault(Machines& cluster, classifier::RuleClient& rules, const classifier::Generator& generator,
               const Options& options) {
  Waits waits;
  std::jthread writer([&] { write(rules, generator, options, waits); });
  std::this_thread::sleep_for(1s);
  inflict(options.fault, cluster, rules.cluster());
  const auto over = Clock::now();
  writer.join();
  const auto first = std::ranges::lower_bound(waits.began, over) - waits.began.begin();
  const auto index = static_cast<std::size_t>(first);
  fmt::print("{} refused, {} unknown\nin force: {}\n", waits.refused.load(), waits.unknown.load(),
             describe(waits.in_force));
  fmt::print(
      "new replacements were in force {:.0f} ms after it\n",
      std::chrono::duration<double, std::milli>(waits.began.at(index) + waits.in_force.at(index) - over)
          .count());
}

void run(const Options& options) {
  Machines cluster(options.hosts, options.fanout, options.first_core);
  const auto& members = cluster.config.members;
  const classifier::Generator generator({.seed = options.seed, .rules = options.rules});
  classifier::RuleClient rules(cluster.config, kFirstHost, {.timeout = 60s});
  std::vector<classifier::RuleLine> lines;
  for (std::uint32_t index = 0; index < generator.size(); ++index)
    lines.push_back({.key = generator.key(index)});
  const auto loaded = rules.load(lines, {.rule_bytes = 256});
  if (!loaded || !rules.cluster().wait_in_force(loaded.position, 60s)) throw cluster::Error(loaded.reason);

  std::vector<std::jthread> readers;
  for (unsigned host = 0; host < options.hosts && options.reader_percent > 0; ++host) {
    readers.emplace_back(read, members[kFirstHost + host].domain, options.first_core + host,
                         options.reader_percent);
  }
  Options warm_up = options;
  warm_up.seconds = 2;
  ++warm_up.seed;
  Waits ignored;
  write(rules, generator, warm_up, ignored);

  if (!options.fault.empty()) return run_fault(cluster, rules, generator, options);

  const auto costs = [&] {
    std::vector<ProcessCost> all;
    for (MemberIndex member = 0; member < members.size(); ++member)
      all.push_back(cost_of(cluster.pid(member)));
    all.push_back(cost_of(::getpid()));
    return all;
  };
  Waits waits;
  const auto batches = rules.cluster().node_status().batches;
  const auto before = costs();
  const auto start = Clock::now();
  write(rules, generator, options, waits);
  const double seconds = std::chrono::duration<double>(Clock::now() - start).count();
  const auto after = costs();

  const auto status = rules.cluster().status();
  for (std::size_t i = 0; i < before.size(); ++i) {
    const std::string name = i < members.size() ? members[i].name : "this process";
    const char* role = "";
    if (i >= kFirstHost && i < members.size()) {
      role = std::ranges::count(status.hosts, name, &cluster::HostStatus::parent) > 0 ? "relay " : "leaf ";
    }
    fmt::print("{}{}: {}{}\n", name, i == kFirstHost ? " (writer)" : "", role,
               describe_cost(before[i], after[i], seconds));
  }
  fmt::print("{:.0f} accepted/s in {:.0f} batches/s; {} refused, {} unknown\n",
             static_cast<double>(waits.accepted) / seconds,
             static_cast<double>(status.local.batches - batches) / seconds, waits.refused.load(),
             waits.unknown.load());
  fmt::print("applied: {}\nin force: {}\n", describe(waits.applied), describe(waits.in_force));
}

}  // namespace
}  // namespace gracetree::bench

int main(int argc, char** argv) try {
  gracetree::bench::Options options;
  CLI::App app(
      "Measures what the shipped agents spend on a stream of replacements, half of which change the match");
  app.option_defaults()->always_capture_default();
  app.add_option("--hosts", options.hosts)->check(CLI::Range(2, 64));
  app.add_option("--fanout", options.fanout, "0 keeps the default");
  app.add_option("--fault", options.fault,
                 "Kill the root; or take a relay away for 2 s, and restart, fence or resume it")
      ->check(CLI::IsMember({"root", "restart", "fence", "pause"}));
  app.add_option("--rate", options.rate, "Replacements a second");
  app.add_option("--seconds", options.seconds);
  app.add_option("--rules", options.rules, "A multiple of 30");
  app.add_option("--seed", options.seed);
  app.add_option("--first-core", options.first_core, "Hosts take this core and those after it");
  app.add_option("--reader-percent", options.reader_percent, "Of each host's core")
      ->check(CLI::Range(0, 100));
  CLI11_PARSE(app, argc, argv);
  gracetree::bench::run(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
