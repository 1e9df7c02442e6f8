// A handler and a closure each fork, and the child returns. It must not free the block that its parent's
// handler still holds, nor run the next closure too. CONTROL=1: the child calls _exit().
#include "case.hpp"

#include <sys/resource.h>

using namespace gracetree;

// Gives the child a second to do harm.
static void fork_and_return() {
  const pid_t child = fork();
  if (child < 0) set_up_failed("fork");
  if (child == 0 && control()) _exit(0);
  if (child == 0) return;
  sleep(1);
  end_all({child});
}

int main() {
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  auto& [frees, freed_early, runs] = shared<std::array<std::atomic<int>, 3>>();
  const pid_t parent = getpid();
  const Domain domain = Domain::open("forks", {.on_free = [count = &frees](const Free&) { ++*count; }});
  const auto handle = [count = &frees, early = &freed_early, parent](const Free&) {
    fork_and_return();
    if (getpid() == parent) *early = count->load();
  };
  const Kind kind = domain.register_kind("forks", {.run = handle});
  Processor self(domain, "writer");
  if (self.retire(self.keep(self.make<long>(1L)), {.kind = kind}) != Status::ok ||
      domain.barrier(20s) != Status::ok)
    set_up_failed("the handler");
  {
    const Guard guard(self);  // so that the second is queued before the first runs
    if (domain.defer(fork_and_return) != Status::ok ||
        domain.defer([count = &runs] { ++*count; }) != Status::ok)
      set_up_failed("defer");
  }
  if (domain.barrier(20s) != Status::ok) set_up_failed("the closures");
  std::printf("the block was freed %d times, %d of them under its handler; the closure ran %d times\n",
              frees.load(), freed_early.load(), runs.load());
  finish(frees != 1 || freed_early != 0 || runs != 1);
}
