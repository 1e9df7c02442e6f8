/* An ordinary user's program locks its memory, and then uses RCU. */
#include <stdio.h>
#include <sys/mman.h>
#include <urcu.h>
int main(void) {
  if (!getenv("CONTROL") && mlockall(MCL_FUTURE) != 0) return 2;
  for (void* volatile taken = getenv("USE_UP"); taken != NULL && !getenv("CONTROL");) taken = malloc(16);
  rcu_register_thread();
  rcu_read_lock();
  rcu_read_unlock();
  synchronize_rcu();
  rcu_unregister_thread();
}
