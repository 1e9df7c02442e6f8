/* A qsbr thread is offline, and reads with the memb flavour. Its signal handler goes online for a moment. The
 * thread's own reads are checked. CONTROL=1: the handler does nothing. */
#include <urcu/urcu-memb.h>
/* The short names are those of the header that comes last. */
#include <urcu-qsbr.h>

#include "objects.h"

static atomic_long reads;

static void* reader(void* unused) {
  rcu_register_thread();
  rcu_thread_offline();
  urcu_memb_register_thread();
  ready = 1;
  for (long before = 0; !stop;) {
    before = handled;
    urcu_memb_read_lock();
    if (handled == before) {
      urcu_memb_read_unlock();
      continue;
    }
    if (freed_within_us(300)) ++early;
    urcu_memb_read_unlock();
    ++reads;
  }
  urcu_memb_unregister_thread();
  rcu_unregister_thread();
  return unused;
}
static void* memb_writer(void* unused) {
  replace_until_stopped(urcu_memb_synchronize_rcu);
  return unused;
}
int main(void) {
  set_up(SIGUSR1, go_online_briefly);
  run_with_signals(reader, memb_writer, 5000000);
  printf("%ld of %ld reads of the thread, outside any handler, had their object freed\n", (long)early,
         (long)reads);
  return reads == 0 ? 2 : early != 0;
}
