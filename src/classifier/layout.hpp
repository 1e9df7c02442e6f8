// Table format 3, as it lies in shared memory. A region holds the header, which outlives every load. The
// header points to the root of a heap structure, which holds the rules and their index.
#pragma once

#include <pthread.h>

#include "classifier/index.hpp"
#include "gracetree/classifier/writer.hpp"

namespace gracetree::classifier {

// Written by whoever has the turn (turn.hpp).
struct TableRoot {
  std::uint32_t zero = 0;  // where a rule has its number; see holds_rule()
  Structure structure{};
  std::atomic<std::uint64_t> current{0};  // the offset of the index that lookups use, or 0
  std::array<Slot, 2> indexes;            // that one, and the one that is being built or is to be retired
};

// The table's epoch, and whether the index holds versions that are invisible in that epoch.
class Phase {
 public:
  constexpr Phase(Epoch epoch, bool mixed) : bits_(epoch << 1 | (mixed ? 1 : 0)) {}
  constexpr explicit Phase(std::uint64_t bits) : bits_(bits) {}

  constexpr std::uint64_t bits() const { return bits_; }
  constexpr Epoch epoch() const { return bits_ >> 1; }
  constexpr bool mixed() const { return (bits_ & 1) != 0; }
  bool operator==(const Phase&) const = default;

 private:
  std::uint64_t bits_;
};

// The last few versions that changes have taken out of the index, for lookups that began before those
// changes.
struct UnlinkRing {
  static constexpr std::uint64_t kSize = 64;

  struct Entry {
    std::atomic<Epoch> death;
    std::atomic<std::uint64_t> block;
  };
  std::atomic<std::uint64_t> count;  // raised after an entry is written, and before its slot is cleared
  std::array<Entry, kSize> entries;
};

struct StoredTotals {
  std::atomic<std::uint64_t> revision, rules, bytes, mark;
};

// What the holder of the turn is doing, for a successor. See editor.cpp.
struct Journal {
  enum class Kind : std::uint64_t { kNone, kSwap, kStaged };

  struct Touch {
    SlotPosition position;
    Ref block;
  };

  std::atomic<Kind> kind;
  std::uint64_t totals;  // the value of TableHeader::totals_in_use that the change gives
  // A swap has happened once its slot no longer holds `before`.
  std::uint64_t slot;
  Ref before;
  // A staged change has happened once the table is in `epoch`.
  Epoch epoch;
  Disposal disposal;
  bool keep_old;
  std::atomic<std::uint32_t> touched;
  std::array<Touch, 2 * kMaxEditsInChange> touches;
};

// A place for one of the replacements that run side by side. Written by the holder of the lane's mutex.
struct alignas(64) Lane {
  std::atomic<bool> busy;
  std::atomic<std::uint64_t> changes;
  std::atomic<std::uint64_t> bytes;  // gained, modulo 2^64
};
inline constexpr std::uint32_t kLanesInTable = 64;

struct TableHeader {
  static constexpr std::uint64_t kFormat = 3;

  // Reasons why replacements must take turns.
  static constexpr std::uint32_t kHeld = 1;
  static constexpr std::uint32_t kInterrupted = 2;  // a holder was killed, and nobody has yet seen to it
  static constexpr std::uint32_t kRebuilding = 4;

  // The format (8 bits), a hash seed (24) and the expected rules (32). The first to set it creates the table.
  std::atomic<std::uint64_t> identity;

  // What every lookup reads. Replacements in place leave this line alone.
  alignas(64) std::atomic<std::uint64_t> phase;
  Slot root;
  alignas(64) UnlinkRing unlinked;

  // The rest is the writers', and but for the lanes is written by the holder of the turn.
  alignas(64) std::atomic<std::uint32_t> closed;
  std::atomic<std::uint64_t> lanes_taken;
  alignas(64) std::atomic<std::uint64_t> totals_in_use;  // its low bit picks a copy
  std::array<StoredTotals, 2> totals;                    // the lanes' counts come on top
  struct Rebuild {
    std::uint64_t wear;    // erasures since the index was made
    std::uint64_t credit;  // edits since the last step
    std::uint64_t backed;  // bytes of the new index that have memory
    std::uint32_t cursor;  // the new index has the rules of the buckets before this one
  } rebuild;
  std::array<Lane, kLanesInTable> lanes;
  Journal journal;

  // Acquire: pairs with set_phase(), so that all that a change linked and marked is seen with its epoch.
  Phase load_phase() const { return Phase{phase.load(std::memory_order_acquire)}; }
  void set_phase(Phase next) { phase.store(next.bits(), std::memory_order_release); }
  std::size_t lanes_in_use() const { return std::min<std::size_t>(lanes_taken.load(), kLanesInTable); }
  std::uint32_t seed() const {
    return static_cast<std::uint32_t>(mix(identity.load() + load_phase().bits()));
  }

  TableRoot* root_in(std::byte* heap) const {
    const Ref block = root.load();
    return block ? reinterpret_cast<TableRoot*>(heap + block.offset()) : nullptr;
  }
  // Acquire: pairs with the store that ends a rebuild.
  Index index_in(std::byte* heap) const {
    const TableRoot* const table = root_in(heap);
    const std::uint64_t offset = table != nullptr ? table->current.load(std::memory_order_acquire) : 0;
    return offset != 0 ? Index::at(heap, offset) : Index{};
  }
};

// Robust mutexes, in a region named after the domain's id: a copied segment must not inherit their holders.
struct TableLocks {
  struct alignas(64) Mutex {
    pthread_mutex_t handle;
  };
  Mutex turn;
  Mutex upgrade;
  std::array<Mutex, kLanesInTable> lanes;
};

// The classifier's way to the private parts of its public classes.
struct TableAccess {
  using BuilderWork = std::function<void(Processor& processor, Draft& root)>;

  static TableHeader& header(const Table& table) { return *table.header_; }
  static TableLocks& locks(const Table& table) { return *table.locks_; }
  // How many heap blocks the table holds beside its rules'.
  static std::uint64_t other_blocks(const Table& table);
  // The index that the builder fills.
  static Index index(TableBuilder& builder);
  // Runs `work` on the thread that holds the builder's root, and waits. Throws Error if it is for another
  // table.
  static void with_root(TableBuilder& builder, const Table& table, const BuilderWork& work);
};

}  // namespace gracetree::classifier
