// What a lock holder does first: seeing to writers that were killed or are paused. writer_lock.hpp has the
// argument.
//
// A paused writer has at most one harmful write to come, and each kind is made to fail:
//  - A swap in place: the version is replaced by a copy of itself.
//  - A mark of death: the version's lifetime is changed.
//  - A link into an empty slot, or the removal of a slot's entry from the index by number: the slot is
//  plugged, and
//    stays so until the index is rebuilt.
//  - The end of a rebuild: the tag of the root's pointer is changed.
//  - A switch: the tag of the header's pointer to the root is changed, or an empty root is made.
#include "classifier/forest/follower.hpp"
#include "classifier/write/editor.hpp"

namespace gracetree::classifier {
Status Editor::settle(std::chrono::nanoseconds patience) {
  std::byte* const heap = table_.domain().base();
  const Journal::Kind kind = journal_.kind.load(std::memory_order_relaxed);
  // An exception releases the lock in good order, but leaves its change undecided.
  const bool undecided =
      kind == Journal::Kind::kStaged && header_.load_phase().epoch() < journal_.epoch.load();
  const bool interrupted = undecided || lock_.has(Workspace::kInterrupted);
  if (interrupted) [[unlikely]] {
    rebuilder_.cancel();
    Follower(table_, processor_).after_interruption();
    ++workspace_.debris;
    if (const Status status = kind == Journal::Kind::kSwap ? decide_swap() : Status::ok; status != Status::ok)
      return status;
  }
  index_ = header_.index_in(heap);
  if (!lock_.kept()) return Status::conflict;
  if (const Status status = clear_lanes(patience); status != Status::ok) return status;
  if (interrupted) [[unlikely]] {
    if (kind == Journal::Kind::kStaged) {
      if (undecided && !abandon()) return Status::conflict;
      workspace_.totals_in_use = journal_.totals.load();
    } else if (!leap()) {  // a switch or a rebuild may have lacked its last epoch
      return Status::conflict;
    }

    lock_.set(Workspace::kInterrupted, false);
  }
  rebuilder_.retire_spare();
  return kind == Journal::Kind::kStaged ? unlink_dead() : Status::ok;
}

Status Editor::decide_swap() {
  std::byte* const heap = table_.domain().base();
  const Journal::Swap swap = journal_.swap.load();
  if (!lock_.kept()) return Status::conflict;
  if (!swap.before && !header_.root.load()) {
    if (const Status status = rebuilder_.make_root(); !header_.root.load()) return status;
  }
  if (&swap.slot_in(heap) == &header_.root && swap.before && header_.root.load() == swap.before) {
    // The heap needs proof that the root was published before its bits leave the slot. An erasure leaves that
    // first, and this one then fails for its null block.
    const Ref none;
    (void)processor_.erase(header_.root, swap.before, {.also_retire = {&none, 1}});
    std::uint64_t bits = swap.before.bits();
    word_of(header_.root).compare_exchange_strong(bits, swap.before.with_tag(swap.before.tag() + 1).bits());
  }
  if (swap.has_happened(heap)) workspace_.totals_in_use = journal_.totals.load();
  journal_.kind = Journal::Kind::kNone;
  return Status::ok;
}

// Makes every lookup in flight start again.
bool Editor::leap() const {
  return lock_.set_phase(header_.load_phase().epoch() + Lifetime::kReach + 1, false);
}

// No epoch ends, and none becomes mixed, until this has passed. So a lane of another epoch, or of one that is
// now mixed, has been seen to or will find that the phase has changed.
Status Editor::clear_lanes(std::chrono::nanoseconds patience) {
  const Phase phase = header_.load_phase();
  if (phase.mixed()) return Status::ok;
  // Every replacement that is in the way began before this lock holder did, so one wait covers them all.
  using Clock = std::chrono::steady_clock;
  Clock::time_point since;
  // The workspaces' own lanes are used only after some writer has taken one of the others.
  for (std::size_t number = 0, lanes = header_.lanes_in_use(); lanes > kWorkspaces && number < lanes;
       ++number) {
    const LaneParts at = lock_.parts_at(number);
    Lane& lane = at.lane;
    std::uint64_t block = lane.block.load();
    if (block == 0 || lane.epoch.load() != phase.epoch()) [[likely]]
      continue;

    // Readers that another tracker protects would not be safe from the copy's free.
    const bool waits = lane.keeps_old.load();
    // A short wait does not sleep, since a holder that gives up a crowded core loses its lock.
    const auto finished = [&] {
      return number == lock_.number() || lane.block.load() != block ||
             Held(at.mutex, processor_, std::chrono::microseconds(waits ? 50 : 0));
    };
    if (since == Clock::time_point{}) since = Clock::now();
    bool paused = false;
    while (!paused && !finished()) {
      if (!lock_.kept()) return Status::conflict;
      paused = Clock::now() - since > (waits ? patience : paused_after);
    }
    if (waits) paused = paused && !finished();  // this writer may have been the paused one
    if (paused && waits) return Status::timed_out;
    const IndexEntry entry{lane.position.load(), Ref::from_bits(block)};
    // Only a block that is found in a slot is held by this section. Any other may be freed and announced
    // anew.
    const bool linked = Index::bucket_of(entry.position) < index_.bucket_count &&
                        index_.slot(entry.position).load() == entry.held;
    if (const auto gate = paused && linked ? announced_gate(lane, block) : std::nullopt) {
      if (const Status status = outrun(entry, *gate); status != Status::ok) return status;
    }

    if (paused) {
      count_lane(header_, index_, lane);
      if (linked && lock_.kept()) lane.block.compare_exchange_strong(block, 0);
    } else if (const Held free(at.mutex, processor_); free || number == lock_.number()) {
      count_lane(header_, index_, lane);
      if (!lock_.kept()) return Status::conflict;  // and so the index may not be the lane's
      lane.block.store(0);
    } else {
      count_lane(header_, index_, lane);  // whoever has the mutex leaves a killed writer's lane as it is
    }
  }
  return Status::ok;
}

// Replaces the version by a copy. The passed writer will retire only that copy, so its gate must hold this
// block too.
Status Editor::outrun(const IndexEntry& entry, std::uint64_t gate) {
  Draft draft =
      processor_.allocate(table_.domain().block_bytes(entry.held), header_.root_in(index_.heap)->structure);
  return draft ? relocate(entry, draft, {.gate = gate}) : draft.status();
}

// This swap may come late too, so it is announced like any other. Only the swap decides whether the block's
// free ends its version, so its retirement says that it does not: no mark in the block could be in step.
Status Editor::relocate(const IndexEntry& entry, Draft& draft, const Disposal& disposal) {
  StoredRule& version = index_.stored(entry.held);
  const auto bytes = static_cast<std::uint32_t>(table_.domain().block_bytes(entry.held));
  StoredRule::write(draft.data(), bytes, version.rule, version.lifetime(), version.details());
  draft.set_tag(entry.held.tag());
  const Ref copy = draft.ref();
  Lane& lane = lock_.lane();
  const Change how{.disposal = disposal, .moved = true};
  announce(lane, entry, header_.load_phase().epoch(), how);
  version.doom();
  const Status status = lock_.kept() ? processor_.replace(index_.slot(entry.position), entry.held, draft, how)
                                     : Status::conflict;
  lane.block.store(0);
  if (status != Status::ok) return status;
  rebuilder_.mirror(entry.position, entry.held, copy);
  return Status::ok;
}

// Undoes the staged change by exchanging its marks, so that the next epoch has the same versions as the last.
bool Editor::abandon() {
  if (!lock_.kept()) return false;
  journal_.totals = workspace_.totals_in_use.load();
  for (const auto& entry : std::span(journal_.touches).first(journal_.touched.load())) {
    if (!undo(entry.load())) return false;
  }
  for (const Journal::Touch& touch : take_overflow()) {
    if (!undo(touch)) return false;
  }
  return lock_.set_phase(journal_.epoch.load(), true);
}

// May be repeated. False if the lock is lost.
bool Editor::undo(const Journal::Touch& touch) {
  plug(index_.slot(touch.position));
  if (index_.slot(touch.position).load() != touch.block) return true;
  const Epoch next = journal_.epoch.load();
  for (StoredRule& version = index_.stored(touch.block);;) {
    const Lifetime life = version.lifetime();
    if (!lock_.kept()) return false;
    if (version.change_lifetime(life, life.birth() == next ? life.until(next) : Lifetime::revived(next - 1)))
      return true;
  }
}

// Leaves a slot that is not empty alone. The erasure comes first, so that the heap has proof of the one
// before it.
void Editor::plug(Slot& slot) {
  while (!slot.load() && lock_.kept()) {
    (void)processor_.erase(slot, {});
    std::uint64_t empty = word_of(slot).load();
    ++workspace_.debris;
    if (!Ref::from_bits(empty)) word_of(slot).compare_exchange_strong(empty, kPlug.bits());
  }
}

}  // namespace gracetree::classifier
