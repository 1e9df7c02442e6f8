#include "classifier/index/number_index.hpp"
#include "stepping.hpp"

using namespace gracetree::classifier;

template <class Body>
pid_t start_paused(Body body) {
  const pid_t child = spawn([&] {
    wait_for_tracer();
    body();
    raise(SIGSTOP);
  });
  if (!stopped(child)) set_up_failed("the child did not stop");
  return child;
}

void run_out(pid_t child) {
  if (ptrace(PTRACE_CONT, child, 0, 0) != 0 || !stopped(child)) set_up_failed("the child did not finish");
  end_all({child});
}

int main() {
  NumberBucket& bucket = shared<NumberBucket>();
  const NumberIndex index(&bucket, 1, 0, shared<NumberCosts>(), shared<std::atomic<std::uint32_t>>());
  const RuleKey namesake{1, {.source_length = 8}}, removed{1}, late{2}, third{3};
  const SlotPosition other_slot{1}, slot{2}, thirds_slot{3};
  int steps = 0;
  for (bool finished = false; !finished; ++steps) {
    new (&bucket) NumberBucket{};
    index.add(namesake, other_slot);
    index.add(removed, slot);
    const pid_t remover = start_paused([&] { index.remove(removed, slot); });
    for (int made = 0; made < steps; ++made) {
      if (!step(remover)) set_up_failed("the remover never removed its entry");
    }
    finished = bucket.entries[1] == 0;
    index.remove(namesake, other_slot);
    const pid_t adder = start_paused([&] { index.add(late, slot); });
    if (!step_until(adder, [&] { return bucket.entries[0] != 0; }) || bucket.tags[0] != 0)
      set_up_failed("the adder was not paused before its tag");
    if (control()) run_out(adder);
    run_out(remover);
    index.add(third, thirds_slot);
    if (!control()) run_out(adder);
    if (!index.any_for_key(third, [&](SlotPosition found) { return found == thirds_slot; })) {
      std::printf("BUG: with the remover paused after %d instructions, rule 3 is not found\n", steps);
      finish(true);
    }
  }
  std::printf("right: rule 3 is found, at each of the remover's %d instructions\n", steps);
}
