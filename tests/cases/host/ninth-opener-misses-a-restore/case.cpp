// A backup is written over its segment. Eight openers are then preempted, each just after it has made a piece
// of the tripwire again, and a ninth comes. Each must be refused. The control has seven before the
// last.
#include "case.hpp"

#include <fcntl.h>
#include <sys/syscall.h>

using namespace gracetree;

static std::atomic<int> paused{0};
static std::atomic<bool> resumed{false};
static thread_local bool pauses = false;

extern "C" int fallocate(int file, int mode, off_t offset, off_t bytes) {
  const int result = static_cast<int>(syscall(SYS_fallocate, file, mode, offset, bytes));
  if (!pauses || mode != FALLOC_FL_KEEP_SIZE || offset < lseek(file, 0, SEEK_END)) return result;
  ++paused;
  while (!resumed) usleep(1000);
  return result;
}

static std::atomic<int> admitted{0};

static void open_domain() try {
  Domain::open("rules", {.heap_bytes = 4 << 20, .retired_limit = 1 << 20, .max_processors = 4});
  ++admitted;
} catch (const Error& error) {
  if (std::strstr(error.what(), "is a copy") == nullptr) set_up_failed(error.what());
}

int main() {
  open_domain();
  if (std::system("cp /dev/shm/gracetree.rules copy && cp copy /dev/shm/gracetree.rules") != 0)
    set_up_failed("cp");
  std::vector<std::jthread> openers;
  for (int count = 1; count <= (control() ? 7 : 8); ++count) {
    openers.emplace_back([] { pauses = true, open_domain(); });
    while (paused < count) usleep(1000);
  }
  openers.emplace_back(open_domain);
  sleep(1);
  resumed = true;
  openers.clear();
  open_domain();
  const bool bug = admitted != 1;
  std::puts(bug ? "BUG: the restored copy opened" : "right: every opener refused the restored copy");
  finish(bug);
}
