// Most tables have a compiled form, in which lookups are several times faster. Answers are the same with or
// without it. TableBuilder makes one, and every change edits it. Edits slowly make it worse and fill it up,
// so a table that keeps changing should be compiled again now and then. A Writer does that by itself once
// the table has more than 65,535 rules.
#pragma once

#include <memory>

#include "gracetree/classifier/table.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::classifier {

// Compiles the table, unless that would gain little. It takes about 2 µs a rule, mostly outside sections, and
// delays no writer. Gives Status::conflict if changes got in the way, and Status::heap_full if the form would
// take over half of the heap's free room. Status::memory_full means that its plan would take too much private
// memory.
Status compile(const Table& table, Processor& processor);

// Calls compile() on a thread of its own, for at most a third of the time, whenever changes have made that
// worthwhile. It also keeps huge pages ready for a table that grows. The thread is a processor only while it
// compiles, and ends after 10 s without work.
class Compiler {
 public:
  // The destructor ends any work at once.
  explicit Compiler(const Table& table);
  ~Compiler();
  Compiler(const Compiler&) = delete;
  Compiler& operator=(const Compiler&) = delete;

  // Call it after any changes, from one thread at a time. It is one load unless there is work.
  void notify();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace gracetree::classifier
