// The end of a snapshot that has placed tables. Each has a section: a TableList of its own, with its rollout,
// and its one or two images. An index ends the snapshot, so that a host can go straight to its own sections.
#pragma once

#include <functional>
#include <iosfwd>

#include "classifier/cluster/records/table_list.hpp"

namespace gracetree::classifier {

using WriteSection = std::function<void(std::ostream&)>;

void write_sections(std::ostream& out, const std::map<TableId, WriteSection>& sections);

// Calls `read` for each wanted section, in order of id, with the stream at its first image. Unless the stream
// can seek from its end, it must be at the first section. Throws FormatError.
void read_sections(std::istream& in, const std::function<bool(TableId)>& is_wanted,
                   const std::function<void(TableId, TableList&)>& read);

}  // namespace gracetree::classifier
