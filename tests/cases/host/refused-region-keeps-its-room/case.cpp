#include "case.hpp"
using namespace gracetree;
constexpr std::size_t kMiB = 1 << 20;
// Fills the heap with blocks of 1 MiB, frees them all, and says how many there were.
std::size_t capacity(const Domain& domain) {
  Processor self(domain, "filler");
  std::vector<Ref> blocks;
  while (Draft draft = self.allocate(kMiB)) blocks.push_back(self.keep(std::move(draft)));
  for (const Ref block : blocks) domain.free_now(block);
  return blocks.size();
}
int main() {
  bool bug = false;
  {  // Refused for want of a name.
    const Domain domain = Domain::open("names", {.heap_bytes = 256 * kMiB});
    for (int i = 0; i < 1024; ++i) domain.root("root" + std::to_string(i));
    try {
      if (!control()) domain.region("late", 250 * kMiB), set_up_failed("it was made");
    } catch (const Error& error) {
      std::printf("refused: %s\n", error.what());
    }
    const std::size_t left = capacity(domain);
    std::printf("names: %zu of 256 MiB can be allocated\n", left);
    bug |= left < 250;
  }
  {  // Refused because a writer took a span meanwhile.
    const Domain domain = Domain::open("race", {.heap_bytes = 1024 * kMiB});
    const std::size_t before = capacity(domain);
    std::atomic<bool> go{false};
    std::vector<Ref> blocks;
    std::thread writer([&] {
      Processor self(domain, "writer");
      while (!go) {
      }
      usleep(3000);
      for (int i = 0; i < 16; ++i)
        if (Draft draft = self.allocate_extent(8 * kMiB, Structure::none, Backing::later))
          blocks.push_back(self.keep(std::move(draft)));
    });
    bool made = false;
    go = true;
    try {
      if (!control()) domain.region("large", 1000 * kMiB), made = true;
    } catch (const Error& error) {
      std::printf("refused: %s\n", error.what());
    }
    writer.join();
    for (const Ref block : blocks) domain.free_now(block);
    const std::size_t after = capacity(domain);
    std::printf("race: made %d; %zu MiB could be allocated before, and %zu after\n", made, before, after);
    bug |= !made && after < before;
  }
  finish(bug);
}
