/* Stops the process wherever it would sleep, which a command does between the sendings of its request. */
#include <signal.h>

struct timespec;

int nanosleep(const struct timespec* time, struct timespec* left) {
  (void)time;
  (void)left;
  return raise(SIGSTOP);
}
