// A table that is in a rollout. Every member holds both of its sides, so that all give the same verdicts and
// a host can change sides at once.
//
// The table itself always has the side that this host's readers get. A hidden table has the other, and the
// two trade their rules when the host changes sides. So readers, listings and watches know nothing of
// rollouts. A coordinator is on the stable side.
//
// Invariants:
//  - Between records, both sides are at one revision.
//  - A change is judged on both sides before it is made on either. The stable side is made first, so if that
//    has the change, the record has taken effect.
//  - The table itself keeps what is not of one side: the quota, the last edits, the history and the counters.
#include "classifier/cluster/replica/replica.hpp"
#include "classifier/cluster/replica/room.hpp"
#include "classifier/cluster/replica/stored_layout.hpp"
#include "classifier/cluster/sets/set_uses.hpp"
#include "cluster/protocol/invariant.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Verdict;

constexpr Side opposite(Side side) { return side == Side::kStable ? Side::kStaged : Side::kStable; }

}  // namespace

void TableReplica::pair_with(TableReplica& hidden) {
  store_->pair_with(*hidden.store_);
  other_side_ = &hidden;
  hidden.other_side_ = this;
  shared_.hidden_side = hidden.id_;
  // The two may trade their rules.
  if (shared_.has_named_sets || hidden.shared_.has_named_sets) {
    show_sets();
    hidden.show_sets();
  }
  if (is_placed_) note_use();
}

void TableReplica::unpair() {
  if (other_side_ == nullptr) return;
  SharedState& shown = (is_hidden() ? other_side_ : this)->shared_;
  TableReplica& other = *std::exchange(other_side_, nullptr);
  other.other_side_ = nullptr;
  other.bytes_of_other_side_ = 0;
  if (other.is_placed_) other.note_use();
  shown.hidden_side = kMainTable;
}

TableReplica& TableReplica::side(Side which) {
  return other_side_ == nullptr || shared_.side == which ? *this : *other_side_;
}

// Neither store is waited for while the other's batch is open.
void TableReplica::begin_batch_of_both(const std::function<void()>& before_waiting) {
  other_side_->sizes_.get();
  for (bool waited = true; std::exchange(waited, false);) {
    store_->begin_batch(before_waiting);
    try {
      other_side_->store_->begin_batch([&] {
        store_->end_batch();
        waited = true;
        before_waiting();
      });
    } catch (...) {
      if (!waited) store_->end_batch();
      throw;
    }
    if (waited) other_side_->store_->end_batch();
  }
}

// With no cause, both sides are ready for make_change(). A side is named unless the other fails alike.
Verdict TableReplica::judge_sides(const cluster::Record& record, const Conditions& conditions,
                                  const EditsOfSides& edits) {
  TableReplica& stable = side(Side::kStable);
  const Verdict of_stable = stable.judge_change(record, conditions, edits.stable, {});
  const Growth growth = of_stable.took_effect() ? stable.judged_growth() : Growth{};
  const Verdict of_staged = side(Side::kStaged).judge_change(record, conditions, edits.staged, growth);
  if (of_stable == of_staged) return of_stable;
  return of_stable.took_effect() ? on_side(of_staged, Side::kStaged) : on_side(of_stable, Side::kStable);
}

Verdict TableReplica::change_sides(const cluster::Record& record, const Conditions& conditions,
                                   const EditsOfSides& edits, const std::function<void()>& before_making) {
  TableReplica& stable = side(Side::kStable);
  TableReplica& staged = side(Side::kStaged);
  if (!stable.has_taken_effect(record)) {
    if (const Verdict verdict = judge_sides(record, conditions, edits); !verdict.took_effect())
      return verdict;
    before_making();
    stable.make_change(record, conditions);
    staged.make_change(record, conditions);
    return {0, totals().revision};
  }
  stable.take_stock();
  if (!staged.has_taken_effect(record)) {
    Conditions roomy = conditions;
    roomy.room = UINT64_MAX / 2;
    protocol::ensure(staged.judge_change(record, roomy, edits.staged, {}).took_effect(),
                     "a change that the stable side has made suits the staged side");
    staged.make_change(record, conditions);
  }
  return {0, staged.take_stock()};
}

Verdict TableReplica::decide_on_sides(const cluster::Record& record, const Conditions& conditions,
                                      std::span<RuleEdit> edits) {
  TableReplica& stable = side(Side::kStable);
  if (conditions.operation == TableOperation::kExpire) {
    const std::vector<RuleEdit> of_stable = stable.find_due(record, edits);
    const std::vector<RuleEdit> of_staged = side(Side::kStaged).find_due(record, edits);
    if (of_stable.empty() && of_staged.empty() && !stable.has_taken_effect(record))
      return {0, totals().revision};
    const auto note = [&] {
      if (for_lookups_) commons_.history.draft(encode_change({}, &stable == this ? of_stable : of_staged));
      std::vector<RuleEdit> of_both = of_stable;
      const auto is_of_staged_alone = [&](const RuleEdit& edit) {
        return !std::ranges::binary_search(of_stable, edit.number, {}, &RuleEdit::number);
      };
      std::ranges::copy_if(of_staged, std::back_inserter(of_both), is_of_staged_alone);
      note_edits(record, of_both, totals().revision + 1);
    };
    const Conditions of_expiry{.operation = TableOperation::kExpire, .held_rule = conditions.held_rule};
    const Verdict verdict = change_sides(record, of_expiry, {of_stable, of_staged}, note);
    return verdict.took_effect() ? remember(record, ChangeKind::kExpiry, verdict.value) : verdict;
  }
  if (edits.empty()) return decide_change(record, conditions, edits);
  if (!stable.has_taken_effect(record)) {
    if (const auto refusal = find_changed(conditions, edits)) return *refusal;
    if (const auto refusal = admit_address_terms(record, edits)) return *refusal;
  }
  fix_deadlines(record, edits);
  const Verdict verdict = change_sides(record, conditions, {edits, edits}, [] {});
  if (!verdict.took_effect()) return verdict;
  note_edits(record, edits, verdict.value);
  return remember(record, ChangeKind::kEdits, verdict.value);
}

// Both sides stay for as long as the rollout, so they get none of the slack that a load has.
Rejection TableReplica::judge_staging(const cluster::Record& record, std::uint64_t more_bytes) {
  const std::shared_ptr<Stage> stage = require_stage(record);
  const std::optional<Conditions> conditions = conditions_of(record.update);
  if (!conditions || !conditions->retired_reserve || stage->is_rollback) return Rejection::kMalformed;
  sizes_.begin_counting();
  account();
  const Totals live = totals();
  if (const Rejection why = judge_load(conditions, live, *stage); why != Rejection::kNone) return why;
  if (stage->malformed) return Rejection::kMalformed;
  if (const Rejection why = judge_terms(commons_.domain, stage->address_terms, record);
      why != Rejection::kNone)
    return why;
  if (!stage->rules->finish()) throw Error("the loaded rules must be built again");
  if (!may_have(counters_charged_ + stage->notes.counters)) return Rejection::kTooManyCounters;
  const std::uint64_t next = size_of(stage->totals.value_or(Totals{}), stage->notes.counters);
  if (!shared_.limits.allow(next)) return Rejection::kOverQuota;
  if (!may_take(left_of(conditions->room, bytes_charged_ + more_bytes), 0, next)) return Rejection::kNoRoom;
  set_own_side(Side::kStable);
  shared_.switching_position() = record.position;
  shared_.switching_load() = stage->load;
  return Rejection::kNone;
}

void TableReplica::fill_hidden_side(const cluster::Record& record, std::uint64_t revision) {
  TableReplica& hidden = *other_side_;
  if (hidden.totals().revision == 0) {
    const std::shared_ptr<Stage> stage = require_stage(record);
    if (!stage->rules->finish()) throw Error("the loaded rules must be built again");
    const BlockSizes sizes = sizes_after_load(conditions_of(record.update).value_or(Conditions{}), *stage);
    for (const RuleKey& key : stage->counted) add_counter(key, revision);
    hidden.set_own_side(Side::kStaged);
    hidden.shared_.largest_block() = sizes.largest();
    hidden.sizes_.propose(sizes, revision);
    Terms terms = terms_at(record.position, record.position);
    terms.revision = revision;
    prepare_for_terms(stage->address_terms);
    stage->rules->publish_in(*hidden.store_, terms);
    hidden.sizes_.commit();
    hidden.account();
    if (stage->deadlines) hidden.deadlines_.emplace(*hidden.store_, *stage->deadlines);
  }
  set_stage(nullptr);
  last_edits_.forget();
  shared_.limits.rollout_steps.set(std::nullopt);
  shared_.last_switch() = hidden.shared_.last_switch() = revision;
  allow_counters();
}

void TableReplica::take_step(const cluster::Record& record, const RolloutStep& step, Side wanted,
                             StoredExchange& exchange) {
  const bool changes_side = wanted != shared_.side;
  if (totals().revision < step.revision && changes_side) {
    if (commons_.options.before_switch) commons_.options.before_switch(record.position);
    pack_for(*other_side_, record, step.revision, exchange.baggage[0]);
    other_side_->pack_for(*this, record, step.revision, exchange.baggage[1]);
    exchange.is_due = true;
    finish_exchange(exchange);
  }
  other_side_->advance_to(record, step.revision);
  advance_to(record, step.revision);
  tell_observer(record.position, step.revision);
  if (shared_.recorded_revision < step.revision) remember(record, ChangeKind::kLoad, step.revision);
  if (step.revision > shared_.last_switch()) shared_.limits.note_step(step.revision);
  if (step.winner) {
    if (step.winner == Side::kStable) shared_.limits.last_abort.set(step.revision);
    shared_.limits.last_rollout.set(step.revision);
  } else {
    note_edits(record, {}, step.revision);  // Or else the step would raise the horizon.
    start_side_counts();
  }
}

void TableReplica::start_side_counts() {
  if (for_lookups_) other_side_->shared_.side_counts.start(commons_.domain, id_, shared_.side);
}

void TableReplica::advance_to(const cluster::Record& record, std::uint64_t revision) {
  const Totals live = totals();
  if (live.revision < revision) {
    Terms terms = terms_at(record.position, record.gate());
    terms.revision = revision;
    begin_batch([] {});
    try {
      store_->apply({{}, {}, live}, terms);
    } catch (...) {
      end_batch();
      throw;
    }
    end_batch();
  }
  account();
}

void TableReplica::pack_for(const TableReplica& receiver, const cluster::Record& record,
                            std::uint64_t revision, StoredExchange::Baggage& baggage) {
  baggage.receiver = receiver.id_;
  baggage.side = opposite(receiver.shared_.side);
  baggage.rules = store_->lend();
  baggage.rules.totals.revision = revision;
  baggage.rules.totals.mark = terms_at(record.position, record.gate()).mark.value_or(0);
  baggage.largest_block = shared_.largest_block();
  baggage.within_room.set(shared_.limits.within_room.get());
  baggage.sizes.set(sizes_.get());
}

// The table that readers use comes first.
void TableReplica::finish_exchange(StoredExchange& exchange) {
  const std::lock_guard lock(commons_.moving);
  for (TableReplica* const table : {this, other_side_}) {
    const auto& baggage = exchange.baggage[exchange.baggage[0].receiver == table->id_ ? 0 : 1];
    table->raise_largest_block(baggage.largest_block);
    table->store_->adopt(baggage.rules);
    table->set_own_side(baggage.side);
    table->shared_.limits.within_room.set(baggage.within_room.get());
    table->sizes_.set(baggage.sizes.get());
    table->deadlines_.reset();
  }
  exchange.is_due = false;
}

}  // namespace gracetree::classifier
