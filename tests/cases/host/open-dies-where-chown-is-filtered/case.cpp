// A service that may not change files' owners, as under systemd's SystemCallFilter=~@privileged or ~@chown,
// opens a domain.
#include "case.hpp"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/syscall.h>
using namespace gracetree;
int main() {
  const pid_t child = spawn([] {
    sock_filter filter[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                            BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fchown, 2, 0),
                            BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fchownat, 1, 0),
                            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
                            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS)};  // systemd's default action
    const sock_fprog program{5, filter};
    if (!control() && (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
                       prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0))
      set_up_failed("seccomp");
    const Domain domain = Domain::open("rules");
    Processor self(domain, "writer");
    for (int i = 0; i < 2; ++i)
      if (self.replace(domain.root("r"), self.make<int>(i)) != Status::ok) set_up_failed("replace");
    self.barrier();
  });
  int status = 0;
  waitpid(child, &status, 0);
  if (WIFEXITED(status))
    return std::printf("the service ended with %d\n", WEXITSTATUS(status)), WEXITSTATUS(status);
  std::printf("BUG: the service was ended by %s\n", strsignal(WTERMSIG(status)));
  return 1;
}
