#include "host/writer.hpp"

#include <cstring>

#include "host/intent.hpp"

namespace gracetree::host {
namespace {

// A writer with this many frees pending reads the clock and scans only once in as many retirements.
constexpr std::uint64_t kBusyStride = 32;
// Readers may still cache a freed block. It is taken from them this many allocations before its reuse.
constexpr std::uint64_t kRecycleAhead = 2;

}  // namespace

struct Writer::Attempt {
  std::span<Claim, kMaxAlsoRetired + 1> retiring;
  std::size_t count = 0;
  Appender::Lane* lane = nullptr;
  Entry model{};

  std::span<const Claim> blocks() const { return retiring.first(count); }
};

Writer::Writer(Tracker& tracker, Place place, Sections& sections)
    : tracker_(tracker),
      id_(place.id),
      actor_(tracker.roster.actor(place.id)),
      sections_(sections),
      appender_(tracker, place),
      freer_(tracker, place.id),
      allocator_{place.id},
      newest_(tracker.tree.started()) {}

Draft Writer::allocate(std::size_t bytes) noexcept {
  Draft draft;
  const auto index = static_cast<unsigned>(std::countr_one(drafts_held_));
  if (bytes == 0 || bytes > kMaxBlockBytes || index >= kMaxDrafts || !tracker_.segment.usable()) {
    draft.status_ = Status::invalid;
    return draft;
  }
  Heap& heap = tracker_.heap;
  const unsigned size_class = class_of(bytes);
  Claim& claim = drafts_[index];
  // This writer's own freed blocks come first: they are in cache, and cost no shared write.
  const auto recycle = [&] {
    Queue* queue = appender_.heap_queue();
    if (queue == nullptr) return false;
    if (const std::optional<BlockId> later = Queues::recyclable(*queue, kRecycleAhead)) {
      prefetch_to_write(tracker_.segment.base() + heap.ref(*later).offset());
    }
    while (const std::optional<BlockId> block = Queues::recyclable(*queue, 0)) {
      Queues::take_recyclable(*queue);
      if (heap.try_allocate(*block, size_class, id_, actor_.drafts[index], claim)) return true;
      heap.hint(*block);
    }
    return false;
  };
  if (!recycle()) draft.status_ = heap.allocate(size_class, allocator_, actor_.drafts[index], claim);
  if (draft.status_ != Status::ok) return draft;
  drafts_held_ |= 1U << index;
  draft.writer_ = this;
  draft.index_ = static_cast<std::uint8_t>(index);
  draft.ref_ = heap.ref(claim.block);
  draft.data_ = tracker_.segment.base() + draft.ref_.offset();
  return draft;
}

void Writer::forget(Draft& draft) noexcept {
  drafts_held_ &= ~(1U << draft.index_);
  draft.writer_ = nullptr;
}

void Writer::drop(Draft& draft) noexcept {
  if (tracker_.segment.usable()) tracker_.heap.release(drafts_[draft.index_]);
  forget(draft);
}

void Writer::drop_drafts() noexcept {
  for_each_bit(std::exchange(drafts_held_, 0),
               [&](unsigned index) { tracker_.heap.release(drafts_[index]); });
}

Ref Writer::keep(Draft& draft) noexcept {
  if (draft.writer_ != this || !tracker_.segment.usable()) return {};
  tracker_.heap.advance(drafts_[draft.index_], Use::live);
  forget(draft);
  return draft.ref_;
}

// Repeats an attempt that the cap refuses, if the caller holds up no grace period by waiting.
template <class Try>
Status Writer::held_at_cap(Try attempt) noexcept {
  if (!tracker_.segment.usable()) return Status::invalid;
  Status status = attempt();
  if (status == Status::over_limit) [[unlikely]] {
    const Duration limit = Sections::may_wait(tracker_) ? tracker_.options.hold_limit : 0ns;
    const Instant begin = now();
    for (Duration waited{}; status == Status::over_limit; waited = now() - begin) {
      collect();
      if (waited >= limit) break;
      back_off(waited, limit - waited);
      status = attempt();
    }
    if (status == Status::over_limit) tracker_.header.refused_retirements.fetch_add(1, kRelaxed);
  }
  if (appended_ != nullptr) after_retiring();
  return status;
}

[[gnu::flatten]] Status Writer::replace(Slot& slot, std::optional<Ref> expected, Draft* draft,
                                        const Change& change) noexcept {
  const auto own = [&](const Draft& given) { return given.writer_ == this; };
  const auto refusal = [](const Draft& given) {
    return given.status_ == Status::ok ? Status::invalid : given.status_;
  };
  if (draft != nullptr && !own(*draft)) return refusal(*draft);
  for (const Draft& other : change.also_publish) {
    if (!own(other)) return refusal(other);
  }
  if (change.also_retire.size() > kMaxAlsoRetired || !valid(change.disposal)) return Status::invalid;
  prefetch_to_write(&slot);
  return held_at_cap([&] {
    sections_.enter();
    std::optional<Status> status;
    while (!status) status = try_replace(slot, expected, draft, change);
    sections_.leave();
    return *status;
  });
}

// Runs in a section, so the old block cannot be freed and come back. Nothing if it should be tried again.
std::optional<Status> Writer::try_replace(Slot& slot, std::optional<Ref> expected, Draft* draft,
                                          const Change& change) noexcept {
  const Ref old = slot.load();
  if (expected && *expected != old) return Status::conflict;
  if (!old && Tombstone::is(old.bits())) witness_erase(slot, old.bits());
  Attempt attempt{retiring_};
  if (const Status status = gather(old, change, attempt); status != Status::ok) return status;
  step("replace.admitted");
  if (!swap(slot, old.bits(), draft, change, attempt)) {
    if (attempt.lane != nullptr) Appender::withdraw(*attempt.lane);
    actor_.intent_word.store(0, kRelease);
    return std::nullopt;
  }
  fence_after_swap();  // [A], pairs with [C] in Tree::try_seat() by way of [B] in Tree::scan()
  step("replace.swapped");
  if (draft != nullptr) keep(*draft);
  step("replace.kept");
  for (Draft& other : change.also_publish) keep(other);
  if (attempt.lane != nullptr) enqueue(*attempt.lane, attempt.model, attempt.blocks());
  step("replace.queued");
  actor_.intent_word.store(0, kRelease);
  return Status::ok;
}

Status Writer::gather(Ref old, const Change& change, Attempt& attempt) noexcept {
  const auto add = [&](Ref block, bool retire) {
    const std::optional<Claim> claim = published(block);
    if (claim && retire) attempt.retiring[attempt.count++] = *claim;
    return claim.has_value();
  };
  if (old && !add(old, !change.keep_old)) return Status::invalid;
  for (const Ref block : change.also_retire) {
    if (!add(block, true)) return Status::invalid;
  }
  step("replace.witnessed");
  return attempt.count == 0 ? Status::ok : reserve(attempt.blocks(), change.disposal, attempt.lane);
}

bool Writer::swap(Slot& slot, std::uint64_t old, Draft* draft, const Change& change,
                  Attempt& attempt) noexcept {
  const std::uint64_t operation = next_operation(attempt.count);
  attempt.model = model_for(change.disposal, operation);
  Intent intent{.slot_offset = offset_of(slot),
                .desired = draft != nullptr ? draft->ref_.bits() : Tombstone::of(id_, operation),
                .drafts = draft != nullptr ? 1U << draft->index_ : 0,
                .witness = static_cast<std::uint16_t>(draft != nullptr ? draft->index_ : kMaxDrafts),
                .retired = static_cast<std::uint16_t>(attempt.count),
                .model = attempt.model};
  for (const Draft& other : change.also_publish) intent.drafts |= 1U << other.index_;
  actor_.intent.store(intent);
  for (std::size_t i = 0; i < attempt.count; ++i) actor_.retiring[i].store(attempt.retiring[i]);
  actor_.intent_word.store(IntentWord{operation, IntentWord::Phase::prepared}.bits(), kRelease);
  step("replace.prepared");
  return swap_if(word_of(slot), old, intent.desired);  // release: pairs with Slot::load()
}

// The live state of a block that the caller has seen published. Makes it live if its writer has not yet.
std::optional<Claim> Writer::published(Ref block) noexcept {
  const std::optional<BlockId> id = tracker_.heap.locate(block);
  if (!id) return std::nullopt;
  Claim claim{*id, tracker_.heap.state(*id)};
  if (claim.state.use() == Use::draft) {
    tracker_.heap.advance(claim, Use::live);
    claim.state = tracker_.heap.state(*id);
  }
  if (claim.state.use() != Use::live) return std::nullopt;
  return claim;
}

void Writer::witness_erase(Slot& slot, std::uint64_t tombstone) noexcept {
  if (!tracker_.roster.is_processor(Tombstone::author(tombstone))) return;
  Actor& author = tracker_.roster.actor(Tombstone::author(tombstone));
  const IntentWord word{author.intent_word.load()};
  if (word.phase() != IntentWord::Phase::prepared) return;
  const Intent intent = author.intent.load();
  if (intent.desired == tombstone && intent.slot_offset == offset_of(slot) &&
      word_of(slot).load() == tombstone) {
    swap_if(author.intent_word, word.bits(), word.in(IntentWord::Phase::committed).bits());
  }
}

[[gnu::flatten]] Status Writer::retire(Ref block, const Disposal& disposal) noexcept {
  if (!tracker_.segment.usable() || !valid(disposal)) return Status::invalid;
  const std::optional<Claim> claim = published(block);
  if (!claim) return Status::invalid;
  return held_at_cap([&] {
    Appender::Lane* lane = nullptr;
    // The fence that ends admission is [A], since the caller has already unlinked the block.
    const Status status = reserve({&*claim, 1}, disposal, lane);
    if (status == Status::ok) enqueue(*lane, model_for(disposal, next_operation(1)), {&*claim, 1});
    return status;
  });
}

// A committed intent covers the moment at which the block is no longer a draft but is not yet queued.
Status Writer::defer(std::span<const std::byte> payload, const Disposal& disposal) noexcept {
  if (!valid(disposal)) return Status::invalid;
  Draft draft = allocate(std::max<std::size_t>(payload.size(), 1));
  if (!draft) return draft.status();
  if (!payload.empty()) std::memcpy(draft.data(), payload.data(), payload.size());
  const Claim unpublished = drafts_[draft.index_];
  const Claim block{unpublished.block, unpublished.state.then(Use::live)};
  return held_at_cap([&] {
    Appender::Lane* lane = nullptr;
    if (const Status status = reserve({&block, 1}, disposal, lane); status != Status::ok) return status;
    const std::uint64_t operation = next_operation(1);
    Entry model = model_for(disposal, operation);
    model.bytes = payload.size();
    actor_.intent.store({.drafts = 1U << draft.index_, .retired = 1, .model = model});
    actor_.retiring[0].store(block);
    actor_.intent_word.store(IntentWord{operation, IntentWord::Phase::committed}.bits(), kRelease);
    step("defer.committed");
    keep(draft);
    step("defer.kept");
    enqueue(*lane, model, {&block, 1});
    actor_.intent_word.store(0, kRelease);
    return Status::ok;
  });
}

Status Writer::reserve(std::span<const Claim> blocks, const Disposal& disposal,
                       Appender::Lane*& lane) noexcept {
  std::uint64_t bytes = 0;
  for (const Claim& claim : blocks) bytes += tracker_.heap.bytes(claim.block);
  lane = appender_.reserve(disposal.kind, blocks.size());
  if (lane == nullptr) return tracker_.queues.all_in_use() ? Status::over_limit : Status::memory_full;
  return appender_.admit(*lane, bytes, disposal.gate != 0) ? Status::ok : Status::over_limit;
}

void Writer::enqueue(Appender::Lane& lane, Entry model, std::span<const Claim> blocks) noexcept {
  model.ticket = newest_ = tracker_.grace.ticket_after_fence();
  appender_.append(lane, model, blocks);
  // Read after the entry is published: pairs with Domain::open_gate(), so one of the two summons.
  if (tracker_.queues.gate_open(model)) appended_ = lane.queue;
}

// Starts the grace period, collects earlier frees, and makes sure of a housekeeper in case no call follows.
[[gnu::noinline]] void Writer::after_retiring() noexcept {
  Queue& queue = *std::exchange(appended_, nullptr);
  Duty& reaping = tracker_.header.reaping;
  const std::uint64_t tail = queue.tail.load(kRelaxed);
  const std::uint64_t head = queue.head.load(kRelaxed);
  const bool on_stride = tail % kBusyStride == 1;
  if (tail - head >= kBusyStride && !on_stride && !reaping.vacant()) return;
  const Instant time = now();
  if (on_stride && queue.sample_position.load(kRelaxed) <= head) {
    queue.sample_start.store(time, kRelaxed);
    queue.sample_position.store(tail, kRelease);
  }
  tracker_.grace.start_paced(newest_, Urgency::normal, time);
  if (tail - head > 1 && &queue == appender_.heap_queue()) collect_at(time);
  reaping.summon(time);
}

[[gnu::noinline]] std::size_t Writer::collect() noexcept {
  Queue* queue = appender_.heap_queue();
  if (queue == nullptr || !tracker_.segment.usable() || Queues::room(*queue) == kQueueEntries) return 0;
  const Instant time = now();
  tracker_.grace.start_paced(newest_, Urgency::normal, time);
  collect_at(time);
  return kQueueEntries - Queues::room(*queue);
}

void Writer::collect_at(Instant time) noexcept {
  Queue& queue = *appender_.heap_queue();
  const std::optional<Entry> front = tracker_.queues.open_front(queue);
  if (!front) return;
  Ticket completed = tracker_.tree.completed();
  if (completed < front->ticket && tracker_.tree.started() >= front->ticket)
    completed = tracker_.grace.advance(time);
  if (completed >= front->ticket) freer_.drain(queue, completed);
}

std::uint64_t Writer::offset_of(const Slot& slot) const noexcept {
  const Segment& segment = tracker_.segment;
  const auto offset =
      reinterpret_cast<std::uintptr_t>(&slot) - reinterpret_cast<std::uintptr_t>(segment.base());
  const auto size = static_cast<std::uintptr_t>(segment.heap.data() - segment.base()) + segment.heap.size();
  return offset < size ? offset : kPrivateSlot;
}

// Takes a number for each free, and at least one.
std::uint64_t Writer::next_operation(std::size_t frees) noexcept {
  const std::uint64_t last = actor_.operations.load(kRelaxed);
  actor_.operations.store(last + std::max<std::size_t>(frees, 1), kRelaxed);
  return last + 1;
}

Entry Writer::model_for(const Disposal& disposal, std::uint64_t operation) const noexcept {
  return {.bytes = Entry::kWholeBlock,
          .kind = static_cast<std::uint64_t>(disposal.kind),
          .gate = disposal.gate,
          .id = FreeId{operation << kActorBits | index_of(id_)},
          .note = disposal.note};
}

bool Writer::valid(const Disposal& disposal) const noexcept {
  const auto kind = static_cast<std::size_t>(disposal.kind);
  return kind == 0 || (kind <= kMaxKinds && tracker_.header.kinds[kind - 1].ready.load(kRelaxed));
}

}  // namespace gracetree::host
