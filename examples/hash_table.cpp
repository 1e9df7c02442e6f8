// Four writers fill one hash table, which grows under them. hash_table.hpp has the table.
#include "hash_table.hpp"

#include <cstdio>
#include <thread>

int main() {
  constexpr std::uint64_t kWriters = 4;
  constexpr std::uint64_t kKeys = 50'000;
  const auto domain = gracetree::Domain::anonymous();
  std::vector<std::jthread> writers;
  for (std::uint64_t first = 0; first < kWriters; ++first) {
    writers.emplace_back([&, first] {
      gracetree::Processor self(domain, "writer");
      HashTable table(self, "squares");
      for (std::uint64_t key = first; key < kKeys; key += kWriters) table.put(key, key * key);
    });
  }
  writers.clear();

  gracetree::Processor self(domain, "reader");
  const HashTable table(self, "squares");
  std::uint64_t found = 0;
  for (std::uint64_t key = 0; key < kKeys; ++key) found += table.find(key) == key * key ? 1 : 0;
  std::printf("found %lu of %lu keys\n", found, kKeys);
  return found == kKeys ? 0 : 1;
}
