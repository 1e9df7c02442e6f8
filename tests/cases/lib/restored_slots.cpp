// case (make | id | add | erase | hold | check): `make` fills half the slots, `add` all, and `check` looks
// for blocks that are handed out twice. `erase` undoes `add`. `hold` keeps a section open until its input
// ends.
#include "case.hpp"
using namespace gracetree;
constexpr std::size_t kRules = 100000;
int main(int, char** words) try {
  const std::string mode = words[1];
  const Domain domain =
      Domain::open("rules", {.heap_bytes = 128 << 20, .retired_limit = 16 << 20, .max_processors = 8});
  Slot* const slots = reinterpret_cast<Slot*>(domain.region("table", kRules * sizeof(Slot)).data());
  Processor self(domain, mode);
  for (std::size_t key = 0; key < (mode == "add" ? kRules : mode == "make" ? kRules / 2 : 0); ++key)
    if (self.replace(slots[key], self.make<std::size_t>(key)) != Status::ok) return 2;
  for (std::size_t key = kRules / 2; mode == "erase" && key < kRules; ++key)
    if (self.erase(slots[key], slots[key].load()) != Status::ok) return 2;
  if (mode == "erase")
    std::ranges::fill(std::as_writable_bytes(std::span(slots + kRules / 2, kRules / 2)), std::byte{});
  if (mode == "hold") {
    const Guard section(self);
    std::puts("holding");
    std::fflush(stdout);
    std::getchar();
  }
  if (mode != "check") return 0;
  std::size_t filled = 0, wrong = 0;
  for (std::size_t i = 0; i < 2 * kRules; ++i) self.keep(self.make<std::size_t>(~std::size_t{0}));
  for (std::size_t key = 0; key < kRules; ++key) {
    const std::size_t* const rule = domain.get<std::size_t>(slots[key].load());
    filled += rule != nullptr && key >= kRules / 2;
    wrong += rule != nullptr && *rule != key;
  }
  std::printf("it opened: %zu slots that are null in the backup are filled, and %zu hold another's data\n",
              filled, wrong);
  return filled + wrong != 0;
} catch (const Error& error) {
  std::printf("refused: %s\n", error.what());
  return 0;
}
