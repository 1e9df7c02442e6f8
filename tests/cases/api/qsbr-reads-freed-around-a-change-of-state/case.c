/* A timer aims a signal at each change of a qsbr thread's state, a little later each time. The handler goes
 * online if it must, and reads. Then the thread itself reads. In the scene `malloc`, a wrapper of malloc()
 * reads instead of a handler. */
#include <string.h>
#include <sys/wait.h>
#include <urcu-qsbr.h>

#include "objects.h"

static atomic_long changes;
static const char* scene;
static __thread volatile int reads_in_malloc, registered;

static int is(const char* name) { return strcmp(scene, name) == 0; }
static void check(void) { read_for_us(200); }
void* __libc_malloc(size_t bytes);
void* malloc(size_t bytes) {
  if (reads_in_malloc && rcu_read_ongoing()) check();
  return __libc_malloc(bytes);
}
static void handler(int signal) {
  (void)signal;
  const int online = rcu_read_ongoing();
  if (!online && registered) is("resume") ? rcu_quiescent_state() : rcu_thread_online();
  if (online || registered) check();
  if (!online && registered) rcu_thread_offline();
  ++handled;
}
static void change(void) {
  if (is("synchronize")) {
    synchronize_rcu();
  } else if (is("barrier")) {
    rcu_barrier();
  } else if (is("fork")) {
    const pid_t child = fork();
    if (child == 0) _exit(0);
    waitpid(child, NULL, 0);
    rcu_quiescent_state();
  } else {
    rcu_thread_offline();
    is("quiescent") ? rcu_quiescent_state() : rcu_thread_online();
  }
}
static void aim(timer_t timer) {
  const struct itimerspec when = {.it_value.tv_nsec = 1000 + changes++ * 97 % 40000};
  if (!control && !is("malloc")) timer_settime(timer, 0, &when, NULL);
}
/* In the scenes `register` and `malloc` a thread is short, so that signals also meet its end. */
static void* reader(void* unused) {
  const int brief = is("register") || is("malloc");
  timer_t timer = own_timer();
  reads_in_malloc = is("malloc") && !control;
  aim(timer);
  rcu_register_thread();
  registered = 1;
  for (int i = 0; i < (brief ? 0 : 100); ++i) {
    const long before = handled, begin = now_ns();
    aim(timer);
    do change();
    while (handled == before && now_ns() - begin < 100000);
    if (rcu_read_ongoing()) check();
  }
  check();
  aim(timer);
  registered = 0;
  rcu_unregister_thread();
  return unused; /* The timer stays, and can signal no other thread. */
}
int main(int argc, char** argv) {
  if (argc != 2) return 2;
  scene = argv[1];
  set_up(SIGPROF, handler);
  pthread_t writing, reading;
  pthread_create(&writing, NULL, writer, NULL);
  for (long begin = now_ns(), threads = 0; threads < 1000 && now_ns() - begin < 700000000; ++threads) {
    pthread_create(&reading, NULL, reader, NULL);
    pthread_join(reading, NULL);
  }
  stop = 1;
  pthread_join(writing, NULL);
  printf("%s: %ld reads had their object freed, with %ld signals\n", scene, (long)early, (long)handled);
  return early != 0;
}
