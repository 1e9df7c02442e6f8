// A program gives the kernel advice on one page of an extent, which splits the segment's mapping, and then
// locks its memory. The segment must stay sparse. The control adds MCL_ONFAULT.
#include "case.hpp"

#include <sys/syscall.h>

using namespace gracetree;

static void* new_page() {
  return mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

static bool is_resident(void* page) {
  unsigned char state = 0;
  return mincore(page, 1, &state) == 0 && (state & 1) != 0;
}

int main(int count, char**) {
  const Domain domain = Domain::open("locked", {.heap_bytes = 256 << 20, .max_processors = 8});
  Processor self(domain, "writer");
  const Draft extent = self.allocate_extent(4 << 20);
  if (!extent) set_up_failed("no extent");
  std::byte* const start = extent.data();
  void* const page = start + -reinterpret_cast<std::uintptr_t>(start) % static_cast<unsigned>(getpagesize());
  if (madvise(page, 1, MADV_RANDOM) != 0) set_up_failed("madvise");
  void* const own = new_page();
  const int flags = MCL_CURRENT | MCL_FUTURE | (control() ? MCL_ONFAULT : 0);
  if ((count > 1 ? syscall(SYS_mlockall, flags) : mlockall(flags)) != 0) set_up_failed("mlockall");
  if (!control() && !(is_resident(own) && is_resident(new_page()))) {
    std::puts("BUG: the program's own memory was not filled");
    finish(true);
  }
  const unsigned long megabytes = Domain::list().at(0).resident_bytes >> 20;
  const bool bug = megabytes > 64;
  std::printf("%s: the domain takes %lu MiB\n", bug ? "BUG" : "right", megabytes);
  finish(bug);
}
