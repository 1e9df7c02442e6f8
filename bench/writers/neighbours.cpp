// What one table's burst or load costs the writers of other tables, on a running cluster with two hosts or
// more. It makes the tables `busy`, `near` and `far`, and uses only the public client.
//
//   gracetree-bench-neighbours [--size N] [--rate N] [--rounds N] DISTURBANCE...
//
// `near` is written through the disturbed host and `far` through the next one, each at --rate changes a
// second. Their times run from when a change was due until it was in force. A line covers the changes that
// were due from the start of a disturbance until it was over, or for a second if that is longer.
#include <CLI/CLI.hpp>
#include <cstdio>
#include <future>
#include <map>
#include <random>
#include <thread>

#include "gracetree/classifier.hpp"

namespace {

using namespace std::chrono_literals;
using namespace gracetree;
using namespace gracetree::classifier;
using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr std::uint32_t kRulesOfNeighbour = 10'000;

Match match_of(std::uint32_t number) {
  return {.source = number * 2'654'435'761U, .source_length = 32};  // Odd, so no two numbers share a source.
}

std::vector<RuleLine> lines(std::uint32_t count) {
  std::vector<RuleLine> all;
  for (std::uint32_t number = 1; number <= count; ++number) all.push_back({{number, match_of(number)}, 0});
  return all;
}

void require(const ChangeReceipt& receipt) {
  if (!receipt) throw std::runtime_error(receipt.reason);
}

// Replaces rules of one table at a steady rate, for as long as it lives.
class Neighbour {
 public:
  Neighbour(const cluster::Config& config, cluster::MemberIndex host, const char* table, unsigned rate)
      : client_(config, host, {}, {.table = table}) {
    require(client_.load(lines(kRulesOfNeighbour)));
    thread_ = std::jthread([this, rate](const std::stop_token& stop) { write(rate, stop); });
  }

  // Adds the times of the changes that were due in that span. A refused change takes for ever.
  void collect(Clock::time_point from, Clock::time_point until, std::vector<double>& times) {
    while (!has_answered(until)) std::this_thread::sleep_for(10ms);
    const std::lock_guard lock(mutex_);
    for (const auto& [due, took] : std::exchange(answers_, {})) {
      if (due >= from && due < until) times.push_back(took);
    }
  }

 private:
  bool has_answered(Clock::time_point until) {
    const std::lock_guard lock(mutex_);
    return !answers_.empty() && answers_.back().first >= until && answers_.back().second != INFINITY;
  }

  void note(Clock::time_point due, bool worked) {
    const std::lock_guard lock(mutex_);
    answers_.emplace_back(due, worked ? Milliseconds(Clock::now() - due).count() : INFINITY);
  }

  void write(unsigned rate, const std::stop_token& stop) {
    std::mt19937 random(std::random_device{}());
    std::exponential_distribution<double> gap(rate / 1e9);
    for (auto due = Clock::now(); !stop.stop_requested(); due += 1ns * std::lround(gap(random))) {
      std::this_thread::sleep_until(due);
      const RuleEdit edit{.number = static_cast<std::uint32_t>(random() % kRulesOfNeighbour + 1),
                          .action = 1};
      client_.submit({&edit, 1}, [this, due](const ChangeReceipt& receipt) {
        if (!receipt) return note(due, false);
        client_.cluster().when_in_force(receipt.position,
                                        [this, due](cluster::Receipt forced) { note(due, bool(forced)); });
      });
    }
  }

  std::mutex mutex_;
  std::vector<std::pair<Clock::time_point, double>> answers_;
  RuleClient client_;
  std::jthread thread_;
};

// The disturbing writer. Each call returns once all its changes have verdicts, and throws if one is refused.
class Disturber {
 public:
  Disturber(const cluster::Config& config, cluster::MemberIndex host, std::uint32_t size)
      : client_(config, host, {.max_in_flight = 2 * size}, {.table = "busy"}), size_(size) {
    require(client_.load(lines(size)));
  }

  void replace_each() { burst(edits(Operation::kReplace, 1), 1); }
  void replace_in_hundreds() { burst(edits(Operation::kReplace, 1), 100); }
  void replace_as_one() { burst(edits(Operation::kReplace, 1), kMaxEditsInRecord); }
  void insert_and_erase_each() {
    burst(edits(Operation::kInsert, size_ + 1), 1);
    burst(edits(Operation::kErase, size_ + 1), 1);
  }
  void load() { require(client_.load(large_)); }

 private:
  std::vector<RuleEdit> edits(Operation operation, std::uint32_t first) const {
    std::vector<RuleEdit> all;
    for (std::uint32_t number = first; number < first + size_; ++number) {
      RuleEdit& edit = all.emplace_back(RuleEdit{.operation = operation, .number = number});
      if (operation == Operation::kInsert) edit.match = match_of(number);
      if (operation != Operation::kErase) edit.action = 1;
    }
    return all;
  }

  void burst(std::span<const RuleEdit> rest, std::size_t in_change) {
    std::atomic<std::size_t> refused = 0;
    for (std::size_t count = 0; !rest.empty(); rest = rest.subspan(count)) {
      count = std::min(in_change, rest.size());
      client_.submit(rest.first(count), [&](const ChangeReceipt& receipt) { refused += receipt ? 0 : 1; });
    }
    require(client_.catch_up());
    if (refused > 0) throw std::runtime_error(std::to_string(refused) + " changes of a burst were refused");
  }

  RuleClient client_;
  std::uint32_t size_;
  std::vector<RuleLine> large_ = lines(20 * size_);
};

const std::map<std::string, void (Disturber::*)()> kDisturbances{
    {"calm", nullptr},
    {"replace", &Disturber::replace_each},
    {"hundreds", &Disturber::replace_in_hundreds},
    {"one-change", &Disturber::replace_as_one},
    {"insert", &Disturber::insert_and_erase_each},
    {"load", &Disturber::load},
};

void print(const char* label, std::vector<double>& times) {
  std::ranges::sort(times);
  const auto at = [&](std::size_t percent) { return times.at((times.size() - 1) * percent / 100); };
  std::printf(" %s %.1f/%.1f/%.0f", label, at(50), at(99), at(100));
}

}  // namespace

int main(int argc, char** argv) try {
  std::uint32_t size = 50'000;
  unsigned rate = 5'000;
  unsigned rounds = 3;
  std::vector<std::string> names;
  CLI::App app("Prints p50/p99/max in ms of two tables' changes, while a third table is disturbed.");
  app.add_option("--size", size, "Edits in a burst. A load has 20 times as many rules")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--rate", rate, "Changes a second to each other table")->check(CLI::PositiveNumber);
  app.add_option("--rounds", rounds, "Of each disturbance")->check(CLI::PositiveNumber);
  app.add_option("disturbance", names, "Give load last, since it adds the rules that insert does")
      ->required()
      ->check(CLI::IsMember(kDisturbances));
  CLI11_PARSE(app, argc, argv);

  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const auto host = static_cast<cluster::MemberIndex>(config.coordinator_count());
  for (RuleClient client(config, host); const char* table : {"busy", "near", "far"}) {
    const ChangeReceipt made = client.create_table(table);
    if (made.rejection != Rejection::kTableExists) require(made);
  }
  Disturber disturber(config, host, size);
  Neighbour near(config, host, "near", rate);
  Neighbour far(config, host + 1, "far", rate);
  std::this_thread::sleep_for(1s);

  for (const std::string& name : names) {
    std::vector<double> near_times;
    std::vector<double> far_times;
    Milliseconds took{};
    for (unsigned round = 0; round < rounds; ++round) {
      const auto start = Clock::now();
      if (const auto disturb = kDisturbances.at(name)) (disturber.*disturb)();
      took += Clock::now() - start;
      const auto end = std::max(Clock::now(), start + 1s);
      near.collect(start, end, near_times);
      far.collect(start, end, far_times);
    }
    std::printf("%s took %.0f", name.c_str(), took.count() / rounds);
    print("near", near_times);
    print("far", far_times);
    std::puts("");
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "gracetree-bench-neighbours: %s\n", error.what());
  return 1;
}
