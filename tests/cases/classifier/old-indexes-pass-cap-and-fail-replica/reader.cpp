// A reader on host0 that stays in one section.
#include <unistd.h>

#include <cstdio>
#include <gracetree/classifier.hpp>

using namespace gracetree;

int main() {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const Domain domain =
      Domain::open(config.members[config.index_of("host0")].domain, {.create = false, .housekeeping = false});
  Processor self(domain, "stalled");
  const Guard guard(self);
  std::puts("in a section");
  std::fflush(stdout);
  pause();
}
