// A program makes domains after mlockall, and another thread calls munlockall just as the library locks each
// one. In the control that thread does nothing.
#include "case.hpp"

#include <sys/syscall.h>

extern "C" int mlock2(const void* address, size_t bytes, unsigned flags) noexcept {
  std::atomic<bool> began{false};
  const std::jthread unlocker([&](const std::stop_token& stop) {
    for (began = true; !control() && !stop.stop_requested();) munlockall();
  });
  while (!began) continue;
  return static_cast<int>(syscall(SYS_mlock2, address, bytes, flags));
}

int main() {
  long tries = 0, failures = 0;
  for (const time_t end = time(nullptr) + 6; time(nullptr) < end; ++tries) try {
      if (mlockall(MCL_FUTURE | MCL_ONFAULT) != 0) set_up_failed("mlockall");
      std::ignore =
          gracetree::Domain::anonymous({.heap_bytes = 1, .max_processors = 1, .housekeeping = false});
    } catch (const gracetree::Error& error) {
      if (failures++ == 0) std::puts(error.what());
    }
  std::printf("%ld of %ld opens failed\n", failures, tries);
  finish(failures != 0);
}
