// Opens a table of its own. With an argument, inserts rules until the heap is full.
#include <cstdio>
#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

int main(int count, char** /*words*/) try {
  const Domain domain = Domain::open("t", {.heap_bytes = 16 << 20, .max_processors = 64});
  Processor self(domain, "writer");
  const Table table = Table::create_own(domain);
  Writer writer(table, self);
  if (count == 1) return 0;
  for (unsigned number = 1; writer.apply({Operation::kInsert, {number}, 1, 65536});) ++number;
} catch (const Error& error) {
  std::puts(error.what());
  return 1;
}
