// Giving a table its forest.
#pragma once

#include <memory>
#include <stop_token>

#include "classifier/forest/allowance.hpp"

namespace gracetree::classifier {

// For a table that nobody reads yet. Without a forest it is only slower, so no failure is reported. The
// caller keeps the claim until the root is published or freed.
std::unique_ptr<ForestClaim> compile_unpublished(const Table& table, TableRoot& root, std::uint64_t rules,
                                                 Processor& processor, unsigned threads);

struct Compiled {
  Status status;
  bool is_divided = false;    // nearly all the rules that were read are left to hashing
  bool is_too_large = false;  // the forest or its plan, however much of the heap is free
};

// As the public compile(). It gives Status::conflict if it is stopped.
Compiled compile(const Table& table, Processor& processor, const std::stop_token& stop);

// Retires the table's compiled form, if it has one. For `behind`, see retire_forest().
void drop_compiled_form(const Table& table, Processor& processor, std::uint64_t behind = 0);
// Drops the compiled form, and waits for its free unless the caller is in a section. True if it is freed.
bool free_compiled_form(const Table& table, Processor& processor, std::chrono::nanoseconds limit);

}  // namespace gracetree::classifier
