#include "case.hpp"

#include <mutex>
using namespace gracetree;
int main() {
  std::atomic<int> refused{0};
  for (int round = 0; round < 20; ++round) {
    const Domain domain =
        Domain::open("round" + std::to_string(round), {.heap_bytes = 128 << 20, .max_processors = 64});
    Domain::remove("round" + std::to_string(round));
    {
      Processor self(domain, "filler");
      std::vector<Ref> blocks;
      while (Draft draft = self.allocate(1 << 20)) blocks.push_back(self.keep(std::move(draft)));
      for (const Ref block : blocks) domain.free_now(block);
    }
    std::mutex in_turn;
    std::vector<std::jthread> threads;
    for (int thread = 0; thread < 4; ++thread) {
      threads.emplace_back([&, thread] {
        for (int i = 0; i < 4; ++i) try {
            const auto lock = control() ? std::unique_lock(in_turn) : std::unique_lock<std::mutex>();
            domain.region("region" + std::to_string(thread * 4 + i), 3 << 20);
          } catch (const Error&) {
            ++refused;
          }
      });
    }
  }
  std::printf("%d of 320 regions were refused, though 48 MiB were asked of an empty heap of 128\n",
              refused.load());
  finish(refused != 0);
}
