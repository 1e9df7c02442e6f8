// The installed example's table gets 100 small keys, and then 100 that differ only in their top byte.
#include <cstdio>
#include <cstring>

#include "hash_table.hpp"

using namespace gracetree;

int main() {
  const char* control = getenv("CONTROL");
  const int shift = control != nullptr && strcmp(control, "1") == 0 ? 8 : 56;
  const Domain domain = Domain::open("table", {.heap_bytes = 256 << 20, .log_reports = false});
  Processor self(domain, "writer");
  HashTable table(self, "table");
  for (std::uint64_t key = 1; key <= 100; ++key)
    if (table.put(key, key) != Status::ok) return 2;
  for (std::uint64_t i = 1; i <= 100; ++i) {
    const Status status = table.put(i << shift, i);
    if (status == Status::ok) continue;
    self.barrier();
    const std::uint64_t megabytes = domain.census().bytes >> 20;
    const Status update = table.put(1, 2), erasure = table.put(2, std::nullopt);
    printf("key number %lu: %s, with %lu MiB in blocks; then an update of an old key: %s; an erasure: %s\n",
           100 + i, std::string(to_string(status)).c_str(), megabytes, std::string(to_string(update)).c_str(),
           std::string(to_string(erasure)).c_str());
    return 1;
  }
  printf("200 keys take %lu bytes\n", domain.census().bytes);
  return 0;
}
