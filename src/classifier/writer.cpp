// Replacing and erasing are one compare-and-swap of the rule's slot.
//
// Two writers that insert the same key may pick different slots, so a swap alone cannot keep keys unique.
// Each first publishes a placeholder that lookups skip, then searches for the key. Of two such writers at
// least one sees the other. It gives up if it finds a rule, and erases a placeholder if it finds one. A
// writer's last step swaps its placeholder for the rule, and fails if a rival erased it. So nobody waits
// for a paused writer, and a dead one's placeholder goes with the next insertion of its key.
#include "classifier/writer.hpp"

#include <algorithm>
#include <cstring>

#include "classifier/placement.hpp"
#include "classifier/stored_rule.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::uint8_t kStuckCount = 255;

Result result_of(Status status) {
  return {.outcome = status == Status::ok ? Outcome::kDone : Outcome::kRefused, .status = status};
}

void write(Draft& draft, std::uint32_t bytes, const Rule& rule, Fingerprint fingerprint) {
  new (draft.data()) StoredRule(rule);
  std::memset(draft.data() + sizeof(StoredRule), 0, bytes - sizeof(StoredRule));
  draft.set_tag(static_cast<std::uint16_t>(fingerprint));
}

void count_overflows(const Index& index, const Place& place, int change) {
  Probe probe = place.home;
  for (std::uint32_t step = 0; step < place.steps; ++step, probe = index.next(probe)) {
    auto& count = index.buckets[probe.bucket].overflow(probe.fingerprint);
    std::uint8_t seen = count.load();
    while (seen != kStuckCount &&
           !count.compare_exchange_weak(seen, static_cast<std::uint8_t>(seen + change))) {
    }
  }
}

std::optional<Place> first_empty(const Index& index, Probe home) {
  Probe probe = home;
  for (std::uint32_t steps = 0; steps < index.bucket_count; ++steps, probe = index.next(probe)) {
    for (Slot& slot : index.buckets[probe.bucket].slots) {
      if (const Ref held = slot.load(); !held) return Place{&slot, held, home, steps};
    }
  }
  return std::nullopt;
}

// A rule may be found by another way than the one that counted it, if two tuples give it one fingerprint.
// Such ways take equal steps, so the shortest that reaches its bucket is the end of all the others.
Place shortest_way(const Index& index, const Match& match, Place place) {
  const Place found = place;
  for_each_home(index, match, [&](unsigned, const Tuple&, Probe home) {
    if (home.fingerprint != found.home.fingerprint) return false;
    Probe probe = found.home;
    for (std::uint32_t passed = 0; passed <= found.steps; ++passed, probe = index.next(probe)) {
      const std::uint32_t steps = found.steps - passed;
      if (probe.bucket == home.bucket && steps < place.steps) place = {found.slot, found.held, home, steps};
    }
    return false;
  });
  return place;
}

// Pairs with the loads of the stamps in lookup.cpp. See EditStamps.
void stamp(const Index& index, const Match& match) {
  EditStamps& stamps = index.header->stamps;
  const bool narrow = std::min(match.source_length, match.destination_length) >= EditStamps::kStripeLength;
  auto& stripe = narrow ? stamps.stripes[EditStamps::stripe_of(match.first_packet())] : stamps.wide;
  const std::uint64_t now = ++stamps.latest;
  std::uint64_t seen = stripe.load();
  while (seen < now && !stripe.compare_exchange_weak(seen, now)) {
  }
}

// Runs `swap`, which adds `rules` to the table if it succeeds, between two stamps.
template <typename Swap>
Status stamped(const Index& index, const Match& match, int rules, Swap swap) {
  stamp(index, match);
  const Status status = swap();
  if (status == Status::ok) {
    stamp(index, match);
    index.header->rules += rules;
  }
  return status;
}

}  // namespace

std::string_view describe(const Result& result) {
  switch (result.outcome) {
    case Outcome::kDone:
      return "done";
    case Outcome::kExists:
      return "the table already has this rule";
    case Outcome::kAbsent:
      return "the table has no such rule";
    case Outcome::kTableFull:
      return "the table is full";
    case Outcome::kRefused:
      break;
  }
  return to_string(result.status);
}

Result Writer::apply(const Edit& edit, const Change& how) {
  if (!edit.valid()) return result_of(Status::invalid);
  const Guard guard(processor_);
  for (;;) {
    const Result result = edit.operation == Operation::kInsert  ? insert(edit)
                          : edit.operation == Operation::kErase ? erase(edit.key.canonical(), how)
                                                                : replace(edit, how);
    if (result.status != Status::conflict) return result;
  }
}

Draft Writer::build(const Rule& rule, std::uint32_t bytes, Fingerprint fingerprint) {
  Draft draft = processor_.allocate(bytes);
  if (draft) write(draft, bytes, rule, fingerprint);
  return draft;
}

Replacement Writer::prepare(const Edit& edit) {
  Replacement replacement;
  Result& plan = replacement.plan_;
  if (!edit.valid() || !edit.replaces()) {
    plan = result_of(Status::invalid);
    return replacement;
  }
  Draft draft = processor_.allocate(edit.bytes);
  const auto place = locate(index_, edit.key.canonical());
  if (!place) {
    plan.outcome = Outcome::kAbsent;
  } else if (!draft) {
    plan = result_of(draft.status());
  } else {
    processor_.prefetch(place->held);
    plan.before = *index_.rule(place->held);
    plan.after = edit.result(plan.before.version);
    plan.old_block = place->held;
    write(draft, edit.bytes, plan.after, place->home.fingerprint);
    replacement.slot_ = place->slot;
    replacement.draft_ = std::move(draft);
  }
  return replacement;
}

Status Writer::commit(Replacement& replacement, const Change& how) {
  if (!replacement.draft_) return Status::invalid;
  return processor_.replace(*replacement.slot_, replacement.plan_.old_block, replacement.draft_, how);
}

Result Writer::replace(const Edit& edit, const Change& how) {
  Replacement replacement = prepare(edit);
  if (!replacement.plan()) return replacement.plan();
  const Status status = commit(replacement, how);
  return status == Status::ok ? replacement.plan() : result_of(status);
}

Result Writer::erase(const RuleKey& key, const Change& how) {
  const auto place = locate(index_, key);
  if (!place) return {.outcome = Outcome::kAbsent};
  const Rule before = *index_.rule(place->held);
  const Status status =
      stamped(index_, key.match, -1, [&] { return processor_.erase(*place->slot, place->held, how); });
  if (status != Status::ok) return result_of(status);
  if (place->steps != 0) count_overflows(index_, shortest_way(index_, key.match, *place), -1);
  return {.before = before, .old_block = place->held};
}

Result Writer::insert(const Edit& edit) {
  const RuleKey key = edit.key.canonical();
  if (locate(index_, key)) return {.outcome = Outcome::kExists};
  if (table_.full()) return {.outcome = Outcome::kTableFull};
  const Rule rule = edit.result(0);
  const Probe home = choose_home(index_, key);
  Draft draft = build(rule, edit.bytes, home.fingerprint);
  if (!draft) return result_of(draft.status());
  Place place;
  Result result = company_ == Company::kShared
                      ? insert_among_rivals(key, home, draft)
                      : result_of(stamped(index_, key.match, 1, [&] { return occupy(home, draft, place); }));
  if (result) result.after = rule;
  return result;
}

Result Writer::insert_among_rivals(const RuleKey& key, Probe home, Draft& draft) {
  Draft placeholder = build({key}, kMinRuleBytes, kHidden);
  if (!placeholder) return result_of(placeholder.status());
  Place own;
  if (const Status status = occupy(home, placeholder, own); status != Status::ok) return result_of(status);
  // Orders our placeholder before our search. It pairs with the same step of a rival, on the same word:
  // whichever comes second sees the other's placeholder. Without it, both could miss and both insert.
  index_.header->rules.fetch_add(0);
  Result result = cancel_rivals(key, own);
  if (result) {
    result = result_of(
        stamped(index_, key.match, 1, [&] { return processor_.replace(*own.slot, own.held, draft); }));
  }
  if (result) return result;
  // Only its owner knows the way that counted a placeholder. If this is refused too, it stays like a dead
  // writer's.
  const Status status = processor_.erase(*own.slot, own.held);
  if (status == Status::ok || status == Status::conflict) count_overflows(index_, own, -1);
  return result;
}

// Placeholders come first: one that turns into a rule meanwhile is then found as a rule.
Result Writer::cancel_rivals(const RuleKey& key, const Place& own) {
  while (const auto rival = locate(index_, key, own.held)) {
    const Status status = processor_.erase(*rival->slot, rival->held);
    if (status != Status::ok && status != Status::conflict) return result_of(status);
  }
  return {.outcome = locate(index_, key) ? Outcome::kExists : Outcome::kDone};
}

Status Writer::occupy(Probe home, Draft& draft, Place& place) {
  const Ref ref = draft.ref();
  for (;;) {
    const auto empty = first_empty(index_, home);
    if (!empty) return Status::heap_full;
    count_overflows(index_, *empty, 1);
    const Status status = processor_.replace(*empty->slot, empty->held, draft);
    place = {empty->slot, ref, home, empty->steps};
    if (status != Status::ok) count_overflows(index_, *empty, -1);
    if (status != Status::conflict) return status;
  }
}

Status Writer::load(const Rule& rule, std::uint32_t bytes, Probe home) {
  Draft draft = build(rule, bytes, home.fingerprint);
  Place place;
  return draft ? occupy(home, draft, place) : draft.status();
}

// Only the first tuple that takes each rule is fetched: it is the likeliest to hold it. Prefetches have loops
// of their own for the reason that batch.cpp gives.
void Writer::prefetch(std::span<const Edit> edits) const {
  std::array<Probe, kEditsPrefetched> all_homes;
  std::array<Ref, kEditsPrefetched> blocks;
  while (!edits.empty()) {
    const auto some = edits.first(std::min(kEditsPrefetched, edits.size()));
    edits = edits.subspan(some.size());
    std::size_t count = 0;
    for (const Edit& edit : some) {
      for_each_home(index_, edit.key.match, [&](unsigned, const Tuple&, Probe home) {
        all_homes[count++] = home;
        return true;
      });
    }
    const auto homes = std::span(all_homes).first(count);
    for (const Probe home : homes) prefetch_to_write(&index_.buckets[home.bucket]);
    count = 0;
    for (const Probe home : homes) {
      const Bucket& bucket = index_.buckets[home.bucket];
      const std::uint32_t bits = bucket.slots_with(home.fingerprint);
      blocks[count] = bucket.first_of(bits);
      count += bits != 0 ? 1 : 0;
    }
    for (const Ref block : std::span(blocks).first(count)) __builtin_prefetch(index_.rule(block));
    for (const Ref block : std::span(blocks).first(count)) processor_.prefetch(block);
  }
}

}  // namespace gracetree::classifier
