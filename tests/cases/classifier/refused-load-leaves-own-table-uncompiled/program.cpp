// A load that can never fit is refused while a reader stalls. CONTROL=1: no reader stalls.
#include <cstdio>
#include <cstdlib>
#include <gracetree/classifier.hpp>
#include <latch>
#include <random>
#include <thread>

using namespace gracetree;
using namespace gracetree::classifier;

int main() {
  const Domain domain = Domain::anonymous({.heap_bytes = 72 << 20, .retired_limit = 8 << 20});
  const Table table = Table::create(domain);
  Processor self(domain, "writer");
  Writer writer(table, self);
  std::mt19937 random;
  const auto load = [&](std::uint32_t count, std::uint32_t bytes) {
    std::vector<NewRule> rules;
    for (std::uint32_t number = 1; number <= count; ++number) {
      const auto length = [&] { return static_cast<std::uint8_t>(8 + random() % 25); };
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
    } catch (const OutOfRoom&) {
      return false;
    }
  };
  const auto blocks = [&] {
    const Guard guard(self);
    return table.summary().blocks;
  };
  if (!load(200'000, 64) || self.barrier() != Status::ok || blocks() != 200'004) return 2;

  std::latch entered(1), refused(1);
  std::thread reader([&] {
    Processor processor(domain, "reader");
    if (getenv("CONTROL")) return entered.count_down();
    const Guard guard(processor);
    entered.count_down();
    refused.wait();
  });
  entered.wait();
  const bool loaded = load(20'000, 4096);
  refused.count_down();
  reader.join();
  if (loaded || self.barrier() != Status::ok) return 2;
  std::this_thread::sleep_for(std::chrono::seconds(3));
  if (blocks() == 200'004) return std::puts("right: the table is still compiled"), 0;
  return std::puts("BUG: the refused load has left the table uncompiled"), 1;
}
