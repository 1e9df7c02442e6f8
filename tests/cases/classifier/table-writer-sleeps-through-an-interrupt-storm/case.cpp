// A busy writer takes 33,000 signals a second, whose handler does nothing. It meets a rival for the writer
// lock, which then leaves.
#include "case.hpp"

#include <gracetree/classifier.hpp>
using namespace gracetree;
using namespace gracetree::classifier;

std::atomic<long>& changes = shared<std::atomic<long>>();
void edit(unsigned first, bool measured) {
  const Domain domain = Domain::open("t");
  Processor self(domain, measured ? "stormy-writer" : "rival");
  const Table table = Table::create_own(domain);
  Writer writer(table, self);
  if (measured) {
    signal(SIGUSR1, [](int) {});
    sigevent event{.sigev_signo = SIGUSR1, .sigev_notify = SIGEV_SIGNAL};
    timer_t timer;
    const long period = control() ? 200000 : 30000;
    const itimerspec times{{0, period}, {0, period}};
    if (timer_create(CLOCK_MONOTONIC, &event, &timer) || timer_settime(timer, 0, &times, nullptr))
      set_up_failed("timer");
    self.busy();
  }
  const RuleKey own{first, {.source = first << 8, .source_length = 24}};
  if (measured) writer.apply({Operation::kInsert, own});
  if (measured) {
    for (;; self.quiescent()) changes += static_cast<bool>(writer.apply({Operation::kReplace, own}));
  }
  for (const long begin = now_us(); now_us() - begin < 500000;) {
    for (const Operation operation : {Operation::kInsert, Operation::kErase}) {
      std::vector<Edit> edits;
      for (unsigned n = first; n < first + 8000; ++n)
        edits.push_back({operation, {n, {.source = n << 8, .source_length = 24}}});
      writer.apply(edits);
    }
  }
}
int main() {
  const pid_t stormy = spawn([] { edit(1, true); });
  usleep(200000);
  if (changes == 0) set_up_failed("the signals alone stop the writer");
  waitpid(spawn([] { edit(1000, false); }), nullptr, 0);
  const Domain domain = Domain::open("t", {.housekeeping = false});
  const long before = changes;
  const Status status = domain.synchronize(5s);
  usleep(100000);
  std::printf("with the rival gone: %ld changes; synchronize(5s): %s\n", changes - before,
              std::string(to_string(status)).c_str());
  const bool bug = status != Status::ok || changes == before;
  end_all({stormy});
  finish(bug);
}
