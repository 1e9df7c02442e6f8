// "make" makes a table with room to grow. "use" opens it, fills the file system, and classifies.
#include "case.hpp"

#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

RuleKey key_of(unsigned n) { return {n, {.source = n << 8, .source_length = 24}}; }
int main(int, char** words) {
  const Domain domain =
      Domain::open("t", {.heap_bytes = 256 << 20, .retired_limit = 16 << 20, .max_processors = 64});
  Processor self(domain, "program");
  const Table table = Table::create_own(domain, 1'000'000);
  if (words[1] == std::string("make")) {
    Writer writer(table, self);
    for (unsigned n = 1; n <= 1000; ++n) {
      if (!writer.apply({Operation::kInsert, key_of(n), n})) set_up_failed("insert");
    }
    return 0;
  }
  std::ignore = std::system("cat /dev/zero > /dev/shm/filler 2>/dev/null");
  unsigned found = 0;
  for (unsigned n = 1; n <= 100'000; ++n) {
    const Guard guard(self);
    found += table.lookup(key_of(n).match.first_packet()) != nullptr;
  }
  std::printf("%u packets have a rule\n", found);
  return found == 1000 ? 0 : 3;
}
