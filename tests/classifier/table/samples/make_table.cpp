// Makes the domain "sample" in the given directory with a rule table, and prints each rule and the answers to
// some packets. To store a release's sample, build this against that release, send its output to rules.txt,
// and pack both files with `tar -cJSf`. A second argument crowds the keys, which lists more than 64 tuples in
// format 1.
#include <cstdio>
#include <random>

#include "classifier/write/writer.hpp"
#include "gracetree/gracetree.hpp"

int main(int count, char** words) {
  using namespace gracetree;
  using namespace classifier;
  const Domain domain = Domain::open(
      "sample",
      {.heap_bytes = 64 << 20, .retired_limit = 1 << 20, .max_processors = 8, .directory = words[1]});
  const Table table = Table::create(domain, count > 2 ? 2000 : 400);
  Processor processor(domain, "writer");
  Writer writer(table, processor);
  std::mt19937 random(1);
  const auto below = [&](std::uint32_t limit) { return static_cast<std::uint16_t>(random() % limit); };
  for (int i = 0; i < 420; ++i) {
    const std::uint16_t port = below(8);
    const Match match{0x0A00'0000U + below(4),
                      0x0B00'0000U + below(4),
                      {},
                      {port, static_cast<std::uint16_t>(port + below(3))},
                      static_cast<std::uint8_t>(below(33)),
                      static_cast<std::uint8_t>(below(33)),
                      6,
                      0xFF};
    const RuleKey key{1U + below(300), match};
    writer.apply({Operation::kInsert, key, below(1000), 64U << below(3)});
    if (i % 5 == 0) writer.apply({Operation::kReplace, key, below(1000), 100});
    if (i % 9 == 0) writer.apply({Operation::kErase, key});
  }
  for (std::uint8_t source = 1; count > 2 && source < 32; source += 3) {
    for (std::uint8_t destination = 1; destination < 32; destination += 3) {
      const Match match{~0U, ~0U, {}, {}, source, destination, 6, 0xFF};
      for (std::uint32_t copy = 0; copy < 10; ++copy)
        writer.apply(
            {Operation::kInsert, {2000U + source * 320 + destination * 10 + copy, match}, below(1000)});
    }
  }
  std::fprintf(stderr, "%u tuples, revision %lu\n", unsigned{table.summary().tuples}, table.revision());
  table.for_each([&](const Rule& rule, Ref block) {
    const Match& m = rule.key.match;
    std::printf("%u %u %u %u %u %u %u %u %u %zu %u\n", rule.key.number, m.source, m.source_length,
                m.destination, m.destination_length, m.destination_ports.low, m.destination_ports.high,
                rule.action, rule.version, domain.block_bytes(block), table.lookup(m.first_packet())->action);
  });
  return processor.barrier() == Status::ok ? 0 : 1;
}
