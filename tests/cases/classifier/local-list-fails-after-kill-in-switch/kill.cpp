// Kills host0's agent, whose process id is the argument, as soon as the table's revision changes; with
// CONTROL, 200 ms later.
#include <signal.h>

#include <cstdio>
#include <cstdlib>
#include <gracetree/classifier.hpp>
#include <thread>

using namespace gracetree;
using namespace std::chrono_literals;

int main(int, char** argv) {
  const pid_t agent = std::atoi(argv[1]);
  const bool control = std::getenv("CONTROL") != nullptr;
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const Domain domain =
      Domain::open(config.members[config.index_of("host0")].domain, {.create = false, .housekeeping = false});
  const classifier::Table table = classifier::Table::open(domain).value();
  const std::uint64_t revision = table.revision();
  std::puts("watching");
  std::fflush(stdout);
  for (const auto end = std::chrono::steady_clock::now() + 10s; table.revision() == revision;) {
    if (std::chrono::steady_clock::now() > end) return 2;
  }
  if (control) std::this_thread::sleep_for(200ms);
  return kill(agent, SIGKILL) == 0 ? 0 : 2;
}
