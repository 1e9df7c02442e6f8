// What a snapshot starts with if the cluster has counters or held room, has had a named table, or has ended a
// session. The image of `main` follows, and then those of the listed tables. Any other snapshot is just the
// image of `main`.
#pragma once

#include <iosfwd>
#include <map>
#include <set>
#include <string>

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

  void write(std::ostream& out) const;
  // Throws FormatError.
  static TableList read(std::istream& in);
  // Passes over the list in a whole snapshot that serves as a rollback's image. Stored rollbacks that have a
  // list of the earlier format were refused for it, so that is left.
  static void skip(std::istream& in);
};

}  // namespace gracetree::classifier
