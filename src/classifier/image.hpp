// Between a table and its image. Neither call may overlap an edit. `base` may be null.
#pragma once

#include "classifier/codec.hpp"
#include "classifier/table.hpp"

namespace gracetree::classifier {

// The caller is in a read section.
TableImage take_image(const Table& table, const Generator* base);

using ApplyEdits = std::function<void(std::span<const Edit>)>;

// Calls `apply` with the edits that turn the table into the image, a few at a time and erasures first.
void for_each_difference(const Table& table, const Generator* base, const TableImage& image,
                         const ApplyEdits& apply);
// The same for a table that is known to hold exactly its base, and so need not be read.
void for_each_difference(const Generator* base, const TableImage& image, const ApplyEdits& apply);

}  // namespace gracetree::classifier
