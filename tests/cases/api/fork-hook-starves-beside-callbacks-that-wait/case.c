// Four helpers each have a few callbacks that take 1 ms, defer_rcu() something and call rcu_defer_barrier().
// The first thread calls the fork hooks. CONTROL=1 leaves out the barrier.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
#include <urcu-defer.h>
#include <urcu.h>

static int control, jobs;
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return (double)t.tv_sec + (double)t.tv_nsec * 1e-9;
}
static void work(struct rcu_head* head) {
  usleep(1000);
  if (!control) rcu_defer_barrier();
  call_rcu(head, work);
}
static void* start(void* number) {
  rcu_register_thread();
  rcu_defer_register_thread();
  defer_rcu(free, malloc(8));
  set_thread_call_rcu_data(create_call_rcu_data(0, -1));
  for (long i = 0; i < jobs + (long)number; ++i) call_rcu(malloc(sizeof(struct rcu_head)), work);
  for (;;) pause();
}
int main(int argc, char** argv) {
  control = getenv("CONTROL") != NULL && *getenv("CONTROL") == '1';
  const int helpers = argc > 1 ? atoi(argv[1]) : 4;
  jobs = argc > 2 ? atoi(argv[2]) : 2;
  pthread_t thread;
  for (long i = 0; i < helpers; ++i) pthread_create(&thread, NULL, start, (void*)i);
  for (int i = 0; i < 5; ++i) {
    usleep(200000);
    const double begin = now();
    alarm(6);
    call_rcu_before_fork();
    alarm(0);
    printf("the hook took %.3f s\n", now() - begin);
    fflush(stdout);
    call_rcu_after_fork_parent();
  }
  _exit(0);
}
