#include "host/write/writer.hpp"

#include <cstring>

#include "host/write/intent.hpp"
#include "host/write/series.hpp"

namespace gracetree::host {
namespace {

// In a batch, how many swaps ahead a slot is fetched, and then the record of the block that it holds. Much
// further, and readers take the slot's line back before the swap.
constexpr std::size_t kSlotsAhead = 24;
constexpr std::size_t kBlocksAhead = 8;
// A series admits bytes for so many more swaps at a time.
constexpr std::size_t kSwapsAdmitted = 64;

FreeParams terms_of(const Disposal& disposal, std::uint64_t bytes = FreeTarget::kWholeBlock) {
  return {{disposal.kind, bytes}, disposal.gate, {disposal.note[0], disposal.note[1]}};
}

}  // namespace

Writer::Writer(Tracker& tracker, Place place, Sections& sections)
    : tracker_(tracker),
      id_(place.id),
      actor_(tracker.roster.actor(place.id)),
      sections_(sections),
      newest_(tracker.tree.started()),
      appender_(tracker, place),
      cache_(tracker.heap, place.id, actor_),
      collector_(tracker, place.id, cache_),
      life_(place.life) {}

void Writer::release_queues() noexcept {
  end_series();
  appender_.release_queues();
  collector_.forget();
  cache_.flush();
}

Duration Writer::finish_frees(Duration limit) noexcept {
  end_series();
  if (!collector_.oldest() || !Sections::may_wait(tracker_)) return limit;
  const Instant begin = now();
  tracker_.grace.wait(newest_, Urgency::normal, limit, [this] { Sections::tend_in_wait(tracker_); });
  collector_.drain(tracker_.tree.completed(), collector_.waiting());
  return limit - std::min(now() - begin, limit);
}

Status Writer::check(const Draft& draft) const noexcept {
  if (draft.writer_ == this) return Status::ok;
  return draft.status_ == Status::ok ? Status::invalid : draft.status_;
}

// Repeats an attempt that the cap refuses.
template <class Try>
Status Writer::held_at_cap(Call& call, Try attempt) noexcept {
  if (!tracker_.segment.usable()) return Status::invalid;
  end_series();
  note_done();
  actor_.terms.store(call.terms);
  for (std::optional<Instant> since;;) {
    const Status status = attempt();
    settle(call);
    // The gate is read after Queues::announce(), so either this or the gate's opener summons.
    if (call.retired != 0 && tracker_.queues.gate_open(call.terms.gate))
      after_retiring(*call.announced, std::exchange(call.retired, 0));
    if (status != Status::over_limit || !wait_at_cap(since)) [[likely]]
      return status;
  }
}

// False if the caller has waited long enough, or would hold up a grace period by waiting.
[[gnu::noinline]] bool Writer::wait_at_cap(std::optional<Instant>& since) noexcept {
  const Duration limit = Sections::may_wait(tracker_) ? tracker_.options.hold_limit : 0ns;
  const Instant time = now();
  const Duration waited = time - since.emplace(since.value_or(time));
  const std::size_t before = collector_.waiting();
  const bool freed = collect() < before;
  if (waited >= limit) {
    tracker_.header.refused_retirements.fetch_add(1, kRelaxed);
    return false;
  }
  if (!freed) back_off(waited, limit - waited);
  Sections::tend_in_wait(tracker_);
  return true;
}

[[gnu::flatten]] Status Writer::replace(Slot& slot, const Ref* expected, Draft* draft,
                                        const Change& change) noexcept {
  prefetch_to_write(&slot);
  if (!change.keep_old && change.disposal.kind == Kind::heap && change.disposal.gate == 0)
    prefetch_early_start();
  if (draft != nullptr && check(*draft) != Status::ok) return check(*draft);
  for (const Draft& other : change.also_publish) {
    if (check(other) != Status::ok) return check(other);
  }
  if (change.also_retire.size() > kMaxAlsoRetired || !valid(change.disposal)) return Status::invalid;
  Call call{terms_of(change.disposal, change.moved ? FreeTarget::kMovedBlock : FreeTarget::kWholeBlock)};
  return held_at_cap(call, [&] {
    sections_.enter();
    const Status status = swap_in(slot, expected, draft, change, call);
    sections_.leave();
    return status;
  });
}

[[gnu::flatten]] BatchResult Writer::replace(std::span<Swap> swaps, const Disposal& disposal) noexcept {
  if (!valid(disposal)) return {.status = Status::invalid};
  const std::size_t count = swaps.size();
  for (const Swap& swap : swaps.first(std::min(count, kSlotsAhead))) prefetch_to_write(swap.slot);
  Call call{terms_of(disposal)};
  std::size_t done = 0;
  const Status outcome = held_at_cap(call, [&] {
    sections_.enter();
    for (const Swap& swap : swaps.subspan(done, std::min(count - done, kBlocksAhead)))
      prefetch(swap.slot->load());
    Status status = Status::ok;
    for (; done < count; ++done) {
      if (done + kSlotsAhead < count) prefetch_to_write(swaps[done + kSlotsAhead].slot);
      if (done + kBlocksAhead < count) prefetch(swaps[done + kBlocksAhead].slot->load());
      Swap& swap = swaps[done];
      call.more = count - done - 1;
      status = check(swap.draft);
      if (status == Status::ok)
        status = swap_in(*swap.slot, swap.expected ? &*swap.expected : nullptr, &swap.draft, {}, call);
      if (status != Status::ok) break;
    }
    sections_.leave();
    return status;
  });
  return {done, outcome};
}

// Only a lack of queues refuses a gated free, and a section cannot wait for one.
Status Writer::swap_in_series(Slot& slot, Ref expected, Draft* draft, const Disposal& disposal) noexcept {
  if (!tracker_.segment.usable()) return Status::invalid;
  note_done();
  series_.terms = {
      {Kind::heap, FreeTarget::kWholeBlock}, disposal.gate, {disposal.note[0], disposal.note[1]}};
  series_.more = kSwapsAdmitted;
  series_gate_ = series_gate_ != 0 ? std::min(series_gate_, disposal.gate) : disposal.gate;
  actor_.terms.store(series_.terms);
  return swap_in(slot, &expected, draft, {}, series_, Rivals::none);
}

void Writer::announce_series() noexcept {
  const std::uint64_t gate = std::exchange(series_gate_, 0);
  if (!tracker_.segment.usable()) return;
  settle(series_);
  const std::uint64_t retired = std::exchange(series_.retired, 0);
  if (retired != 0 && tracker_.queues.gate_open(gate))
    after_retiring(*series_.announced, retired);  // as above
}

Series::~Series() { writer_.end_series(); }

[[gnu::flatten]] Status Series::replace(Slot& slot, Ref expected, Draft& draft,
                                        const Disposal& disposal) noexcept {
  if (const Status status = writer_.check(draft); status != Status::ok) return status;
  return writer_.swap_in_series(slot, expected, &draft, disposal);
}

[[gnu::flatten]] Status Series::erase(Slot& slot, Ref expected, const Disposal& disposal) noexcept {
  return writer_.swap_in_series(slot, expected, nullptr, disposal);
}

// Only neighbouring prefetches overlap their page walks.
void Series::prefetch(std::span<const Ref> blocks, std::span<std::uint32_t> bytes) const noexcept {
  const Heap& heap = writer_.tracker_.heap;
  std::array<const Word*, kMostPrefetched> states;
  std::size_t count = 0;
  for (std::size_t i = 0; i < blocks.size(); ++i) {
    const std::optional<BlockId> id = heap.locate(blocks[i]);
    bytes[i] = id ? static_cast<std::uint32_t>(heap.bytes(*id)) : 0;
    if (id) states[count++] = heap.word_of(*id);
  }
  for (const Word* state : std::span(states).first(count)) prefetch_to_write(state);
}

// Runs in a section, so the old block cannot be freed and come back. The disposal is in `call`.
Status Writer::swap_in(Slot& slot, const Ref* expected, Draft* draft, const Change& change, Call& call,
                       Rivals rivals) noexcept {
  for (;;) {
    const Ref old = slot.load();
    if (expected != nullptr && *expected != old) return Status::conflict;
    if (!old && Tombstone::is(old.bits())) confirm_erase(slot, old.bits());
    if (old && !published(old, retiring_[0])) return Status::invalid;
    std::size_t count = old && !change.keep_old ? 1 : 0;
    for (const Ref block : change.also_retire) {
      if (!published(block, retiring_[count++])) return Status::invalid;
    }
    step("replace.left_proof");
    const std::span<const BlockVersion> retiring(retiring_.data(), count);
    if (const Status status = count == 0 ? Status::ok : reserve(retiring, call); status != Status::ok)
      return status;
    step("replace.admitted");
    const bool swapped = swap(slot, old, draft, change, retiring, call, rivals);
    actor_.intent_word.store(0, kRelease);
    if (swapped) return Status::ok;
  }
}

// Leaves the intent for the caller to clear. False if the slot no longer holds `old`.
bool Writer::swap(Slot& slot, Ref old, Draft* draft, const Change& change,
                  std::span<const BlockVersion> retiring, Call& call, Rivals rivals) noexcept {
  const std::uint64_t operation = next_operation(retiring.size());
  Intent intent{.slot_offset = offset_of(slot),
                .desired = draft != nullptr ? draft->ref_.bits() : Tombstone::of(id_, operation),
                .drafts = draft != nullptr ? bit(draft->index_) : 0,
                .slot_draft = draft != nullptr ? draft->index_ : kMaxDrafts,
                .retired = retiring.size()};
  for (const Draft& other : change.also_publish) intent.drafts |= bit(other.index_);
  actor_.intent.store(intent);
  for (std::size_t i = 0; i < retiring.size(); ++i) actor_.retiring[i].store(retiring[i]);
  actor_.intent_word.store(IntentWord{operation, IntentWord::Phase::prepared}.bits(), kRelease);
  step("replace.prepared");
  note_release(&slot);
  if (!swap_if(word_of(slot), old.bits(), intent.desired)) return false;  // release: pairs with Slot::load()
  fence_after_swap();  // [A], pairs with [C] in Tree::link()
  step("replace.swapped");
  if (draft != nullptr) {
    // A rival may have unlinked a structure's block and set it apart by now, which a plain store would undo.
    if (rivals == Rivals::none ||
        tracker_.heap.format(actor_.drafts[draft->index_].load().block.span()).in(Pool::common)) {
      make_live(*draft);
    } else {
      keep(*draft);
    }
  }
  step("replace.kept");
  for (Draft& other : change.also_publish) make_live(other);
  if (!retiring.empty()) enqueue(retiring, operation, call);
  step("replace.queued");
  return true;
}

// Gives the live state of a block that the caller has seen published. Makes it live if its writer has not
// yet.
bool Writer::published(Ref block, BlockVersion& claim) noexcept {
  const std::optional<BlockId> id = tracker_.heap.locate(block);
  if (!id) return false;
  BlockState state = tracker_.heap.state(*id);
  if (state.use() == Use::draft) [[unlikely]] {
    tracker_.heap.advance({*id, state}, Use::live);
    state = tracker_.heap.state(*id);
  }
  claim = {*id, state};
  return state.use() == Use::live;
}

void Writer::confirm_erase(Slot& slot, std::uint64_t tombstone) noexcept {
  if (!tracker_.roster.is_processor(Tombstone::author(tombstone))) return;
  Actor& author = tracker_.roster.actor(Tombstone::author(tombstone));
  const IntentWord word{author.intent_word.load()};
  if (word.phase() != IntentWord::Phase::prepared) return;
  const Intent intent = author.intent.load();
  if (intent.desired == tombstone && intent.slot_offset == offset_of(slot) &&
      word_of(slot).load() == tombstone)
    swap_if(author.intent_word, word.bits(), word.in(IntentWord::Phase::committed).bits());
}

[[gnu::flatten]] Status Writer::retire(Ref block, const Disposal& disposal) noexcept {
  BlockVersion claim;
  if (!tracker_.segment.usable() || !valid(disposal) || !published(block, claim)) return Status::invalid;
  Call call{terms_of(disposal)};
  return held_at_cap(call, [&] {
    // The fence that ends admission is [A], since the caller has already unlinked the block.
    const Status status = reserve({&claim, 1}, call);
    if (status == Status::ok) enqueue({&claim, 1}, next_operation(1), call);
    return status;
  });
}

// A committed intent covers the moment at which the block is no longer a draft but is not yet queued.
Status Writer::defer(std::span<const std::byte> payload, const Disposal& disposal) noexcept {
  if (!valid(disposal)) return Status::invalid;
  Draft draft = allocate(std::max<std::size_t>(payload.size(), 1));
  if (!draft) return draft.status();
  if (!payload.empty()) std::memcpy(draft.data(), payload.data(), payload.size());
  const BlockVersion unpublished = actor_.drafts[draft.index_].load();
  const BlockVersion block{unpublished.block, unpublished.state.then(Use::live)};
  Call call{terms_of(disposal, payload.size())};
  return held_at_cap(call, [&] {
    if (const Status status = reserve({&block, 1}, call); status != Status::ok) return status;
    const std::uint64_t operation = next_operation(1);
    actor_.intent.store({.drafts = bit(draft.index_), .retired = 1});
    actor_.retiring[0].store(block);
    actor_.intent_word.store(IntentWord{operation, IntentWord::Phase::committed}.bits(), kRelease);
    step("defer.committed");
    make_live(draft);  // nobody else knows of the block
    step("defer.kept");
    enqueue({&block, 1}, operation, call);
    actor_.intent_word.store(0, kRelease);
    return Status::ok;
  });
}

// A shared queue stays with the writer until the retirement. One of the last few does not.
void Writer::prepare_to_retire(std::size_t bytes) noexcept {
  end_series();
  prefetch_early_start();
  Appender::Lane* const lane = tracker_.segment.usable() ? appender_.reserve(Kind::heap, 1) : nullptr;
  if (lane == nullptr) return;
  if (lane->tenure == Appender::Tenure::passing) return appender_.release(*lane);
  if (Queues::allows(*lane->queue, lane->queued_bytes + bytes)) return;
  appender_.admit(*lane, bytes, 0, false);
  Appender::withdraw(*lane);
}

Status Writer::reserve(std::span<const BlockVersion> blocks, Call& call) noexcept {
  if (call.lane == nullptr || !call.lane->has_room(blocks.size())) {
    settle(call);
    call.lane = appender_.reserve(call.terms.target.kind(), blocks.size(), call.terms.gate);
    if (call.lane == nullptr) return tracker_.queues.all_in_use() ? Status::over_limit : Status::memory_full;
  }
  std::uint64_t bytes = 0;
  for (const BlockVersion& claim : blocks) bytes += tracker_.heap.charge(claim.block, call.terms.target);
  return appender_.admit(*call.lane, bytes, call.more, call.terms.gate != 0) ? Status::ok
                                                                             : Status::over_limit;
}

void Writer::enqueue(std::span<const BlockVersion> blocks, std::uint64_t operation, Call& call) noexcept {
  newest_ = tracker_.grace.ticket_after_fence();
  if (collector_.waiting() == 0 && call.more == 0) start_early(call.terms);
  appender_.append(*call.lane, call.terms, first_free(id_, operation), newest_, blocks);
  call.appended += blocks.size();
}

// Ends the call's use of its lane.
void Writer::settle(Call& call) noexcept {
  Appender::Lane* const lane = std::exchange(call.lane, nullptr);
  if (lane == nullptr) return;
  Appender::withdraw(*lane);
  if (call.appended != 0) {
    tracker_.queues.announce(*lane->queue);
    if (lane->kind == Kind::heap) collector_.note(*lane->queue, call.appended);
    call.announced = lane->queue;
    call.retired += std::exchange(call.appended, 0);
  }
  // A queue that was chosen for a gated free may hold others' closed gates, which only that free excuses.
  if (lane->tenure != Appender::Tenure::owned || (lane->unused && call.terms.gate != 0)) [[unlikely]]
    appender_.release(*lane);
}

std::uint64_t Writer::offset_of(const Slot& slot) const noexcept {
  return tracker_.segment.offset_in_file(&slot).value_or(kPrivateSlot);
}

// Takes a number for each free, and at least one.
std::uint64_t Writer::next_operation(std::size_t frees) noexcept {
  const std::uint64_t last = actor_.operations.load(kRelaxed);
  actor_.operations.store(last + std::max<std::size_t>(frees, 1), kRelaxed);
  return last + 1;
}

bool Writer::valid(const Disposal& disposal) const noexcept {
  const auto kind = static_cast<std::size_t>(disposal.kind);
  return kind == 0 || (kind <= kMaxKinds && tracker_.header.kinds[kind - 1].ready.load(kRelaxed));
}

}  // namespace gracetree::host
