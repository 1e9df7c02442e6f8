// A second thread calls exec in a section. Once its whole process has been killed, grace periods must end.
#include <sys/mount.h>

#include "stepping.hpp"
using namespace gracetree;

bool held(const char* directory, bool other_namespace) {
  Options options;
  options.directory = directory;
  options.max_processors = 8;
  const std::string name = other_namespace ? "apart" : "together";
  auto& entered = shared<std::atomic<bool>>();
  const auto program = [&] {
    options.housekeeping = false;
    const Domain own = Domain::open(name, options);
    std::thread([&] {
      Processor self(own, "execs");
      self.busy();
      entered = true;
      execlp("sleep", "sleep", "60", nullptr);
    }).join();
  };
  const Domain domain = Domain::open(name, options);
  const pid_t child = spawn([&] {
    if (other_namespace && unshare(CLONE_NEWPID | CLONE_NEWNS) != 0) set_up_failed("unshare");
    const pid_t inner = spawn([&] {
      if (other_namespace && mount("proc", "/proc", "proc", 0, nullptr) != 0) set_up_failed("mount proc");
      program();
    });
    within(5s, [&] { return entered.load(); });
    usleep(1'500'000);
    end_all({inner});
  });
  waitpid(child, nullptr, 0);
  if (!entered) set_up_failed("the program did not start");
  const Status status = domain.synchronize(10s);
  std::printf("%s, %s pid namespace: %s\n", directory, other_namespace ? "another" : "the same",
              std::string(to_string(status)).c_str());
  return status != Status::ok;
}

int main() {
  std::filesystem::create_directory("plain");
  if (mount("plain", "plain", "tmpfs", 0, "size=256M,mode=700") != 0) set_up_failed("mount");
  for (const char* folder : {"plain/lower", "plain/upper", "plain/work", "overlay"})
    std::filesystem::create_directory(folder);
  if (mount("overlay", "overlay", "overlay", 0,
            "lowerdir=plain/lower,upperdir=plain/upper,workdir=plain/work") != 0)
    set_up_failed("cannot mount an overlay");
  bool bug = false;
  try {
    bug = control() ? held("overlay", false) | held("plain", true) : held("overlay", true);
  } catch (const Error& error) {
    std::printf("right: refused: %s\n", error.what());
    finish(false);
  }
  std::puts(bug ? "BUG: 10 s after its process was killed, the thread still holds every grace period"
                : "right: grace periods go on");
  finish(bug);
}
