// Two plugins each link the static library and open one domain. One finds a slot, and the other replaces what
// it holds, and is killed just after the swap. One block must be left. In the control one plugin does both.
#include <dlfcn.h>

#include "stepping.hpp"
using namespace gracetree;

template <class Function>
Function* find(const char* plugin, const char* name) {
  void* const handle = dlopen(plugin, RTLD_NOW | RTLD_LOCAL);
  if (handle == nullptr) set_up_failed(dlerror());
  return reinterpret_cast<Function*>(dlsym(handle, name));
}

int main() {
  const Domain domain = Domain::open("plugins");
  Slot& slot = domain.root("slot");
  Processor self(domain, "first");
  if (self.replace(slot, self.allocate(64)) != Status::ok) set_up_failed("replace");
  const Ref before = slot.load();
  const pid_t writer = spawn([&] {
    Slot* const found = find<Slot*()>("./one.so", "find_slot")();
    find<void(Slot*, void (*)())>(control() ? "./one.so" : "./two.so", "write_slot")(found, wait_for_tracer);
  });
  if (!stopped(writer) || !step_until(writer, [&] { return slot.load() != before; }))
    set_up_failed("no swap");
  end_all({writer});
  if (!within(5s, [&] { return domain.counters().crashes == 1; })) set_up_failed("no crash was seen");
  const auto blocks = [&] {
    const Census census = domain.census();
    return census.live_blocks + census.draft_blocks + census.freeing_blocks;
  };
  const bool right = within(3s, [&] { return domain.barrier(1s) == Status::ok && blocks() == 1; });
  std::printf("%s: %lu blocks are allocated, and one is reachable\n", right ? "right" : "BUG", blocks());
  finish(!right);
}
