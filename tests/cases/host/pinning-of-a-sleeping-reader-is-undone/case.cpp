#include "case.hpp"
using namespace gracetree;
// 40 busy readers share two cores. The operator then moves the whole process to one of them with taskset.
int main() {
  const auto cores = own_cores();
  if (cores.size() < 2) set_up_failed("needs two cores");
  const pid_t child = spawn([&] {
    run_on({cores[0], cores[1]});
    Options options;
    options.log_reports = false;
    if (control()) options.sharing = Sharing::never_yield;
    const Domain domain = Domain::anonymous(options);
    for (int i = 0; i < 40; ++i)
      std::thread([&] {
        Processor self(domain, "reader");
        for (self.busy();; self.quiescent()) spin_us(2);
      }).detach();
    pause();
  });
  sleep(2);
  if (std::system(("taskset -apc " + std::to_string(cores[0]) + " " + std::to_string(child) + " >/dev/null")
                      .c_str()) != 0)
    set_up_failed("taskset");
  sleep(3);
  int escaped = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/" + std::to_string(child) + "/task")) {
    cpu_set_t set;
    sched_getaffinity(std::stoi(task.path().filename()), sizeof set, &set);
    escaped += CPU_ISSET(cores[1], &set) ? 1 : 0;
  }
  std::printf("3 s after `taskset -apc %d`, %d of 40 readers are allowed on core %d again\n", cores[0],
              escaped, cores[1]);
  end_all({child});
  finish(escaped != 0);
}
