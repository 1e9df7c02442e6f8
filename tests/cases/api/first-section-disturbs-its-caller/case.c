/* A process's first section is on a small stack, and between a failed call and its look at errno. */
#include <errno.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <urcu-bp.h>

/* Past 64 cores, the library wants their topology. */
int get_nprocs_conf(void) { return getenv("MANY_CORES") != NULL ? 128 : 32; }

static void* read_once(void* unused) {
  errno = EDOM;
  rcu_read_lock();
  rcu_read_unlock();
  if (errno == EDOM) return unused;
  printf("errno has become %d\n", errno);
  exit(1);
}

int main(int count, char** words) {
  pthread_attr_t small;
  pthread_t thread;
  if (count < 2 || pthread_attr_init(&small) != 0) return 2;
  if (atoi(words[1]) && pthread_attr_setstacksize(&small, PTHREAD_STACK_MIN) != 0) return 2;
  return pthread_create(&thread, &small, read_once, NULL) == 0 ? pthread_join(thread, NULL) : 2;
}
