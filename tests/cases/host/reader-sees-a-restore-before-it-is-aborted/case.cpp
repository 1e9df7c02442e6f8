// A backup is written over a segment while a reader holds a block. The control writes it elsewhere.
#include "case.hpp"
using namespace gracetree;

static Domain open_with(int value) {
  Domain domain = Domain::open(
      "held", {.heap_bytes = 16 << 20, .retired_limit = 1 << 20, .max_processors = 8, .housekeeping = false});
  Processor self(domain, "writer");
  if (self.replace(domain.root("slot"), self.make<int>(value)) != Status::ok) set_up_failed("replace");
  return domain;
}

int main() {
  open_with(1);
  if (std::system("cp /dev/shm/gracetree.held backup") != 0) set_up_failed("cp");
  const Domain domain = open_with(2);
  Processor self(domain, "reader");
  const Guard section(self);
  const volatile int* const held = domain.get<int>(domain.root("slot").load());
  const std::string target = control() ? "/dev/null" : "/dev/shm/gracetree.held";
  if (std::system(("dd if=backup bs=4M conv=sparse,notrunc status=none of=" + target).c_str()) != 0)
    set_up_failed("dd");
  std::printf("the reader's block %s\n", *held == 2 ? "is intact" : "changed under it");
  finish(*held != 2);
}
