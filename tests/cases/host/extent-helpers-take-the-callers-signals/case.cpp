// Only one thread of the program leaves SIGALRM unblocked, so its handler may use that thread's processor.
#include <sys/time.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <gracetree/gracetree.hpp>
#include <thread>

using namespace gracetree;
static std::atomic<int> worker_id, on_worker, elsewhere;

static void mask(int how) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGALRM);
  pthread_sigmask(how, &set, nullptr);
}

int main() {
  const char* control = getenv("CONTROL");
  const std::size_t bytes = std::size_t{control != nullptr && strcmp(control, "1") == 0 ? 64U : 512U} << 20;
  mask(SIG_BLOCK);
  signal(SIGALRM, [](int) { ++(gettid() == worker_id ? on_worker : elsewhere); });
  const Domain domain = Domain::open("signals");
  std::jthread([&] {
    Processor self(domain, "worker");
    worker_id = gettid();
    mask(SIG_UNBLOCK);
    const itimerval every{{0, 200}, {0, 200}};
    setitimer(ITIMER_REAL, &every, nullptr);
    for (int i = 0; i < 20 && elsewhere == 0; ++i)
      if (!self.allocate_extent(bytes)) exit(2);
    mask(SIG_BLOCK);
  }).join();
  printf("the handler ran %d times on the worker and %d times on threads of the library\n", on_worker.load(),
         elsewhere.load());
  return elsewhere != 0;
}
