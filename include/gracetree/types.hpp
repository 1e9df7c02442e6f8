// The small value types of the host library.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <stdexcept>
#include <string_view>

namespace gracetree {

inline constexpr std::size_t kMaxBlockBytes = std::size_t{1} << 20;
inline constexpr std::size_t kExtentUnitBytes = std::size_t{2} << 20;  // an extent is a whole number of these
inline constexpr std::size_t kMaxStructures = 1023;  // in a domain, with those that are still being freed
inline constexpr std::size_t kMaxProcessors = 65536;
inline constexpr std::size_t kMaxPins = std::size_t{1} << 20;  // in a domain
inline constexpr std::size_t kMaxNameBytes = 63;
inline constexpr std::size_t kMaxDrafts = 64;       // unpublished blocks that one processor may hold
inline constexpr std::size_t kMaxAlsoRetired = 15;  // blocks that one replace() may retire besides the old

// Thrown by set-up calls. The read and write paths return a Status instead.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// What the read and write paths return. With anything but `ok`, nothing has changed. A batch has a
// BatchResult, whose status is that of the first swap that was not made.
enum class Status : std::uint8_t {
  ok,
  conflict,     // the slot did not hold the expected value
  over_limit,   // retired bytes are at the cap, or too many grace periods are open to expedite another
  heap_full,    // the domain's heap is used up
  memory_full,  // the file system under the segment is full
  in_section,   // the call would wait for its own caller: it is under a guard or in a handler
  timed_out,
  invalid,  // a size out of range, too many drafts, a block that is not allocated, or a handle after fork()
};

// A few words for a message.
std::string_view to_string(Status status) noexcept;

// Starts taking a cache line from its readers, so that a later store does not wait for it.
inline void prefetch_to_write(const void* address) noexcept {
#if defined(__x86_64__)
  asm volatile("prefetchw (%0)" : : "r"(address));
#else
  __builtin_prefetch(address, 1);
#endif
}

// The number of a grace period. Numbers wrap, so they compare by distance.
class Ticket {
 public:
  constexpr Ticket() = default;
  constexpr explicit Ticket(std::uint64_t number) : number_(number) {}

  // For showing or storing. Numbers wrap, so compare tickets and not numbers.
  constexpr std::uint64_t number() const { return number_; }
  // The grace period after this one.
  constexpr Ticket next() const { return Ticket{number_ + 1}; }
  constexpr std::int64_t operator-(Ticket other) const {
    return static_cast<std::int64_t>(number_ - other.number_);
  }
  constexpr bool operator==(const Ticket&) const = default;
  constexpr bool operator<(Ticket other) const { return *this - other < 0; }
  constexpr bool operator>=(Ticket other) const { return !(*this < other); }

 private:
  std::uint64_t number_ = 0;
};

// A pointer to a heap block that means the same in every process, with 16 bits for the user's own tag.
// Bits: tag 63..48, offset 47..1, present 0. A null Ref has tag 0, but its other bits may be set.
class Ref {
 public:
  static constexpr unsigned kTagShift = 48;
  static constexpr std::uint64_t kOffsetMask = (std::uint64_t{1} << kTagShift) - 2;

  constexpr Ref() = default;
  // The inverses of bits() and offset().
  static constexpr Ref from_bits(std::uint64_t bits) { return Ref{bits}; }
  static constexpr Ref from_offset(std::uint64_t offset) { return Ref{offset | 1}; }

  // False for null.
  constexpr explicit operator bool() const { return (bits_ & 1) != 0; }
  constexpr std::uint64_t bits() const { return bits_; }
  // From Domain::base().
  constexpr std::uint64_t offset() const { return bits_ & kOffsetMask; }
  constexpr std::uint16_t tag() const { return static_cast<std::uint16_t>(bits_ >> kTagShift); }
  // The same block with another tag. Not for null.
  constexpr Ref with_tag(std::uint16_t tag) const {
    return Ref{offset() | 1 | std::uint64_t{tag} << kTagShift};
  }
  // Tags count, and all nulls are equal.
  constexpr bool operator==(Ref other) const { return bits_ == other.bits_ || (!*this && !other); }

 private:
  constexpr explicit Ref(std::uint64_t bits) : bits_(bits) {}
  std::uint64_t bits_ = 0;
};

// A shared pointer: eight bytes in a region or a block. Zeroed memory is a null Slot. Once readers can
// reach a Slot, only Processor::replace() changes it.
class Slot {
 public:
  Slot() = default;
  // For filling in a draft, before it is published.
  explicit Slot(Ref initial) : bits_(initial.bits()) {}

  // Acquire: pairs with the swap in replace(), so that the block is seen as its writer left it.
  Ref load() const noexcept { return Ref::from_bits(bits_.load(std::memory_order_acquire)); }

 private:
  std::atomic<std::uint64_t> bits_{0};
};

// What a free does before its block returns to the heap. Kind::heap does nothing more.
enum class Kind : std::uint8_t { heap = 0 };

// Names a set of blocks that are freed together; see structure.hpp. It means the same in every process, so it
// may be kept in the structure's root. Structure::none stands for blocks that belong to none.
enum class Structure : std::uint64_t { none = 0 };

// When an extent's memory is taken. With Backing::later, give each part to Domain::back() before touching it.
enum class Backing : std::uint8_t { now, later };

// Names one deferred free for the life of its domain.
enum class FreeId : std::uint64_t {};

// Two words of the caller's, carried from a retirement to its free.
using Note = std::array<std::uint64_t, 2>;

// A free, as a handler or an observer sees it. The block is intact until the call returns.
struct Free {
  FreeId id{};
  Kind kind = Kind::heap;
  Ref block;
  std::span<std::byte> bytes;  // the payload given to defer(), or else the whole block
  Note note{};
  bool adopted = false;  // a thread died in the middle of this free, perhaps after making this same call
};

// How a retired block is to be freed.
struct Disposal {
  Kind kind = Kind::heap;
  Note note{};
  // If not 0, the free also waits for Domain::open_gate(gate). Gated frees count toward the cap on retired
  // bytes but are not refused by it: whoever keeps the gate must bound them.
  std::uint64_t gate = 0;
};

}  // namespace gracetree
