// No fault. A writer retries a change that is refused at its second edit, so the table never changes.
// A reader classifies bursts whose last packet matches the rule of the first edit.
#include "case.hpp"

#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

RuleKey key_of(unsigned n) { return {n, {.source = n << 8, .source_length = 24}}; }
struct Shared {
  std::atomic<long> bursts, since_us, worst_us, tries;
};
template <class Work>
pid_t start(const char* name, int core, Work work) {
  return spawn([&] {
    const Domain domain = Domain::open("t");
    run_on({core});
    Processor self(domain, name);
    const Table table = Table::create_own(domain);
    Writer writer(table, self);
    work(table, self, writer);
  });
}
int main() {
  Shared& all = shared<Shared>();
  const std::vector<int> cores = own_cores();
  if (cores.size() < 2) set_up_failed("needs two cores");
  const long gap_us = 100;
  const unsigned ranges = 1000;
  const pid_t changer = start("writer", cores[0], [&](const Table&, Processor&, Writer& writer) {
    for (unsigned n = 1; n <= 1000; ++n) writer.apply({Operation::kInsert, key_of(n), 1});
    for (unsigned n = 1; n <= ranges; ++n)
      writer.apply({Operation::kInsert,
                    {2000 + n, {.destination_ports = {std::uint16_t(n), std::uint16_t(60000 - n)}}},
                    1});
    const std::vector<Edit> edits{{Operation::kReplace, key_of(256), 2},
                                  {Operation::kReplace, key_of(control() ? 1000 : 1001), 2}};
    for (;; ++all.tries, spin_us(gap_us)) writer.apply(edits);
  });
  while (all.tries == 0) usleep(1000);
  const pid_t reader = start("reader", cores[1], [&](const Table& table, Processor& self, Writer&) {
    std::vector<Packet> packets;
    for (unsigned n = 1; n <= 256; ++n) packets.push_back(key_of(n == 256 ? n : 5000).match.first_packet());
    std::vector<const Rule*> answers(packets.size());
    for (self.busy();; self.quiescent(), ++all.bursts) {
      all.since_us = now_us();
      table.lookup(packets, answers);
      all.worst_us = std::max<long>(all.worst_us, now_us() - all.since_us);
    }
  });
  sleep(4);
  const long worst = std::max<long>(all.worst_us, now_us() - all.since_us);
  end_all({changer, reader});
  std::printf("in 4 s: %ld tries of the change, %ld bursts, the slowest %ld ms\n", all.tries.load(),
              all.bursts.load(), worst / 1000);
  if (worst > 1'000'000) std::puts("BUG");
  finish(worst > 1'000'000);
}
