#include "host/pin/pinner.hpp"

#include <algorithm>
#include <ctime>

#include "host/os/race_detector.hpp"
#include "host/os/try_allocating.hpp"

namespace gracetree::host {
namespace {

constexpr std::uint32_t kProbes = 64;                   // for a group, before the extent grows
constexpr std::uint32_t kLeastVacant = kGroupPins / 4;  // in a group that is worth moving to

// As now(), to within a tick of the kernel, at a quarter of the cost.
Instant coarse_now() noexcept {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return Instant{std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec}} - clock_offset.load(kRelaxed);
}

std::uint32_t vacant_words(const PinGroup& group) noexcept {
  return std::ranges::count_if(group.words, [](const Word& word) { return word.load(kRelaxed) == 0; });
}

// A group is aligned less strictly than its size, but its words have a stretch of that alignment to
// themselves.
PinNote& note_of(Word* record) noexcept {
  static_assert(offsetof(PinGroup, words) == 0 && sizeof(PinGroup::words) == alignof(PinGroup));
  const std::size_t index = reinterpret_cast<std::uintptr_t>(record) % alignof(PinGroup) / sizeof(Word);
  return reinterpret_cast<PinGroup*>(record - index)->notes[index];
}

}  // namespace

[[gnu::flatten]] Pin Pinner::take(Ref block, bool in_section) noexcept {
  Pin pin;
  pin.status_ = Status::invalid;
  const std::uint64_t holder = tracker_.pins.holder();
  // In a cluster, "in force" means that no reader has the old version, and a pin would be such a reader.
  if (holder == 0 || !in_section || !tracker_.segment.usable() ||
      tracker_.door.membership().state != Membership::State::standalone)
    return pin;
  const std::optional<BlockId> id = tracker_.heap.locate(block);
  if (!id || !may_be_published(*id) || (pin.status_ = write({holder, *id}, pin.record_)) != Status::ok)
    return pin;
  PinNote& note = note_of(pin.record_);
  note.taker.store(taker_, kRelaxed);
  note.process.store(process_, kRelaxed);
  note.since.store(coarse_now(), kRelaxed);
  pin.usable_ = tracker_.segment.usable_flag();
  pin.data_ = tracker_.heap.data(block);
  pin.ref_ = block;
  return pin;
}

// A dropped draft is reused with no grace period, so a pin would not keep it. Another writer's draft may
// already be in a slot, since that writer marks it as live only after the swap.
bool Pinner::may_be_published(BlockId block) const noexcept {
  const BlockState state = tracker_.heap.state(block);
  return state.use() != Use::free && (state.use() != Use::draft || state.holder() != actor_);
}

Status Pinner::write(PinWord pin, Word*& record) noexcept {
  for (;;) {
    for (std::uint32_t tried = 0; group_ != nullptr && tried < kGroupPins; ++tried) {
      Word& word = group_->words[next_];
      if (word.load(kRelaxed) != 0 || !swap_if(word, 0, pin.bits())) {
        next_ = (next_ + 1) % kGroupPins;
        continue;
      }
      step("pin.written");
      record = &word;
      const PinExtent extent = tracker_.pins.cover(index_);
      // The extent is marked at each roll call, which is a good moment to move down.
      if (std::exchange(version_, extent.version()) != extent.version()) [[unlikely]]
        move_down();
      return Status::ok;
    }
    if (const Status status = find_group(); status != Status::ok) return status;
  }
}

[[gnu::noinline]] Status Pinner::find_group() noexcept {
  if (return_to_filled_group()) return Status::ok;
  Pins& pins = tracker_.pins;
  const std::uint32_t used = pins.extent().groups();
  for (std::uint32_t probe = 0; probe < std::min(used, kProbes); ++probe) {
    if (try_group(cursor_++ % used)) return Status::ok;
  }
  std::uint32_t fresh = used;
  for (; fresh < kPinGroups && pins.commit(fresh); ++fresh) {
    if (try_group(fresh)) return Status::ok;
  }
  for (std::uint32_t probe = 0; probe < fresh; ++probe) {  // any word will do now
    const std::uint32_t index = cursor_++ % fresh;
    if (vacant_words(pins.group(index)) == 0) continue;
    settle_in(index);
    return Status::ok;
  }
  return fresh == kPinGroups ? Status::over_limit : Status::memory_full;
}

[[gnu::noinline]] void Pinner::move_down() noexcept {
  filled_.clear();
  oldest_ = 0;
  for (std::uint32_t lower = 0; lower < std::min(index_, kProbes); ++lower) {
    if (try_group(lower)) return;
  }
}

// Only the oldest is tried, since its pins have had the most time to end. If it is still full, it goes last.
bool Pinner::return_to_filled_group() noexcept {
  if (oldest_ > filled_.size() / 2)
    filled_.erase(filled_.begin(), filled_.begin() + static_cast<std::ptrdiff_t>(std::exchange(oldest_, 0)));
  if (oldest_ == filled_.size()) return false;
  const std::uint32_t index = filled_[oldest_++];
  if (try_group(index)) return true;
  keep_filled(index);
  return false;
}

void Pinner::keep_filled(std::uint32_t index) noexcept {
  PinGroup& group = tracker_.pins.group(index);
  if (index == index_ || group.user.load(kRelaxed) != taker_) return;
  group.filled_in.store(version_, kRelaxed);
  try_allocating([&] { filled_.push_back(index); });
}

bool Pinner::try_group(std::uint32_t index) noexcept {
  PinGroup& group = tracker_.pins.group(index);
  const std::uint64_t user = group.user.load(kRelaxed);
  const bool is_anothers = user != 0 && user != taker_ && group.filled_in.load(kRelaxed) >= version_ &&
                           tracker_.roster.goes_on(user);
  if (is_anothers || vacant_words(group) < kLeastVacant || !swap_if(group.user, user, taker_)) return false;
  group.filled_in.store(PinGroup::kStillUsed, kRelaxed);
  settle_in(index);
  return true;
}

void Pinner::settle_in(std::uint32_t index) noexcept {
  const std::uint32_t left = std::exchange(index_, index);
  if (std::exchange(group_, &tracker_.pins.group(index)) != nullptr) keep_filled(left);
}

}  // namespace gracetree::host

void gracetree::Pin::clear() noexcept {
  host::Word* const record = std::exchange(record_, nullptr);
  data_ = nullptr;
  ref_ = {};
  if (!*usable_) return;
  host::note_done();
  host::note_of(record).since.store({}, host::kRelaxed);
  record->store(0, host::kRelease);  // pairs with Pins::for_each()
}
