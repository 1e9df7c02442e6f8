// A table of 200,000 rules is replaced by a larger one that fits beside it, but not beside its compiled form.
// CONTROL=1: the old rules are as many and as large, but need no compiled form.
#include <cstdio>
#include <cstdlib>
#include <gracetree/classifier.hpp>
#include <random>

using namespace gracetree;
using namespace gracetree::classifier;

int main() {
  const Domain domain = Domain::anonymous({.heap_bytes = 256 << 20, .retired_limit = 1 << 20});
  const Table table = Table::create(domain);
  Processor self(domain, "writer");
  Writer writer(table, self);
  std::mt19937 random;
  const auto load = [&](std::uint32_t count, std::uint32_t bytes, bool varied) {
    std::vector<NewRule> rules;
    for (std::uint32_t number = 1; number <= count; ++number) {
      const auto length = [&] { return static_cast<std::uint8_t>(varied ? 8 + random() % 25 : 32); };
      const Match match{.source = std::uint32_t(random()),
                        .destination = std::uint32_t(random()),
                        .source_length = length(),
                        .destination_length = length()};
      rules.push_back({{{number, match}, 1, 1}, bytes});
    }
    try {
      TableBuilder next(table, count);
      next.add(rules);
      return static_cast<bool>(writer.switch_to(next));
    } catch (const OutOfRoom& error) {
      return std::puts(error.what()), false;
    }
  };
  if (!load(200'000, 64, !getenv("CONTROL"))) return 2;
  for (int tries = 0; tries < 3; ++tries, self.barrier()) {
    if (load(216'000, 1024, false)) return std::puts("right: loaded"), 0;
  }
  return std::puts("BUG: the load is refused for good"), 1;
}
