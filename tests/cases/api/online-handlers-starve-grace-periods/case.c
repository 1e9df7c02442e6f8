/* Writers call synchronize_rcu in a loop. Each has a timer whose handler goes online for 2 ms in every 4.
 * CONTROL=1: the handler stays offline. */
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
#include <urcu-qsbr.h>

enum { kWriters = 8, kPeriodNs = 4000000 };
static int control;
static atomic_long waits, handled;
static struct timespec start;

static void handler(int signal) {
  (void)signal;
  const int enter = !rcu_read_ongoing() && !control;
  if (enter) rcu_thread_online();
  nanosleep(&(struct timespec){0, kPeriodNs / 2}, NULL);
  if (enter) rcu_thread_offline();
  ++handled;
}
static void* writer(void* index) {
  rcu_register_thread();
  struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR1};
  event._sigev_un._tid = gettid();
  timer_t timer;
  const struct itimerspec times = {{0, kPeriodNs}, {start.tv_sec + 1, (long)index * kPeriodNs / kWriters}};
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) || timer_settime(timer, TIMER_ABSTIME, &times, NULL))
    _exit(2);
  for (;; ++waits) synchronize_rcu();
}
int main(void) {
  control = getenv("CONTROL") && *getenv("CONTROL") == '1';
  signal(SIGUSR1, handler);
  clock_gettime(CLOCK_MONOTONIC, &start);
  pthread_t thread;
  for (long i = 0; i < kWriters; ++i) pthread_create(&thread, NULL, writer, (void*)i);
  sleep(2);
  const long before = waits;
  sleep(4);
  const long done = waits - before;
  printf("%ld calls of synchronize_rcu returned in 4 s; %ld handlers ran\n", done, (long)handled);
  fflush(stdout);
  _exit(done < 200);
}
