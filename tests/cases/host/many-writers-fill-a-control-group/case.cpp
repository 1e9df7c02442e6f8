// Prints the MiB that the group has in use once every writer has its answer.
#include "case.hpp"

#include <sys/syscall.h>

#include <fstream>
#include <latch>
#include <mutex>
#include <utility>

using namespace gracetree;

constexpr int kWriters = 8;
constexpr std::size_t kBytes = 32 << 20;

std::latch all_have_looked(kWriters);
thread_local bool is_asking = false;

// A writer is preempted just before it takes the first page.
extern "C" int madvise(void* address, std::size_t bytes, int advice) noexcept {
  if (advice == MADV_POPULATE_WRITE && (bytes == 1 || bytes >= kExtentUnitBytes) &&
      std::exchange(is_asking, false))
    all_have_looked.arrive_and_wait();
  return static_cast<int>(syscall(SYS_madvise, address, bytes, advice));
}

// Does the kernel's bookkeeping.
std::size_t publish_usage() {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  std::size_t kibibytes = 0;
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word;) {
    if (word == "RssShmem:") status >> kibibytes;
  }
  std::ofstream("/sys/fs/cgroup/memory.current") << kibibytes * 1024 << '\n';
  return kibibytes * 1024;
}

void ask(const Domain& domain) {
  Processor self(domain, "writer");
  is_asking = !control();
  Draft draft = self.allocate_extent(kBytes);
  if (std::exchange(is_asking, false)) all_have_looked.count_down();
  if (draft) self.keep(std::move(draft));
  publish_usage();
}

int main() {
  const Domain domain = Domain::open("full", {.max_processors = 2 * kWriters});
  publish_usage();
  std::vector<std::jthread> writers;
  for (int writer = 0; writer < kWriters; ++writer) {
    writers.emplace_back(ask, std::cref(domain));
    if (control()) writers.clear();
  }
  writers.clear();
  std::printf("%zu\n", publish_usage() >> 20);
}
