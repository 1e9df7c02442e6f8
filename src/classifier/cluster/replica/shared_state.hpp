// What the replica keeps in the domain beside the table. Only the member's one agent writes it.
#pragma once

#include <array>
#include <atomic>

#include "classifier/cluster/records/table_list.hpp"
#include "classifier/cluster/replica/block_sizes.hpp"
#include "classifier/cluster/replica/last_edits.hpp"
#include "classifier/cluster/replica/quota.hpp"
#include "classifier/cluster/replica/recent_edits.hpp"
#include "classifier/cluster/replica/side_counts.hpp"
#include "classifier/cluster/replica/span_rule.hpp"
#include "classifier/table/directory.hpp"
#include "gracetree/cluster.hpp"
#include "gracetree/domain.hpp"
#include "host/os/atomics.hpp"

namespace gracetree::classifier {

// See kept_sizes.hpp. Others read only the footprint.
struct StoredSizes {
  struct Copy {
    std::uint64_t revision;
    std::uint64_t undeclared_allowance;
    bool counting;
    std::uint32_t count;
    std::array<BlockSizes::Size, BlockSizes::kMost> sizes;
  };

  std::atomic<std::uint64_t> footprint;  // what the table takes of the room, or 0 if that is not counted
  std::atomic<unsigned> state;           // which copy counts, and whether the other is proposed
  std::array<Copy, 2> copies;
};

// The tables that switches have retired, while frees are held. All count until the last may be freed.
struct OldTables {
  void add(const Domain& domain, std::uint64_t footprint, std::uint64_t gate) {
    bytes = held_bytes(domain) + footprint;
    last.note(domain, gate);
  }
  std::uint64_t held_bytes(const Domain& domain) { return last.is_due(domain) ? 0 : bytes.load(); }

  std::atomic<std::uint64_t> bytes;
  Leftover last;
};

template <std::size_t kMost>
struct StoredHeldSpans {
  std::span<const HeldSpans> get() const { return std::span(held).first(count); }
  void set(std::span<const HeldSpans> next) {
    std::ranges::copy(next, held.begin());
    count = next.size();
  }

  std::uint64_t count;
  std::array<HeldSpans, kMost> held;
};

// All of a table's BlockSizes, while they go from one table to another.
struct PackedSizes {
  std::optional<BlockSizes> get() const;
  void set(const std::optional<BlockSizes>& sizes);

  StoredSizes::Copy copy;
  NoteCounts notes;
  StoredHeldSpans<BlockSizes::kMost> held;
};

// See held_room.hpp.
struct StoredHeldRoom {
  // For writers, and the builds of loads: about how much of the room waits for frees now.
  std::uint64_t bytes_now(const Domain& domain) const {
    const std::uint64_t held = bytes.load(std::memory_order_relaxed);
    return held != 0 && cluster::Position{domain.gate()} < until.load() ? held : 0;
  }

  std::atomic<std::uint64_t> bytes;
  std::atomic<cluster::Position> until;
  std::atomic<unsigned> current;  // which of the next two counts
  std::array<StoredHeldSpans<TableList::kMostOldTables>, 2> old_tables;
};

// A placed table's Placement::ceiling, and what it uses of that. Writers read it for each change.
struct StoredAllotment {
  struct Amounts {
    Allotment get() const { return {bytes, counters, second_side}; }
    void set(const Allotment& amounts) {
      if (amounts == get()) return;
      bytes = amounts.bytes;
      counters = amounts.counters;
      second_side = amounts.second_side;
    }

    std::atomic<std::uint64_t> bytes;
    std::atomic<std::uint32_t> counters;
    std::atomic<bool> second_side;
  };

  std::atomic<bool> is_placed;
  Amounts ceiling, used;
};

// Some of the state lies before the struct. In the region of `main` and in a full slot it is spread around
// the rings, as in release 0.7.0.
struct SharedState {
  struct Head {
    std::atomic<cluster::LoadId> switching_load;
    std::atomic<cluster::Position> switching_position;
    std::atomic<std::uint32_t> superseded;
    std::atomic<std::uint64_t> last_switch;
    std::atomic<std::uint32_t> largest_block;
  };
  struct Blocks {
    StoredSizes sizes;
    std::atomic<std::uint32_t> largest_staged_block;
    std::atomic<std::uint64_t> last_filler;
  };
  struct FullStart {
    Head head;
    alignas(64) EditedNumbers edited;
    Blocks blocks;
    EditedMatches matches;
  };
  struct SmallStart {
    Head head;
    Blocks blocks;
    EditCounts switches;
  };

  // The latest switch that was begun. It has happened if the table's mark has its position.
  std::atomic<cluster::LoadId>& switching_load() const { return head().switching_load; }
  std::atomic<cluster::Position>& switching_position() const { return head().switching_position; }
  // The changes between the switch before it and that one.
  std::atomic<std::uint32_t>& superseded() const { return head().superseded; }
  // The revision that the last load or rollback gave. It is set after the switch, or when that is repeated.
  std::atomic<std::uint64_t>& last_switch() const { return head().last_switch; }
  // No block of the table is larger, so this bounds what a replacement of the same size allocates.
  std::atomic<std::uint32_t>& largest_block() const { return head().largest_block; }
  StoredSizes& sizes() const { return blocks().sizes; }
  // For the changes that will follow a switch.
  std::atomic<std::uint32_t>& largest_staged_block() const { return blocks().largest_staged_block; }
  std::atomic<std::uint64_t>& last_filler() const { return blocks().last_filler; }  // of release 0.7.0

  std::array<std::byte, 32> end_of_full_start;
  OldTables old_tables;                   // Those of `main` stand for every table's.
  std::array<NoteCounts, 2> note_counts;  // of each copy in `sizes`
  // The history has this revision's change, unless it has lost it. Release: pairs with the load in watch.cpp.
  std::atomic<std::uint64_t> recorded_revision;
  std::atomic<std::uint64_t> bytes_beside;  // the other tables' footprint, as of this one's last build
  // Only of `main`: the footprint of all the others. Writers read it for each change, so it shares no cache
  // line with what the applier writes for each.
  alignas(64) std::atomic<std::uint64_t> named_bytes;
  StoredHeldRoom held_room;  // likewise
  // The time of the last change with no edits, from which a client learns the root's clock.
  alignas(64) std::atomic<LogTime> caught_up_at;
  std::array<StoredHeldSpans<BlockSizes::kMost>, 2> held_spans;  // of each copy in `sizes`
  StoredLastEdits last_edits;
  StoredLimits limits;
  std::atomic<std::uint64_t> restore_mark;  // only of `main`; see RestoreMark
  // During a rollout: the hidden table's id, and the side that this table has. See replica_sides.cpp.
  // Writers read the id for each change.
  alignas(64) std::atomic<TableId> hidden_side;
  std::atomic<Side> side;
  std::atomic<std::uint64_t> sides_taken;  // rises after each store to `side`
  StoredSideCounts side_counts;
  std::atomic<bool> has_named_sets;  // false only if no rule of the table names one
  alignas(64) StoredAllotment allotment;
  StoredLimit size;                  // as in capacity.hpp, while records are judged by that
  std::atomic<bool> has_small_slot;  // This comes last.

  // What the live table, which has these totals, takes of the room. Any thread may ask.
  std::uint64_t footprint(const Totals& live) const {
    if (const std::optional<std::uint64_t> bytes = size.get()) return *bytes;
    const std::uint64_t counted = sizes().footprint.load(std::memory_order_relaxed);
    return counted != 0 ? counted : span_rule::footprint(BlockSizes::of(live));
  }

  static constexpr std::string_view kRegion = "classifier.replica.2";
  // Null if no replica has used the domain.
  static const SharedState* find(const Domain& domain);
  static SharedState& of(const Domain& domain);
  static SharedState& of(SlotBlock& block) { return *reinterpret_cast<SharedState*>(block.replica.data()); }
  static SharedState& of(const Table& table) {
    return table.id() == kMainTable ? of(table.domain()) : of(SlotBlock::of(TableAccess::header(table)));
  }
  static RecentEdits recent_edits(const Table& table);

  // Makes it that of an empty table. A listing that began earlier starts again.
  void reset(bool is_small);

 private:
  template <typename Start>
  Start& start(std::size_t bytes_before) const {
    return *reinterpret_cast<Start*>(reinterpret_cast<std::byte*>(const_cast<SharedState*>(this)) -
                                     bytes_before);
  }
  FullStart& full() const { return start<FullStart>(SlotBlock::kBytesBeforeFull); }
  SmallStart& small() const { return start<SmallStart>(SlotBlock::kBytesBeforeSmall); }
  bool is_small() const { return has_small_slot.load(std::memory_order_relaxed); }
  Head& head() const { return is_small() ? small().head : full().head; }
  Blocks& blocks() const { return is_small() ? small().blocks : full().blocks; }
};
static_assert(sizeof(SharedState) <= SlotBlock::kReplicaBytes, "the size of an earlier release's region");
static_assert(offsetof(SharedState::FullStart, matches) + sizeof(EditedMatches) ==
              SlotBlock::kBytesBeforeFull + offsetof(SharedState, old_tables));
static_assert(sizeof(SharedState::SmallStart) <= SlotBlock::kBytesBeforeSmall);

}  // namespace gracetree::classifier
