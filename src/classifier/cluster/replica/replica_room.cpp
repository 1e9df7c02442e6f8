// What a table takes of the room, and whether a change or a load fits. capacity.hpp has the rule.
//
// Rollouts, placed tables and quotas came with that rule, so span_rule.hpp never meets them.
#include "classifier/cluster/replica/replica.hpp"

namespace gracetree::classifier {
namespace {

// Only one thread at a time writes these sums, and others need no more than a recent figure.
void add_to(std::atomic<std::uint64_t>& sum, std::uint64_t more) {
  sum.store(sum.load(std::memory_order_relaxed) + more, std::memory_order_relaxed);
}

std::uint32_t counters_in(const std::optional<BlockSizes>& sizes) {
  return sizes ? sizes->notes.counters : 0;
}

}  // namespace

void Commons::charge(std::uint64_t more) {
  add_to(bytes_used, more);
  add_to(main.named_bytes, more);
}

bool Commons::has_room(const cluster::Record& record, const Conditions& conditions,
                       std::uint64_t more) const {
  if (more == 0) return true;
  const std::uint64_t unfreed = held.bytes(record.reclaimed);
  if (by_size) return bytes_used + unfreed + more <= conditions.room;
  return bytes_used + more <= conditions.room &&
         span_rule::fits_beside_held(conditions, bytes_used, unfreed, more);
}

void TableReplica::account() { charge(totals(), sizes_.get()); }

// By the earlier rule, a named table has no blocks until its first change.
void TableReplica::charge(const Totals& live, const std::optional<BlockSizes>& sizes) {
  std::atomic<std::uint64_t>& footprint = shared_.sizes().footprint;
  if (commons_.by_size) {
    const std::uint64_t size = size_of(live, counters_in(sizes));
    shared_.size.set(size);
    footprint.store(size, std::memory_order_relaxed);  // Clients of release 0.7.0 price their changes by it.
    return set_charge(size, sizes);
  }
  shared_.size.set(std::nullopt);
  footprint.store(sizes ? span_rule::footprint(*sizes) : 0, std::memory_order_relaxed);
  set_charge(id_ != kMainTable && live.revision == 0 ? 0 : shared_.footprint(live), sizes);
}

void TableReplica::set_charge(std::uint64_t bytes, const std::optional<BlockSizes>& sizes) {
  const std::uint64_t more = bytes - bytes_charged_.load(std::memory_order_relaxed);  // modulo 2^64
  const std::uint64_t more_counters =
      std::uint64_t{counters_in(sizes)} - std::exchange(counters_charged_, counters_in(sizes));
  add_to(bytes_charged_, more);
  if (is_placed_) [[unlikely]]
    return note_use();
  commons_.held.set_old_blocks(id_, sizes ? sizes->held : std::span<const HeldSpans>());
  commons_.held.tell_writers(cluster::Position{commons_.domain.gate()});
  commons_.counters_used += more_counters;
  if (more == 0) return;
  id_ != kMainTable ? commons_.charge(more) : add_to(commons_.bytes_used, more);
}

void TableReplica::place(const std::optional<Allotment>& ceiling) {
  if (ceiling) shared_.allotment.ceiling.set(*ceiling);
  if (ceiling.has_value() != is_placed_) {
    set_charge(0, std::nullopt);
    is_placed_ = ceiling.has_value();
    account();
  }
  if (shared_.allotment.is_placed != is_placed_) shared_.allotment.is_placed = is_placed_.load();
}

Allotment TableReplica::use() const {
  if (!in_rollout()) return {bytes_charged_, counters_charged_, false};
  return {bytes_charged_ + other_side_->bytes_charged_, counters_charged_ + other_side_->counters_charged_,
          true};
}

void TableReplica::note_use() {
  const Allotment used = use();
  shared_.allotment.used.set(used);
  if (!in_rollout()) return;
  other_side_->shared_.allotment.used.set(used);
  other_side_->bytes_of_other_side_ = bytes_charged_.load();
  bytes_of_other_side_ = other_side_->bytes_charged_.load();
}

std::uint64_t TableReplica::bytes_of_others() const {
  if (is_placed_) return left_of(commons_.bytes_used, shared_.allotment.ceiling.bytes) + bytes_of_other_side_;
  return left_of(commons_.bytes_used, bytes_charged_);
}

Conditions TableReplica::share_of(Conditions conditions) const {
  if (is_placed_ && conditions.room != 0) conditions.room = shared_.allotment.ceiling.bytes;
  conditions.room = left_of(conditions.room, is_placed_ ? bytes_of_other_side_.load() : bytes_of_others());
  return conditions;
}

std::uint64_t TableReplica::within_room(std::uint64_t share) const {
  return std::max(share,
                  std::min(bytes_charged_.load(), shared_.limits.within_room.get().value_or(UINT64_MAX)));
}

// A record with no room says nothing about it. A placed table borrows through its allotment.
void TableReplica::note_use_of_reserve(const Conditions& conditions, std::uint64_t size) {
  if (!commons_.by_size || !conditions.retired_reserve || is_placed_) return;
  const std::uint64_t share = left_of(conditions.room, bytes_of_others());
  if (size <= share) {
    shared_.limits.within_room.set(std::nullopt);
  } else if (conditions.held_rule == HeldRule::kEmergency) {
    shared_.limits.within_room.set(within_room(share));
  }
}

void TableReplica::set_quota(std::uint64_t bytes) {
  shared_.limits.quota.set(bytes != kNoQuota ? std::optional(bytes) : std::nullopt);
}

bool TableReplica::may_have(std::uint32_t counters) const {
  if (is_placed_) {
    const std::uint32_t beside = in_rollout() ? other_side_->counters_charged_ : 0;
    return counters <= counters_charged_ || counters + beside <= shared_.allotment.ceiling.counters;
  }
  return commons_.counters_used - counters_charged_ + counters <= kMaxCounters;
}

std::uint64_t TableReplica::judged_size() {
  return size_of(judge_.change().totals, counters_in(judge_.sizes()));
}

TableReplica::Growth TableReplica::judged_growth() {
  return {left_of(judged_size(), bytes_charged_),
          static_cast<std::uint32_t>(left_of(counters_in(judge_.sizes()), counters_charged_))};
}

Rejection TableReplica::judge_room(const cluster::Record& record, const Conditions& conditions,
                                   const Growth& beside) {
  if (!shown().shared_.limits.allow(judged_size())) return Rejection::kOverQuota;
  if (!(commons_.by_size ? fits_by_size(record, conditions, beside.bytes)
                         : fits_by_spans(record, conditions)))
    return Rejection::kNoRoom;
  return may_have(counters_in(judge_.sizes()) + beside.counters) ? Rejection::kNone
                                                                 : Rejection::kTooManyCounters;
}

// An emergency does not wait for unfreed tables: the cap on retired bytes bounds what it takes meanwhile.
bool TableReplica::fits_by_size(const cluster::Record& record, const Conditions& conditions,
                                std::uint64_t beside) {
  if (std::optional<BlockSizes>& sizes = judge_.sizes()) sizes->held.clear();
  const std::uint64_t after = judged_size();
  if (after <= bytes_charged_) return true;
  if (is_placed_) return may_take(left_of(share_of(conditions).room, beside), bytes_charged_, after);
  const std::uint64_t others = bytes_of_others() + beside;
  if (conditions.held_rule != HeldRule::kEmergency || !conditions.retired_reserve)
    return may_take(left_of(conditions.room, others + commons_.held.bytes(record.reclaimed)), bytes_charged_,
                    after);
  const std::uint64_t within = within_room(left_of(conditions.room, others));
  return after <= within + most_borrowed(conditions, left_of(others + within, conditions.room));
}

bool TableReplica::fits_by_spans(const cluster::Record& record, const Conditions& conditions) {
  const std::optional<BlockSizes>& before = sizes_.get();
  std::optional<BlockSizes>& after = judge_.sizes();
  std::optional<BlockSizes> with_old = before;
  const JudgedChange change = judge_.change();
  if (with_old) {
    for (const Step& step : change.steps) {
      if (step.after.rule.key.number != 0) with_old->add(step.after.bytes);
    }
    with_old->end_change();
  }
  const Conditions share = share_of(conditions);
  if (!span_rule::fits(share, {store_->totals_in_batch(), change.totals, before, after, with_old}) ||
      (bytes_charged_ == 0 && share.room < span_rule::kSmallestTable))
    return false;
  if (conditions.held_rule == HeldRule::kIgnored || !before || !after || !with_old) return true;
  span_rule::hold_spans(*before, *with_old, *after, record);
  const std::uint64_t had = bytes_charged_ + bytes_held(before->held, record.reclaimed);
  const std::uint64_t takes = span_rule::footprint(*after) + bytes_held(after->held, record.reclaimed);
  return span_rule::fits_beside_held(conditions, commons_.bytes_used, commons_.held.bytes(record.reclaimed),
                                     left_of(takes, had));
}

Rejection TableReplica::judge_room_for_load(const Conditions& share, const Totals& live, const Stage& next,
                                            std::uint32_t counters) const {
  const Totals totals = next.totals.value_or(Totals{});
  const std::uint64_t size = size_of(totals, counters), before = shared_.footprint(live);
  if (!shared_.limits.allow(size)) return Rejection::kOverQuota;
  const std::uint64_t bytes =
      commons_.by_size ? size : next.footprint + span_rule::footprint_of_counters(counters);
  const std::uint64_t room = next.is_rollback ? room_for_rollback(share, bytes) : share.room;
  const bool fits = commons_.by_size        ? may_take(room, before, needed_for_load(before, bytes))
                    : share.retired_reserve ? span_rule::has_room_for_load(room, before, bytes)
                                            : span_rule::footprint_of_load(live, totals) <= share.room;
  return fits ? Rejection::kNone : Rejection::kNoRoom;
}

// The undeclared allowance is of the room that the two tables leave.
BlockSizes TableReplica::sizes_after_load(const Conditions& share, const Stage& next) {
  BlockSizes sizes = next.rules->sizes();
  sizes.notes = next.notes;
  const std::uint64_t before = shared_.footprint(totals());
  const std::uint64_t needed =
      commons_.by_size ? needed_for_load(before, size_of(next.totals.value_or(Totals{}), next.notes.counters))
                       : span_rule::needed_for_load(before, next.footprint);
  const std::uint64_t most = share.retired_reserve.value_or(0) / 2;
  sizes.set_undeclared_allowance(is_placed_ ? most : std::min(most, left_of(share.room, needed)));
  return sizes;
}

// Counters outlast a load, and are not freed with their table.
void TableReplica::hold_room(const cluster::Record& record, const Conditions& conditions) {
  if (is_placed_ || totals().revision == 0) return;
  if (commons_.by_size) {
    const bool with_hidden = in_rollout() && !is_hidden();
    return commons_.held.add_old_bytes(
        record, size_of(totals(), 0) + (with_hidden ? size_of(other_side_->totals(), 0) : 0));
  }
  const std::optional<BlockSizes>& sizes = sizes_.get();
  if (conditions.held_rule == HeldRule::kIgnored || !sizes) return;
  commons_.held.add_old_bytes(record, span_rule::footprint(*sizes) -
                                          span_rule::footprint_of_counters(sizes->notes.counters) +
                                          bytes_held(sizes->held, record.reclaimed));
}

}  // namespace gracetree::classifier
