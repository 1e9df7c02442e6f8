// Two threads each ask for a region of 60% of the heap. One must be refused. A region of 64 KiB must then
// still fit.
#include <cstdio>
#include <cstring>
#include <gracetree/gracetree.hpp>
#include <thread>

using namespace gracetree;

int main() {
  const char* control = getenv("CONTROL");
  const bool in_turn = control != nullptr && strcmp(control, "1") == 0;
  for (int round = 1; round <= 200; ++round) {
    const Domain domain = Domain::open("regions", {.heap_bytes = 20 << 20, .max_processors = 8});
    Domain::remove("regions");
    std::atomic<int> ready{0};
    const auto ask = [&](const char* name) {
      for (++ready; !in_turn && ready < 2;) {
      }
      try {
        domain.region(name, 12 << 20);
      } catch (const Error&) {
      }
    };
    std::thread first(ask, "first");
    if (in_turn) first.join();
    ask("second");
    if (!in_turn) first.join();
    try {
      domain.region("small", 65536);
    } catch (const Error& error) {
      const HeapUsage usage = domain.heap_usage();
      printf("round %d: with %lu of %lu MiB in use: %s\n", round,
             (usage.region_bytes + usage.block_bytes) >> 20, usage.capacity_bytes >> 20, error.what());
      return 1;
    }
  }
  puts("the small region always fitted");
}
