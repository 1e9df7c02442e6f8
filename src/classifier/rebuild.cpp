#include "classifier/rebuild.hpp"

#include "classifier/placement.hpp"

namespace gracetree::classifier {
namespace {

// Edits share a step, so that its cache misses overlap.
constexpr std::uint64_t kEditsInStep = 16;
constexpr std::uint64_t kBucketsForEdit = 2;
constexpr std::uint64_t kAllEdits = UINT32_MAX;
constexpr std::uint64_t kLeastWear = 256;

// A rebuild begins at 10 rules for 3 buckets, and at this pace ends before there are 4 for each.
bool wants_growth(const Index& index, std::uint64_t rules) {
  return rules * 3 > std::uint64_t{index.bucket_count} * 10;
}
bool is_overfull(const Index& index, std::uint64_t rules) {
  return !index || rules * 2 > std::uint64_t{index.bucket_count} * 9;
}

}  // namespace

Status Rebuilder::before_change(std::uint64_t rules, std::size_t edits, bool renew) {
  rules += edits;
  const Index index = header_.index_in(heap_);
  const bool grows = index && wants_growth(index, rules);
  const bool worn =
      index && renew &&
      header_.rebuild.wear > std::max({rules / 2, std::uint64_t{index.bucket_count} / 2, kLeastWear});
  if ((active() || grows || worn) && (header_.rebuild.credit += edits) >= kEditsInStep) [[unlikely]] {
    // Without room for a second index, the first serves until it is overfull.
    if (!active()) start(std::max(grows ? rules * 3 / 2 : 0, rules + index.bucket_count / kBucketsForEdit));
    const std::uint64_t credit = std::exchange(header_.rebuild.credit, 0);
    if (active()) advance(credit);
  }
  // An index is overfull only if it is small beside this change, or its rebuilds have kept failing.
  while (is_overfull(header_.index_in(heap_), rules)) [[unlikely]] {
      Status status = header_.root.load() ? Status::ok : make_root();
      const auto expected = static_cast<std::uint32_t>(header_.identity.load());
      if (status == Status::ok && !active() && (index || expected <= rules || start(expected) != Status::ok))
        status = start(rules * 3 / 2);
      if (status == Status::ok) status = advance(kAllEdits);
      if (status != Status::ok) return status;
    }
  return Status::ok;
}

Slot& Rebuilder::spare() const {
  TableRoot& table = root();
  const Ref first = table.indexes[0].load();
  return table.indexes[first && first.offset() == table.current.load() ? 1 : 0];
}

void Rebuilder::repeat(Ref before, Ref after) const {
  const Index next = Index::at(heap_, spare().load().offset());
  before ? displace(next, before, after) : place(next, {&after, 1});
}

void Rebuilder::cancel() const {
  header_.closed.store(header_.closed.load() & ~TableHeader::kRebuilding, std::memory_order_release);
}

// If the cap refuses, the next call tries again.
void Rebuilder::retire_spare() const {
  if (active() || !header_.root.load()) return;
  if (const Ref block = spare().load()) (void)processor_.erase(spare(), block);
}

Status Rebuilder::make_root() {
  Draft draft = processor_.make<TableRoot>();
  if (!draft) return draft.status();
  const Status status = processor_.begin_structure(draft, draft.as<TableRoot>()->structure);
  return status == Status::ok ? processor_.replace(header_.root, {}, draft) : status;
}

Status Rebuilder::start(std::uint64_t rules) {
  if (spare().load()) return Status::over_limit;
  const IndexShape shape = IndexShape::for_rules(rules);
  const bool large = shape.bytes() > kMaxBlockBytes;
  Draft draft = large ? processor_.allocate_extent(shape.bytes(), root().structure, Backing::later)
                      : processor_.allocate(shape.bytes(), root().structure);
  if (!draft) return draft.status();
  if (!large) {
    std::memset(draft.data(), 0, shape.bytes());
  } else if (const Status status = table_.domain().back({draft.data(), kExtentUnitBytes});
             status != Status::ok) {
    return status;
  }
  header_.rebuild.backed = kExtentUnitBytes;
  shape.format(draft.data(), header_.seed());
  if (const Status status = processor_.replace(spare(), {}, draft); status != Status::ok) return status;
  header_.rebuild.cursor = 0;
  header_.closed.store(header_.closed.load() | TableHeader::kRebuilding, std::memory_order_release);
  return Status::ok;
}

Status Rebuilder::advance(std::uint64_t edits) {
  const Index from = header_.index_in(heap_);
  const Index next = Index::at(heap_, spare().load().offset());
  // The first steps take the new index's memory, which is the slowest thing that a step does.
  const IndexShape shape{next.bucket_count, next.header->number_bucket_count};
  for (std::uint64_t& backed = header_.rebuild.backed; backed < shape.bytes(); backed += kExtentUnitBytes) {
    if (edits < kEditsInStep) return Status::ok;
    edits -= kEditsInStep;
    const Status status =
        table_.domain().back({reinterpret_cast<std::byte*>(next.header) + backed, kExtentUnitBytes});
    if (status != Status::ok) return status;
  }
  std::uint32_t& cursor = header_.rebuild.cursor;
  const std::uint64_t end = std::min<std::uint64_t>(cursor + edits * kBucketsForEdit, from.bucket_count);
  while (cursor < end) {
    std::array<Ref, kMostPrefetched> blocks;
    std::size_t count = 0;
    for (; cursor < end && count + Bucket::kSlots <= blocks.size(); ++cursor) {
      for (const Slot& slot : from.buckets[cursor].slots) count += (blocks[count] = slot.load()) ? 1 : 0;
    }
    place(next, std::span(blocks).first(count));
  }
  if (cursor == from.bucket_count) finish(next);
  return Status::ok;
}

// The new epoch tells a replacement that was prepared in the old index.
void Rebuilder::finish(const Index& next) {
  sort_tuples(next);
  root().current.store(spare().load().offset(), std::memory_order_release);
  header_.set_phase({header_.load_phase().epoch() + 1, false});
  header_.rebuild.wear = 0;
  cancel();
  retire_spare();
}

}  // namespace gracetree::classifier
