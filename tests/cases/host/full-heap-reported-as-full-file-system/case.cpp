// Writers take and drop blocks and extents in a heap of 16 MiB, which is often full. The file system has
// gigabytes free.
#include <cstdio>
#include <cstring>
#include <gracetree/gracetree.hpp>
#include <thread>

using namespace gracetree;

int main() {
  const char* control = getenv("CONTROL");
  const int writers = control != nullptr && strcmp(control, "1") == 0 ? 1 : 4;
  const Domain domain = Domain::open("small", {.heap_bytes = 16 << 20});
  if (std::filesystem::space(kDefaultDirectory).available < 1 << 30) return 2;
  std::atomic<long> heap_full{0}, memory_full{0};
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(8);
  {
    std::vector<std::jthread> threads;
    for (int number = 0; number < writers; ++number) {
      threads.emplace_back([&, number] {
        Processor self(domain, "writer");
        std::array<Draft, 12> held;
        for (unsigned i = number; std::chrono::steady_clock::now() < end; ++i) {
          Draft& draft = held[i % held.size()] = {};
          draft = i % 5 < 3 ? self.allocate_extent(2 << 20) : self.allocate(1000 << i % 7);
          heap_full += draft.status() == Status::heap_full;
          memory_full += draft.status() == Status::memory_full;
        }
      });
    }
  }
  printf("%ld heap_full, and %ld memory_full with gigabytes free in the file system\n", heap_full.load(),
         memory_full.load());
  return heap_full == 0 ? 2 : memory_full != 0;
}
