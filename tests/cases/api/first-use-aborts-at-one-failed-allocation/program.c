/* Each child makes its first RCU calls, and malloc() fails from its Nth call on, for every N in turn. liburcu
 * needs no memory to read and wait. ONCE=1: only the Nth call fails. CONTROL=1 lets no call fail. */
#include <errno.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
#include <urcu.h>

enum { kNoneFailed = 3 };
static _Thread_local long calls_left = -1;
static atomic_int has_failed;
static int once;

void* libc_malloc(size_t bytes) __asm__("__libc_malloc");

void* malloc(size_t bytes) {
  const int fails = calls_left == 0;
  if (calls_left > 0 || (fails && once)) --calls_left;
  if (!fails) return libc_malloc(bytes);
  has_failed = 1, errno = ENOMEM;
  return NULL;
}

int main(void) {
  once = getenv("ONCE") != NULL;
  int aborts = 0, status = 0;
  long call = 0;
  for (; !WIFEXITED(status) || WEXITSTATUS(status) != kNoneFailed; ++call) {
    if (fork() == 0) {
      alarm(60);
      if (!getenv("CONTROL")) calls_left = call;
      rcu_register_thread();
      rcu_read_lock();
      rcu_read_unlock();
      synchronize_rcu();
      _exit(has_failed ? 0 : kNoneFailed);
    }
    if (wait(&status) < 0) return 2;
    if (WIFEXITED(status) && (WEXITSTATUS(status) == 0 || WEXITSTATUS(status) == kNoneFailed)) continue;
    fprintf(stderr, "BUG: status %d when malloc() fails at call %ld\n", status, call);
    ++aborts;
  }
  printf("%d of %ld first uses failed\n", aborts, call);
  return aborts != 0;
}
