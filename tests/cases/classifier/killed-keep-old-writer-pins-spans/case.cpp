// Twenty times, a writer replaces a rule with keep_old and is killed before it frees the old version, and the
// table is loaded again. CONTROL=1 frees it first.
#include "case.hpp"

#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

constexpr RuleKey kKey{1};

int main() {
  auto& rounds = shared<std::atomic<int>>();
  for (int round = 0; round < 20; ++round) {
    const pid_t doomed = spawn([&] {
      const Domain domain = Domain::open("t");
      Processor self(domain, "writer");
      const Table table = Table::create_own(domain);
      Writer writer(table, self);
      TableBuilder builder(table, 1);
      builder.add(std::vector<NewRule>{{{kKey, 1, 1}}});
      if (!writer.switch_to(builder) || domain.barrier() != Status::ok) return;
      const Result result = writer.apply({Operation::kReplace, kKey, 2}, {.keep_old = true});
      if (!result || (control() && domain.free_now(result.old_block) != Status::ok)) return;
      ++rounds;
      raise(SIGKILL);
    });
    waitpid(doomed, nullptr, 0);
  }
  const Domain domain = Domain::open("t");
  if (rounds != 20 || domain.barrier() != Status::ok) set_up_failed("a writer was refused");
  const HeapUsage heap = domain.heap_usage();
  const unsigned long taken = (heap.block_bytes + heap.fragmented_bytes) >> 20;
  const bool bug = taken > 20;
  std::printf("%sa table of one rule and its leaked versions take %lu MiB of the heap\n", bug ? "BUG: " : "",
              taken);
  finish(bug);
}
