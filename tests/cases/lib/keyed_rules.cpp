// case (make | add | add-later | add-and-die | check): `make` fills a tenth of the slots, and the next three
// all. The last two of those open the domain, create the file `opened`, and wait for a file `go`. `check`
// exits with 1 if a rule is wrong, or if the table is neither the one nor the other.
#include <filesystem>
#include <fstream>

#include "case.hpp"
using namespace gracetree;
constexpr std::size_t kRules = 100000;
struct Rule {
  std::size_t key;
  std::array<char, 56> rest;
};
int main(int, char** words) try {
  const std::string mode = words[1];
  const Domain domain =
      Domain::open("rules", {.heap_bytes = 128 << 20, .retired_limit = 16 << 20, .max_processors = 8});
  Slot* const slots = reinterpret_cast<Slot*>(domain.region("table", kRules * sizeof(Slot)).data());
  Processor self(domain, mode);
  if (mode.starts_with("add-")) {
    std::ofstream("opened").close();
    while (!std::filesystem::exists("go")) usleep(1000);
  }
  const std::size_t written = mode.starts_with("add") ? kRules : mode == "make" ? kRules / 10 : 0;
  for (std::size_t key = 0; key < written; ++key)
    if (self.replace(slots[key], self.make<Rule>(Rule{key + 1, {}})) != Status::ok) return 2;
  if (mode == "add-and-die") finish(false);
  if (mode != "check") return 0;
  const Guard section(self);
  std::size_t filled = 0, wrong = 0;
  for (std::size_t key = 0; key < kRules; ++key) {
    const Rule* const rule = self.read<Rule>(slots[key]);
    filled += rule != nullptr;
    wrong += rule != nullptr && rule->key != key + 1;
  }
  std::printf("it opened with %zu rules, of which %zu are wrong\n", filled, wrong);
  return wrong != 0 || (filled != kRules && filled != kRules / 10);
} catch (const Error& error) {
  std::printf("refused: %s\n", error.what());
  return 0;
}
