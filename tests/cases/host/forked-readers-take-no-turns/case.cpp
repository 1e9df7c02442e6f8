// A busy thread forks 400 workers onto one core. Each drops the inherited handles, opens the domain again and
// reads, with a safe point every 3 microseconds. In the control, the parent is idle as it forks.
#include "case.hpp"

#include <optional>

constexpr int kWorkers = 400;

struct Board {
  std::atomic<int> ready, yielded;
  std::atomic<bool> go;
};

int main() {
  Board& board = shared<Board>();
  std::atomic<int> stalls{0};
  const auto domain = gracetree::Domain::open(
      "forked", {.log_reports = false, .on_report = [&](const gracetree::Report& report) {
                   stalls += report.kind == gracetree::ReportKind::stall;
                 }});
  std::optional<gracetree::Processor> parent(std::in_place, domain, "parent");
  const std::vector<int> cores = own_cores();
  if (cores.size() < 2) set_up_failed("needs two cores");
  std::vector<pid_t> workers;
  if (!control()) parent->busy();
  for (int i = 0; i < kWorkers; ++i) {
    workers.push_back(spawn([&] {
      parent.reset();
      run_on({cores.back()});
      const auto own = gracetree::Domain::open("forked", {.housekeeping = false, .log_reports = false});
      gracetree::Processor self(own, "worker-" + std::to_string(i));
      ++board.ready;
      while (!board.go) usleep(100'000);
      self.busy();
      for (bool counted = false;; self.quiescent()) {
        spin_us(3);
        if (!counted && self.time_yielded() > 0ns) counted = ++board.yielded;
      }
    }));
    parent->quiescent();
  }
  parent->idle();
  while (board.ready < kWorkers) usleep(10'000);
  board.go = true;
  sleep(4);
  stalls = 0;
  long longest = 0;
  for (const long begin = now_us(); now_us() - begin < 5'000'000; usleep(1000)) {
    const long start = now_us();
    domain.synchronize(5s);
    longest = std::max(longest, now_us() - start);
  }
  const int named = stalls;
  const bool bug = board.yielded < kWorkers / 2;
  end_all(workers);
  std::printf(
      "%s: %d of %d workers take turns; the longest grace period took %ld ms, and %d healthy readers were "
      "named\n",
      bug ? "BUG" : "ok", board.yielded.load(), kWorkers, longest / 1000, named);
  finish(bug);
}
