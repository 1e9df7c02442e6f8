#include "classifier/index/rebuild.hpp"

#include "classifier/forest/follower.hpp"
#include "classifier/index/placement.hpp"
#include "host/write/shared_spans.hpp"

namespace gracetree::classifier {
namespace {

// Edits share a step, so that its cache misses overlap.
constexpr std::uint64_t kBucketsInStep = 32;
constexpr std::uint64_t kAllEdits = UINT32_MAX;
// Taking 2 MiB of new memory costs up to milliseconds in a virtual machine, so those steps are far apart.
constexpr std::uint64_t kEditsForUnit = 1024;
constexpr std::uint64_t kFewestErasures = 64;
constexpr std::uint64_t kWearOfErasure = 512;
constexpr std::uint64_t kWearOfHarmlessErasure = 16;
// A new index leaves the forest without positions until its next plan, which a small table would often await.
constexpr std::uint64_t kWearBehindSmallForest = 1;

// An edit copies this many buckets, and a renewal begins when one rule in this many has been erased. A small
// index is cheaper to copy, and its lookups depend more on the sieve and the bounds.
std::uint64_t pace_of(const Index& index) { return index.is_large() ? 2 : 8; }

// A rebuild begins at 10 rules for 3 buckets, and at the slower pace ends before there are 4 for each.
bool wants_growth(const Index& index, std::uint64_t rules) {
  return rules * 3 > std::uint64_t{index.bucket_count} * 10;
}
bool is_overfull(const Index& index, std::uint64_t rules) {
  return !index || (rules + index.header->number_costs.forks) * 2 > std::uint64_t{index.bucket_count} * 9;
}

}  // namespace

Status Rebuilder::before_change(std::uint64_t rules, std::size_t edits, bool renew, std::uint64_t gate) {
  gate_ = gate;
  rules += edits;
  const Index index = header_.index_in(heap_);
  // A smaller index has room for the insertions of a rebuild that keeps its pace, but not of one that is
  // short of memory for long.
  if (active() && is_overfull(Index::at(heap_, state_.index.offset()), rules)) [[unlikely]] {
    cancel();
    retire_spare();
  }
  if (index) count_wasted_searches(index);
  const bool grows = index && wants_growth(index, rules + lock_.workspace().debris);
  const bool worn =
      index && renew && is_worn(index, rules) && !Follower(table_, processor_).is_being_compiled();
  if ((active() || grows || worn) &&
      (state_.credit += edits) >=
          (!active() || is_backed() ? kBucketsInStep / pace_of(index) : kEditsForUnit)) [[unlikely]] {
    // Without room for a second index, the first serves until it is overfull. Growth is geometric, so the
    // indexes that it leaves behind are in proportion to the insertions.
    if (!active() && (grows || header_.tail().old_index.is_due(table_.domain())))
      start(std::max(grows ? rules * 3 / 2 : 0, rules + index.bucket_count / pace_of(index)));
    const std::uint64_t credit = std::exchange(state_.credit, 0);
    if (active()) advance(credit);
  }
  // An index is overfull only if it is small beside this change, or its rebuilds have kept failing.
  while (is_overfull(header_.index_in(heap_), rules + lock_.workspace().debris)) [[unlikely]] {
      Status status = header_.root.load() ? Status::ok : make_root();
      const auto expected = static_cast<std::uint32_t>(header_.identity.load());
      if (status == Status::ok && !active() && (index || expected <= rules || start(expected) != Status::ok))
        status = start(rules * 3 / 2);
      if (status == Status::ok) status = advance(kAllEdits);
      if (status != Status::ok) return status;
    }
  return Status::ok;
}

// An erasure leaves bits in the sieve, and after a long walk perhaps counts that are stuck. With neither in
// play, it can only leave a bound too low or a tuple empty, so a large table whose matches keep changing is
// seldom renewed. Nor is one whose lookups go through a forest.
void Rebuilder::release(const Index& index, const IndexEntry& entry) const {
  constexpr unsigned kLongWalk = 4;
  const RuleKey& key = index.rule(entry.held)->key;
  const auto [passed, may_prune] = release_slot(index, key, {entry.position, entry.held.tag()});
  if (may_prune) [[unlikely]] {
    if (const Held pruning(TableAccess::locks(table_).pruning, processor_); pruning)
      prune_number(index, key, [this] { return lock_.kept(); });
  }
  const bool is_searched = !Follower(table_, processor_).has_trees();
  const bool harms = is_searched && (!index.is_large() || index.sifts() || passed > kLongWalk);
  const std::uint64_t added = harms              ? kWearOfErasure
                              : index.is_large() ? kWearOfHarmlessErasure
                                                 : kWearBehindSmallForest;
  std::atomic<std::uint64_t>& wear = lock_.workspace().wear;
  wear.store(wear.load(std::memory_order_relaxed) + added, std::memory_order_relaxed);
}

// Searches of a number that has lost most of its rules pay for the rebuild that makes them quick again.
void Rebuilder::count_wasted_searches(const Index& index) {
  constexpr std::uint64_t kMostCredit = 1024;
  std::atomic<std::uint32_t>& counter = index.header->number_costs.empty_groups_searched;
  if (counter.load(std::memory_order_relaxed) == 0) [[likely]]
    return;
  const std::uint64_t groups = counter.exchange(0);
  lock_.workspace().wear += groups * kWearOfErasure;
  state_.credit += active() ? std::min(groups, kMostCredit) : 0;
}

// By the erasure of a share of the rules, or of most of the rules that the index was made for, or by
// more forks than its rules can need.
bool Rebuilder::is_worn(const Index& index, std::uint64_t rules) const {
  const std::uint64_t wear = lock_.workspace().wear.load(std::memory_order_relaxed);
  const std::uint64_t half = index.bucket_count / 2;
  return wear / kWearOfErasure >
             std::max(std::max<std::uint64_t>(rules, index.bucket_count) / pace_of(index), kFewestErasures) ||
         (index.is_large() && rules < half && wear / kWearOfHarmlessErasure > half) ||
         index.header->number_costs.forks > index.bucket_count / 3 * 2;
}

bool Rebuilder::is_backed() const {
  const Index next = Index::at(heap_, state_.index.offset());
  return state_.backed >= next.shape().bytes();
}

Slot& Rebuilder::spare() const {
  TableRoot& table = root();
  const Ref first = table.indexes[0].load();
  return table.indexes[first && first.offset() == Ref::from_bits(table.current.load()).offset() ? 1 : 0];
}

void Rebuilder::repeat(Ref before, Ref after) const {
  const Index next = Index::at(heap_, state_.index.offset());
  before ? displace(next, before, after) : place(next, {&after, 1});
}

void Rebuilder::cancel() const {
  lock_.set(Workspace::kRebuilding, false);
  if (header_.root.load()) root().current += std::uint64_t{1} << Ref::kTagShift;
}

// If the cap refuses, the next call tries again.
bool Rebuilder::retire_spare() const {
  if (active() || !header_.root.load()) return true;
  Slot& slot = spare();
  const Ref block = slot.load();
  if (!block || !lock_.kept()) return true;
  const Status status = processor_.erase(slot, block, local_retirement(table_.domain()));
  if (status == Status::ok) header_.tail().old_index.note(table_.domain(), gate_);
  return status == Status::ok || status == Status::conflict;
}

Status Rebuilder::renew(std::uint64_t rules, std::uint64_t edits) {
  const Status status = active() ? Status::ok : start(rules + rules / 8);
  return status == Status::ok ? advance(edits) : status;
}

Status Rebuilder::make_root() {
  Draft draft = processor_.make<TableRoot>();
  if (!draft) return draft.status();
  const Status status =
      host::SharedSpans::begin_structure(processor_, draft, draft.as<TableRoot>()->structure);
  return status == Status::ok ? processor_.replace(header_.root, {}, draft) : status;
}

// A writer that has lost the writer lock may yet fill the spare slot. The link below then gives a conflict.
Status Rebuilder::start(std::uint64_t rules) {
  const bool cleared = retire_spare();
  // These two are of one table, as a switch needs the writer lock. So a late link stays within its own
  // structure.
  const Structure structure = root().structure;
  Slot& slot = spare();
  if (!lock_.kept()) return Status::conflict;
  if (!cleared) return Status::over_limit;
  const IndexShape shape = IndexShape::for_rules(rules, table_.id() != kMainTable);
  const bool large = TableAccess::takes_extent(table_, shape.bytes());
  lock_.set(Workspace::kSlow, large);
  Draft draft = large ? processor_.allocate_extent(shape.bytes(), structure, Backing::later)
                      : processor_.allocate(shape.bytes(), structure);
  if (!draft) return draft.status();
  if (!large) {
    std::memset(draft.data(), 0, shape.bytes());
  } else if (const Status status = table_.domain().back({draft.data(), kExtentUnitBytes});
             status != Status::ok) {
    return status;
  }
  state_.backed = kExtentUnitBytes;
  shape.format(draft.data(), header_.seed());
  state_.index = draft.ref();
  state_.cursor = 0;
  if (const Status status = processor_.replace(slot, {}, draft); status != Status::ok) return status;
  lock_.set(Workspace::kRebuilding, true);
  return Status::ok;
}

Status Rebuilder::advance(std::uint64_t edits) {
  const Index from = header_.index_in(heap_);
  if (!lock_.kept()) return Status::conflict;
  const Index next = Index::at(heap_, state_.index.offset());
  // The first steps take the new index's memory, which is the slowest thing that a step does.
  for (std::uint64_t& backed = state_.backed; !is_backed(); backed += kExtentUnitBytes) {
    if (edits < kEditsForUnit) return Status::ok;
    edits -= kEditsForUnit;
    if (!lock_.kept()) return Status::conflict;
    const Status status =
        table_.domain().back({reinterpret_cast<std::byte*>(next.header) + backed, kExtentUnitBytes});
    if (status != Status::ok) return status;
  }
  std::uint32_t& cursor = state_.cursor;
  const std::uint64_t end = std::min<std::uint64_t>(cursor + edits * pace_of(from), from.bucket_count);
  while (cursor < end) {
    if (!lock_.kept()) return Status::conflict;
    std::array<Ref, kMostPrefetched> blocks;
    std::size_t count = 0;
    for (; cursor < end && count + Bucket::kSlots <= blocks.size(); ++cursor) {
      for (const Slot& slot : from.buckets[cursor].slots)
        count += is_block(blocks[count] = slot.load()) ? 1 : 0;
    }
    place(next, std::span(blocks).first(count));
  }
  return cursor == from.bucket_count ? finish(next) : Status::ok;
}

// The new epoch tells a replacement that was prepared in the old index.
Status Rebuilder::finish(const Index& next) {
  sort_tuples(next);
  Follower(table_, processor_).before_new_index();
  std::atomic<std::uint64_t>& current = root().current;
  for (std::uint64_t seen = current.load();;) {
    if (!lock_.kept()) return Status::conflict;
    if (current.compare_exchange_strong(seen, state_.index.with_tag(Ref::from_bits(seen).tag()).bits()))
      break;
  }
  lock_.set(Workspace::kRebuilding, false);
  if (!lock_.set_phase(header_.load_phase().epoch() + 1, false)) return Status::conflict;
  lock_.workspace().wear = lock_.workspace().debris = 0;
  retire_spare();
  return Status::ok;
}

}  // namespace gracetree::classifier
