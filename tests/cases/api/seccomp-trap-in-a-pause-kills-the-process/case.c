/* Sixteen busy qsbr readers are in a sandbox that traps sched_setaffinity and handles the trap. */
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <urcu-qsbr.h>

static void deny(int signal) { (void)signal; }

static void* read_for_good(void* unused) {
  struct sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                                BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_sched_setaffinity, 0, 1),
                                BPF_STMT(BPF_RET, SECCOMP_RET_TRAP), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  rcu_register_thread();
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, steps}) != 0)
    _exit(2);
  for (;;) rcu_quiescent_state();
  return unused;
}

int main(void) {
  pthread_t thread;
  signal(SIGSYS, deny);
  for (int i = 0; i < 16; ++i) pthread_create(&thread, NULL, read_for_good, NULL);
  sleep(1);
  _exit(0);
}
