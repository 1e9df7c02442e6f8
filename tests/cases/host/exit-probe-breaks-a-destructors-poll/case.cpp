// A program with no signal handler waits in a static destructor for another process's answer. It cannot get
// EINTR, so it treats any error as fatal. CONTROL=1 leaves no deleter pending.
#include <poll.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <gracetree/rcu.hpp>
#include <mutex>

static int ends[2];

static struct Link {
  ~Link() {
    pollfd answer{ends[0], POLLIN, 0};
    int ready = 0;
    while (ready == 0) ready = poll(&answer, 1, 100);
    if (ready > 0) return;
    std::perror("BUG: poll");
    _exit(1);
  }
} peer;

int main() {
  if (pipe(ends) != 0) _exit(2);
  if (fork() == 0) sleep(5), _exit(write(ends[1], "x", 1) != 1);
  {
    const std::scoped_lock section(gracetree::rcu_default_domain());
    gracetree::rcu_retire(new int);
  }
  if (getenv("CONTROL") && atoi(getenv("CONTROL"))) gracetree::rcu_barrier();
}
