// A program has closed its descriptors, and the library asks whether a reader lives. If it uses a descriptor
// of the program's table for that, then just before it closes that one the program closes them all once more
// and opens files. Those must stay open. The control opens them without closing any.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstdarg>

#include "stepping.hpp"

using namespace gracetree;

static std::atomic<bool> armed{false}, closing{false}, replaced{false};
static std::atomic<int> questions{0};
static thread_local int asked_through = -1;

extern "C" int fcntl(int descriptor, int command, ...) {
  va_list rest;
  va_start(rest, command);
  void* const argument = va_arg(rest, void*);
  va_end(rest);
  const int result = static_cast<int>(syscall(SYS_fcntl, descriptor, command, argument));
  if (armed && command == F_OFD_GETLK && result == 0) {
    asked_through = descriptor;
    ++questions;
  }
  return result;
}

// Holds the library's thread as a preemption would.
extern "C" int close(int descriptor) {
  if (descriptor == asked_through) {
    closing = true;
    while (!replaced) usleep(1000);
  }
  return static_cast<int>(syscall(SYS_close, descriptor));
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
  if (!within(10s, [] { return closing || questions > 2; })) set_up_failed("nobody asked about the reader");
  if (!control()) closefrom(3);
  std::vector<int> files(8);
  for (int& file : files) file = open("/dev/null", O_RDONLY);
  const int before = questions;
  replaced = true;
  if (!within(10s, [&] { return questions > before + 2; })) set_up_failed("nobody asked again");
  const bool bug = std::ranges::any_of(files, [](int file) {
    struct stat status {};
    return fstat(file, &status) != 0 || !S_ISCHR(status.st_mode);
  });
  end_all({child});
  std::puts(bug ? "BUG: the library closed the program's file" : "right: the program's files are open");
  finish(bug);
}
