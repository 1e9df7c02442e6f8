// A second thread calls exec in a section, in another pid namespace than the only housekeeper, whose program
// has closed its descriptors. Grace periods must end. In the control it closes none.
// With an argument, that program then changes its root, so that the path leads nowhere.
#include "stepping.hpp"
using namespace gracetree;

int main(int count, char** /*arguments*/) {
  Options options{.max_processors = 8};
  auto& entered = shared<std::atomic<bool>>();
  auto& may_exec = shared<std::atomic<bool>>();
  const Domain domain = Domain::open("rules", options);
  if (!control()) closefrom(3);
  const pid_t child = spawn([&] {
    if (unshare(CLONE_NEWPID) != 0) set_up_failed("unshare");
    spawn([&] {
      options.housekeeping = false;
      const Domain own = Domain::open("rules", options);
      std::thread([&] {
        Processor self(own, "execs");
        self.busy();
        entered = true;
        while (count > 1 && !may_exec) usleep(1000);
        execlp("sleep", "sleep", "60", nullptr);
      }).join();
    });
    pause();
  });
  if (!within(10s, [&] { return entered.load(); })) set_up_failed("the program did not start");
  if (count > 1 && chroot(".") != 0) set_up_failed("chroot");
  may_exec = true;
  const bool bug = domain.synchronize(10s) != Status::ok;
  end_all({child});
  std::puts(bug ? "BUG: 10 s after the exec, the thread still holds every grace period"
                : "right: grace periods go on");
  finish(bug);
}
