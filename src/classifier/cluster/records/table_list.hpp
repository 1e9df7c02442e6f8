// What a snapshot starts with if the cluster has counters or held room, has had a named table, has ended a
// session, remembers edits, or has a quota or a layout. The image of `main` follows, and then those of the
// listed tables. Placed tables are not listed, and come last; see placed_sections.hpp. Any other snapshot is
// just the image of `main`.
#pragma once

#include <iosfwd>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "classifier/cluster/records/layout.hpp"
#include "classifier/cluster/replica/block_sizes.hpp"

namespace gracetree::classifier {

// See EndedSessions.
struct SessionList {
  static constexpr std::size_t kMostOwners = 128, kMostOwnerBytes = 63, kMostOfOwner = 512;

  std::uint64_t ended_through = 0;
  std::map<std::string, std::set<std::uint64_t>> by_owner = {};
};

// The revision of its table at which each counter began, by CounterName::hash(). Any other is unknown.
using FirstRevisions = std::map<std::uint64_t, std::uint64_t>;

// See LastEdits.
struct EditedRules {
  static constexpr std::size_t kMostPages = 16;
  static constexpr std::uint32_t kNumbersInPage = 100'000;

  struct Entry {
    std::uint32_t number = 0;
    std::uint32_t offset = 0;  // of its revision from the page's base
  };
  struct Page {
    std::uint64_t base = 0;
    std::uint64_t last = 0;
    std::vector<Entry> entries = {};  // in any order
  };

  std::uint64_t horizon = 0;
  std::vector<Page> pages = {};  // from the oldest
};

// What a table has beside its image. Only FeatureLevel::k0_8 gives it any of this.
struct TableExtras {
  EditedRules edited = {};
  // As in StoredLimits.
  std::optional<std::uint64_t> quota = {};
  std::optional<std::uint64_t> within_room = {};
  std::optional<std::uint64_t> last_rollout = {};
  std::optional<std::uint64_t> last_abort = {};
  std::optional<std::uint64_t> rollout_steps = {};

  bool empty() const {
    return edited.pages.empty() && !quota && !within_room && !last_rollout && !rollout_steps;
  }
};

struct TableList {
  static constexpr std::size_t kMostOldTables = 8;

  // As in TableDirectory.
  TableId last_id = kMainTable;
  std::uint32_t peak = 0;
  std::map<TableId, std::string> names = {};
  SessionList ended_sessions = {};
  FirstRevisions counters = {};
  // See HeldRoom.
  std::vector<HeldSpans> old_tables = {};
  std::map<TableId, std::vector<HeldSpans>> old_blocks = {};
  std::map<TableId, TableExtras> extras = {};  // none is empty
  // A rollout's table has the stable side's image and figures, and its hidden table the staged side's.
  std::optional<Layout> layout = {};
  TableId first_small_id = kMainTable;  // as in TableDirectory
  std::set<TableId> traded = {};        // not stored: the hidden tables that trade_sides() was given

  // Trades the figures of a rollout's two tables, for a host that is on the staged side.
  void trade_sides(TableId shown, TableId hidden);
  void write(std::ostream& out) const;
  // Throws FormatError.
  static TableList read(std::istream& in);
  // Passes over the list in a whole snapshot that serves as a rollback's image. Stored rollbacks that have a
  // list of the earlier format were refused for it, so that is left.
  static void skip(std::istream& in);
  // The same as read(), for what follows any layout.
  static TableList read_tables(std::istream& in);
};

}  // namespace gracetree::classifier
