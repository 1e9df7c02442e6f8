// A table of slots in a region, for the cases about copies. Usage: case (load | write | id | check) DOMAIN
// `write` replaces rules until it is ended. `check` exits with 0 if the table is sound, 1 if not, 3 if it is
// refused.
#include <unistd.h>

#include <cstdio>
#include <gracetree/gracetree.hpp>
#include <random>
#include <string>

using namespace gracetree;
constexpr std::size_t kRules = 100000;
struct Rule {
  std::uint64_t key;
  char rest[56];
};

int main(int, char** argv) try {
  const std::string mode = argv[1];
  const Domain domain = Domain::open(argv[2], {.heap_bytes = 128 << 20,
                                               .retired_limit = 16 << 20,
                                               .max_processors = 8,
                                               .create = mode == "load",
                                               .log_reports = false});
  if (mode == "id") return printf("%016lx%016lx\n", domain.id().words[0], domain.id().words[1]) < 0;
  Slot* const slots = reinterpret_cast<Slot*>(domain.region("table", kRules * sizeof(Slot)).data());
  Processor self(domain, mode);
  const auto put = [&](std::uint64_t key) { return self.replace(slots[key], self.make<Rule>(key)); };
  if (mode == "load") {
    for (std::size_t key = 0; key < kRules; ++key)
      if (put(key) != Status::ok) return 2;
    return 0;
  }
  if (mode == "write") {
    for (std::mt19937 random(getpid());;)
      if (put(random() % kRules) != Status::ok) return 2;
  }
  // Takes new blocks, as any writer would, and counts those that the table still points to.
  domain.barrier(std::chrono::seconds(5));
  std::size_t wrong = 0;
  for (std::size_t i = 0; i < 2 * kRules; ++i) self.keep(self.make<Rule>(~std::uint64_t{0}));
  for (std::size_t key = 0; key < kRules; ++key) wrong += domain.get<Rule>(slots[key].load())->key != key;
  printf("it opened, and %zu of %zu slots hold another's data\n", wrong, kRules);
  return wrong != 0;
} catch (const Error& error) {
  printf("refused: %s\n", error.what());
  return 3;
}
