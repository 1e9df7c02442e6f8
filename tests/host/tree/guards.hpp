// What the tests of guards share.
#pragma once

#include "host/support.hpp"

namespace gracetree::test {

inline Options unattended(unsigned processors) {
  return {.heap_bytes = 1 << 20, .max_processors = processors, .housekeeping = false};
}

inline bool in_tree(const Domain& domain) { return domain.snapshot().nodes.front().children != 0; }

inline void guard_until_it_stays(Processor& self) {
  for (int tries = 0; tries < 100'000 && *self.watch().section != SafePointWatch::kReady; ++tries)
    const Guard guard(self);
}

inline void idle_until_it_lingers(Processor& self) {
  for (int tries = 0; tries < 100'000 && *self.watch().section != SafePointWatch::kReady; ++tries) {
    self.busy();
    self.idle();
  }
}

}  // namespace gracetree::test
