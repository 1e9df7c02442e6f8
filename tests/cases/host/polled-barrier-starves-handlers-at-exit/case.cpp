// A static destructor polls barrier() for its handlers.
#include "case.hpp"

using namespace gracetree;

struct Service {
  Domain domain = Domain::anonymous();
  Processor self{domain, "writer"};

  ~Service() {
    self.unlock();
    int polls = 0;
    while (domain.barrier(0s) != Status::ok && ++polls < 200) usleep(20'000);
    std::printf("%d polls timed out\n", polls);
    finish(polls == 200);
  }
};

int main() {
  static Service service;
  const Kind kind = service.domain.register_kind("idle", {.run = [](const Free&) {}});
  service.self.lock();
  for (int i = 0; i < 100; ++i) {
    if (service.self.replace(service.domain.root("slot"), service.self.make<int>(i), {.disposal = {kind}}) !=
        Status::ok)
      set_up_failed("replace");
  }
}
