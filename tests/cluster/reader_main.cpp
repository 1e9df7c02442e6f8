// Reads in the named domain until it is killed, passing a safe point every millisecond.
#include <cstdio>
#include <thread>

#include "gracetree/processor.hpp"

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  gracetree::Processor processor(gracetree::Domain::open(argv[1], {.create = false}), "test reader");
  processor.busy();
  std::puts("reading");
  std::fflush(stdout);
  for (;;) {
    processor.quiescent();
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}
