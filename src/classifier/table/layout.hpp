// Table format 4, as it lies in shared memory. A region holds the header, which outlives every load. The
// header points to the root of a heap structure, which holds the rules and their index.
#pragma once

#include "classifier/index/index.hpp"
#include "classifier/table/huge_pages.hpp"
#include "classifier/table/leftover.hpp"
#include "classifier/write/lock_queue.hpp"
#include "gracetree/classifier/writer.hpp"
#include "host/os/atomics.hpp"
#include "host/recovery/processor_lock.hpp"

namespace gracetree::classifier {

struct TableRoot {
  // Acquire: pairs with the swap that ends a rebuild.
  Index index_in(std::byte* heap) const {
    const Ref block = Ref::from_bits(current.load(std::memory_order_acquire));
    return block ? Index::at(heap, block.offset()) : Index{};
  }

  std::uint32_t zero = 0;  // where a rule has its number; see holds_rule()
  Structure structure{};
  // The bits of a Ref to the index that lookups use, or of a null one. Its tag counts recoveries.
  std::atomic<std::uint64_t> current{0};
  std::array<Slot, 2> indexes;  // that index, and the one that is being built or is to be retired
  Slot forest;                  // null, or a Forest
};

// The word at which staged changes take effect, and at which the writer lock is taken from a paused writer
// (writer_lock.hpp). Bits: epoch 63..16, handovers 15..7, source 6..4, workspace 3..1, mixed 0.
class Phase {
 public:
  constexpr explicit Phase(std::uint64_t bits) : bits_(bits) {}

  constexpr std::uint64_t bits() const { return bits_; }
  constexpr Epoch epoch() const { return bits_ >> 16; }
  // Whether the index may hold versions that are invisible in this epoch.
  constexpr bool mixed() const { return (bits_ & 1) != 0; }
  // The workspace whose mutex gives the lock, and the workspace whose contents count. They differ during a
  // handover.
  constexpr unsigned workspace() const { return bits_ >> 1 & 7; }
  constexpr unsigned source() const { return bits_ >> 4 & 7; }
  constexpr unsigned handovers() const { return bits_ >> 7 & 0x1FF; }

  constexpr Phase in(Epoch next, bool is_mixed) const {
    return Phase{next << 16 | (bits_ & 0xFFFE) | is_mixed};
  }
  constexpr Phase taken_by(unsigned next) const { return Phase{(bits_ & ~0xEULL) | next << 1}; }
  constexpr Phase handed_over() const {
    return Phase{(bits_ & ~0xFFF0ULL) | (handovers() + 1) % 0x200 << 7 | workspace() << 4};
  }
  bool operator==(const Phase&) const = default;

 private:
  std::uint64_t bits_;
};
inline constexpr unsigned kWorkspaces = 8;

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

// The same versions, kept for longer, for a lookup that the ring has lapped. All workspaces share it, so each
// store is a compare-and-swap that follows a check of the lock.
struct UnlinkLog {
  static constexpr std::uint64_t kSize = 1 << 15;

  // The low 28 bits of the epoch of death, and the block's offset in units of 16 bytes.
  class Entry {
   public:
    Entry() = default;
    Entry(Ref block, Epoch death) : bits_(death << kDeathShift | block.offset() / 16) {}
    Ref block() const { return Ref::from_offset((bits_ & ((std::uint64_t{1} << kDeathShift) - 1)) * 16); }
    bool died_in(Epoch epoch) const { return (bits_ ^ epoch << kDeathShift) >> kDeathShift == 0; }

   private:
    static constexpr unsigned kDeathShift = 36;
    std::uint64_t bits_ = 0;
  };
  // Entries can be told apart for this many epochs.
  static constexpr Epoch kReach = 1 << 27;

  std::atomic<std::uint64_t> count;  // as in the ring
  alignas(64) std::array<std::atomic<Entry>, kSize> entries;
};

// The one unlink log of all the tables that have small slots; see directory.hpp.
struct SharedUnlinkLog : UnlinkLog {
  // Only the agent's threads add entries.
  void add(Entry entry, std::uint16_t tag);

  std::array<std::atomic<std::uint16_t>, kSize> tags;  // of each entry's slot
};

struct StoredTotals {
  std::atomic<std::uint64_t> revision, rules, bytes, mark;
};

// What the holder of the writer lock is doing, for a successor; see editor.cpp. A successor relies on the
// Racy fields only after `kind` or `touched` has said that they are set. One that has itself lost the lock
// may copy them while they are rewritten, and then drops its copy.
struct Journal {
  enum class Kind : std::uint64_t { kNone, kSwap, kStaged };

  struct Touch {
    SlotPosition position;
    Ref block;
  };

  // A swap has happened once its slot no longer holds the block of `before`.
  struct Swap {
    std::uint64_t slot;
    Ref before;

    Slot& slot_in(std::byte* heap) const { return *reinterpret_cast<Slot*>(heap + slot); }
    bool has_happened(std::byte* heap) const {
      const Ref now = slot_in(heap).load();
      if (before || !now) return now.offset() != before.offset();
      // A table's first switch. Any other root that comes meanwhile has no index.
      return static_cast<bool>(
          Ref::from_bits(reinterpret_cast<TableRoot*>(heap + now.offset())->current.load()));
    }
  };
  struct Retirement {
    Disposal disposal;
    bool keep_old;
  };

  std::atomic<Kind> kind;
  std::atomic<std::uint64_t> totals;  // the value of Workspace::totals_in_use that the change gives
  host::Racy<Swap> swap;
  host::Racy<Epoch> epoch;  // a staged change has happened once the table is in it
  host::Racy<Retirement> retirement;
  std::atomic<std::uint32_t> touched;
  std::atomic<bool> overflowed;  // the change has touched more versions than are listed; see overflow.cpp
  std::array<host::Racy<Touch>, 2 * kMaxEditsInChange> touches;

  static constexpr std::size_t kTouchesInSmallSlot = 64;
};

// All that the holder of the writer lock writes without compare-and-swap. A writer that has lost the lock may
// go on writing here, so its successor works in another workspace.
struct alignas(64) Workspace {
  // Reasons why replacements must take the writer lock.
  static constexpr std::uint32_t kHeld = 1;
  static constexpr std::uint32_t kFirm = 2;  // the holder's lock cannot be taken
  static constexpr std::uint32_t kInterrupted =
      4;  // a holder was killed or lost its lock, and recovery is due
  static constexpr std::uint32_t kRebuilding = 8;
  // Advice: the holder's steps may be slow, and taking its lock would waste much work.
  static constexpr std::uint32_t kSlow = 16;

  std::atomic<std::uint32_t> closed;
  alignas(64) std::atomic<std::uint64_t> beats;  // rises while the holder runs
  std::atomic<std::uint64_t> totals_in_use;      // its low bit picks a copy
  std::array<StoredTotals, 2> totals;            // the lanes' counts come on top
  std::atomic<std::uint64_t> wear;               // see Rebuilder::note_erasure()
  std::atomic<std::uint64_t> debris;  // at least as many slots and entries as recoveries have left unusable
  struct Rebuild {
    std::uint64_t credit;  // edits since the last step
    Ref index;
    std::uint64_t backed;  // bytes of that index that have memory
    std::uint32_t cursor;  // that index has the rules of the buckets before this one
  } rebuild;
  alignas(64) UnlinkRing unlinked;
  alignas(64) Journal journal;
};

// Where a writer announces a replacement in place. Written by the holder of the mutex with the same number;
// the holder of the writer lock may also clear `block`, and anyone may raise `changes`; see lanes.hpp.
struct alignas(64) Lane {
  std::atomic<std::uint64_t> block;  // the bits of the Ref that the swap expects, or 0
  std::atomic<SlotPosition> position;
  // The two halves of Disposal::gate of the swap. They lie where earlier releases left gaps.
  std::atomic<std::uint32_t> gate_low;
  std::atomic<Epoch> epoch;
  std::atomic<bool> keeps_old;
  std::atomic<std::uint32_t> gate_high;
  std::atomic<std::uint64_t> changes;
  std::atomic<std::uint64_t> bytes;  // gained, modulo 2^64, while `changes` is even or `odd_bytes` is 0
  std::atomic<std::uint64_t> fresh;  // the Ref that the swap publishes, tagged with `changes` from before it
  std::atomic<std::uint64_t> odd_bytes;  // 1 more than the bytes gained, while `changes` is odd

  std::uint64_t gained_after(std::uint64_t count) const {
    const std::uint64_t odd = count % 2 != 0 ? odd_bytes.load(std::memory_order_acquire) : 0;
    return odd != 0 ? odd - 1 : bytes.load(std::memory_order_acquire);
  }
};
static_assert(sizeof(Lane) == 64);
// The first kWorkspaces belong to the workspaces.
inline constexpr std::uint32_t kLanesInTable = kWorkspaces + 64;

// A firm lock is never taken away. It is for a writer with no rivals, and for one whose readers recovery
// could harm.
enum class Grip : std::uint8_t { kLoose, kFirm };

// In a region named after the domain's id: a copied segment must not inherit their holders.
struct TableLocks {
  struct alignas(64) Mutex : host::ProcessorLock {};

  Mutex upgrade;
  std::array<Mutex, kLanesInTable> lanes;  // and so the workspaces
  Mutex forest;                            // see follower.hpp
  Mutex pruning;                           // see NumberIndex::prune()
};

// A region that takes the place of a workspace, with its lane and its mutex, while a paused writer keeps
// those.
struct SpareWorkspace {
  Workspace workspace;
  Lane lane;
  TableLocks::Mutex mutex;
};

// What stands in one of the places that the phase can name. Bits: a count of the handovers to the
// place 63..40, and how far before the header a SpareWorkspace lies, or 0 for the header's own workspace.
class Binding {
 public:
  Binding() = default;
  Binding occupied_by(std::uint64_t distance) const { return Binding{(bits_ & ~kDistanceMask) | distance}; }
  Binding confirmed() const { return Binding{bits_ + kDistanceMask + 1}; }
  std::uint64_t distance() const { return bits_ & kDistanceMask; }

 private:
  static constexpr std::uint64_t kDistanceMask = (std::uint64_t{1} << 40) - 1;
  explicit Binding(std::uint64_t bits) : bits_(bits) {}
  std::uint64_t bits_ = 0;
};

struct TableHeader {
  static constexpr std::uint64_t kFormat = 4;
  // That of `main` once any table has had a rule with an AddressTerm, which an earlier release would misread.
  static constexpr std::uint64_t kFormatWithAddressTerms = 5;

  // The format (8 bits), a hash seed (24) and the expected rules (32). The first to set it creates the table.
  std::atomic<std::uint64_t> identity;
  std::atomic<std::uint64_t> lanes_taken;
  std::atomic<std::uint64_t> unlink_log;  // its offset, or 0 if the heap had no room for one
  // Until this epoch, replacements are staged like other changes. A lookup that they keep upsetting raises
  // it.
  std::atomic<Epoch> staging_until;
  LockQueue lock_queue;

  // What every lookup reads. Replacements in place leave this line alone.
  alignas(64) std::atomic<std::uint64_t> phase;
  Slot root;
  // These three are 0 but in a table of directory.hpp.
  std::atomic<TableId> occupant;        // changes before another table's first rule is linked here
  std::uint16_t workspaces_left_out;    // the last ones, in whose place the tail then lies
  std::uint16_t ring_tag;               // of a small slot: marks its entries in the shared rings
  std::atomic<std::uint64_t> counters;  // the offset of the domain's counters, once this table has had one
  std::atomic<std::uint64_t> sets;      // the same for the SetStore, once a rule has named a set
  // During a restore: while the table's root has the first offset, its sets are those of the second, an Edge.
  std::atomic<std::uint64_t> earlier_sets_for;
  std::atomic<std::uint32_t> earlier_sets;

  struct Tail {
    Leftover old_index, old_forest;
    std::array<std::atomic<Binding>, kWorkspaces> bindings;
    std::atomic<std::uint64_t> logs_made;  // see LinkLog::id
    std::atomic<bool> wants_compiling;     // advice for a Compiler, from writers
    HugePages huge_pages;
    std::atomic<std::uint64_t> claimed_forest_bytes, old_forest_bytes;  // see forest/allowance.hpp
  };

  std::array<Lane, kLanesInTable> lanes;
  std::array<Workspace, kWorkspaces> workspaces;
  Tail tail_after_all_workspaces;

  bool has_small_slot() const { return ring_tag != 0; }
  // In a small slot the journal ends early, and the tail follows it.
  std::size_t touches_in_journal() const {
    return has_small_slot() ? Journal::kTouchesInSmallSlot : 2 * kMaxEditsInChange;
  }
  Tail& tail() const {
    auto* const first = const_cast<Workspace*>(workspaces.data());
    if (has_small_slot()) return *reinterpret_cast<Tail*>(&first->journal.touches[touches_in_journal()]);
    return *reinterpret_cast<Tail*>(first + (kWorkspaces - workspaces_left_out));
  }
  std::uint64_t format() const { return identity.load() >> 56; }

  // Regions grow downward, so a spare workspace lies before the header.
  SpareWorkspace* spare_in(Binding binding) const {
    auto* const self = reinterpret_cast<std::byte*>(const_cast<TableHeader*>(this));
    return binding.distance() != 0 ? reinterpret_cast<SpareWorkspace*>(self - binding.distance()) : nullptr;
  }
  const Workspace& workspace_at(unsigned place) const {
    const SpareWorkspace* const spare = spare_in(tail().bindings[place].load());
    return spare != nullptr ? spare->workspace : workspaces[place];
  }

  // Sequentially consistent. For a reader it pairs with WriterLock::set_phase(), so that all that a change
  // linked and marked is seen with its epoch.
  Phase load_phase() const { return Phase{phase.load()}; }
  // The lifetime comes first: a version that was put in place after the epoch was read would seem unborn.
  bool shows(const StoredRule& version) const {
    const Lifetime life = version.lifetime();
    return life.includes(load_phase().epoch());
  }
  // Only advice, so it needs no order.
  bool wants_staging(Epoch now) const { return now < staging_until.load(std::memory_order_relaxed); }
  UnlinkLog* unlink_log_in(std::byte* heap) const {
    const std::uint64_t offset = unlink_log.load();
    return offset != 0 ? reinterpret_cast<UnlinkLog*>(heap + offset) : nullptr;
  }
  std::size_t lanes_in_use() const {
    return std::min<std::size_t>(kWorkspaces + lanes_taken.load(), kLanesInTable);
  }
  std::uint32_t seed() const {
    return static_cast<std::uint32_t>(mix(identity.load() + load_phase().bits()));
  }

  TableRoot* root_in(std::byte* heap) const {
    const Ref block = root.load();
    return block ? reinterpret_cast<TableRoot*>(heap + block.offset()) : nullptr;
  }
  Index index_in(std::byte* heap) const {
    const TableRoot* const table = root_in(heap);
    return table != nullptr ? table->index_in(heap) : Index{};
  }
};

class TableSlot;

// The classifier's way to the private parts of its public classes.
struct TableAccess {
  using BuilderWork = std::function<void(Processor& processor, Draft& root)>;

  // As Table::open_own() and create_own(), also in a member's domain.
  static std::optional<Table> open(const Domain& domain);
  static Table create(const Domain& domain, std::uint32_t expected_rules = 0);
  // A handle to the table with this id, which has or had the slot; and the same for the agent, which makes it
  // so.
  static Table in_slot(Table main, const TableSlot& slot, TableId id);
  static Table occupy(const Table& main, const TableSlot& slot, TableId id);
  // Ends the table for every handle but the one returned.
  static Table vacate(Table table);
  // Takes the memory that a copy of the segment may lack.
  static void back_indexes(const Table& table);
  static TableHeader& header(const Table& table) { return *table.header_; }
  static TableLocks& locks(const Table& table) { return *table.locks_; }
  // A writer that has no rivals. It keeps its lock however long it pauses, and so replaces in place with any
  // terms.
  static Writer sole_writer(const Table& table, Processor& processor) {
    return {table, processor, Grip::kFirm};
  }
  static std::uint64_t retired_limit(const Table& table) { return table.retired_limit_; }
  // Whether an index or a compiled form of this size is an extent. One of any size can be retired under the
  // cap.
  static bool takes_extent(const Table& table, std::size_t bytes) {
    return bytes > std::min<std::uint64_t>(kMaxBlockBytes, table.retired_limit_ / 2);
  }
  // How many heap blocks the table holds beside its rules'.
  static std::uint64_t other_blocks(const Table& table);
  // The index that the builder fills.
  // Whether an agent keeps the table.
  static bool is_replica(const Table& table);
  static Index index(TableBuilder& builder);
  // Runs `work` on the thread that holds the builder's root, and waits. Throws Error if it is for another
  // table.
  static void with_root(TableBuilder& builder, const Table& table, const BuilderWork& work);
};

}  // namespace gracetree::classifier
