// One processor leaves a free behind a closed gate, and goes offline. Another tries a gated replace, which
// gives `conflict`, and so has changed nothing. Its ungated frees must run. The control's failed replace has
// no gate.
#include "stepping.hpp"
using namespace gracetree;

int main() {
  const std::vector<int> cores = own_cores();
  if (cores.size() < 2) set_up_failed("two cores are needed");
  int conflicts = 0;
  for (int trial = 0; trial < 3000 && conflicts < 100; ++trial) {
    Options options;
    options.max_processors = 8;
    options.heap_bytes = 64 << 20;
    options.housekeeping_cores.assign(cores.begin(), cores.end());
    std::atomic<bool> freed{false};
    options.on_free = [&](const Free& free) { freed = freed || free.note[0] == 1; };
    const Domain domain = Domain::anonymous(options);
    Slot& slot = domain.root("contended");
    Processor leaver(domain, "leaver");
    if (leaver.retire(leaver.keep(leaver.allocate(64)), {.gate = 7}) != Status::ok) set_up_failed("retire");
    leaver.offline();

    std::atomic<bool> stop{false};
    std::thread rival([&] {
      run_on({cores[1]});
      Processor self(domain, "rival");
      for (; !stop; spin_us(2)) (void)self.replace(slot, self.allocate(16), {.keep_old = true});
    });
    run_on({cores[0]});
    Processor self(domain, "loser");
    Draft draft = self.allocate(16);
    while (!slot.load()) sched_yield();
    const Status status = self.replace(slot, slot.load(), draft, {.disposal = {.gate = control() ? 0u : 7u}});
    stop = true;
    rival.join();
    if (status != Status::conflict) continue;
    ++conflicts;
    if (self.retire(self.keep(self.allocate(64)), {.note = {1, 0}}) != Status::ok) set_up_failed("retire");
    if (within(3s, [&] { return freed.load(); })) continue;
    domain.open_gate(7);
    std::printf(
        "BUG: after conflict %d, an ungated free of a processor with no gated one had not run in 3 s; %s\n",
        conflicts,
        within(1s, [&] { return freed.load(); }) ? "it ran once another's gate opened" : "it never ran");
    finish(true);
  }
  if (conflicts == 0) set_up_failed("no conflict");
  std::printf("right: the ungated free ran after each of %d conflicts\n", conflicts);
  finish(false);
}
