#include "classifier/generate/fill.hpp"

#include <fmt/format.h>

#include <chrono>
#include <stdexcept>
#include <vector>

#include "classifier/index/placement.hpp"
#include "classifier/table/layout.hpp"
#include "gracetree/classifier/builder.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::uint64_t kMiB = 1 << 20;
constexpr std::uint32_t kManyRules = 1 << 24;
constexpr std::uint32_t kRulesAtOnce = 4096;

double mean_block_bytes(RuleBytes rule_bytes) {
  const int samples = rule_bytes.min == rule_bytes.max ? 1 : 1 << 16;
  double sum = 0;
  for (int draw = 0; draw < samples; ++draw)
    sum += static_cast<double>(Domain::rounded_bytes(rule_bytes.at(draw)));
  return sum / samples;
}

// `make(index)` gives each rule.
template <typename Make>
Table build(const Domain& domain, std::uint32_t rules, RuleBytes rule_bytes, std::span<const Tuple> tuples,
            const FillOptions& options, Make make) {
  using Clock = std::chrono::steady_clock;
  Table table = TableAccess::create(domain);
  if (table.index()) throw Error("the domain already has a rule table");
  // The spare part puts the first new versions, which are the hottest rules, on huge pages too.
  constexpr double kWithSpare = 1.02;
  TableBuilder builder(
      table, rules,
      {options.threads, static_cast<std::uint64_t>(rules * mean_block_bytes(rule_bytes) * kWithSpare)});
  for (const Tuple& tuple : tuples) list_tuple(TableAccess::index(builder), tuple);
  std::vector<NewRule> some;
  Clock::time_point told = Clock::now();
  for (std::uint32_t index = 0; index < rules; some.clear()) {
    for (; index < rules && some.size() < kRulesAtOnce; ++index) some.push_back(make(index));
    builder.add(some);
    if (!options.progress || Clock::now() - told < std::chrono::milliseconds(100)) continue;
    options.progress(index, rules);
    told = Clock::now();
  }
  Processor processor(domain, "fill", Admission::exempt);
  if (const Result result = Writer(table, processor).switch_to(builder, {.revision = 0}); !result)
    throw Error(fmt::format("cannot fill the table: {}", describe(result)));
  if (options.progress) options.progress(rules, rules);
  return table;
}

}  // namespace

GeneratorSpec spec_for_size(std::uint64_t bytes, RuleBytes rule_bytes, std::uint64_t seed, Style style) {
  const Generator check_sizes({seed, Generator::kMinRules, rule_bytes});
  const double index_bytes = static_cast<double>(IndexShape::for_rules(kManyRules).bytes()) / kManyRules;
  const double rules = static_cast<double>(bytes) / (mean_block_bytes(rule_bytes) + index_bytes);
  if (rules < Generator::kMinRules || rules > Table::kMaxCapacity) {
    throw std::invalid_argument(
        fmt::format("{} bytes hold {} rules of this size; a generated table has {} to {}", bytes,
                    static_cast<std::uint64_t>(rules), Generator::kMinRules, Table::kMaxCapacity));
  }
  const auto families = static_cast<std::uint32_t>(rules / Generator::kFamilySize);
  return Generator({seed, families * Generator::kFamilySize, rule_bytes, style}).spec();
}

std::uint64_t table_bytes(std::uint32_t rules, RuleBytes rule_bytes) {
  return IndexShape::for_rules(rules).bytes() +
         static_cast<std::uint64_t>(rules * mean_block_bytes(rule_bytes));
}

// The heap gives each size class its own spans, and unused heap takes no memory.
std::uint64_t heap_bytes(std::uint32_t rules, RuleBytes rule_bytes, std::uint64_t retired_limit) {
  const std::uint64_t spans = (rule_bytes.min == rule_bytes.max ? 512 : 4096) * kMiB;
  return (table_bytes(rules, rule_bytes) + retired_limit) / 2 * 3 + spans;
}

Table fill(const Domain& domain, const Generator& generator, const FillOptions& options) {
  // A large table finds its four tuples by itself. A small one would merge two of them.
  const bool lists = generator.spec().style == Style::kFlows && generator.size() <= UINT16_MAX;
  const auto tuples = lists ? Generator::tuples() : std::span<const Tuple>{};
  return build(domain, generator.size(), generator.spec().rule_bytes, tuples, options,
               [&](std::uint32_t index) {
                 return NewRule{sealed_rule(generator.key(index)), generator.bytes(index)};
               });
}

Table fill(const Domain& domain, std::span<const Match> matches, RuleBytes rule_bytes,
           const FillOptions& options) {
  return build(domain, static_cast<std::uint32_t>(matches.size()), rule_bytes, {}, options,
               [&](std::uint32_t index) {
                 return NewRule{sealed_rule({index + 1, matches[index]}), rule_bytes.at(index)};
               });
}

}  // namespace gracetree::classifier
