/* For liburcu programs that look for early frees: a writer replaces one object, which readers check. Include
 * it after the flavour's header. */
#pragma once

#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

struct object {
  atomic_int freed;
};
static struct object* current;
static atomic_long handled, early;
static atomic_int stop, ready;
static int control;

static inline void set_up(int signal_number, void (*handler)(int)) {
  control = getenv("CONTROL") && *getenv("CONTROL") == '1';
  current = calloc(1, sizeof *current);
  signal(signal_number, handler);
}
static inline long now_ns(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000 + t.tv_nsec;
}
static inline long now_us(void) { return now_ns() / 1000; }
static inline void spin_us(long length) {
  for (long begin = now_us(); now_us() - begin < length;) {
  }
}
/* Holds the object for so long. The caller is in a section. */
static inline int freed_within_us(long length) {
  struct object* seen = rcu_dereference(current);
  spin_us(length);
  return seen->freed;
}
static inline void read_for_us(long length) {
  rcu_read_lock();
  if (freed_within_us(length)) ++early;
  rcu_read_unlock();
}
static inline void replace_object(void (*synchronize)(void)) {
  struct object* old = rcu_xchg_pointer(&current, calloc(1, sizeof *old));
  synchronize();
  old->freed = 1; /* in place of free(), so that the check is defined */
}
static inline void replace_until_stopped(void (*synchronize)(void)) {
  for (; !stop; usleep(20)) replace_object(synchronize);
}
static inline void* writer(void* unused) {
  replace_until_stopped(synchronize_rcu);
  return unused;
}

/* A handler that goes online for a moment if it finds its thread offline. In the control it does not. */
static inline void go_online_briefly(int signal_number) {
  (void)signal_number;
  const int online = rcu_read_ongoing();
  if (!online && !control) rcu_thread_online();
  if (!online && !control) rcu_thread_offline();
  ++handled;
}
/* Runs both threads for so long, and keeps sending SIGUSR1 to the reader once that has set `ready`. */
static inline void run_with_signals(void* (*read_body)(void*), void* (*write_body)(void*), long length_us) {
  pthread_t writing, reading;
  pthread_create(&reading, NULL, read_body, NULL);
  while (!ready) usleep(1000);
  pthread_create(&writing, NULL, write_body, NULL);
  for (long begin = now_us(); now_us() - begin < length_us; usleep(500)) pthread_kill(reading, SIGUSR1);
  usleep(50000);
  stop = 1;
  pthread_join(reading, NULL);
  pthread_join(writing, NULL);
}
/* A timer that sends SIGPROF to the calling thread. */
static inline timer_t own_timer(void) {
  timer_t timer;
  struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGPROF};
  event._sigev_un._tid = gettid();
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) _exit(2);
  return timer;
}
