// A domain in a file system of 300 MB holds an extent of 200 MiB, and adds rules until it gets memory_full.
// It then frees the extent to make room. CONTROL=1 stops adding rules just before the file system is full.
#include <cstdio>
#include <cstring>
#include <gracetree/gracetree.hpp>
#include <thread>

using namespace gracetree;
using namespace std::chrono_literals;

static unsigned long free_megabytes() { return std::filesystem::space("shm").available >> 20; }

int main() {
  const char* variable = getenv("CONTROL");
  const bool control = variable != nullptr && strcmp(variable, "1") == 0;
  const Domain domain = Domain::open("rules", {.directory = "shm"});
  Processor self(domain, "writer");
  Slot& index = domain.root("index");
  if (self.replace(index, self.allocate_extent(200 << 20)) != Status::ok) return 2;
  for (long rules = 0;; ++rules) {
    if (control && rules % 1000 == 0 && free_megabytes() < 4) break;
    Draft rule = self.allocate(256);
    if (rule.status() == Status::memory_full) break;
    if (!self.keep(std::move(rule))) return 2;
  }
  if (self.erase(index, index.load()) != Status::ok || self.barrier() != Status::ok) return 2;
  for (int i = 0; i < 200 && free_megabytes() < 100; ++i) std::this_thread::sleep_for(100ms);
  const unsigned long room = free_megabytes();
  const Status status = self.allocate(256).status();
  printf(
      "after the extent's free and up to 20 s: %lu MiB free in the file system, %lu MiB spare in the heap; "
      "one more rule: %s\n",
      room, static_cast<unsigned long>(domain.heap_usage().spare_bytes >> 20),
      std::string(to_string(status)).c_str());
  return room < 100 || status != Status::ok;
}
