#include "classifier/fill.hpp"

#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <future>
#include <stdexcept>
#include <vector>

#include "classifier/placement.hpp"
#include "classifier/writer.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::uint64_t kMiB = 1 << 20;
constexpr double kIndexBytesPerRule = 24;
constexpr std::uint64_t kRulesAThreadTakes = 512;
constexpr std::uint64_t kBytesWorthAThread = 32 * kMiB;

double mean_block_bytes(RuleBytes rule_bytes) {
  const int samples = rule_bytes.min == rule_bytes.max ? 1 : 1 << 16;
  double sum = 0;
  for (int draw = 0; draw < samples; ++draw)
    sum += static_cast<double>(Domain::rounded_bytes(rule_bytes.at(draw)));
  return sum / samples;
}

unsigned usable_cores() {
  std::array<cpu_set_t, 8> cores;  // Linux supports up to 8,192
  return sched_getaffinity(0, sizeof cores, cores.data()) == 0 ? CPU_COUNT_S(sizeof cores, cores.data()) : 1;
}

Table create_empty(const Domain& domain, std::uint64_t rules, RuleBytes rule_bytes,
                   const FillOptions& options) {
  if (Table::open(domain)) throw Error("the domain already has a rule table");
  const std::uint64_t capacity = std::min<std::uint64_t>(rules + options.headroom, UINT32_MAX);
  Table table = Table::create(domain, static_cast<std::uint32_t>(capacity));
  // The spare part puts the first new versions, which are the hottest rules, on huge pages too.
  constexpr double kWithSpare = 1.02;
  domain.reserve(
      static_cast<std::size_t>(static_cast<double>(rules) * mean_block_bytes(rule_bytes) * kWithSpare));
  return table;
}

void require_added(const RuleKey& key, Status status) {
  if (status != Status::ok) throw Error(fmt::format("cannot add rule {}: {}", key.number, to_string(status)));
}

struct NewRule {
  RuleKey key;
  std::uint32_t bytes;
  Probe home;
};

// Threads take the rules in short runs, in order of number.
class Loader {
 public:
  using MakeRule = std::function<NewRule(std::uint32_t index)>;

  // `at_once` rules are given homes before any of them is added.
  Loader(const Table& table, std::uint32_t rules, std::uint32_t at_once, MakeRule make)
      : table_(table), rules_(rules), at_once_(at_once), make_(std::move(make)) {}

  void run(unsigned threads, const FillOptions& options) {
    std::vector<std::future<void>> workers;
    try {
      for (unsigned i = 0; i < threads; ++i) {
        workers.push_back(std::async(std::launch::async, [this, i] { work(i); }));
      }
      for (auto& worker : workers) {
        while (worker.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) {
          if (options.progress) options.progress(std::min<std::uint64_t>(next_, rules_), rules_);
        }
        worker.get();
      }
    } catch (...) {
      next_ = rules_;
      throw;
    }
    if (options.progress) options.progress(rules_, rules_);
  }

 private:
  void work(unsigned thread) {
    Processor processor(table_.domain(), fmt::format("fill{}", thread));
    Writer writer(table_, processor);
    std::vector<NewRule> group;
    for (std::uint64_t first = 0; (first = next_.fetch_add(kRulesAThreadTakes)) < rules_;) {
      const std::uint64_t end = std::min(first + kRulesAThreadTakes, rules_);
      for (auto index = static_cast<std::uint32_t>(first); index < end; group.clear()) {
        const Guard guard(processor);
        while (index < end && group.size() < at_once_) group.push_back(make_(index++));
        for (const NewRule& rule : group) prefetch_to_write(&table_.index().buckets[rule.home.bucket]);
        for (const NewRule& rule : group)
          require_added(rule.key, writer.load(sealed_rule(rule.key), rule.bytes, rule.home));
      }
      writer.count_loaded(static_cast<std::int64_t>(end - first));
    }
  }

  const Table& table_;
  const std::uint64_t rules_;
  const std::uint32_t at_once_;
  const MakeRule make_;
  std::atomic<std::uint64_t> next_ = 0;
};

}  // namespace

GeneratorSpec spec_for_size(std::uint64_t bytes, RuleBytes rule_bytes, std::uint64_t seed) {
  const Generator check_sizes({seed, Generator::kMinRules, rule_bytes});
  const double rules = static_cast<double>(bytes) / (mean_block_bytes(rule_bytes) + kIndexBytesPerRule);
  if (rules < Generator::kMinRules || rules > Table::kMaxCapacity) {
    throw std::invalid_argument(
        fmt::format("{} bytes hold {} rules of this size; a generated table has {} to {}", bytes,
                    static_cast<std::uint64_t>(rules), Generator::kMinRules, Table::kMaxCapacity));
  }
  return {seed, static_cast<std::uint32_t>(rules / Generator::kFamilySize) * Generator::kFamilySize,
          rule_bytes};
}

std::uint64_t table_bytes(std::uint32_t rules, RuleBytes rule_bytes) {
  return Table::index_bytes(rules) + static_cast<std::uint64_t>(rules * mean_block_bytes(rule_bytes));
}

// The heap gives each size class its own spans, and unused heap takes no memory.
std::uint64_t heap_bytes(std::uint32_t rules, RuleBytes rule_bytes, std::uint64_t retired_limit) {
  const std::uint64_t spans = (rule_bytes.min == rule_bytes.max ? 512 : 4096) * kMiB;
  return (table_bytes(rules, rule_bytes) + retired_limit) / 2 * 3 + spans;
}

Table fill(const Domain& domain, const Generator& generator, const FillOptions& options) {
  Table table = create_empty(domain, generator.size(), generator.spec().rule_bytes, options);
  for (const Tuple& tuple : Generator::tuples()) list_tuple(table.index(), tuple);
  const std::uint64_t useful =
      table_bytes(generator.size(), generator.spec().rule_bytes) / kBytesWorthAThread + 1;
  const std::uint64_t threads =
      std::min<std::uint64_t>(options.threads != 0 ? options.threads : usable_cores(), useful);
  Loader(table, generator.size(), Writer::kEditsPrefetched, [&](std::uint32_t index) {
    const RuleKey key = generator.key(index);
    return NewRule{key, generator.bytes(index), home_in(table.index(), key, generator.tuple_of(index))};
  }).run(static_cast<unsigned>(threads), options);
  return table;
}

// On one thread, so that tuples are listed in order of priority and the layout is repeatable.
Table fill(const Domain& domain, std::span<const Match> matches, RuleBytes rule_bytes,
           const FillOptions& options) {
  Table table = create_empty(domain, matches.size(), rule_bytes, options);
  Loader(table, static_cast<std::uint32_t>(matches.size()), 1, [&](std::uint32_t index) {
    const Edit edit{.key = {index + 1, matches[index].canonical()}, .bytes = rule_bytes.at(index)};
    if (!edit.valid()) require_added(edit.key, Status::invalid);
    return NewRule{edit.key, edit.bytes, choose_home(table.index(), edit.key)};
  }).run(1, options);
  return table;
}

}  // namespace gracetree::classifier
