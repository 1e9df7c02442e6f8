// case DIRECTORY [make]: stores 42 in a domain, or opens that domain and reads it.
#include "case.hpp"
using namespace gracetree;
int main(int count, char** words) try {
  const bool makes = count > 2;
  const Domain domain =
      Domain::open("rules", {.heap_bytes = 64 << 20, .directory = words[1], .create = makes});
  Processor self(domain, "worker");
  if (makes && self.replace(domain.root("r"), self.make<int>(42)) != Status::ok) return 2;
  const Guard guard(self);
  std::printf("read %d\n", *self.read<int>(domain.root("r")));
} catch (const Error& error) {
  std::printf("refused: %s\n", error.what());
  return 1;
}
