// A program has closed its descriptors, so the library opens the segment again to ask whether a reader lives.
// Just then the program closes them once more and opens a file. That file must stay open. The control opens
// it without closing any.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstdarg>

#include "stepping.hpp"

using namespace gracetree;

static std::atomic<bool> armed{false}, reopened{false}, replaced{false};
static std::atomic<int> later_opens{0};

// Holds the library's thread as a preemption would.
extern "C" int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, int) : 0;
  va_end(rest);
  const int descriptor = static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
  if (!armed || (flags & O_NOCTTY) == 0 || std::strstr(path, "rules") == nullptr) return descriptor;
  if (reopened.exchange(true)) ++later_opens;
  while (!replaced) usleep(1000);
  return descriptor;
}

int main() {
  const Options options{.max_processors = 8};
  auto& entered = shared<std::atomic<bool>>();
  const pid_t child = spawn([&] {
    const Domain own = Domain::open("rules", {.max_processors = 8, .housekeeping = false});
    Processor self(own, "reader");
    self.busy();
    entered = true;
    pause();
  });
  if (!within(10s, [&] { return entered.load(); })) set_up_failed("the reader did not start");
  const Domain domain = Domain::open("rules", options);
  closefrom(3);
  armed = true;
  std::thread([&] { std::ignore = domain.synchronize(); }).detach();
  if (!within(10s, [] { return reopened.load(); })) set_up_failed("nobody asked about the reader");
  if (!control()) closefrom(3);
  std::vector<int> files(8);
  for (int& file : files) file = open("/dev/null", O_RDONLY);
  const int before = later_opens;
  replaced = true;
  if (!within(10s, [&] { return later_opens > before + 2; })) set_up_failed("nobody asked again");
  const bool bug = std::ranges::any_of(files, [](int file) {
    struct stat status {};
    return fstat(file, &status) != 0 || !S_ISCHR(status.st_mode);
  });
  end_all({child});
  std::puts(bug ? "BUG: the library closed the program's file" : "right: the program's files are open");
  finish(bug);
}
