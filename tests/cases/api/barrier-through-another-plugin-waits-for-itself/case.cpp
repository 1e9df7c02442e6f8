// A free of one plugin calls another, which asks for a barrier of the same domain. That must be refused, and
// waits that can end must not be. CONTROL=1: the first plugin asks for that barrier.
#include "case.hpp"

#include <dlfcn.h>

using gracetree::Status;

static void *one, *two;
static std::atomic<int> calls, wrong;

static void expect(void* plugin, const char* call, const char* domain, Status expected) {
  const Status status = reinterpret_cast<Status (*)(const char*)>(dlsym(plugin, call))(domain);
  if (status == expected) return;
  std::printf("BUG: %s(%s) gave: %s\n", call, domain, std::string(to_string(status)).c_str());
  ++wrong;
}

static void wait_in_free() {
  expect(control() ? one : two, "barrier_of", "shared", Status::in_section);
  expect(two, "barrier_of", "other", Status::ok);
  expect(two, "synchronize_of", "shared", Status::ok);
  ++calls;
}

int main() {
  one = dlopen("./one.so", RTLD_NOW);
  two = dlopen("./two.so", RTLD_NOW);
  if (one == nullptr || two == nullptr) set_up_failed("dlopen");
  for (const char* place : {"in_closure", "in_handler", "in_observer"}) {
    std::puts(place);
    reinterpret_cast<void (*)(void (*)())>(dlsym(one, place))(wait_in_free);
  }
  if (calls != 3) set_up_failed("a free did not run");
  if (wrong == 0) std::puts("right: only the barriers that would wait for themselves were refused");
  finish(wrong != 0);
}
