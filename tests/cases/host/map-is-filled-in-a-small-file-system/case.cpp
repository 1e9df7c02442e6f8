#include "case.hpp"

#include <gracetree/map.hpp>
using namespace gracetree;

// Only the top bytes differ.
static std::uint64_t key_of(std::uint64_t number) { return __builtin_bswap64(number); }

template <std::size_t kValueBytes>
static void fill_and_empty() {
  using Value = std::array<std::uint64_t, kValueBytes / 8>;
  const Domain domain = Domain::open("t", {.max_processors = 8, .directory = "small"});
  Processor self(domain, "writer");
  const Map<std::uint64_t, Value> map(domain, "map");
  std::uint64_t keys = 0;
  Status status;
  while ((status = map.put(self, key_of(keys), {keys})) == Status::ok) ++keys;
  if (status != Status::memory_full || keys < 100) set_up_failed("the file system did not fill");
  std::uint64_t wrong = 0;
  for (std::uint64_t i = 0; i < keys; ++i) {
    wrong += map.get(self, key_of(i)) != Value{i};
    if (i % 100 == 0) wrong += map.put(self, key_of(i), {}) != Status::ok;
    wrong += map.erase(self, key_of(i)) != Status::ok;
  }
  std::printf("full after %lu keys; then %lu calls went wrong\n", keys, wrong);
  finish(wrong != 0 || map.size(self) != 0);
}

// case VALUE_BYTES
int main(int, char** words) { std::stoi(words[1]) == 8 ? fill_and_empty<8>() : fill_and_empty<1024>(); }
