// The records for pins, which only a segment of kPinningVersion has. Zeroed memory is a valid first state.
#pragma once

#include <span>

#include "host/segment/layout.hpp"

namespace gracetree::host {

inline constexpr std::uint32_t kGroupPins = 16;
inline constexpr std::uint32_t kPinGroups = kMaxPins / kGroupPins;

// One pin: its holder's ProcessToken 63..35, and its block 34..0. 0 is no pin. No token is used twice, so
// whoever has proved a holder dead can clear that very value, however late.
class PinWord {
 public:
  static constexpr std::uint64_t kMostHolders = bit(64 - BlockId::kBits) - 1;

  constexpr explicit PinWord(std::uint64_t bits) : bits_(bits) {}
  constexpr PinWord(std::uint64_t holder, BlockId block) : bits_(holder << BlockId::kBits | block.bits()) {}
  constexpr std::uint64_t bits() const { return bits_; }
  constexpr std::uint64_t holder() const { return bits_ >> BlockId::kBits; }
  constexpr BlockId block() const { return BlockId{bits_ & (bit(BlockId::kBits) - 1)}; }

 private:
  std::uint64_t bits_;
};

// Only for `status`. The taker writes it just after the pin's word.
struct PinNote {
  Word taker;  // a Life::token()
  std::atomic<Instant> since;
  std::atomic<std::int32_t> process;
};

struct alignas(128) PinGroup {
  static constexpr std::uint64_t kStillUsed = UINT64_MAX;

  std::array<Word, kGroupPins> words;  // set by swap, and cleared by the holder or once it is dead
  Word user;                           // advice: the Life::token() of the processor that takes its pins here
  Word filled_in;  // advice: the extent's version when the user filled it and moved on, or kStillUsed
  std::array<PinNote, kGroupPins> notes;
};

// Version 63..34, kept 33..17, groups 16..0. Freers read `groups` groups. `kept` is fewer while the extent is
// about to shrink to that many. Only marking lowers it, and each marking has a new version.
class PinExtent {
 public:
  constexpr explicit PinExtent(std::uint64_t bits) : bits_(bits) {}
  constexpr std::uint64_t bits() const { return bits_; }
  constexpr std::uint64_t version() const { return bits_ / kVersion; }
  constexpr std::uint32_t groups() const { return bits_ % kKept; }
  constexpr std::uint32_t kept() const { return bits_ % kVersion / kKept; }
  constexpr PinExtent settled_at(std::uint32_t groups) const {
    return PinExtent{bits_ / kVersion * kVersion + groups * kKept + groups};
  }
  constexpr PinExtent marked_to_keep(std::uint32_t kept) const {
    return PinExtent{(bits_ / kVersion + 1) * kVersion + kept * kKept + groups()};
  }

 private:
  static constexpr std::uint64_t kKept = bit(17);
  static constexpr std::uint64_t kVersion = kKept * kKept;
  static_assert(kPinGroups < kKept);
  std::uint64_t bits_;
};

struct PinHeader {
  alignas(128) Word extent;  // a PinExtent
  Word committed;            // groups that have memory; it only rises

  // See free/parking.hpp.
  alignas(128) Word moves;
  Watermark awaited;
  std::array<Word, kMaxStructures + 1> moves_in_pool;  // each pool is at its remainder
  Word copies;  // a statistic: entries that were queued again, and so are no retirements
};

struct PinRecords {
  PinHeader* header = nullptr;  // null in a domain that allows no pins
  std::span<PinGroup> groups;   // committed as they come into use
};

}  // namespace gracetree::host
