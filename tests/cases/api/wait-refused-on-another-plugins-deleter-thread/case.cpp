// A deleter of one plugin calls another, which waits for the readers of a domain of its own. CONTROL=1: the
// first thread calls it.
#include "case.hpp"

#include <dlfcn.h>
static int (*wait_for_readers)();
static int status = -1;
int main() {
  void *one = dlopen("./one.so", RTLD_NOW), *two = dlopen("./two.so", RTLD_NOW);
  if (one == nullptr || two == nullptr) set_up_failed("dlopen");
  wait_for_readers = reinterpret_cast<int (*)()>(dlsym(two, "wait_for_readers"));
  if (wait_for_readers() != 0) set_up_failed("the first wait");
  void (*const body)() = [] { status = wait_for_readers(); };
  control() ? body() : reinterpret_cast<void (*)(void (*)())>(dlsym(one, "in_deleter"))(body);
  std::printf("the other plugin's wait for an unrelated domain gave: %s\n",
              std::string(to_string(static_cast<gracetree::Status>(status))).c_str());
  finish(status != 0);
}
