// An idle processor is busy for a moment under an Interrupt, outside any handler, and then sleeps. CONTROL=1:
// under a Guard.
#include "case.hpp"

using namespace gracetree;

int main() {
  const Domain domain = Domain::open("spell");
  auto& step = shared<std::atomic<int>>();
  const pid_t reader = spawn([&] {
    Processor self(Domain::open("spell"), "sleeper");
    const auto spell = [&] {
      self.busy();
      self.idle();
    };
    if (control()) {
      const Guard guard(self);
      spell();
    } else {
      const Interrupt interrupt(self);
      spell();
    }
    std::printf("idle: %d, in_section: %d\n", self.mode() == Mode::idle, self.in_section());
    std::fflush(stdout);
    step = 1;
    pause();
  });
  for (const long begin = now_us(); step == 0; usleep(1000)) {
    if (now_us() - begin > 5'000'000) set_up_failed("the reader did not start");
  }
  const Status status = domain.synchronize(3s);
  end_all({reader});
  std::printf("synchronize beside an idle processor with nothing open: %s\n",
              std::string(to_string(status)).c_str());
  finish(status != Status::ok);
}
