// One plugin calls back under its guard, and the callback waits through another. CONTROL=1: through the same
// plugin.
#include "case.hpp"

#include <dlfcn.h>

static int (*wait_for_readers)();
static int status;

int main() {
  void* one = dlopen("./one.so", RTLD_NOW);
  void* two = dlopen("./two.so", RTLD_NOW);
  if (one == nullptr || two == nullptr) set_up_failed("dlopen");
  wait_for_readers = reinterpret_cast<int (*)()>(dlsym(control() ? one : two, "wait_for_readers"));
  reinterpret_cast<void (*)(void (*)())>(dlsym(one, "under_guard"))([] { status = wait_for_readers(); });
  const bool right = status == static_cast<int>(gracetree::Status::in_section);
  std::printf("a wait under the thread's own guard %s\n",
              right ? "gave in_section" : "waited for itself until its limit");
  finish(!right);
}
