/* New qsbr threads register while a timer's handler reads, as the manual says: only if rcu_read_ongoing().
 * CONTROL=1: the signal is blocked during rcu_register_thread(). */
#include <urcu-qsbr.h>

#include "objects.h"

static void handler(int signal) {
  (void)signal;
  if (!rcu_read_ongoing()) return;
  read_for_us(500);
  ++handled;
}
static void* reader(void* number) {
  sigset_t one;
  sigemptyset(&one);
  sigaddset(&one, SIGPROF);
  timer_t timer = own_timer();
  if (control) pthread_sigmask(SIG_BLOCK, &one, NULL);
  timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000 + (long)number % 40 * 1000}, NULL);
  rcu_register_thread();
  pthread_sigmask(SIG_UNBLOCK, &one, NULL);
  spin_us(100);
  timer_delete(timer);
  rcu_unregister_thread();
  return NULL;
}
int main(void) {
  set_up(SIGPROF, handler);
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
