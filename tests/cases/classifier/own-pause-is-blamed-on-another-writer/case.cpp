// Two writers on busy processors change a table, with no keep_old. One is stopped for 0.25 s again and again.
#include "case.hpp"

#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

struct Shared {
  std::atomic<long> timed_out[2];
};
int main() {
  Shared& all = shared<Shared>();
  const std::vector<int> cores = own_cores();
  if (cores.size() < 2) set_up_failed("needs two cores");
  std::vector<pid_t> writers;
  for (const unsigned who : {0U, 1U}) {
    writers.push_back(spawn([&] {
      const Domain domain = Domain::open("t");
      run_on({cores[who]});
      Processor self(domain, "writer");
      const Table table = Table::create_own(domain);
      Writer writer(table, self);
      for (self.busy();; self.quiescent()) {
        for (const Operation operation : {Operation::kInsert, Operation::kErase})
          all.timed_out[who] += writer.apply({operation, {1 + who, {}}, 1}).status == Status::timed_out;
      }
    }));
  }
  int stops = 0;
  for (; stops < 100 && all.timed_out[0] == 0; ++stops) {
    usleep(20'000);
    kill(writers[0], SIGSTOP);
    usleep(control() ? 20'000 : 250'000);
    kill(writers[0], SIGCONT);
    usleep(5'000);
  }
  end_all(writers);
  std::printf("after %d stops: timed_out for the stopped writer %ld, for the other %ld\n", stops,
              all.timed_out[0].load(), all.timed_out[1].load());
  if (all.timed_out[0] != 0) std::puts("BUG");
  finish(all.timed_out[0] != 0);
}
