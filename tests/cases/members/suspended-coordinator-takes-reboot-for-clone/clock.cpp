// Preloaded, it leaves the nanoseconds that the file $SUSPENDED holds out of CLOCK_MONOTONIC, as Linux does
// with the time for which a machine was suspended (clock_gettime(2)). CLOCK_BOOTTIME and the wall clock go
// on. With $PAUSED_VM, CLOCK_BOOTTIME stands still too.
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

static long lost() {
  static auto* word = static_cast<volatile long*>(
      mmap(nullptr, 8, PROT_READ, MAP_SHARED, open(getenv("SUSPENDED"), O_RDONLY | O_CLOEXEC), 0));
  return *word;
}
static timespec shift(timespec time, long by) {
  const long all = time.tv_sec * 1000000000L + time.tv_nsec + by;
  return {all / 1000000000L, all % 1000000000L};
}
extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  const bool monotonic = clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE ||
                         (clock == CLOCK_BOOTTIME && getenv("PAUSED_VM") != nullptr);
  long by, result;
  do by = lost(), result = syscall(SYS_clock_gettime, clock, time);
  while (by != lost());
  if (monotonic) *time = shift(*time, -by);
  return static_cast<int>(result);
}
extern "C" int pthread_cond_clockwait(pthread_cond_t* cond, pthread_mutex_t* mutex, clockid_t clock,
                                      const timespec* until) {
  static auto* real =
      reinterpret_cast<decltype(&pthread_cond_clockwait)>(dlsym(RTLD_NEXT, "pthread_cond_clockwait"));
  const timespec time =
      clock == CLOCK_MONOTONIC && until->tv_sec < 4000000000L ? shift(*until, lost()) : *until;
  return real(cond, mutex, clock, &time);
}
