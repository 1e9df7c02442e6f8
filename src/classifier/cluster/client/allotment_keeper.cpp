#include "classifier/cluster/client/allotment_keeper.hpp"

#include "classifier/cluster/replica/rule_store.hpp"
#include "classifier/details/details.hpp"

namespace gracetree::classifier {
namespace {

using Kind = LayoutChange::Kind;

constexpr std::uint64_t kMostRivals = 32;

// Other clients' changes may be on their way too, and a client with many is likely to have such rivals. A
// table that is well within its own room needs no allotment.
Allotment with_margin(Allotment use, std::uint64_t on_their_way = 0) {
  constexpr std::uint64_t kMostForRivals = 8 << 20;
  use.bytes += on_their_way + std::min(8 * on_their_way, kMostForRivals);
  use.bytes = use.bytes > kOwnRoom / 2 ? use.bytes + std::max(use.bytes / 32, kOwnRoom) : 0;
  return use;
}

// What is asked for, so that requests are rare.
Allotment generous(const Allotment& needed) {
  return {needed.bytes != 0 ? needed.bytes + std::max(needed.bytes / 16, kOwnRoom) : 0,
          needed.counters != 0
              ? std::max(needed.counters, std::min(kMaxCounters, needed.counters + needed.counters / 8 + 64))
              : 0,
          needed.second_side};
}

Allotment use_of(const HostFigures& figures) {
  Allotment use = figures.shared.allotment.used.get();
  use.second_side = figures.in_rollout();
  return use;
}

}  // namespace

std::string AllotmentKeeper::encode(const LayoutChange& change, bool emergency) {
  Conditions conditions = encoder_.conditions_with_room();
  conditions.table = encoder_.last_host().table.id();
  if (emergency) conditions.held_rule = HeldRule::kEmergency;
  return change.in_record(conditions);
}

ChangeReceipt AllotmentKeeper::submit(const LayoutChange& change) {
  return RuleClient::interpret(
      client_.submit({.update = encode(change), .needs = cluster::FeatureLevel::k0_8}));
}

AllotmentKeeper::Claim AllotmentKeeper::begin(std::span<const RuleEdit> edits, std::uint64_t new_blocks,
                                              bool emergency) {
  const HostFigures& figures = encoder_.last_host();
  if (!figures.is_placed() || !needs_room(edits)) return {};
  const unsigned sides = figures.in_rollout() ? 2 : 1;
  Claim claim;
  std::uint64_t inserted = 0;
  for (const RuleEdit& edit : edits) {
    if (edit.operation == Operation::kErase || keeps_block(edit)) continue;
    claim.bytes += sides * kIndexBytesOfRule;
    if (edit.operation == Operation::kInsert)
      inserted += sides * (kIndexBytesOfRule + Domain::rounded_bytes(largest_given({&edit, 1})));
    claim.counters += has_counter(edit.details.get()) ? sides : 0;
  }
  if (claim.bytes == 0) return {};
  claim.bytes += new_blocks + claim.counters * kBytesOfCounter;
  std::unique_lock lock(mutex_);
  claimed_.bytes += claim.bytes;
  claimed_.counters += claim.counters;
  // After the claims, which end only once the table has the changes.
  const Allotment use = use_of(figures), ceiling = figures.shared.allotment.ceiling.get();
  Allotment needed = with_margin(use, claimed_.bytes);
  needed.counters += claimed_.counters;
  const bool is_asked_for =
      !emergency && last_request_ && !last_request_->is_answered && last_request_->wanted.covers(needed);
  // Many rivals may all count on the room that they see. So unless that is ample, each adds its own.
  const bool is_ample = use.bytes + kMostRivals * claimed_.bytes <= std::max(ceiling.bytes, kOwnRoom);
  const std::uint64_t lacking = is_ample ? 0 : left_of(inserted, credit_);
  const std::uint64_t ahead = lacking != 0 ? std::max(claimed_.bytes / 8, kOwnRoom) : 0;
  credit_ = left_of(credit_, inserted);
  lock.unlock();
  if (lacking != 0 || (!is_asked_for && !ceiling.covers(needed))) ask_for(needed, lacking, ahead, emergency);
  return claim;
}

// The request is noted only once it is on its way, so that no other thread's change overtakes it.
void AllotmentKeeper::ask_for(const Allotment& needed, std::uint64_t lacking, std::uint64_t ahead,
                              bool emergency) {
  const auto request = std::make_shared<Request>();
  request->wanted = generous(needed);
  const auto added = static_cast<std::uint32_t>(std::min<std::uint64_t>(lacking + ahead, UINT32_MAX));
  client_.submit(
      {.update = encode({.kind = Kind::kAllot, .wanted = request->wanted, .added = added}, emergency),
       .emergency = emergency,
       .needs = cluster::FeatureLevel::k0_8},
      [request](const cluster::Receipt& /*receipt*/) { request->is_answered = true; });
  const std::lock_guard lock(mutex_);
  last_request_ = request;
  credit_ += ahead;
}

void AllotmentKeeper::end(const Claim& claim) {
  if (claim.bytes == 0) return;
  const std::lock_guard lock(mutex_);
  claimed_.bytes -= claim.bytes;
  claimed_.counters -= claim.counters;
  if (claimed_.bytes == 0) credit_ = 0;  // Another client may now give it back.
}

ChangeReceipt AllotmentKeeper::require_for_load(const Allotment& next) {
  const HostFigures& figures = encoder_.host();
  if (!figures.is_placed()) return {.effect = Effect::kApplied};
  const Allotment use = use_of(figures);
  Allotment least = next.second_side ? Allotment{use.bytes + next.bytes, use.counters + next.counters, true}
                                     : Allotment{needed_for_load(use.bytes, next.bytes), next.counters};
  const Allotment wanted = generous(with_margin(least));
  if (next.bytes <= kOwnRoom || least.bytes <= use.bytes) least.bytes = 0;  // Such a load needs no room.
  if (wanted == Allotment{}) return {.effect = Effect::kApplied};
  const ChangeReceipt receipt = submit({.kind = Kind::kAllot, .least = least, .wanted = wanted});
  const bool needs_none =
      receipt.rejection == Rejection::kNoRoom && figures.shared.allotment.ceiling.get().covers(least);
  return needs_none ? ChangeReceipt{.effect = Effect::kApplied} : receipt;
}

bool AllotmentKeeper::double_it(Rejection for_lack_of) {
  const HostFigures& figures = encoder_.host();
  if (!figures.is_placed()) return false;
  Allotment least = figures.shared.allotment.ceiling.get(), wanted = least;
  if (for_lack_of == Rejection::kTooManyCounters) {
    wanted.counters = std::max(4 * least.counters++, 1024U);
  } else {
    wanted.bytes = 2 * std::max(least.bytes++, 4 * kSmallLoad);
  }
  return static_cast<bool>(submit({.kind = Kind::kAllot, .least = least, .wanted = wanted}));
}

void AllotmentKeeper::trim() {
  const HostFigures& figures = encoder_.host();
  if (!figures.is_placed() || !figures.table.exists()) return;
  const Allotment enough = generous(with_margin(use_of(figures)));
  if (generous(generous(enough)).covers(figures.shared.allotment.ceiling.get())) return;
  const ChangeReceipt limited = submit({.kind = Kind::kLimit, .least = enough});
  const Allotment use = use_of(figures);
  // The figures are those at the limit only if this host has had the table in this domain ever since.
  if (!limited || &encoder_.host() != &figures || !figures.table.exists()) return;
  submit({.kind = Kind::kRelease, .staged_at = static_cast<std::uint64_t>(limited.position), .least = use});
}

}  // namespace gracetree::classifier
