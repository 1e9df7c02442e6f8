#include "case.hpp"

#include "hash_table.hpp"
using namespace gracetree;
int main() {
  Options options;
  options.directory = "small";
  if (control()) options.heap_bytes = 70 << 20;
  Domain domain = Domain::open("t", options);
  Processor self(domain, "writer");
  HashTable table(self, "table");
  std::uint64_t keys = 0;
  Status status;
  while ((status = table.put(keys, keys)) == Status::ok) ++keys;
  int refused = 0;
  for (int round = 0; round < 2; ++round) {
    self.barrier();
    sleep(4);  // empty spans go back meanwhile
    for (int key = 0; key < 20; ++key) refused += table.put(20 * round + key, std::nullopt) != Status::ok;
  }
  std::printf("%s after %lu keys; then %d of 40 erasures were refused, with %lu MiB in blocks\n",
              std::string(to_string(status)).c_str(), keys, refused, domain.heap_usage().block_bytes >> 20);
  finish(refused == 40);
}
