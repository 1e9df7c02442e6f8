/* A qsbr thread goes offline and online. Its signal handler goes online for a moment if it finds the thread
 * offline. The thread's OWN reads, outside the handler, are checked. CONTROL=1: the handler does nothing. */
#include <urcu-qsbr.h>

#include "objects.h"

static atomic_long reads;

static void* reader(void* unused) {
  rcu_register_thread();
  ready = 1;
  for (long before = 0; !stop;) {
    before = handled;
    rcu_thread_offline();
    rcu_thread_online();
    if (handled == before) continue;
    read_for_us(300);
    ++reads;
  }
  rcu_unregister_thread();
  return unused;
}
int main(void) {
  set_up(SIGUSR1, go_online_briefly);
  run_with_signals(reader, writer, 3000000);
  printf("%ld of %ld reads of the online thread, outside any handler, had their object freed\n", (long)early,
         (long)reads);
  return reads == 0 ? 2 : early != 0;
}
