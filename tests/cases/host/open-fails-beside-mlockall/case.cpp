// One thread makes domains while another calls mlockall and munlockall.
#include <sys/mman.h>
#include <sys/resource.h>

#include <cstdio>
#include <gracetree/gracetree.hpp>
#include <thread>

static auto make() { return gracetree::Domain::anonymous({.heap_bytes = 128 << 20, .max_processors = 8}); }

int main() {
  const int more = MCL_ONFAULT;
  const auto first = make();
  const time_t end = time(nullptr) + 20;
  const std::jthread locker([=] {
    for (int i = 1; time(nullptr) < end; ++i) {
      mlockall(MCL_CURRENT | (i % 2 ? 0 : MCL_FUTURE) | more);
      if (i % 3 == 0) munlockall();
    }
  });
  long tries = 0, failures = 0;
  for (; time(nullptr) < end; ++tries) try {
      make();
    } catch (const gracetree::Error& error) {
      if (failures++ == 0) std::puts(error.what());
    }
  rusage used{};
  getrusage(RUSAGE_SELF, &used);
  std::printf("%ld of %ld opens failed; peak %ld MiB\n", failures, tries, used.ru_maxrss >> 10);
  return failures != 0;
}
