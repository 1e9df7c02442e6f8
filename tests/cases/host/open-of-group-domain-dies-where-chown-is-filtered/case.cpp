// A domain is shared through a group. A service of that group, which may not change files' owners (systemd's
// SystemCallFilter=~@privileged or ~@chown), opens it. CONTROL=1 sets no filter.
//   chgrp:   its maker gave the segment to the shared group with chgrp; the owner opens it again
//   missing: the witness is gone, as after a restore; another member of the group opens it
#include "case.hpp"

#include <grp.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/syscall.h>
using namespace gracetree;
constexpr gid_t kGroup = 61000;
int run_as(uid_t user, gid_t primary, bool filtered) {
  const pid_t child = spawn([&] {
    if (setgroups(1, &kGroup) != 0 || setgid(primary) != 0 || setuid(user) != 0) set_up_failed("setuid");
    sock_filter filter[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                            BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fchown, 2, 0),
                            BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fchownat, 1, 0),
                            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
                            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS)};
    const sock_fprog program{5, filter};
    if (filtered && (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
                     prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0))
      set_up_failed("seccomp");
    const Domain domain = Domain::open("rules", {.group_access = true});
    Processor self(domain, "writer");
    if (self.replace(domain.root("r"), self.make<int>(1)) != Status::ok) set_up_failed("replace");
    self.barrier();
  });
  int status = 0;
  waitpid(child, &status, 0);
  return status;
}
int main(int, char** argv) {
  const bool chgrp = std::strcmp(argv[1], "chgrp") == 0;
  if (run_as(61001, chgrp ? 61001 : kGroup, false) != 0) set_up_failed("make");
  if (chgrp && chown("/dev/shm/gracetree.rules", -1, kGroup) != 0) set_up_failed("chgrp");
  if (!chgrp) unlink("/dev/shm/.gracetree.rules.witness");
  const int status = run_as(chgrp ? 61001 : 61002, chgrp ? 61001 : 61002, !control());
  Domain::remove("rules");
  if (WIFEXITED(status))
    return std::printf("%s: the service ended with %d\n", argv[1], WEXITSTATUS(status)), WEXITSTATUS(status);
  std::printf("BUG: %s: the service was ended by %s\n", argv[1], strsignal(WTERMSIG(status)));
  return 1;
}
