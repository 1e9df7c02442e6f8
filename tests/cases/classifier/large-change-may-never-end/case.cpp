// A writer makes one change of 8,192 edits, and loses its core for 60 ms after each 0.5 ms. Another replaces
// one rule each millisecond. CONTROL=1 leaves that one out.
#include "case.hpp"

#include <sys/time.h>

#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

RuleKey key_of(unsigned n) { return {n, {.source = n << 8, .source_length = 24}}; }

void lose_core(int) {
  usleep(60'000);
  const itimerval next{{}, {0, 500}};
  setitimer(ITIMER_REAL, &next, nullptr);
}

int main() {
  auto& step = shared<std::atomic<int>>();
  const auto start = [](const char* name, auto work) {
    return spawn([&] {
      const Domain domain = Domain::open("t");
      Processor self(domain, name);
      const Table table = Table::create_own(domain);
      Writer writer(table, self);
      work(writer);
    });
  };
  const pid_t large = start("large", [&](Writer& writer) {
    std::vector<Edit> edits;
    for (unsigned n = 1; n <= kMaxEditsInChange; ++n) edits.push_back({Operation::kInsert, key_of(n), 1});
    if (!writer.apply(edits)) set_up_failed("the insertions were refused");
    for (Edit& edit : edits) edit.operation = Operation::kReplace;
    for (step = 1; step != 2;) usleep(1000);
    signal(SIGALRM, lose_core);
    lose_core(0);
    if (!writer.apply(edits)) set_up_failed("the change was refused");
    step = 3;
  });
  while (step != 1) usleep(1000);
  const pid_t small = start("small", [&](Writer& writer) {
    for (step = 2; !control(); usleep(1000)) (void)writer.apply({Operation::kReplace, key_of(1), 1});
  });
  for (int tenth = 0; tenth < 100 && step != 3; ++tenth) usleep(100'000);
  const bool ended = step == 3;
  end_all({large, small});
  std::puts(ended ? "the change has ended" : "BUG: the change has not ended after 10 s");
  finish(!ended);
}
