#include "case.hpp"
using namespace gracetree;
int main() {
  Options options;
  options.retired_limit = 1 << 20;
  options.max_processors = 8;
  options.hold_limit = 10ms;
  const Domain domain = Domain::open("gated", options);
  Processor self(domain, "writer");
  Slot& slot = domain.root("slot");
  Change change;
  change.disposal.gate = 1;
  const long wanted = control() ? 1'000'000 : 4'000'000;
  for (long done = 0; done < wanted; ++done) {
    const Status status = self.replace(slot, self.allocate(16), change);
    if (status == Status::ok) continue;
    if (status != Status::over_limit) set_up_failed("another status");
    std::printf("BUG: gated free %ld was refused with over_limit, with %lu MiB of a 4 GiB heap in use\n",
                done, domain.census().bytes >> 20);
    finish(true);
  }
  std::printf("RIGHT: %ld gated frees were accepted\n", wanted);
  finish(false);
}
