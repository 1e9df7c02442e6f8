// Giving a table its forest.
#pragma once

#include <stop_token>

#include "classifier/table/layout.hpp"

namespace gracetree::classifier {

// For a table that nobody reads yet. Without a forest it is only slower, so no failure is reported.
void compile_unpublished(const Table& table, TableRoot& root, std::uint64_t rules, Processor& processor);

// As the public compile(). It gives Status::conflict if it is stopped.
Status compile(const Table& table, Processor& processor, const std::stop_token& stop);

// The heap that the table's compiled form takes. It needs no section.
std::uint64_t compiled_form_bytes(const Table& table);

// Retires the table's compiled form, if it has one.
void drop_compiled_form(const Table& table, Processor& processor);

}  // namespace gracetree::classifier
