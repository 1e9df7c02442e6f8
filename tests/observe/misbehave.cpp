// Causes one fault in a domain, once a line arrives on standard input, and keeps it up until the input ends.
// Usage: misbehave DOMAIN stall|nesting|cap|unkept
#include <iostream>
#include <thread>

#include "gracetree/gracetree.hpp"

int main(int argc, char** argv) {
  using namespace gracetree;
  if (argc != 3) return 2;
  const std::string fault = argv[2];
  std::optional<Domain> domain = Domain::open(argv[1], {.heap_bytes = 64 << 20, .retired_limit = 1 << 20});
  std::string line;
  std::cout << "ready" << std::endl;
  std::getline(std::cin, line);
  if (fault == "unkept") {
    const Domain unkept = Domain::open(argv[1], {.housekeeping = false});
    domain = unkept;
  }
  Processor self(domain.value(), "culprit");
  if (fault == "stall" || fault == "cap") self.lock();
  if (fault == "nesting") self.exit_interrupt(InterruptToken::none);
  if (fault == "cap") {
    while (self.replace(domain->root("slot"), self.allocate(4096)) == Status::ok) continue;
  }
  while (std::getline(std::cin, line)) continue;
  if (self.in_section()) self.unlock();
  return 0;
}
