#include "case.hpp"
using namespace gracetree;
struct Service {
  Domain domain;
  Kind kind = domain.register_kind("k", {.run = [](const Free&) {}});
  std::function<void()> stop;
  ~Service() {
    if (stop) stop();
  }
};
static void write(const Domain& domain, Kind kind, int count) {
  Processor self(domain, "writer");
  Slot& slot = domain.root("slot");
  for (int i = 0; i < count; ++i)
    while (self.replace(slot, self.make<int>(i), {.disposal = {kind}}) == Status::over_limit) continue;
}
int main(int, char** words) {
  const std::string way = words[1];
  int ends[2];
  if (pipe(ends)) return 2;
  const pid_t child = way == "child" ? fork() : 1;
  if (child == 0) {  // a worker, which flushes with barrier() when told to end
    close(ends[1]);
    Kind kind;
    char end;
    if (read(ends[0], &kind, sizeof kind) <= 0 || read(ends[0], &end, 1) != 0) _exit(2);
    const Domain domain = Domain::open(way);
    write(domain, kind, 100);
    _exit(domain.barrier() != Status::ok);
  }
  static Service service{Domain::open(way, {.retired_limit = 1 << 20})};
  if (way == "child") {
    if (::write(ends[1], &service.kind, sizeof(Kind)) < 0) return 2;
    service.stop = [child, end = ends[1]] { close(end), waitpid(child, nullptr, 0); };
  } else {
    auto* thread = new std::jthread([](const std::stop_token& stop) {
      while (!stop.stop_requested()) write(service.domain, service.kind, 50'000);
    });
    usleep(20'000);
    service.stop = [thread] {
      delete thread;
      std::ignore = service.domain.barrier();
    };
  }
  if (control()) std::exchange(service.stop, {})();
}
