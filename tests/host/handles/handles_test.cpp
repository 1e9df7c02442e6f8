// One process that has opened a domain twice, and so has two addresses for each slot.
#include <sys/wait.h>

#include <csignal>

#include "host/os/steps.hpp"
#include "host/support.hpp"

namespace gracetree::test {
namespace {

Slot& slot_in(const Domain& domain) {
  return *reinterpret_cast<Slot*>(domain.region("slot", sizeof(Slot)).data());
}

TEST(TwoHandles, AKilledWritersErasureIsFreedAfterItsSlotIsFilledThroughAnotherHandle) {
  const ScratchName name;
  Options unattended = small_domain();
  unattended.housekeeping = false;
  const pid_t child = fork();
  if (child == 0) {
    const Domain own = Domain::open(name.get(), unattended);
    Processor doomed(own, "doomed");
    if (doomed.replace(slot_in(own), doomed.make<int>()) != Status::ok) _exit(1);
    host::step_hook = [](const char* step) {
      if (std::string_view(step) == "replace.swapped") raise(SIGKILL);
    };
    (void)doomed.erase(slot_in(own), slot_in(own).load());
    _exit(1);
  }
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  ASSERT_TRUE(WIFSIGNALED(status));

  const Domain first = Domain::open(name.get(), unattended), second = Domain::open(name.get(), unattended);
  Processor survivor(second, "survivor");
  ASSERT_EQ(survivor.replace(slot_in(first), survivor.make<int>()), Status::ok);
  const Domain attended = Domain::open(name.get(), small_domain());
  EXPECT_TRUE(eventually([&] { return attended.census().live_blocks == 1; }));
}

}  // namespace
}  // namespace gracetree::test
