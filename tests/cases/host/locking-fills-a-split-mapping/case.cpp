// A program gives the kernel advice on one page of an extent, which splits the segment's mapping, and then
// locks its memory. The segment must stay sparse. The control adds MCL_ONFAULT.
#include "case.hpp"

using namespace gracetree;

int main() {
  const Domain domain = Domain::open("locked", {.heap_bytes = 256 << 20, .max_processors = 8});
  Processor self(domain, "writer");
  const Draft extent = self.allocate_extent(4 << 20);
  if (!extent) set_up_failed("no extent");
  std::byte* const start = extent.data();
  void* const page = start + -reinterpret_cast<std::uintptr_t>(start) % static_cast<unsigned>(getpagesize());
  if (madvise(page, 1, MADV_RANDOM) != 0) set_up_failed("madvise");
  if (mlockall(MCL_CURRENT | (control() ? MCL_ONFAULT : 0)) != 0) set_up_failed("mlockall");
  const unsigned long megabytes = Domain::list().at(0).resident_bytes >> 20;
  const bool bug = megabytes > 64;
  std::printf("%s: the domain takes %lu MiB\n", bug ? "BUG" : "right", megabytes);
  finish(bug);
}
