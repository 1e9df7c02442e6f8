#include "case.hpp"
using namespace gracetree;
struct Service {
  Domain domain;
  bool with_barrier;
  Kind kind = domain.register_kind("k", {.run = [](const Free&) {}});
  std::function<void()> begin_stop;
  std::function<bool()> has_stopped;
  ~Service() {
    begin_stop();
    while (!has_stopped()) {
      if (with_barrier) std::ignore = domain.barrier();
      usleep(1000);
    }
  }
};
// Takes over three times the cap.
static void write(const Domain& domain, Kind kind) {
  Processor self(domain, "writer");
  Slot& slot = domain.root("slot");
  for (int i = 0; i < 50'000; ++i)
    while (self.replace(slot, self.make<int>(i), {.disposal = {kind}}) == Status::over_limit) continue;
}
int main(int count, char** words) {
  const std::string way = words[1], name = std::to_string(getpid());
  Options options{.retired_limit = 1 << 20};
  if (way == "observed-writer") options.on_free = [](const Free&) {};
  struct Steps {
    std::atomic<bool> stopping, stopped;
  };
  Steps& steps = shared<Steps>();
  const auto work = [&steps, name, options](const Domain* opened) {
    while (!steps.stopping) usleep(1000);
    const Domain domain = opened != nullptr ? *opened : Domain::open(name, options);
    if (options.on_free) {  // Only the housekeeper can run the free of a processor that has left.
      {
        Processor self(domain, "writer");
        const Guard section(self);
        std::ignore = self.retire(self.keep(self.make<int>(1)));
      }
      while (domain.census().live_blocks != 0) usleep(1000);
    } else {
      write(domain, domain.kind("k"));
    }
    if (opened == nullptr) std::ignore = domain.barrier();
    steps.stopped = true;
  };
  if (way == "child") spawn([&] { work(nullptr); });
  static Service service{Domain::open(name, options), count > 2};
  if (way != "child") std::thread(work, &service.domain).detach();
  service.begin_stop = [&steps] { steps.stopping = true; };
  service.has_stopped = [&steps] { return steps.stopped.load(); };
}
