// What a snapshot starts with once the cluster has had a named table, or has ended a session. The image of
// `main` follows, and then those of the listed tables. Any other snapshot is just the image of `main`.
#pragma once

#include <iosfwd>
#include <map>
#include <set>
#include <string>

#include "gracetree/classifier/rule.hpp"

namespace gracetree::classifier {

// See EndedSessions.
struct SessionList {
  static constexpr std::size_t kMostOwners = 128, kMostOwnerBytes = 63, kMostOfOwner = 512;

  std::uint64_t ended_through = 0;
  std::map<std::string, std::set<std::uint64_t>> by_owner = {};
};

struct TableList {
  // As in TableDirectory.
  TableId last_id = kMainTable;
  std::uint32_t peak = 0;
  std::map<TableId, std::string> names = {};
  SessionList ended_sessions = {};

  void write(std::ostream& out) const;
  // Throws FormatError.
  static TableList read(std::istream& in);
};

}  // namespace gracetree::classifier
