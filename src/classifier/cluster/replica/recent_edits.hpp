// Which rules a table's latest changes touched. With it, a listing made in many short sections can be
// corrected to one revision, and so holds up no free. Only the applier's thread writes it.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "gracetree/classifier/rule.hpp"
#include "host/os/atomics.hpp"

namespace gracetree::classifier {

// A change writes its numbers, raises `begun`, takes effect, and then raises `ended` to match. A switch to
// another table raises both by EditedNumbers::kSize. The stores release, and pair with the loads in
// RecentEdits.
struct EditCounts {
  std::atomic<std::uint64_t> begun, ended;
};

struct EditedNumbers {
  static constexpr std::uint64_t kSize = 1 << 16;

  EditCounts counts;
  std::array<std::atomic<std::uint32_t>, kSize> numbers;
};

// The matches that the very latest of those edits touched, so that a listing need not read all the rules with
// a number.
struct EditedMatches {
  static constexpr std::uint64_t kSize = 1024;

  struct Entry {
    std::uint64_t place_after;  // 0 where an earlier release made the edit
    Match before, after;        // alike, unless a replacement changed the match
  };

  std::array<host::Racy<Entry>, kSize> entries;
};

// The edits of all the tables that have small slots, in the order in which they were made.
struct SharedEdits {
  EditedNumbers edited;
  EditedMatches matches;
  std::array<std::atomic<std::uint16_t>, EditedNumbers::kSize> tags;  // of each edit's slot
};

// One table's way to the rings. A table with a small slot counts its switches apart from the edits, so that
// they disturb no listing of another table. Its places are the sums of the two counts.
class RecentEdits {
 public:
  static constexpr std::uint64_t kSize = EditedNumbers::kSize;

  RecentEdits(EditedNumbers& edited, EditedMatches& matches) : edited_(edited), matches_(matches) {}
  RecentEdits(SharedEdits& shared, std::uint16_t tag, EditCounts& switches)
      : edited_(shared.edited),
        matches_(shared.matches),
        tags_(shared.tags.data()),
        switches_(&switches),
        tag_(tag) {}

  // For listings.

  std::uint64_t begun() const { return sum(&EditCounts::begun); }
  std::uint64_t ended() const { return sum(&EditCounts::ended); }
  // Nothing if that edit was of another table.
  std::optional<std::uint32_t> number_at(std::uint64_t place) const {
    if (tags_ != nullptr && tags_[place % kSize].load(kAcquire) != tag_) return std::nullopt;
    return edited_.numbers[place % kSize].load(kAcquire);
  }
  std::optional<EditedMatches::Entry> matches_at(std::uint64_t place) const {
    const EditedMatches::Entry entry = matches_.entries[place % EditedMatches::kSize].load();
    return entry.place_after == place + 1 && begun() - place < EditedMatches::kSize ? std::optional(entry)
                                                                                    : std::nullopt;
  }

  // For the applier.

  void begin_edit(const Rule& before, const Rule& after) {
    const std::uint64_t count = edited_.counts.begun.load(kRelaxed);
    std::uint64_t place = count;
    if (tags_ != nullptr) {
      tags_[count % kSize].store(tag_, kRelease);
      place += switches_->begun.load(kRelaxed);
    }
    edited_.numbers[count % kSize].store(std::max(before.key.number, after.key.number), kRelease);
    matches_.entries[count % EditedMatches::kSize].store(
        {place + 1, (before.key.number != 0 ? before : after).key.match,
         (after.key.number != 0 ? after : before).key.match});
    edited_.counts.begun.store(count + 1, kRelease);
  }
  void begin_switch() { (switches_ != nullptr ? *switches_ : edited_.counts).begun += kSize; }
  // Ends all that has begun.
  void end() {
    end(edited_.counts);
    if (switches_ != nullptr) end(*switches_);
  }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;
  static constexpr auto kAcquire = std::memory_order_acquire;
  static constexpr auto kRelease = std::memory_order_release;

  static void end(EditCounts& counts) { counts.ended.store(counts.begun.load(kRelaxed), kRelease); }
  std::uint64_t sum(std::atomic<std::uint64_t> EditCounts::*count) const {
    const std::uint64_t edits = (edited_.counts.*count).load(kAcquire);
    return edits + (switches_ != nullptr ? (switches_->*count).load(kAcquire) : 0);
  }

  EditedNumbers& edited_;
  EditedMatches& matches_;
  std::atomic<std::uint16_t>* tags_ = nullptr;  // These three are for a small slot.
  EditCounts* switches_ = nullptr;
  std::uint16_t tag_ = 0;
};

}  // namespace gracetree::classifier
