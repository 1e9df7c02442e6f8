/* malloc() fails, but for the given number of bytes. Two readers' sections always overlap, and a writer
 * reuses what it has waited for. Then memory returns, and a third reader begins. */
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
#ifdef QSBR
#include <urcu-qsbr.h>
#else
#include <urcu.h>
#endif

enum { kReaders = 3, kWaits = 50 };
static _Atomic int is_live[2] = {1};
static _Atomic int current, started, reading;

static void* read_always(void* number) {
  while (started <= (long)number) usleep(1000);
  rcu_register_thread();
  for (++reading;; rcu_quiescent_state()) {
    rcu_read_lock();
    const int held = current;
    usleep(500);
    if (!is_live[held]) _exit(1);
    rcu_read_unlock();
  }
}

static void write_beside(int readers) {
  for (started = readers; reading < readers;) usleep(1000);
  for (int wait = 0; wait < kWaits; ++wait) {
    is_live[!current] = 1;
    current = !current;
    synchronize_rcu();
    is_live[!current] = 0;
    usleep(1000);
  }
}

int main(int count, char** words) {
  pthread_t thread;
  for (long number = 0; number < kReaders; ++number)
    pthread_create(&thread, NULL, read_always, (void*)number);
  void* volatile spare = malloc(atol(words[count - 1]));
  if (mlockall(MCL_FUTURE) != 0) return 2;
  for (void* volatile taken = &thread; taken != NULL;) taken = malloc(16);
  free(spare);
  rcu_register_thread();
  write_beside(kReaders - 1);
  munlockall();
  write_beside(kReaders);
  _exit(0);
}
