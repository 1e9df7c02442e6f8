#include "case.hpp"
using namespace gracetree;
int main(int, char** words) try {
  Domain::open(
      "r", {.heap_bytes = 64 << 20, .retired_limit = 1 << 20, .max_processors = 64, .directory = words[1]});
} catch (const Error& error) {
  std::printf("refused: %s\n", error.what());
  return 1;
}
