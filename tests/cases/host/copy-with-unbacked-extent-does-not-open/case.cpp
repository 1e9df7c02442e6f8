#include "case.hpp"
using namespace gracetree;
int main(int, char** words) try {
  const Domain domain = Domain::open(words[2], {.directory = "small"});
  Processor self(domain, "writer");
  if (std::string(words[1]) == "make") {
    Draft extent = self.allocate_extent(control() ? 16 << 20 : 200 << 20, Structure::none, Backing::later);
    if (!extent || domain.back({extent.data(), 4096}) != Status::ok) set_up_failed("extent");
    *extent.as<long>() = 42;
    return self.replace(domain.root("root"), std::move(extent)) == Status::ok ? 0 : 2;
  }
  const Guard guard(self);
  std::printf("opened, with %ld\n", *self.read<long>(domain.root("root")));
} catch (const Error& error) {
  std::printf("%s\n", error.what());
  return 1;
}
