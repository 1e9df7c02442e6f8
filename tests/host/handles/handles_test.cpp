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

void kill_at(std::string_view step) {
  static std::string_view fatal;
  fatal = step;
  host::step_hook = [](const char* reached) {
    if (reached == fatal) raise(SIGKILL);
  };
}

bool was_killed(pid_t child) {
  int status = 0;
  return waitpid(child, &status, 0) == child && WIFSIGNALED(status);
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
    kill_at("replace.swapped");
    (void)doomed.erase(slot_in(own), slot_in(own).load());
    _exit(1);
  }
  ASSERT_TRUE(was_killed(child));

  const Domain first = Domain::open(name.get(), unattended), second = Domain::open(name.get(), unattended);
  Processor survivor(second, "survivor");
  ASSERT_EQ(survivor.replace(slot_in(first), survivor.make<int>()), Status::ok);
  const Domain attended = Domain::open(name.get(), small_domain());
  EXPECT_TRUE(eventually([&] { return attended.census().live_blocks == 1; }));
}

TEST(TwoHandles, AWriterThatIsKilledWhileUsingAnotherHandlesSlotLeaksNothing) {
  for (const std::string_view fatal : {"replace.prepared", "replace.swapped"}) {
    SCOPED_TRACE(fatal);
    const ScratchName name;
    const pid_t child = fork();
    if (child == 0) {
      Options unattended = small_domain();
      unattended.housekeeping = false;
      const Domain other = Domain::open(name.get(), unattended);
      Processor doomed(Domain::open(name.get(), unattended), "doomed");
      if (doomed.replace(slot_in(other), doomed.make<int>()) != Status::ok) _exit(1);
      kill_at(fatal);
      (void)doomed.replace(slot_in(other), doomed.make<int>());
      _exit(1);
    }
    ASSERT_TRUE(was_killed(child));
    const Domain attended = Domain::open(name.get(), small_domain());
    EXPECT_TRUE(eventually([&] {
      const Census census = attended.census();
      return census.draft_blocks == 0 && census.live_blocks == 1;
    }));
  }
}

}  // namespace
}  // namespace gracetree::test
