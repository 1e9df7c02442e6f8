// Preloaded, it holds the wall clock at $WALL_CLOCK_S.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  if (clock != CLOCK_REALTIME) return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  *time = {std::atol(std::getenv("WALL_CLOCK_S")), 0};
  return 0;
}
