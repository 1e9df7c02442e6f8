// A program's first thread is making a processor when its second calls exec. The domain's only place must
// come free while the new program runs. In the control the process is killed at the same point instead, and
// reaped.
#include <dlfcn.h>
#include <fcntl.h>

#include "stepping.hpp"
using namespace gracetree;

static thread_local bool pause_at_lock = false;
static std::atomic<bool> paused{false};

// Stands in for a preemption just before the lock.
extern "C" int pthread_mutex_trylock(pthread_mutex_t* mutex) noexcept {
  for (; pause_at_lock; pause()) paused = true;
  static const auto real =
      reinterpret_cast<int (*)(pthread_mutex_t*)>(dlsym(RTLD_NEXT, "pthread_mutex_trylock"));
  return real(mutex);
}

int main() {
  Options options;
  options.max_processors = 1;
  const Domain domain = Domain::open("places", options);
  const auto joins = [&] {
    try {
      Processor self(domain, "next");
      return true;
    } catch (const Error&) {
      return false;
    }
  };
  if (!joins()) set_up_failed("no place at first");
  options.housekeeping = false;
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) set_up_failed("pipe");
  const pid_t program = spawn([&] {
    const Domain own = Domain::open("places", options);
    std::thread([] {
      while (!paused) usleep(1000);
      control() ? kill(getpid(), SIGKILL) : execlp("sleep", "sleep", "60", nullptr);
    }).detach();
    pause_at_lock = true;
    Processor self(own, "first thread");
    for (paused = true;;) pause();
  });
  close(ends[1]);
  if (char none; read(ends[0], &none, 1) != 0) set_up_failed("read");
  if (control()) waitpid(program, nullptr, 0);
  const bool right = within(10s, joins);
  const std::size_t listed = domain.snapshot().processors.size();
  if (!control()) end_all({program});
  if (right) {
    std::puts("right: the place came free");
  } else {
    std::printf(
        "BUG: 10 s after the exec the domain was full, with %zu processors of 1 listed; the place %s\n",
        listed, within(2s, joins) ? "came free when the new program ended" : "never came free");
  }
  finish(!right);
}
