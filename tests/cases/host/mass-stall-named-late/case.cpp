// case [PROCESSORS THREADS]: the processors of one process all enter a section and spin. Another process
// keeps house. With the default of 65,536 processors on two threads, it has the other cores to itself. In the
// control there are 512 processors.
#include <map>
#include <mutex>

#include "stepping.hpp"
using namespace gracetree;

struct Shared {
  std::atomic<int> ready;
  std::atomic<bool> go;
  std::atomic<long> entered[512];
};

int main(int count, char** words) {
  const int processors = count > 2 ? std::atoi(words[1]) : control() ? 512 : 65536;
  const int threads = count > 2 ? std::atoi(words[2]) : 2;
  const std::vector<int> cores = own_cores();
  if (cores.size() < 3) set_up_failed("three cores are needed");
  Options options;
  options.max_processors = processors;
  options.log_reports = false;
  Shared& state = shared<Shared>();
  const pid_t readers = spawn([&] {
    options.housekeeping = false;
    const Domain own = Domain::open("stalls", options);
    for (int thread = 0; thread < threads; ++thread) {
      std::thread([&, thread] {
        if (threads == 2) run_on({cores[thread]});
        std::vector<Processor*> carried;
        for (int i = 0; i < processors / threads; ++i)
          carried.push_back(new Processor(own, std::to_string(thread)));
        for (++state.ready; !state.go;) usleep(20'000);
        for (Processor* processor : carried) processor->lock();
        state.entered[thread] = now_us();
        for (;;) spin_us(1000);
      }).detach();
    }
    for (;;) pause();
  });
  if (!within(60s, [&] { return state.ready == threads; })) set_up_failed("the readers did not start");
  if (threads == 2) options.housekeeping_cores.assign(cores.begin() + 2, cores.end());
  std::atomic<long> named{0}, late{0}, worst{0};
  options.on_report = [&](const Report& report) {
    if (report.kind != ReportKind::stall) return;
    const long taken = (now_us() - state.entered[std::stoi(report.name)]) / 1000;
    worst = std::max(worst.load(), taken);
    late += taken > 2000 ? 1 : 0;
    ++named;
  };
  const Domain domain = Domain::open("stalls", options);
  usleep(700'000);
  state.go = true;
  const long all = processors / threads * threads;
  within(25s, [&] { return named == all; });
  const bool bug = named < all || late > 0;
  std::printf(
      "%s: of %ld stalled readers %ld were named, %ld of them after more than 2 s; the longest took %ld ms\n",
      bug ? "BUG" : "right", all, named.load(), late.load(), worst.load());
  end_all({readers});
  finish(bug);
}
