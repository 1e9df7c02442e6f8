// A writer's drafts: allocating them, in structures too, and letting go of them.
#include "host/free/sweep.hpp"
#include "host/tree/foreign_reports.hpp"
#include "host/write/series.hpp"
#include "host/write/writer.hpp"

namespace gracetree::host {

// `claim` takes the record that an adopter reads and the block to fill in, and returns a Status.
template <class Claimer>
Draft Writer::make_draft(bool valid, Structure structure, Claimer claim) noexcept {
  Draft draft;
  const auto index = static_cast<unsigned>(std::countr_one(drafts_held_));
  if (!valid || index >= kMaxDrafts || !tracker_.segment.usable()) {
    draft.status_ = Status::invalid;
    return draft;
  }
  Racy<BlockVersion>& record = actor_.drafts[index];
  BlockId block;
  draft.status_ = claim(record, block);
  if (draft.status_ != Status::ok) [[unlikely]] {
    // A structure that is waiting for a sweeper may hold the room.
    if (!sweep_structures(tracker_) || (draft.status_ = claim(record, block)) != Status::ok) return draft;
  }
  if (structure != Structure::none && !tracker_.structures.alive(structure)) [[unlikely]] {
    tracker_.heap.release(record.load());
    draft.status_ = Status::conflict;
    return draft;
  }
  acquire_foreign_reports(tracker_.tree, tracker_.segment.tracking);
  note_all_done();
  hand_out(draft, index, tracker_.heap.ref(block));
  return draft;
}

inline Status Writer::claim_block(unsigned size_class, Structure structure, Racy<BlockVersion>& record,
                                  BlockId& block) noexcept {
  const Format format = tracker_.structures.format_for(structure, size_class);
  const Status status = cache_.allocate(format, Structures::pool_of(structure), record, block);
  if (format.pool() == Pool::shared && status == Status::ok)
    tracker_.structures.note_shared_span(structure, block.span());
  return status;
}

void Writer::hand_out(Draft& draft, unsigned index, Ref block) noexcept {
  drafts_held_ |= bit(index);
  draft.writer_ = this;
  draft.index_ = index;
  draft.ref_ = block;
  draft.data_ = tracker_.heap.data(block);
}

// As in make_draft(), the structure is looked at after the claims.
void Writer::allocate(std::span<const std::uint32_t> bytes, Structure structure,
                      std::span<Draft> drafts) noexcept {
  if (!tracker_.segment.usable()) return;
  for (std::size_t i = 0; i < bytes.size() && ~drafts_held_ != 0; ++i) {
    if (bytes[i] == 0 || bytes[i] > kMaxBlockBytes) continue;
    const auto index = static_cast<unsigned>(std::countr_one(drafts_held_));
    const unsigned size_class = class_of(bytes[i]);
    BlockId block;
    if (claim_block(size_class, structure, actor_.drafts[index], block) != Status::ok) break;
    hand_out(drafts[i], index, tracker_.heap.ref(block, size_class));
    tracker_.heap.checks().allow({drafts[i].data(), kClasses[size_class].bytes});
  }
  if (structure != Structure::none && !tracker_.structures.alive(structure)) [[unlikely]] {
    for (Draft& draft : drafts.first(bytes.size())) draft = {};
  }
  acquire_foreign_reports(tracker_.tree, tracker_.segment.tracking);
  note_all_done();
}

[[gnu::flatten]] void Series::allocate(std::span<const std::uint32_t> bytes, Structure structure,
                                       std::span<Draft> drafts) noexcept {
  writer_.allocate(bytes, structure, drafts);
}

Draft Writer::allocate(std::size_t bytes, Structure structure) noexcept {
  AddressChecks& checks = tracker_.heap.checks();
  return make_draft(
      bytes != 0 && bytes <= kMaxBlockBytes, structure, [&](Racy<BlockVersion>& record, BlockId& block) {
        const Status status = claim_block(class_of(checks.with_margin(bytes)), structure, record, block);
        if (checks.on() && status == Status::ok) [[unlikely]]
          checks.allow(tracker_.heap.contents(block), bytes);
        return status;
      });
}

Draft Writer::allocate_extent(std::size_t bytes, Structure structure, Backing backing) noexcept {
  return make_draft(bytes != 0, structure, [&](Racy<BlockVersion>& record, BlockId& block) {
    const Status status =
        tracker_.heap.allocate_extent(bytes, Structures::pool_of(structure), backing, id_, record);
    block = record.load().block;
    if (status == Status::ok) tracker_.heap.checks().allow(tracker_.heap.contents(block));
    return status;
  });
}

Status Writer::begin_structure(const Draft& root, Structure& structure, Spans spans) noexcept {
  if (!tracker_.segment.usable()) return Status::invalid;
  if (const Status status = check(root); status != Status::ok) return status;
  const BlockVersion claim = actor_.drafts[root.index_].load();
  structure = tracker_.structures.open(claim, id_, spans);
  if (structure == Structure::none) {
    sweep_structures(tracker_);
    structure = tracker_.structures.open(claim, id_, spans);
  }
  return structure == Structure::none ? Status::over_limit : Status::ok;
}

Status Writer::begin_building(Structure structure) noexcept {
  if (building_ || structure == Structure::none || !tracker_.segment.usable()) return Status::invalid;
  tracker_.structures.add_builder({id_, life_}, structure);
  step("structure.pinned");
  building_ = true;
  built_bytes_ = {};
  if (tracker_.structures.alive(structure)) return Status::ok;
  end_building();
  return Status::conflict;
}

// A large structure's blocks would fill the holes of the one that it replaces, and keep all its spans in use.
void Writer::note_built(Structure structure, std::size_t bytes) noexcept {
  constexpr std::uint32_t kWorthOwnSpans = 4 * kSpanBytes;
  const unsigned size_class = class_of(bytes);
  if ((built_bytes_[size_class] += static_cast<std::uint32_t>(bytes)) < kWorthOwnSpans) return;
  built_bytes_[size_class] = 0;
  tracker_.structures.choose_spans(structure, size_class, Spans::own);
}

void Writer::end_building() noexcept {
  building_ = false;
  if (tracker_.segment.usable() && tracker_.roster.held({id_, life_})) tracker_.structures.drop_builder(id_);
}

void Writer::drop(Draft& draft) noexcept {
  if (tracker_.segment.usable() && tracker_.roster.held({id_, life_}))
    cache_.drop(actor_.drafts[draft.index_].load());
  forget(draft);
}

void Writer::drop_drafts() noexcept {
  for_each_bit(std::exchange(drafts_held_, 0),
               [&](unsigned index) { tracker_.heap.release(actor_.drafts[index].load()); });
}

Ref Writer::keep(Draft& draft) noexcept {
  if (draft.writer_ != this || !tracker_.segment.usable()) return {};
  tracker_.heap.advance(actor_.drafts[draft.index_].load(), Use::live);
  forget(draft);
  return draft.ref_;
}

}  // namespace gracetree::host
