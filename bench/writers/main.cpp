// Times the ways in which operators write to a cluster that runs on this machine, through the public clients.
// Each line ends with the agents' share of a core, and with the host's own bound on the time until freed.
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <fstream>
#include <numeric>
#include <random>
#include <thread>

#include "gracetree/classifier.hpp"
#include "gracetree/classifier/cluster.h"

namespace gracetree::bench {
namespace {

using namespace std::chrono_literals;
using namespace classifier;
using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

struct Options {
  std::string mode;
  double seconds = 3;
  unsigned rate = 200'000;
  unsigned writers = 4;
  cluster::Config config = cluster::Config::load(cluster::default_cluster_file());
  cluster::MemberIndex host = static_cast<cluster::MemberIndex>(config.coordinator_count());

  [[nodiscard]] Clock::time_point end() const {
    return Clock::now() + std::chrono::duration_cast<Clock::duration>(Seconds(seconds));
  }
};

std::string percentiles(std::vector<Clock::duration> waits) {
  if (waits.empty()) return "none";
  std::ranges::sort(waits);
  const auto at = [&](std::size_t percent) {
    return 1e3 * Seconds(waits[(waits.size() - 1) * percent / 100]).count();
  };
  return fmt::format("p50 {:.2f} p99 {:.2f} max {:.1f} ms", at(50), at(99), at(100));
}

std::string time_repeats(const Options& options, const std::function<void()>& call) {
  std::vector<Clock::duration> waits;
  for (auto began = Clock::now(), end = options.end(); began < end; began += waits.back()) {
    call();
    waits.push_back(Clock::now() - began);
  }
  return fmt::format("{:.0f}/s {}", static_cast<double>(waits.size()) / options.seconds, percentiles(waits));
}

std::string flush_pages(const Options& options) {
  constexpr std::size_t kPage = 4096;
  constexpr std::size_t kPages = 1024;
  alignas(kPage) static const std::array<char, kPage> kBytes{1};
  const int file =
      ::open(options.config.directory_of(0).c_str(), O_TMPFILE | O_WRONLY | O_DIRECT | O_DSYNC, 0600);
  std::size_t page = 0;
  const auto flush = [&] {
    if (::pwrite(file, kBytes.data(), kPage, static_cast<off_t>(page++ % kPages * kPage)) < 0)
      throw std::system_error(errno, std::generic_category(), "cannot write beside the log");
  };
  while (page < kPages) flush();
  return time_repeats(options, flush);
}

/// Replaces random rules of a generated table, with the actions that its readers check for.
class Replacements {
 public:
  explicit Replacements(const Table& table) : any_(1, static_cast<std::uint32_t>(table.totals().rules)) {}
  RuleEdit next() {
    const std::uint32_t number = any_(random_);
    ++version_;
    return {.number = number, .action = seal(number, version_), .version = version_};
  }

 private:
  std::mt19937 random_{std::random_device{}()};
  std::uniform_int_distribution<std::uint32_t> any_;
  std::uint32_t version_ = 1;
};

std::string wait_for_each(const Options& options, RuleClient& client) {
  Replacements replacements(client.table());
  return time_repeats(options, [&] {
    const ChangeReceipt receipt = client.submit(replacements.next());
    if (!receipt) throw std::runtime_error(receipt.reason);
  });
}

/// Keeps a fixed number of replacements in flight, through the C interface.
std::string flood_from_c(const Options& options, const Table& table) {
  constexpr std::uint64_t kInFlight = 20'000;
  struct Counts {
    std::atomic<std::uint64_t> answered{0}, failed{0};
  } counts;
  const auto count = [](const gracetree_receipt* receipt, void* context) {
    if (receipt->effect != GRACETREE_CHANGE_APPLIED) ++static_cast<Counts*>(context)->failed;
    ++static_cast<Counts*>(context)->answered;
  };
  gracetree_rules* rules = gracetree_rules_connect(nullptr, nullptr, 0);
  if (rules == nullptr) throw std::runtime_error(gracetree_last_error());
  Replacements replacements(table);
  std::uint32_t action = 0;
  gracetree_rule_edit edit{};
  edit.operation = GRACETREE_REPLACE;
  edit.action = &action;
  std::uint64_t sent = 0;
  for (const auto end = options.end(); Clock::now() < end; std::this_thread::sleep_for(100us)) {
    for (const std::uint64_t most = counts.answered + kInFlight; sent < most; ++sent) {
      const RuleEdit next = replacements.next();
      edit.number = next.number;
      edit.version = next.version.value_or(0);
      action = next.action.value_or(0);
      gracetree_rules_submit(rules, &edit, 1, nullptr, count, &counts);
    }
  }
  const auto applied = static_cast<double>(counts.answered - counts.failed);
  while (counts.answered < sent) std::this_thread::sleep_for(1ms);
  gracetree_rules_close(rules);
  return fmt::format("{:.0f}/s failed {}", applied / options.seconds, counts.failed.load());
}

/// Blocks and unblocks random pairs of addresses under random numbers, so that the table grows and shrinks in
/// turn.
class PulseWriter {
 public:
  explicit PulseWriter(const Options& options) : options_(options), client_(options.config, options.host) {}

  void run(Clock::time_point start, Clock::time_point end) {
    constexpr auto kPulse = 250ms;
    constexpr unsigned kPulsesEachWay = 3;
    const Clock::duration gap = Clock::duration(1s) * options_.writers / options_.rate;
    for (unsigned pulse = 0; start < end; ++pulse, start += 2 * kPulse) {
      for (auto due = start; due < start + kPulse; due += gap) {
        std::this_thread::sleep_until(due);
        const bool growing = pulse / kPulsesEachWay % 2 == 0;
        submit(next_edit(growing == (random_() % 8 != 0)), due);
      }
    }
    while (open_ > 0) std::this_thread::sleep_for(1ms);
  }

  void delete_the_rest() {
    while (!inserted_.empty()) {
      std::vector<RuleEdit> edits;
      while (!inserted_.empty() && edits.size() < 1000) edits.push_back(next_edit(false));
      client_.submit(edits);
    }
  }

  std::vector<Clock::duration> waits;
  std::atomic<std::uint64_t> failed{0};

 private:
  RuleEdit next_edit(bool inserts) {
    if (inserts || inserted_.empty()) {
      const Match match{.source = static_cast<std::uint32_t>(random_()),
                        .destination = static_cast<std::uint32_t>(random_()),
                        .source_length = 32,
                        .destination_length = 32};
      const auto number = static_cast<std::uint32_t>(1 + random_() % kMaxRuleNumber);
      inserted_.push_back({number, match});
      return {.operation = Operation::kInsert, .number = number, .match = match, .action = 0};
    }
    std::swap(inserted_[random_() % inserted_.size()], inserted_.back());
    const auto [number, match] = inserted_.back();
    inserted_.pop_back();
    return {.operation = Operation::kErase, .number = number, .match = match};
  }

  void submit(const RuleEdit& edit, Clock::time_point due) {
    ++open_;
    client_.submit({&edit, 1}, [this, due](const ChangeReceipt& receipt) {
      if (!receipt) return finish(false, due);
      client_.cluster().when_in_force(receipt.position,
                                      [this, due](cluster::Receipt forced) { finish(bool(forced), due); });
    });
  }

  void finish(bool in_force, Clock::time_point due) {
    if (in_force) waits.push_back(Clock::now() - due);
    if (!in_force) ++failed;
    --open_;
  }

  const Options& options_;
  std::mt19937_64 random_{std::random_device{}()};
  std::vector<std::pair<std::uint32_t, Match>> inserted_;
  std::atomic<std::uint64_t> open_{0};
  RuleClient client_;
};

std::string write_pulses(const Options& options) {
  std::deque<PulseWriter> writers;
  while (writers.size() < options.writers) writers.emplace_back(options);
  std::deque<std::jthread> threads;
  const auto start = Clock::now() + 10ms;
  for (PulseWriter& writer : writers) threads.emplace_back(&PulseWriter::run, &writer, start, options.end());
  threads.clear();
  std::vector<Clock::duration> waits;
  std::uint64_t failed = 0;
  for (PulseWriter& writer : writers) {
    writer.delete_the_rest();
    waits.insert(waits.end(), writer.waits.begin(), writer.waits.end());
    failed += writer.failed;
  }
  return fmt::format("in force {} failed {}", percentiles(std::move(waits)), failed);
}

/// The processor time so far of the agent whose command line names the member.
Seconds time_of_agent(const std::string& member) {
  using namespace std::string_literals;
  const std::string ending =
      std::filesystem::absolute(cluster::default_cluster_file()).string() + "\0--name\0"s + member + '\0';
  for (const auto& process : std::filesystem::directory_iterator("/proc")) {
    std::string line;
    std::getline(std::ifstream(process.path() / "cmdline"), line);
    clockid_t clock = 0;
    timespec time{};
    if (line.ends_with(ending) && ::clock_getcpuclockid(std::stoi(process.path().filename()), &clock) == 0 &&
        ::clock_gettime(clock, &time) == 0)
      return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }
  return {};
}

/// The host counts in powers of two.
double p99_bound_ms(const cluster::LatencyBuckets& before, cluster::LatencyBuckets after) {
  std::ranges::transform(after, before, after.begin(), std::minus());
  std::partial_sum(after.begin(), after.end(), after.begin());
  const auto bucket = std::ranges::lower_bound(after, after.back() - after.back() / 100) - after.begin();
  return std::ldexp(1e-6, static_cast<int>(bucket));
}

std::string write(const Options& options, RuleClient& client) {
  if (options.mode == "flushes") return flush_pages(options);
  if (options.mode == "waiting") return wait_for_each(options, client);
  if (options.mode == "flood") return flood_from_c(options, client.table());
  if (options.mode == "pulses") return write_pulses(options);
  std::this_thread::sleep_until(options.end());
  return "no writer";
}

void run(const Options& options) {
  RuleClient client(options.config, options.host);
  const std::string& coordinator = options.config.members[0].name;
  const std::string& host = options.config.members[options.host].name;
  const cluster::NodeStatus before = client.cluster().node_status();
  const Seconds coordinator_before = time_of_agent(coordinator);
  const Seconds host_before = time_of_agent(host);
  const auto began = Clock::now();
  const std::string result = write(options, client);
  const Seconds took = Clock::now() - began;
  const cluster::NodeStatus after = client.cluster().node_status();
  fmt::print("{}: {}; {:.0f} batches/s, coordinator {:.0f}% host {:.0f}%, freed p99 <{:.1f} ms\n",
             options.mode, result, static_cast<double>(after.batches - before.batches) / took.count(),
             100 * (time_of_agent(coordinator) - coordinator_before) / took,
             100 * (time_of_agent(host) - host_before) / took,
             p99_bound_ms(before.retire_to_free, after.retire_to_free));
}

}  // namespace
}  // namespace gracetree::bench

int main(int argc, char** argv) try {
  gracetree::bench::Options options;
  CLI::App app("Times writers on the running cluster, whose table is from `gracetree rules generate`");
  app.add_option(
         "mode", options.mode,
         "flushes: bare flushes of one page; waiting: a writer that waits for each receipt; flood: the C "
         "client, flat out; pulses: inserts and deletes; watch: only the agents")
      ->required()
      ->check(CLI::IsMember({"flushes", "waiting", "flood", "pulses", "watch"}));
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.rate, "Edits a second within a pulse")->check(CLI::PositiveNumber);
  app.add_option("--writers", options.writers, "Of pulses")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  gracetree::bench::run(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
