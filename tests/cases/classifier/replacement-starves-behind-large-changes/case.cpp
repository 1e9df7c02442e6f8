// No fault, and a core for each. One writer makes large changes back to back. Another replaces a single rule.
#include "case.hpp"

#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

RuleKey key_of(unsigned n) { return {n, {.source = n << 8, .source_length = 24}}; }
struct Shared {
  std::atomic<long> large, small, since_us, worst_us;
};
template <class Work>
pid_t start(const char* name, int core, Work work) {
  return spawn([&] {
    const Domain domain = Domain::open("t");
    run_on({core});
    Processor self(domain, name);
    const Table table = Table::create_own(domain);
    Writer writer(table, self);
    work(self, writer);
  });
}
int main() {
  Shared& all = shared<Shared>();
  const std::vector<int> cores = own_cores();
  if (cores.size() < 2) set_up_failed("needs two cores");
  const pid_t large = start("large", cores[0], [&](Processor&, Writer& writer) {
    std::vector<Edit> edits;
    for (unsigned n = 2; n <= kMaxEditsInChange; ++n) edits.push_back({Operation::kInsert, key_of(n), 1});
    if (!writer.apply({Operation::kInsert, key_of(1), 1}) || !writer.apply(edits)) set_up_failed("insert");
    for (Edit& edit : edits) edit.operation = Operation::kReplace;
    for (;;) all.large += !!writer.apply(edits);
  });
  usleep(500'000);
  const pid_t small = start("small", cores[1], [&](Processor& self, Writer& writer) {
    const Edit edit{Operation::kReplace, key_of(1), 2};
    for (;; usleep(1000)) {
      self.busy();
      all.since_us = now_us();
      // As a change of one edit it queues for the writer lock, and does not wait for a lane.
      all.small += control() ? !!writer.apply(std::span(&edit, 1)) : !!writer.apply(edit);
      all.worst_us = std::max<long>(all.worst_us, now_us() - all.since_us);
      self.idle();
    }
  });
  sleep(15);
  const long worst = std::max<long>(all.worst_us, now_us() - all.since_us);
  end_all({large, small});
  std::printf("in 15 s: %ld large changes, %ld replacements, the slowest %ld ms\n", all.large.load(),
              all.small.load(), worst / 1000);
  const bool bug = worst > 1'000'000 || all.small * 10 < all.large;
  if (bug) std::puts("BUG");
  finish(bug);
}
