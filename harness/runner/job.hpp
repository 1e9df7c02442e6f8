// The table that a workload runs on, and the traffic and replacements that go with it.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "classifier/generate/fill.hpp"
#include "classifier/generate/popularity.hpp"
#include "harness/runner/board.hpp"
#include "harness/runner/check_stream.hpp"

namespace gracetree::workload {

// A packet from a file, with the number of the rule that a linear scan gives it, or 0.
struct Sample {
  classifier::Packet packet;
  std::uint32_t answer = 0;
};

// The launcher's side: the [table] of a workload file, with its files read.
class TableSource {
 public:
  // Throws BadWorkload.
  explicit TableSource(const Workload& workload);

  // For a table from a file, `rules` is its length and `seed` is unused.
  const classifier::GeneratorSpec& spec() const { return spec_; }
  // The rules of a table from a file, in order; otherwise empty.
  std::span<const classifier::Match> matches() const { return matches_; }
  std::uint64_t table_bytes() const;
  // Options::heap_bytes for a domain that holds the table.
  std::uint64_t heap_bytes() const;
  classifier::Table fill(const Domain& domain, const classifier::FillOptions& options) const;
  // Leaves in the domain what a Job needs.
  void describe_in(const Domain& domain) const;

 private:
  std::uint64_t description_bytes() const;

  classifier::GeneratorSpec spec_;
  std::uint64_t retired_limit_;
  std::vector<classifier::Match> matches_;
  std::vector<Sample> samples_;
};

// A replacement of a generated rule. With `matches_vary`, earlier ones may have changed the rule's match.
classifier::Edit draw_generated(const classifier::Generator& generator, std::uint32_t index,
                                double match_fraction, bool matches_vary, classifier::Random& random);

// A reader or writer process's side. It is immutable, so its threads and their handlers share it.
class Job {
 public:
  Job(const Domain& domain, const Plan& plan);

  const classifier::Table& table() const { return table_; }

  // Draws packets for a phase, and gives the number of the rule that each must match.
  void draw_packets(std::uint32_t phase, classifier::Random& random, std::span<classifier::Packet> packets,
                    std::uint32_t* answers) const noexcept;
  classifier::Edit draw_replacement(std::uint32_t phase, classifier::Random& random) const;

 private:
  classifier::Table table_;
  std::span<const Load> loads_;
  bool rematches_;
  classifier::RuleBytes rule_bytes_;
  std::optional<classifier::Generator> generator_;
  std::span<const Sample> samples_;
  std::span<const classifier::Match> matches_;
  std::vector<classifier::Popularity> reads_;  // by phase
  std::vector<classifier::Popularity> replacements_;
};

// A version of a rule in the external checker's terms. It numbers rules from 0, and takes a rule's own number
// as the answer of its first version.
constexpr std::uint32_t checked_rule(std::uint32_t number) {
  return number == 0 ? check::kNoRule : number - 1;
}
constexpr check::Tag checked_tag(const classifier::Rule& rule) {
  return rule.version == 1 ? check::original_tag(checked_rule(rule.key.number)) : check::Tag{rule.tag()};
}
constexpr std::uint32_t checked_answer(const classifier::Rule& rule) {
  return rule.action ^ classifier::seal(rule.key.number, 1) ^ checked_rule(rule.key.number);
}

}  // namespace gracetree::workload
