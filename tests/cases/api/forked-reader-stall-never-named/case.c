// A qsbr daemon registers, forks, and its first thread then waits without going offline. CONTROL=1 registers
// after the fork.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
#include <urcu-qsbr.h>

static void* writer(void* unused) {
  synchronize_rcu();
  puts("the reader was skipped");
  fflush(stdout);
  _exit(1);
}

int main(void) {
  const int control = getenv("CONTROL") != NULL && *getenv("CONTROL") == '1';
  pthread_setname_np(pthread_self(), "stuck-main");
  if (!control) rcu_register_thread();
  const pid_t child = fork();
  if (child != 0) {
    if (!control) rcu_unregister_thread();
    int status = 0;
    return waitpid(child, &status, 0) < 0 ? 2 : WEXITSTATUS(status);
  }
  if (control) rcu_register_thread();
  pthread_t thread;
  if (pthread_create(&thread, NULL, writer, NULL) != 0) _exit(2);
  sleep(5);
  _exit(0);
}
