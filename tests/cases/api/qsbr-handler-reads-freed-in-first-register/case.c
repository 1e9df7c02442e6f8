/* New qsbr threads register while a timer's handler reads, as the manual says: only if rcu_read_ongoing().
 * CONTROL=1: the signal is blocked during rcu_register_thread(). */
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
#include <urcu-qsbr.h>

struct object {
  atomic_int freed;
};
static struct object* current;
static atomic_long handled, early;
static atomic_int stop;
static int control;

static long now_us(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}
static void handler(int signal) {
  (void)signal;
  if (!rcu_read_ongoing()) return;
  rcu_read_lock();
  struct object* seen = rcu_dereference(current);
  for (long begin = now_us(); now_us() - begin < 500;) {
  }
  if (seen->freed) ++early;
  rcu_read_unlock();
  ++handled;
}
static void* reader(void* number) {
  sigset_t one;
  sigemptyset(&one);
  sigaddset(&one, SIGPROF);
  timer_t timer;
  struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGPROF};
  event._sigev_un._tid = (pid_t)syscall(SYS_gettid);
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) _exit(2);
  if (control) pthread_sigmask(SIG_BLOCK, &one, NULL);
  timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000 + (long)number % 40 * 1000}, NULL);
  rcu_register_thread();
  pthread_sigmask(SIG_UNBLOCK, &one, NULL);
  for (long begin = now_us(); now_us() - begin < 100;) {
  }
  timer_delete(timer);
  rcu_unregister_thread();
  return NULL;
}
static void* writer(void* unused) {
  while (!stop) {
    struct object* old = rcu_xchg_pointer(&current, calloc(1, sizeof *old));
    synchronize_rcu();
    old->freed = 1; /* in place of free(), so that the check is defined */
    usleep(20);
  }
  return unused;
}
int main(void) {
  control = getenv("CONTROL") && *getenv("CONTROL") == '1';
  current = calloc(1, sizeof *current);
  signal(SIGPROF, handler);
  pthread_t writing, thread;
  pthread_create(&writing, NULL, writer, NULL);
  for (long begin = now_us(), i = 0; now_us() - begin < 3000000; ++i) {
    pthread_create(&thread, NULL, reader, (void*)i);
    pthread_join(thread, NULL);
  }
  stop = 1;
  pthread_join(writing, NULL);
  printf("%ld of %ld handlers that rcu_read_ongoing() let read had their object freed\n", (long)early,
         (long)handled);
  return handled == 0 ? 2 : early != 0;
}
