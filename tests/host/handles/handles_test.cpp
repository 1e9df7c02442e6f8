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

TEST(TwoHandles, ShareTheCapOnClosuresAndABarrier) {
  const ScratchName name;
  Options options = small_domain();
  options.retired_limit = 1000;
  const Domain first = Domain::open(name.get(), options), second = Domain::open(name.get(), options);
  std::atomic<int> ran{0};
  const auto closure = [&] { ++ran; };
  {
    const HeldSection held(first);
    ASSERT_EQ(first.defer(closure, 600), Status::ok);
    EXPECT_EQ(second.defer(closure, 600), Status::over_limit);
    EXPECT_EQ(second.barrier(20ms), Status::timed_out);
    EXPECT_EQ(second.defer(closure, 400), Status::ok);
  }
  ASSERT_EQ(second.barrier(kPatience), Status::ok);
  EXPECT_EQ(ran, 2);
  // Each of these handles has the last one's place in the process's list.
  for (int i = 0; i < 3; ++i) {
    ASSERT_EQ(Domain::open(name.get(), options).defer(closure, 1000), Status::ok);
    ASSERT_EQ(first.barrier(kPatience), Status::ok);
    EXPECT_EQ(ran, 3 + i);
  }
}

TEST(OneHandle, APausedPollerHoldsUpNoOtherThread) {
  Options options = small_domain();
  options.housekeeping = false;
  const Domain domain = Domain::anonymous(options);
  Processor writer(domain, "stays in the tree");
  ASSERT_EQ(writer.replace(slot_in(domain), writer.make<int>()), Status::ok);
  const Ticket ticket = domain.start_grace_period();
  static std::atomic<bool> paused;
  static std::atomic<bool> over;
  paused = over = false;
  host::step_hook = [](const char* step) {
    if (std::string_view(step) == "descent.evicting" && !paused.exchange(true)) over.wait(false);
  };
  std::thread first([&] { EXPECT_TRUE(eventually([&] { return domain.poll(ticket); })); });
  EXPECT_TRUE(eventually([&] { return paused.load(); }));
  EXPECT_TRUE(eventually([&] { return domain.poll(ticket); }));
  over = true;
  over.notify_all();
  first.join();
  host::step_hook = nullptr;
}

}  // namespace
}  // namespace gracetree::test
