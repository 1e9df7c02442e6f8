// A deleter forks. The child starts afresh: it waits in the default domain, and in a named one that it opens
// again. CONTROL=1: the first thread forks.
#include "case.hpp"

#include <gracetree/rcu.hpp>

using namespace gracetree;

static void use_default_domain() {
  static std::atomic<bool> deleted;
  rcu_synchronize();
  rcu_retire(&deleted, [](std::atomic<bool>* mark) { *mark = true; });
  rcu_barrier();
  if (!deleted) _exit(1);
}

static void use_named_domain() {
  const Domain domain = Domain::open("forked");
  if (domain.synchronize() != Status::ok || domain.barrier() != Status::ok) _exit(1);
}

static void fork_children(int* failed) {
  for (void (*const body)() : {use_default_domain, use_named_domain}) {
    int status = -1;
    waitpid(spawn(body), &status, 0);
    *failed += status != 0 ? 1 : 0;
  }
}

int main() {
  const Domain domain = Domain::open("forked");
  int failed = 0;
  control() ? fork_children(&failed) : rcu_retire(&failed, fork_children);
  rcu_barrier();
  std::printf("%d of 2 children could not wait\n", failed);
  finish(failed != 0);
}
