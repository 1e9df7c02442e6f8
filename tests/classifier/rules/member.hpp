// A replica driven by hand, and the plainest model of what its records mean.
#pragma once

#include "../support.hpp"
#include "classifier/cluster/records/image.hpp"
#include "classifier/cluster/records/record.hpp"
#include "classifier/cluster/replica/room.hpp"
#include "classifier/cluster/replica/shared_state.hpp"
#include "classifier/table/layout.hpp"

namespace gracetree::classifier {

using cluster::Position;
using cluster::Verdict;

inline constexpr Conditions kAmpleRoom{.room = std::uint64_t{1} << 40};

constexpr Conditions in_table(TableId table, std::uint64_t room = kAmpleRoom.room) {
  return {.room = room, .retired_reserve = kSmallLoad, .table = table};
}

inline Match host_match(std::uint32_t address) { return {.source = address, .source_length = 32}; }

inline std::string image_of(std::span<const RuleLine> lines, std::uint32_t bytes = kMinRuleBytes) {
  std::ostringstream out;
  const auto rule_at = [&](std::uint64_t index) {
    return ImageRule{lines[index], block_bytes(bytes, lines[index].details.get())};
  };
  Totals totals{.rules = lines.size()};
  for (std::size_t index = 0; index < lines.size(); ++index)
    totals.bytes += Domain::rounded_bytes(rule_at(index).bytes);
  write_image(out, totals, rule_at, 2);
  return out.str();
}

// With either store.
struct AnyMember {
  AnyMember(const Domain& in, ReplicaOptions options)
      : domain(in), replica(make_replica(domain, std::move(options))) {}

  Verdict decide(cluster::Record record) {
    record.position = Position{position + 1};
    record.time = time;
    record.feature_level = std::min(record.feature_level, level);
    const Verdict verdict = replica->decide(record);
    ++position;
    return verdict;
  }
  Verdict change(const std::vector<RuleEdit>& edits, const Conditions& conditions = kAmpleRoom) {
    return decide({.update = encode_change(conditions, edits)});
  }

  Verdict edit(std::string_view text, TableId table = kMainTable) {
    return change({parse_edit(text)}, in_table(table));
  }
  Verdict change_tables(TableOperation operation, std::string_view name,
                        Conditions conditions = in_table(kMainTable)) {
    conditions.operation = operation;
    conditions.table_name = name;
    return change({}, conditions);
  }
  Verdict create(std::string_view name) { return change_tables(TableOperation::kCreate, name); }

  cluster::Readiness stage(const std::string& image, const Conditions& conditions = kAmpleRoom,
                           bool is_rollback = false) {
    header = encode_change(conditions);
    staged = {cluster::LoadId{++loads}, image.size(), header, is_rollback, {}, conditions.table, time};
    staged.feature_level = level;
    std::istringstream in(image);
    return replica->stage(staged, in, {});
  }
  Verdict switch_over() {
    const Verdict verdict = decide({.update = header, .staged = &staged});
    if (!verdict.took_effect()) replica->discard(staged.load);
    return verdict;
  }
  Verdict load(const std::string& image, const Conditions& conditions = kAmpleRoom,
               bool is_rollback = false) {
    EXPECT_EQ(stage(image, conditions, is_rollback), cluster::Readiness::kReady);
    return switch_over();
  }

  std::string snapshot() const {
    std::ostringstream out;
    replica->snapshot(out);
    return out.str();
  }
  void restore(const std::string& bytes) const {
    std::istringstream in(bytes);
    replica->restore(in);
  }

  Domain domain;
  std::unique_ptr<cluster::Replica> replica;
  std::uint64_t position = 0;
  std::uint64_t loads = 0;
  LogTime time{};
  cluster::FeatureLevel level = cluster::kNewestFeatureLevel;
  std::string header;
  cluster::StagedFile staged;
};

struct Member : AnyMember {
  explicit Member(const Domain& in = small_domain(), ReplicaOptions options = {.threads = 2})
      : AnyMember(in, std::move(options)), table(TableAccess::create(domain)) {}

  void expect_no_leak() const {
    replica->release(Position{position});
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(20);
    // The compiler's thread may begin to hold drafts at any moment, so the reading that ends the wait counts.
    std::int64_t unlinked = 0;
    do {
      ASSERT_EQ(domain.barrier(), Status::ok);
      unlinked = static_cast<std::int64_t>(domain.census().live_blocks - table.summary().blocks);
    } while (unlinked != 0 && std::chrono::steady_clock::now() < deadline);
    EXPECT_EQ(unlinked, 0);
  }

  Table table;
};

// Before one record in `period` a coordinator starts from its snapshot, and before some others it gets a new
// agent.
inline void restart_now_and_then(AnyMember& coordinator, std::uint64_t period) {
  const ReplicaOptions compact{.threads = 1, .compact = true};
  if (coordinator.position % period == 0) {
    AnyMember successor(small_domain(), compact);
    successor.restore(coordinator.snapshot());
    successor.position = coordinator.position;
    successor.level = coordinator.level;
    coordinator = std::move(successor);
  } else if (coordinator.position % 3 == 0) {
    coordinator.replica = make_replica(coordinator.domain, compact);
  }
}

class Policy {
 public:
  Verdict change(const std::vector<RuleEdit>& edits) {
    const auto before = rules;
    for (std::uint32_t index = 0; index < edits.size(); ++index) {
      if (const Rejection why = edit(edits[index]); why != Rejection::kNone) {
        rules = before;
        return rejected(why, revision, index);
      }
    }
    return {0, revision += edits.empty() ? 0 : 1};
  }

  Verdict load(std::span<const RuleLine> lines) {
    std::map<Match, std::vector<Rule>> old;
    for (const auto& [key, rule] : rules) old[key.match].push_back(rule);
    rules.clear();
    for (const RuleLine& line : lines) {
      std::vector<Rule>& same = old[line.key.match];
      Rule rule{line.key, line.action.value_or(same.empty() ? 0 : same[0].action), line.version};
      if (rule.version == 0)
        rule.version = same.empty() ? 1 : same[0].version + (rule.action != same[0].action ? 1 : 0);
      if (same.size() > 1) same.erase(same.begin());
      rules[line.key] = rule;
    }
    return {0, ++revision};
  }

  std::map<RuleKey, Rule> rules;
  std::uint64_t revision = 0;

 private:
  Rejection edit(const RuleEdit& edit) {
    std::vector<Rule> found;
    for (const auto& [key, rule] : rules) {
      if (key.number == edit.number && key.match == edit.match) found.push_back(rule);
    }
    if (edit.operation == Operation::kInsert && !found.empty()) return Rejection::kExists;
    if (found.empty() && (edit.operation == Operation::kReplace || !edit.match)) {
      for (const auto& [key, rule] : rules) {
        if (key.number == edit.number) found.push_back(rule);
      }
    }
    if (edit.operation != Operation::kInsert && found.size() != 1)
      return found.empty() ? Rejection::kAbsent : Rejection::kAmbiguous;
    const Rule old = found.empty() ? Rule{} : found[0];
    rules.erase(old.key);
    const RuleKey key{edit.number, edit.match.value_or(old.key.match)};
    if (edit.operation != Operation::kErase) {
      rules[key] = {key, edit.action.value_or(old.action), edit.version.value_or(old.version + 1)};
    }
    return Rejection::kNone;
  }
};

// Edits and lines over a few numbers and matches, so that every condition often fails and matches repeat.
class Wishes {
 public:
  explicit Wishes(std::uint64_t seed) : crowd_(seed) {
    for (Match& match : matches_) match = crowd_.match().canonical();
  }

  std::vector<RuleEdit> change() {
    std::vector<RuleEdit> edits(crowd_.below(4) == 0 ? crowd_.below(5) : 1);
    const std::uint32_t near = crowd_.below(kNumbers);
    for (RuleEdit& edit : edits) {
      constexpr std::array kOperations = {Operation::kInsert, Operation::kReplace, Operation::kReplace,
                                          Operation::kErase, Operation::kErase};
      edit = {kOperations[crowd_.below(kOperations.size())], 1 + near + crowd_.below(2)};
      if (edit.operation == Operation::kInsert || crowd_.below(2) == 0) edit.match = match();
      if (crowd_.below(2) == 0) edit.action = crowd_.below(4);
      if (crowd_.below(8) == 0) edit.version = 1 + crowd_.below(1000);
      if (crowd_.below(8) == 0) edit.bytes = kMinRuleBytes + crowd_.below(500);
    }
    return edits;
  }

  std::vector<RuleLine> file() {
    std::vector<RuleLine> lines;
    for (std::uint32_t number = 1; number <= kNumbers; number += 1 + crowd_.below(3)) {
      RuleLine& line = lines.emplace_back(RuleLine{{number, match()}});
      if (crowd_.below(3) == 0) line.action = crowd_.below(4);
      if (crowd_.below(4) == 0) line.version = 1 + crowd_.below(1000);
    }
    return lines;
  }

 private:
  static constexpr std::uint32_t kNumbers = 60;

  Match match() { return matches_[crowd_.below(matches_.size())]; }

  Crowd crowd_;
  std::array<Match, 20> matches_;
};

}  // namespace gracetree::classifier
