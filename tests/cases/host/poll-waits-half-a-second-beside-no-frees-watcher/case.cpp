// 1,000 threads take a burst of guards and sleep. A writer without housekeeping then polls a grace period,
// and collects a free.
#include "case.hpp"

#include <barrier>
using namespace gracetree;
int main(int count, char**) {
  constexpr int kThreads = 1000;
  const Domain domain = Domain::open("p", {.housekeeping = false});
  if (count > 1) return 0;
  Processor self(domain, "writer");
  std::barrier gate(kThreads + 1);
  for (int i = 0; i < kThreads; ++i)
    std::thread([&] {
      for (Processor reader(domain, "reader");; gate.arrive_and_wait()) {
        gate.arrive_and_wait();
        for (int k = 0; k < 50; ++k) Guard{reader};
      }
    }).detach();
  std::vector<long> times[2];
  (void)self.replace(domain.root("r"), self.make<int>(0));
  for (int round = 0; round < 10; ++round) {
    gate.arrive_and_wait();
    gate.arrive_and_wait();
    usleep(3000);
    const long begin = now_us();
    if (round % 2 == 0) {
      for (const Ticket ticket = domain.start_grace_period(); !domain.poll(ticket);) {
      }
    } else {
      if (self.replace(domain.root("r"), self.make<int>(round)) != Status::ok) set_up_failed("replace");
      while (self.collect() != 0) {
      }
    }
    times[round % 2].push_back(now_us() - begin);
  }
  for (auto& each : times) std::ranges::sort(each);
  const bool bug = std::max(times[0][2], times[1][2]) > 100'000;
  std::printf("%swith no reader in a section, poll() took %ld us and collect() %ld us (medians)\n",
              bug ? "BUG: " : "", times[0][2], times[1][2]);
  finish(bug);
}
