// Signal handlers nest 65 deep on an idle processor. Every enter_interrupt() has its exit_interrupt().
#include "case.hpp"

gracetree::Processor* self;
int depth = 0, deepest = 0;

void handler(int number) {
  const gracetree::InterruptToken token = self->enter_interrupt();
  if (++depth < deepest) raise(number);
  --depth;
  self->exit_interrupt(token);
}

int main() {
  deepest = control() ? 64 : 65;
  std::atomic<int> reports{0};
  const auto domain =
      gracetree::Domain::anonymous({.on_report = [&](const gracetree::Report&) { ++reports; }});
  gracetree::Processor processor(domain, "worker");
  self = &processor;
  struct sigaction action {};
  action.sa_handler = handler;
  action.sa_flags = SA_NODEFER;
  sigaction(SIGUSR1, &action, nullptr);
  raise(SIGUSR1);

  gracetree::Status status{};
  std::thread([&] { status = domain.synchronize(3s); }).join();
  const bool bug = status != gracetree::Status::ok || reports != 0;
  std::printf("%s: after %d balanced interrupts, synchronize(3 s) %s, with %d reports\n", bug ? "BUG" : "ok",
              deepest, status == gracetree::Status::ok ? "succeeded" : "timed out", reports.load());
  finish(bug);
}
