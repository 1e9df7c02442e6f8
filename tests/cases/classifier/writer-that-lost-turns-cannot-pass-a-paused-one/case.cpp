// A busy processor's writer is stopped briefly and loses the writer lock, again and again, in one change.
// Then the other writer, which never uses keep_old, is stopped in a change. The first should pass it after
// 0.2 ms.
#include "case.hpp"

#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

RuleKey key_of(unsigned n) { return {n, {.source = n << 8, .source_length = 24}}; }
struct Shared {
  std::atomic<long> done[2], timed_out[2], orders;
};
int main() {
  Shared& all = shared<Shared>();
  const auto start = [&](int who) {
    return spawn([&] {
      const Domain domain = Domain::open("t", {.log_reports = false});
      Processor self(domain, "writer");
      const Table table = Table::create_own(domain);
      Writer writer(table, self);
      std::vector<Edit> edits;
      for (unsigned n = 1; n <= kMaxEditsInChange; ++n)
        edits.push_back({Operation::kInsert, key_of(who * 10000 + n), 1});
      if (!writer.apply(edits)) set_up_failed("insert");
      for (Edit& edit : edits) edit.operation = Operation::kReplace, edit.bytes = who == 0 ? 4096 : 64;
      if (who == 0) self.busy();
      for (;; self.quiescent()) {
        while (who == 1 && all.orders <= all.done[1]) usleep(100);
        const Result result = writer.apply(edits);
        all.done[who] += !!result;
        all.timed_out[who] += result.status == Status::timed_out;
      }
    });
  };
  const auto stop = [](pid_t child) { kill(child, SIGSTOP), waitpid(child, nullptr, WUNTRACED); };
  const pid_t second = start(1);
  usleep(500'000);
  const pid_t first = start(0);
  usleep(500'000);
  const auto pass_first = [&] {
    stop(first);
    for (++all.orders; all.done[1] < all.orders;) usleep(100);
  };
  for (int round = 0; round < (control() ? 0 : 20); ++round) pass_first(), kill(first, SIGCONT), usleep(1500);
  pass_first();
  all.orders = 1 << 30;
  usleep(20'000);
  stop(second);
  const long before = all.done[0];
  kill(first, SIGCONT);
  sleep(4);
  const long made = all.done[0] - before, refused = all.timed_out[0];
  end_all({first, second});
  std::printf("in 4 s beside the stopped writer: %ld changes made, %ld timed out\n", made, refused);
  if (refused != 0) std::puts("BUG");
  finish(refused != 0);
}
