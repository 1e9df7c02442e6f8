// The domain is opened, and then pinned readers poll on every core: half of them with SCHED_FIFO, and the
// rest with the ordinary policy, so that a housekeeper can have a share of those cores. Another reader then
// stalls. Each trial lasts at most 4 s. In the control all readers have the ordinary policy.
#include "stepping.hpp"
using namespace gracetree;

long milliseconds_to_name(int trial, bool guards) {
  std::vector<int> cores = own_cores();
  std::atomic<long> named{0};
  Options options;
  options.log_reports = false;
  options.on_report = [&](const Report& report) {
    named = report.name == "stalled" ? now_us() : named.load();
  };
  const Domain domain = Domain::anonymous(options);
  const long end = now_us() + 4'000'000;
  const auto goes_on = [&] { return named == 0 && now_us() < end; };
  long entered = 0;
  std::vector<std::thread> threads;
  threads.emplace_back([&] {
    run_on({cores.back()});
    Processor self(domain, "stalled");
    usleep(300'000 + trial * 20'000);
    const Guard guard(self);
    for (entered = now_us(); goes_on();) usleep(20'000);
  });
  for (std::size_t i = 0; i < cores.size(); ++i) {
    threads.emplace_back([&, i] {
      run_on({cores[i]});
      Processor self(domain, "poller");
      usleep(100'000);
      const sched_param priority{1};
      if (i < cores.size() / 2 && !control() && sched_setscheduler(0, SCHED_FIFO, &priority) != 0)
        set_up_failed("SCHED_FIFO is not allowed");
      while (guards && i < cores.size() / 2 && goes_on()) const Guard guard(self);
      for (self.busy(); goes_on();) self.quiescent();
      self.idle();
    });
  }
  for (std::thread& thread : threads) thread.join();
  return ((named != 0 ? named.load() : end) - entered) / 1000;
}

int main(int count, char** arguments) {
  const bool guards = count > 1 && std::strcmp(arguments[1], "guards") == 0;
  if (own_cores().size() < 2 || own_cores().size() > 8) set_up_failed("run it on 2 to 8 cores, with taskset");
  std::string seen;
  int late = 0;
  for (int trial = 0; trial < 12 && late < 2; ++trial) {
    const long taken = milliseconds_to_name(trial, guards);
    seen += " " + std::to_string(taken);
    late += taken > 2000 ? 1 : 0;
    usleep(300'000);
  }
  std::printf("%s: the stalled reader was named after%s ms\n", late == 2 ? "BUG" : "right", seen.c_str());
  finish(late == 2);
}
