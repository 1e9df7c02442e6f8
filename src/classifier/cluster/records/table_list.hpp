// What a snapshot starts with once the cluster has had a named table, or has ended a session. The image of
// `main` follows, and then those of the listed tables. Any other snapshot is just the image of `main`.
#pragma once

#include <iosfwd>
#include <map>
#include <string>
#include <vector>

#include "gracetree/classifier/rule.hpp"

namespace gracetree::classifier {

struct TableList {
  // As in TableDirectory.
  TableId last_id = kMainTable;
  std::uint32_t peak = 0;
  std::map<TableId, std::string> names = {};
  std::vector<std::uint64_t> ended_sessions = {};

  void write(std::ostream& out) const;
  // Throws FormatError.
  static TableList read(std::istream& in);
};

}  // namespace gracetree::classifier
