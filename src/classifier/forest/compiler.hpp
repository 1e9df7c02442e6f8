// Giving a table its forest.
#pragma once

#include "classifier/forest/forest.hpp"
#include "classifier/table/layout.hpp"

namespace gracetree::classifier {

// For a table that nobody reads yet. Without a forest it is only slower, so no failure is reported.
void compile_unpublished(const Table& table, const Index& index, TableRoot& root, std::uint64_t rules,
                         Processor& processor);

// Retires the table's compiled form, if it has one.
void drop_compiled_form(const Table& table, Processor& processor);

}  // namespace gracetree::classifier
