// The writer and the readers of the scripts here, on a table from `gracetree rules generate --actions`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <mutex>
#include <random>
#include <thread>

#include "gracetree/classifier.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::bench {
namespace {

using namespace std::chrono_literals;
using namespace classifier;
using Clock = std::chrono::steady_clock;

/// The times from when changes were due, since the last line of the report.
class Waits {
 public:
  void note(Clock::time_point due) {
    const std::lock_guard lock(mutex_);
    milliseconds_.push_back(std::chrono::duration<double, std::milli>(Clock::now() - due).count());
  }

  cluster::Client::Done timing(Clock::time_point due) {
    return [this, due](cluster::Receipt receipt) {
      if (receipt) note(due);
    };
  }

  std::string take() {
    const std::lock_guard lock(mutex_);
    std::vector<double> all = std::exchange(milliseconds_, {});
    if (all.empty()) return "none";
    std::ranges::sort(all);
    return fmt::format("p50 {:.1f} p99 {:.1f} max {:.0f} ms", all[all.size() / 2], all[all.size() * 99 / 100],
                       all.back());
  }

 private:
  std::mutex mutex_;
  std::vector<double> milliseconds_;
};

[[noreturn]] void write(const cluster::Config& config, cluster::MemberIndex host, unsigned rate,
                        std::chrono::seconds period) {
  constexpr std::uint32_t kChangesForEachTimed = 16;
  Waits verdict;
  Waits healthy;
  Waits in_force;
  std::atomic<std::uint64_t> applied = 0;
  std::atomic<std::uint64_t> failed = 0;
  RuleClient client(config, host, {.max_in_flight = 1 << 18});
  std::mt19937 random(std::random_device{}());
  std::uniform_int_distribution<std::uint32_t> any(1,
                                                   static_cast<std::uint32_t>(client.table().totals().rules));
  auto due = Clock::now();
  // Waits to be in force would pile up while a host is away.
  bool all_are_there = true;
  for (std::uint32_t version = 2;;) {
    for (const auto end = due + period; due < end; due += Clock::duration(1s) / rate, ++version) {
      // A wakeup for each change would take most of a core.
      if (const auto now = Clock::now(); now < due) std::this_thread::sleep_until(std::max(due, now + 500us));
      const std::uint32_t number = any(random);
      const RuleEdit edit{.number = number, .action = seal(number, version), .version = version};
      client.submit({&edit, 1}, [&, due, version, all_are_there](const ChangeReceipt& receipt) {
        if (receipt) {
          ++applied;
        } else if (failed++ == 0) {
          fmt::print("failed: {}\n", receipt.reason);
        }
        if (!receipt || version % kChangesForEachTimed != 0) return;
        verdict.note(due);
        client.cluster().when_healthy(receipt.position, healthy.timing(due));
        if (all_are_there) client.cluster().when_in_force(receipt.position, in_force.timing(due));
      });
    }
    const std::vector<std::string> behind = client.cluster().hosts_behind();
    all_are_there = behind.empty();
    fmt::print("{}: {}/s, {} failed; verdict {}; healthy {}; in force {}; behind: {}\n", std::time(nullptr),
               applied.exchange(0) / period.count(), failed.exchange(0), verdict.take(), healthy.take(),
               in_force.take(), fmt::join(behind, " "));
    std::fflush(stdout);
  }
}

std::pair<Domain, Table> await_rules(const cluster::Member& host) {
  for (;; std::this_thread::sleep_for(100ms)) {
    try {
      const Domain domain = Domain::open(host.domain, {.create = false, .housekeeping = false});
      if (const auto table = Table::open(domain); table && table->totals().rules > 0) return {domain, *table};
    } catch (const gracetree::Error&) {
      // The agent has yet to make its domain.
    }
  }
}

/// Throws if a rule is missing, torn or changed while it is held, or if the table goes back.
[[noreturn]] void read(const cluster::Member& host) {
  const auto [domain, table] = await_rules(host);
  Processor processor(domain, "reader");
  processor.busy();
  std::mt19937 random(std::random_device{}());
  std::uniform_int_distribution<std::uint32_t> any(1, static_cast<std::uint32_t>(table.totals().rules));
  std::vector<const Rule*> found;
  for (std::uint64_t revision = 0;; processor.quiescent()) {
    const std::uint64_t before = std::exchange(revision, table.revision());
    if (revision < before) throw std::runtime_error("WRONG: the table went back");
    const std::uint32_t number = any(random);
    table.find_numbered(number, found);
    if (found.size() != 1) throw std::runtime_error("WRONG: a rule is missing");
    const Rule copy = *found.front();
    std::this_thread::sleep_for(500us);
    if (*found.front() != copy || copy.action != seal(number, copy.version))
      throw std::runtime_error("WRONG: a rule was reused under its reader");
  }
}

}  // namespace
}  // namespace gracetree::bench

int main(int argc, char** argv) try {
  std::string role;
  std::string host;
  unsigned rate = 50'000;
  unsigned period = 5;
  CLI::App app("Writes or reads the rules of the running cluster until it is killed");
  app.add_option("role", role)->required()->check(CLI::IsMember({"write", "read"}));
  app.add_option("host", host)->required();
  app.add_option("--rate", rate, "Replacements a second")->check(CLI::PositiveNumber);
  app.add_option("--period", period, "Seconds between the lines of the report")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const auto config = gracetree::cluster::Config::load(gracetree::cluster::default_cluster_file());
  if (role == "read") gracetree::bench::read(config.members[config.index_of(host)]);
  gracetree::bench::write(config, config.index_of(host), rate, std::chrono::seconds(period));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
