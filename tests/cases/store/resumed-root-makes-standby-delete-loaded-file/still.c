// Preloaded, it sets a process's monotonic clock back by the nanoseconds in the file $STILL: those for which
// its machine was suspended.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile long none, *still = &none;

__attribute__((constructor)) static void start(void) {
  const int file = open(getenv("STILL"), O_RDONLY);
  still = mmap(0, sizeof none, PROT_READ, MAP_SHARED, file, 0);
  close(file);
}

static struct timespec moved(struct timespec time, long by) {
  const __int128 total = (__int128)time.tv_sec * 1000000000 + time.tv_nsec + by;
  return (struct timespec){(time_t)(total / 1000000000), (long)(total % 1000000000)};
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  const long before = *still;
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (*still != before) return clock_gettime(clock, time);
  if (clock == CLOCK_MONOTONIC) *time = moved(*time, -before);
  return result;
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const struct timespec* end) {
  const struct timespec real = moved(*end, clock == CLOCK_MONOTONIC ? *still : 0);
  return ((__typeof__(pthread_cond_clockwait)*)dlsym(RTLD_NEXT, "pthread_cond_clockwait"))(condition, mutex,
                                                                                           clock, &real);
}
