// Between a table and its image. Neither call may overlap an edit. `base` may be null.
#pragma once

#include "classifier/codec.hpp"
#include "classifier/table.hpp"

namespace gracetree::classifier {

// The caller is in a read section.
TableImage take_image(const Table& table, const Generator* base);

// Calls `apply` with the edits that turn the table into the image: erasures first, then insertions.
void for_each_difference(const Table& table, const Generator* base, const TableImage& image,
                         const std::function<void(std::span<const Edit>)>& apply);

}  // namespace gracetree::classifier
