// A program opens a domain, and then locks its memory: at once, and again after memory has been given back. A
// second does so having locked future memory first. The segment must stay sparse. The control adds
// MCL_ONFAULT.
#include "case.hpp"

#include <sys/syscall.h>

using namespace gracetree;

constexpr int kGuardInstall = 102;
static bool without_guards = false;

extern "C" int madvise(void* address, std::size_t bytes, int advice) noexcept {
  if (without_guards && advice == kGuardInstall) return errno = EINVAL, -1;
  return static_cast<int>(syscall(SYS_madvise, address, bytes, advice));
}

unsigned long megabytes_after_locking() {
  const Domain domain = Domain::open("locked", {.heap_bytes = 256 << 20, .max_processors = 8});
  Processor self(domain, "writer");
  const auto resident = [] { return Domain::list().at(0).resident_bytes >> 20; };
  unsigned long most = 0;
  for (int round = 0; round < 2 && most <= 64; ++round) {
    if (mlockall(MCL_CURRENT | (control() ? MCL_ONFAULT : 0)) != 0) set_up_failed("mlockall");
    most = std::max(most, resident());
    if (round == 1 || most > 64) break;
    if (!self.allocate_extent(24 << 20)) set_up_failed("no extent");
    const unsigned long with_extent = resident();
    for (int wait = 0; wait < 400 && resident() >= with_extent; ++wait) usleep(10'000);
  }
  Domain::remove("locked");
  return most;
}

int main(int count, char**) {
  without_guards = count > 1;
  if (!without_guards && madvise(&shared<char>(), 1, kGuardInstall) != 0) {
    std::puts("not tried: this kernel has no guard pages for shared memory");
    return 0;
  }
  unsigned long megabytes = megabytes_after_locking();
  if (mlockall(MCL_FUTURE) != 0) set_up_failed("mlockall");
  megabytes = std::max(megabytes, megabytes_after_locking());
  const bool bug = megabytes > 64;
  std::printf("%s: the empty domain takes %lu MiB\n", bug ? "BUG" : "right", megabytes);
  finish(bug);
}
