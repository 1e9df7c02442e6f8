// case [VALUE]: sets the middle byte of a large region, or else checks that it is 0. With UNCLOSED set, the
// writer ends without closing the domain.
#include "case.hpp"
using namespace gracetree;
int main(int count, char** words) try {
  const Domain domain =
      Domain::open("region", {.heap_bytes = 128 << 20, .retired_limit = 1 << 20, .max_processors = 8});
  std::byte& middle = domain.region("large", 80 << 20)[40 << 20];
  if (count > 1) middle = static_cast<std::byte>(std::stoi(words[1]));
  if (count > 1 && std::getenv("UNCLOSED") != nullptr) _exit(0);
  if (count > 1 || middle == std::byte{}) return 0;
  std::puts("BUG: the domain opened with a byte of the earlier backup");
  return 1;
} catch (const Error& error) {
  std::printf("refused: %s\n", error.what());
  return count > 1 ? 2 : 0;
}
