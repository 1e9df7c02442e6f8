#include "host/pin/pins.hpp"

#include <algorithm>

namespace gracetree::host {
namespace {

constexpr std::size_t kGroupsCommitted = 2 * kPageBytes / sizeof(PinGroup);  // at a time
constexpr std::size_t kMostOldPins = 64;                                     // in a snapshot
constexpr int kFilterBits = 13;

std::size_t filter_place(BlockId block) { return Pins::hash(block, kFilterBits); }

}  // namespace

Pins::Pins(Segment& segment, Roster& roster) : segment_(segment), roster_(roster), records_(segment.pins) {
  if (header() == nullptr) return;
  const auto token = static_cast<std::uint64_t>(roster.process_lock().token());
  // No other process can open an anonymous domain, so its holder needs no proof of death.
  holder_ = segment.anonymous() ? 1 : (token <= PinWord::kMostHolders ? token : 0);
}

Pins::~Pins() {
  if (holder_ == 0 || !segment_.usable()) return;
  for_each(extent().groups(), [&](PinWord pin, PinGroup&, std::size_t) {
    if (pin.holder() == holder_) die("a domain was closed while one of its pins was still held");
  });
}

Pins::Held Pins::held(std::span<const BlockVersion> blocks) const noexcept {
  std::bitset<bit(kFilterBits)> filter;
  for (const BlockVersion& asked : blocks) filter[filter_place(asked.block)] = true;
  Held found;
  for_each_block(extent().groups(), [&](BlockId block) {
    if (!filter[filter_place(block)]) return;
    for (std::size_t i = 0; i < blocks.size(); ++i) {
      if (blocks[i].block.bits() == block.bits()) found[i] = true;
    }
  });
  return found;
}

bool Pins::commit(std::uint32_t index) noexcept {
  const std::size_t first = header()->committed.load();
  if (index < first) return true;
  const std::size_t end = std::min<std::size_t>(index + kGroupsCommitted, kPinGroups);
  if (!segment_.commit(&records_.groups[first], (end - first) * sizeof(PinGroup))) return false;
  raise(header()->committed, end);
  return true;
}

void Pins::tend() noexcept {
  if (header() == nullptr) return;
  clear_the_dead();
  shrink();
}

// A taker that was killed may have left a pin beyond the extent.
void Pins::clear_the_dead() noexcept {
  // Each proof costs system calls, so the answers are kept for the holders that share no remainder.
  std::array<std::pair<std::uint64_t, bool>, 127> ended{};
  for_each(header()->committed.load(), [&](PinWord pin, PinGroup& each, std::size_t i) {
    auto& [holder, has_ended] = ended[pin.holder() % ended.size()];
    if (std::exchange(holder, pin.holder()) != pin.holder())
      has_ended = roster_.process_lock().has_ended(ProcessToken{holder});
    if (!has_ended) return;
    step("pin.holder_dead");
    swap_if(each.words[i], pin.bits(), 0);
  });
}

// It marks the extent even if no group is to go, since takers move to lower groups when they see a change.
void Pins::shrink() noexcept {
  const PinExtent seen = extent();
  const auto groups_in_use = [&] {
    const auto vacant = [](const Word& word) { return word.load() == 0; };
    std::uint32_t groups = seen.groups();
    while (groups > 0 && std::ranges::all_of(group(groups - 1).words, vacant)) --groups;
    return groups;
  };
  const PinExtent marked = seen.marked_to_keep(groups_in_use());
  if (seen.groups() == 0 || !swap_if(header()->extent, seen.bits(), marked.bits())) return;
  step("pin.shrinking");
  const std::uint32_t needed = std::max(marked.kept(), groups_in_use());
  step("pin.measured");
  swap_if(header()->extent, marked.bits(), marked.settled_at(needed).bits());
}

void Pins::describe(Snapshot& snapshot, const Heap& heap, Duration old_after) const {
  if (header() == nullptr) return;
  struct Old {
    Instant since;
    const PinNote* note;
    BlockId block;
  };
  std::vector<Old> old;
  const Instant time = now();
  for_each(extent().groups(), [&](PinWord pin, const PinGroup& each, std::size_t i) {
    ++snapshot.pins;
    // A release clears the time, so a new pin is not given its predecessor's age.
    const Instant since = each.notes[i].since.load(kRelaxed);
    if (since != Instant{} && time - since >= old_after) old.push_back({since, &each.notes[i], pin.block()});
  });
  std::ranges::sort(old, {}, &Old::since);
  old.resize(std::min(old.size(), kMostOldPins));
  for (const Old& pin : old) {
    const std::uint64_t taker = pin.note->taker.load(kRelaxed);
    const Identity who = roster_.actor(static_cast<ActorId>(taker & kActorMask)).identity.load();
    snapshot.old_pins.push_back({.taker = roster_.goes_on(taker) ? std::string(text_of(who.name)) : "",
                                 .process = pin.note->process.load(kRelaxed),
                                 .held_for = time - pin.since,
                                 .bytes = heap.bytes(pin.block)});
  }
}

}  // namespace gracetree::host
