// stall DOMAIN PREFIX COUNT: that many readers enter sections, and stay there until standard input ends.
#include <unistd.h>

#include <cstdio>
#include <gracetree/gracetree.hpp>
#include <latch>
#include <thread>

int main(int, char** words) {
  const auto domain = gracetree::Domain::open(words[1], {.create = false, .housekeeping = false});
  const int count = std::atoi(words[3]);
  const int threads = std::min(count, 16);
  std::latch entered(threads);
  for (int thread = 0; thread < threads; ++thread) {
    std::thread([&, thread] {
      for (int i = thread; i < count; i += threads)
        (new gracetree::Processor(domain, words[2] + std::to_string(i)))->lock();
      entered.count_down();
      for (;;) pause();
    }).detach();
  }
  entered.wait();
  std::puts("stalled");
  std::fflush(stdout);
  while (std::getchar() != EOF) {
  }
  _exit(0);
}
