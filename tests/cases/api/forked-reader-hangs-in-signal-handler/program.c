/* Follows liburcu's rule for fork(): unregister before it, and register again in the child. The child's first
 * section is in a profiling signal's handler, while the thread allocates. In the control the parent never
 * registers. */
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
#include <urcu.h>

static volatile sig_atomic_t handled;

static void handler(int signal) {
  rcu_read_lock();
  rcu_read_unlock();
  ++handled;
}

static void child(void) {
  const struct itimerval every = {{0, 1000}, {0, 1000}};
  void* blocks[64] = {0};
  rcu_register_thread();
  signal(SIGPROF, handler);
  alarm(4);
  setitimer(ITIMER_PROF, &every, NULL);
  for (unsigned i = 0; handled < 5; ++i) {
    free(blocks[i % 64]);
    blocks[i % 64] = malloc(2000 + i % 977 * 8);
  }
  _exit(0);
}

int main(int count, char** arguments) {
  int hung = 0, crashed = 0, made = 0;
  if (arguments[1][0] != '1') {
    rcu_register_thread();
    rcu_unregister_thread();
  }
  for (; made < 20 && hung + crashed < 4; ++made) {
    int status = 0;
    const pid_t pid = fork();
    if (pid < 0) return 2;
    if (pid == 0) child();
    waitpid(pid, &status, 0);
    if (WIFSIGNALED(status) && WTERMSIG(status) == SIGALRM)
      ++hung;
    else if (status != 0)
      ++crashed;
  }
  printf("of %d children, %d hung and %d crashed in their handler's rcu_read_lock\n", made, hung, crashed);
  return hung + crashed != 0;
}
