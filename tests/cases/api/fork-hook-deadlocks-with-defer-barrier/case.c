#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
#include <urcu-defer.h>
#include <urcu.h>
static struct rcu_head head;
static volatile int running;
static int control;
// Tears an object down, and first flushes the deferred frees of its parts.
static void teardown(struct rcu_head* h) {
  running = 1;
  usleep(100000);
  if (!control) rcu_defer_barrier();
}
int main() {
  control = getenv("CONTROL") && *getenv("CONTROL") == '1';
  rcu_register_thread();
  rcu_defer_register_thread();
  defer_rcu(free, malloc(8));
  call_rcu(&head, teardown);
  while (!running) usleep(1000);
  call_rcu_before_fork();
  pid_t child = fork();
  if (child == 0) {
    call_rcu_after_fork_child();
    _exit(0);
  }
  call_rcu_after_fork_parent();
  waitpid(child, 0, 0);
  rcu_defer_unregister_thread();
  puts("forked");
}
