// Records of labels and rollouts, and the plainest model of what they mean.
#pragma once

#include "classifier/cluster/records/layout.hpp"
#include "classifier/table/directory.hpp"
#include "member.hpp"

namespace gracetree::classifier {

using LayoutKind = LayoutChange::Kind;

inline std::string layout_record(const LayoutChange& change, const Conditions& conditions) {
  return change.in_record(conditions);
}

// One record of a log, with its file if it is a load.
struct Logged {
  std::string update;
  std::optional<std::string> image = {};
  TableId table = kMainTable;

  Verdict apply_to(AnyMember& member, bool interrupted = false) const {
    const cluster::Record record{.update = update, .interrupted = interrupted};
    if (!image) return member.decide(record);
    const cluster::StagedFile file{
        cluster::LoadId{member.position + 1}, image->size(), update, false, {}, table};
    std::istringstream in(*image);
    EXPECT_EQ(member.replica->stage(file, in, {}), cluster::Readiness::kReady);
    const Verdict verdict = member.decide({.update = update, .interrupted = interrupted, .staged = &file});
    if (!verdict.took_effect()) member.replica->discard(file.load);
    return verdict;
  }
};

// `meanwhile` runs at each point where the applier could go on with the log.
inline void gain(AnyMember& host, const std::function<std::string()>& take_snapshot,
                 const std::function<void()>& meanwhile) {
  cluster::PartialReplica& replica = *host.replica->partial();
  if (!replica.begin_gaining()) return;
  meanwhile();
  std::istringstream in(take_snapshot());
  const auto run = [&](const std::function<void()>& work) {
    meanwhile();
    work();
  };
  replica.gain(in, {Position{host.position}, run, [](cluster::Part) {}, {}});
  replica.end_gaining();
}

// Draws a log for one table and the hosts a, b and c, and knows each record's verdict.
class RolloutModel {
 public:
  RolloutModel(std::uint64_t seed, TableId table) : wishes_(seed), dice_(seed), table_(table) {}

  std::pair<Logged, Verdict> next() {
    const std::uint32_t luck = dice_.below(40);
    if (luck < 3) return load(luck != 0);
    if (luck < 7) return label();
    if (luck < 11)
      return step(luck < 9 ? LayoutKind::kWiden : luck == 9 ? LayoutKind::kPromote : LayoutKind::kAbort);
    return edit();
  }

  const Policy& policy_of(const std::string& host) const {
    const bool is_selected = selectors_.contains("name=" + host) ||
                             (canaries_.contains(host) && selectors_.contains("ring=canary"));
    return staged_ && is_selected ? *staged_ : stable_;
  }
  bool in_rollout() const { return staged_.has_value(); }

 private:
  Conditions conditions() const {
    Conditions own = in_table(table_);
    own.held_rule = HeldRule::kOrdinary;
    return own;
  }
  std::string some_host() { return {static_cast<char>('a' + dice_.below(3))}; }
  std::string some_selector() { return dice_.below(2) == 0 ? "ring=canary" : "name=" + some_host(); }
  Verdict advance() {
    if (staged_) ++staged_->revision;
    return {0, ++stable_.revision};
  }

  std::pair<Logged, Verdict> load(bool stages) {
    const std::vector<RuleLine> lines = wishes_.file();
    const std::string selector = some_selector();
    const LayoutChange change{.kind = LayoutKind::kStage, .selector = Selector::parse(selector)};
    const Logged logged{stages ? layout_record(change, conditions()) : encode_change(conditions()),
                        image_of(lines), table_};
    if (staged_) return {logged, rejected(Rejection::kInRollout, stable_.revision)};
    if (!stages) return {logged, stable_.load(lines)};
    staged_.emplace(stable_).load(lines);
    selectors_ = {selector};
    return {logged, {0, staged_at_ = ++stable_.revision}};
  }

  std::pair<Logged, Verdict> label() {
    const std::string host = some_host();
    const bool sets = dice_.below(2) == 0;
    const LayoutChange change{LayoutKind::kLabel, host, {LabelChange::parse(sets ? "ring=canary" : "ring-")}};
    const bool differs = sets ? canaries_.insert(host).second : canaries_.erase(host) != 0;
    if (differs && staged_ && selectors_.contains("ring=canary")) advance();
    return {{layout_record(change, conditions())}, {0, stable_.revision}};
  }

  std::pair<Logged, Verdict> step(LayoutKind kind) {
    const std::string selector = some_selector();
    const bool is_late = dice_.below(8) == 0;
    const LayoutChange change{kind, {}, {}, Selector::parse(selector), staged_at_ - (is_late ? 1 : 0)};
    const Logged logged{layout_record(change, conditions())};
    if (!staged_ || is_late) return {logged, rejected(Rejection::kNoRollout, stable_.revision)};
    const Verdict verdict = advance();
    if (kind == LayoutKind::kWiden) selectors_.insert(selector);
    if (kind == LayoutKind::kPromote) stable_ = *staged_;
    if (kind != LayoutKind::kWiden) staged_.reset();
    return {logged, verdict};
  }

  std::pair<Logged, Verdict> edit() {
    const std::vector<RuleEdit> edits = wishes_.change();
    const Logged logged{encode_change(conditions(), edits)};
    if (!staged_) return {logged, stable_.change(edits)};
    Policy stable = stable_, staged = *staged_;
    const Verdict of_stable = stable.change(edits), of_staged = staged.change(edits);
    if (of_stable != of_staged) {
      return {logged, of_stable.took_effect() ? on_side(of_staged, Side::kStaged)
                                              : on_side(of_stable, Side::kStable)};
    }
    stable_ = stable;
    staged_ = staged;
    return {logged, of_stable};
  }

  Wishes wishes_;
  Crowd dice_;
  const TableId table_;
  Policy stable_;
  std::optional<Policy> staged_;
  std::uint64_t staged_at_ = 1;
  std::set<std::string> selectors_, canaries_;
};

}  // namespace gracetree::classifier
