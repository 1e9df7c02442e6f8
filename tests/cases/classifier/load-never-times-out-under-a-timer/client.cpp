// Loads a file through a paused agent, in a program with an interval timer, as a profiler or a watchdog has.
#include <signal.h>
#include <sys/time.h>

#include <gracetree/cluster.hpp>
#include <iostream>

using namespace gracetree;
using namespace std::chrono_literals;

int main() {
  struct sigaction action {};
  action.sa_handler = [](int) {};
  action.sa_flags = SA_RESTART;
  sigaction(SIGALRM, &action, nullptr);
  const itimerval each_second{{1, 0}, {1, 0}};
  if (!getenv("CONTROL")) setitimer(ITIMER_REAL, &each_second, nullptr);
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const auto receipt = cluster::Loader(config, config.index_of("host0"))
                           .load([](std::ostream& out) { out << "contents"; }, {.timeout = 2s});
  std::cout << receipt.reason << '\n';
}
