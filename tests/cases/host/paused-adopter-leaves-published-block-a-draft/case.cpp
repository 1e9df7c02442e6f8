// A writer publishes a parent and, through also_publish, its child, and is killed just after the swap. Its
// adopter is paused as soon as grace periods pass the dead writer. Another writer unlinks both, waits, and
// frees them.
#include "stepping.hpp"
using namespace gracetree;

struct Parent {
  Ref child;
};

int main() {
  Options options;
  options.max_processors = 2;
  options.housekeeping = options.log_reports = false;
  const Domain domain = Domain::open("adopt", options);
  Slot& slot = domain.root("parent");
  Processor self(domain, "second writer");

  const pid_t writer = spawn([&] {
    const Domain own = Domain::open("adopt", options);
    Processor first(own, "first writer");
    Slot& root = own.root("parent");
    Draft child = first.allocate(64);
    Draft parent = first.make<Parent>(child.ref());
    wait_for_tracer();
    (void)first.replace(root, {}, parent, {.also_publish = {&child, 1}});
  });
  if (!stopped(writer) || !step_until(writer, [&] { return bool(slot.load()); })) set_up_failed("no swap");
  end_all({writer});

  const Ticket ticket = domain.start_grace_period();
  // A program that finds the domain full adopts the dead, with the code that a housekeeper uses.
  const pid_t adopter = spawn([&] {
    const Domain own = Domain::open("adopt", options);
    wait_for_tracer();
    Processor third(own, "adopter");
  });
  if (!stopped(adopter) || !step_until(adopter, [&] { return domain.poll(ticket); }))
    set_up_failed("the dead writer's section did not end");
  const auto let_go = [&] {
    resume(adopter);
    waitpid(adopter, nullptr, 0);
  };
  if (control()) let_go();

  const Ref parent = slot.load();
  const Ref child = domain.get<Parent>(parent)->child;
  if (self.erase(slot, parent, {.keep_old = true}) != Status::ok) set_up_failed("erase");
  // A sampler may have to help, and the adopter may be paused before the top of the tree.
  if (self.synchronize(2s) != Status::ok) set_up_failed("synchronize");
  const Status first = domain.free_now(parent);
  const Status second = domain.free_now(child);
  if (!control()) let_go();
  const Census census = domain.census();
  const bool bug = first != Status::ok || second != Status::ok || census.bytes != 0;
  std::printf(
      "%s: after a grace period free_now gave '%s' for the parent and '%s' for its child; %lu blocks are "
      "left\n",
      bug ? "BUG" : "right", std::string(to_string(first)).c_str(), std::string(to_string(second)).c_str(),
      census.live_blocks + census.draft_blocks);
  finish(bug);
}
