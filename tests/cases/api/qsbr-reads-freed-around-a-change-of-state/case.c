/* A timer aims a signal at each change of a qsbr thread's state, a little later each time. The handler goes
 * online if it must, and reads. Then the thread itself reads. In the scene `malloc`, a wrapper of malloc()
 * reads instead of a handler. */
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
#include <urcu-qsbr.h>

struct object {
  atomic_int freed;
};
static struct object* current;
static atomic_long handled, early, changes;
static atomic_int stop;
static const char* scene;
static int control;
static __thread volatile int reads_in_malloc, registered;

static int is(const char* name) { return strcmp(scene, name) == 0; }
static long now_ns(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000 + t.tv_nsec;
}
static void check(void) {
  rcu_read_lock();
  struct object* seen = rcu_dereference(current);
  for (long begin = now_ns(); now_ns() - begin < 200000;) {
  }
  if (seen->freed) ++early;
  rcu_read_unlock();
}
void* __libc_malloc(size_t bytes);
void* malloc(size_t bytes) {
  if (reads_in_malloc && rcu_read_ongoing()) check();
  return __libc_malloc(bytes);
}
static void handler(int signal) {
  (void)signal;
  const int online = rcu_read_ongoing();
  if (!online && registered) rcu_thread_online();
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
  timer_t timer;
  struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGPROF};
  event._sigev_un._tid = gettid();
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) _exit(2);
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
static void* writer(void* unused) {
  while (!stop) {
    struct object* old = rcu_xchg_pointer(&current, calloc(1, sizeof *old));
    synchronize_rcu();
    old->freed = 1; /* in place of free(), so that the check is defined */
    usleep(20);
  }
  return unused;
}
int main(int argc, char** argv) {
  if (argc != 2) return 2;
  scene = argv[1];
  control = getenv("CONTROL") != NULL && *getenv("CONTROL") == '1';
  current = calloc(1, sizeof *current);
  signal(SIGPROF, handler);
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
