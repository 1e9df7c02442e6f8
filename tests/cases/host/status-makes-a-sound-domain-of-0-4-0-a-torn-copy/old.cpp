// A program of 0.4.0: opens, stores a value, locks its memory, and restarts by exec from a thread that is not
// the first.
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <gracetree/gracetree.hpp>
#include <thread>
using namespace gracetree;
int main() {
  const Domain domain =
      Domain::open("rules", {.heap_bytes = 128 << 20, .retired_limit = 16 << 20, .max_processors = 8});
  if (mlockall(MCL_CURRENT | MCL_FUTURE) != 0) return 2;
  std::thread([&] {
    Processor self(domain, "control");
    if (self.replace(domain.root("r"), self.make<long>(42L)) != Status::ok) _exit(2);
    execlp("true", "true", nullptr);
  }).join();
}
