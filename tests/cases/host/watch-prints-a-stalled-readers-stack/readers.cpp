// Two readers stall, one asleep and one running, beside an idle one. The program ends when its input does.
#include <sys/epoll.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <gracetree/processor.hpp>
#include <thread>

std::atomic<bool> done = false;

[[gnu::noinline]] void sleep_in_section(gracetree::Processor& self) {
  const gracetree::Guard section(self);
  while (!done) usleep(50'000);
}

[[gnu::noinline]] void spin_in_section(gracetree::Processor& self) {
  const gracetree::Guard section(self);
  while (!done) continue;
}

int main(int, char** argv) {
  const auto domain = gracetree::Domain::open(argv[1], {.heap_bytes = 16 << 20, .log_reports = false});
  const auto reader = [&](const char* name, auto work) {
    return std::jthread([&domain, name, work] {
      gracetree::Processor self(domain, name);
      work(self);
    });
  };
  const auto sleeper = reader("sleeper", sleep_in_section);
  const auto spinner = reader("spinner", spin_in_section);

  // A signal or a tracer's pause would fail this wait with EINTR.
  const gracetree::Processor self(domain, "idle");
  const int poller = epoll_create1(0);
  epoll_event event{.events = EPOLLIN, .data = {}};
  epoll_ctl(poller, EPOLL_CTL_ADD, STDIN_FILENO, &event);
  const bool was_left_alone = epoll_wait(poller, &event, 1, -1) == 1;
  done = true;
  std::puts(was_left_alone ? "left alone" : "woken");
}
