#include <gracetree/classifier.hpp>
#include <iostream>
using namespace gracetree;
using namespace gracetree::classifier;
int main() {
  const Domain domain = Domain::anonymous({.retired_limit = std::getenv("CONTROL") ? 4'000'000U : 500'000U});
  const Table table = Table::create(domain);
  Processor self(domain, "writer");
  Writer writer(table, self);
  for (std::uint32_t number = 1; number <= 200'000; ++number) {
    const Edit edit{Operation::kInsert, {number, {.destination = number, .destination_length = 32}}};
    for (int tries = 1; !writer.apply(edit); ++tries) {
      if (self.barrier() != Status::ok) return 2;
      if (tries < 100) continue;
      std::cout << "BUG: rule " << number << " is refused for good (" << describe(writer.apply(edit))
                << "), with no reader and " << domain.counters().retired_bytes << " bytes retired\n";
      return 1;
    }
  }
  std::cout << "right: the table grew to 200,000 rules\n";
}
