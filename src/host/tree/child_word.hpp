// What a node of the tree knows of one child: a processor, or the node below.
#pragma once

#include "host/os/atomics.hpp"

namespace gracetree::host {

// The low 48 bits of a grace period's number. Marks wrap, so they compare by distance.
class Mark {
 public:
  static constexpr unsigned kShift = 16;

  constexpr explicit Mark(Ticket ticket) : bits_(ticket.number() << kShift) {}
  static constexpr Mark from_bits(std::uint64_t bits) { return Mark{Ticket{bits >> kShift}}; }

  constexpr std::uint64_t bits() const { return bits_; }
  constexpr std::int64_t operator-(Mark other) const {
    return static_cast<std::int64_t>(bits_ - other.bits_) >> kShift;
  }
  constexpr bool operator==(const Mark&) const = default;
  constexpr bool operator<(Mark other) const { return static_cast<std::int64_t>(bits_ - other.bits_) < 0; }
  // The whole number, given any that is recent.
  constexpr Ticket near(Ticket recent) const {
    return Ticket{recent.number() + static_cast<std::uint64_t>(*this - Mark{recent})};
  }

 private:
  std::uint64_t bits_;
};

// Watermark 63..16, count 15..4, flags 3..0. Zero is idle.
//
// The count rises with each change that a paused thread must notice, and starts again when the watermark
// rises. It stops at its top, and a word whose count has stopped cannot go idle. So no word ever comes round.
class ChildWord {
 public:
  static constexpr std::uint64_t kActive = 1;     // a section may be open under the child
  static constexpr std::uint64_t kLinked = 2;     // every word above this one is active too
  static constexpr std::uint64_t kSampled = 4;    // advice: a processor under the child may never report
  static constexpr std::uint64_t kUnclimbed = 8;  // advice: one may report without climbing
  static constexpr std::uint64_t kAdvice = kSampled | kUnclimbed;

  constexpr explicit ChildWord(std::uint64_t bits) : bits_(bits) {}
  static constexpr ChildWord at(Mark passed, std::uint64_t flags) {
    return ChildWord{passed.bits() | kActive | flags};
  }

  constexpr std::uint64_t bits() const { return bits_; }
  constexpr Mark passed() const { return Mark::from_bits(bits_); }
  constexpr bool has(std::uint64_t flags) const { return (bits_ & flags) == flags; }
  constexpr bool active() const { return has(kActive); }
  constexpr bool behind(Mark mark) const { return active() && passed() < mark; }
  constexpr bool count_stopped() const { return has(kCount); }
  constexpr bool count_half_used() const { return has(kCountTop); }

  constexpr ChildWord with(std::uint64_t flags) const { return ChildWord{bits_ | flags}; }
  constexpr ChildWord without(std::uint64_t flags) const { return ChildWord{bits_ & ~flags}; }
  constexpr ChildWord counted() const { return ChildWord{bits_ + (count_stopped() ? 0 : kOne)}; }
  constexpr ChildWord idled() const { return without(kActive | kLinked | kAdvice); }

 private:
  static constexpr std::uint64_t kOne = 16;
#ifdef GRACETREE_INSTRUMENTED
  static constexpr std::uint64_t kCountTop = 8 * kOne;  // so that tests reach it
#else
  static constexpr std::uint64_t kCountTop = bit(Mark::kShift - 1);
#endif
  static constexpr std::uint64_t kCount = 2 * kCountTop - kOne;

  std::uint64_t bits_;
};

}  // namespace gracetree::host
