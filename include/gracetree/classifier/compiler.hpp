// A table of up to 65,535 rules has a compiled form, in which lookups are up to 4 times faster. Answers are
// the same with or without it. TableBuilder makes one. It outlasts any number of single replacements that
// keep their matches, and 16 other new versions; after that lookups go back to the hash tables until the
// table is compiled again.
#pragma once

#include <memory>

#include "gracetree/classifier/table.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::classifier {

// Compiles the table, unless it is up to date or would gain nothing. That takes about 1 µs a rule, mostly
// outside sections, and delays no writer. Gives Status::conflict if a change got in the way.
Status compile(const Table& table, Processor& processor);

// Calls compile() on a thread of its own, with at most a fifth of that thread's time, whenever changes leave
// it a gap. The thread sleeps otherwise, and is a processor only while it compiles.
class Compiler {
 public:
  // Starts the thread, which the destructor ends.
  explicit Compiler(const Table& table);
  ~Compiler();
  Compiler(const Compiler&) = delete;
  Compiler& operator=(const Compiler&) = delete;

  // Call it after any changes, from one thread at a time. It is one load unless the table's keys have
  // changed.
  void notify();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace gracetree::classifier
