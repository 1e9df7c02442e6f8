// A backup is written over a segment between two sections of a reader, whose process keeps no house. The
// reader must be aborted before it reads again. The control writes the backup elsewhere.
#include "case.hpp"
using namespace gracetree;

static Domain open_with(int value) {
  Domain domain = Domain::open(
      "held", {.heap_bytes = 16 << 20, .retired_limit = 1 << 20, .max_processors = 8, .housekeeping = false});
  Processor self(domain, "writer");
  if (self.replace(domain.root("slot"), self.make<int>(value)) != Status::ok) set_up_failed("replace");
  return domain;
}

// case (guarded | busy) CONVERSIONS
int main(int, char** words) {
  const bool is_busy = std::string(words[1]) == "busy";
  open_with(1);
  if (std::system("cp /dev/shm/gracetree.held backup") != 0) set_up_failed("cp");
  const Domain domain = open_with(2);
  const Slot& slot = domain.root("slot");
  Processor self(domain, "reader");
  if (domain.synchronize() != Status::ok) set_up_failed("synchronize");
  if (is_busy) self.busy();
  for (int i = 0; i < 100'000; ++i) is_busy ? self.quiescent() : static_cast<void>(Guard(self));
  const std::string target = control() ? "/dev/null" : "/dev/shm/gracetree.held";
  if (std::system(("dd if=backup bs=4M status=none of=" + target + " conv=" + words[2]).c_str()) != 0)
    set_up_failed("dd");
  is_busy ? self.quiescent() : self.lock();
  const int value = *self.read<int>(slot);
  std::fprintf(stderr, "the reader read %d\n", value);
  finish(value != 2);
}
