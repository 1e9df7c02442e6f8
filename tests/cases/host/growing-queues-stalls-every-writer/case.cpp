// Frees behind a closed gate make the pool of queues grow. Writers ask the kernel for its memory inside their
// sections, so none may ask again for a page that it has. CONTROL=1: too few frees for it to grow.
#include "case.hpp"

#include <sys/syscall.h>

#include <map>

using namespace gracetree;

static thread_local std::map<std::uintptr_t, int>* requests = nullptr;  // by page

extern "C" int madvise(void* address, std::size_t bytes, int advice) noexcept {
  if (requests != nullptr && advice == MADV_POPULATE_WRITE) {
    for (std::size_t at = 0; at < bytes; at += static_cast<unsigned>(getpagesize()))
      ++(*requests)[reinterpret_cast<std::uintptr_t>(address) + at];
  }
  return static_cast<int>(syscall(SYS_madvise, address, bytes, advice));
}

int main() {
  const Domain domain = Domain::open("growing", {.heap_bytes = 64 << 20, .max_processors = 8});
  Processor self(domain, "writer");
  std::vector<Ref> blocks(control() ? 100 : 100'000);
  for (Ref& block : blocks) block = self.keep(self.allocate(16));

  std::map<std::uintptr_t, int> counted;
  requests = &counted;
  for (const Ref block : blocks) {
    if (self.retire(block, {.gate = 1}) != Status::ok) set_up_failed("retire");
  }
  requests = nullptr;
  if (!control() && counted.size() * static_cast<unsigned>(getpagesize()) < 4 << 20)
    set_up_failed("the pool did not grow");

  int most = 0;
  for (const auto& [page, count] : counted) most = std::max(most, count);
  const bool bug = most > 3;  // a request is rounded to 64 KiB, which can hold parts of three queues
  std::printf("%s: %zu pages were committed, each up to %d times\n", bug ? "BUG" : "right", counted.size(),
              most);
  finish(bug);
}
