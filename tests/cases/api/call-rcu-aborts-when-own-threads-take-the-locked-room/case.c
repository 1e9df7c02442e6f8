/* An ordinary user's liburcu program calls mlockall(MCL_FUTURE) under a limit of argv[1] MiB, and uses
 * call_rcu. It has no thread of its own. CONTROL=1 does not lock. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>
#include <urcu.h>

static int ran;
static void done(struct rcu_head* head) { free(head), ++ran; }
int main(int argc, char** argv) {
  const struct rlimit limit = {(rlim_t)atoi(argv[1]) << 20, (rlim_t)atoi(argv[1]) << 20};
  const int control = getenv("CONTROL") != NULL && *getenv("CONTROL") == '1';
  if (argc < 2 || setrlimit(RLIMIT_MEMLOCK, &limit) != 0 || setuid(65534) != 0) return 2;
  if (!control && mlockall(MCL_FUTURE) != 0) return 2;
  rcu_register_thread();
  for (int i = 0; i < 100; ++i) call_rcu(malloc(sizeof(struct rcu_head)), done);
  rcu_barrier();
  rcu_unregister_thread();
  return ran != 100;
}
