// One thread with thousands of processors. No ThreadSanitizer: it stops at 64 held mutexes in a thread.
#include <deque>
#include <future>

#include "host/os/steps.hpp"
#include "host/tree/guards.hpp"

namespace gracetree::test {
namespace {

TEST(Guards, ThousandsThatHaveStoppedAreEvictedByAWaiterOrAWriterAlone) {
  const Domain domain = Domain::anonymous(unattended(2048));
  std::deque<Processor> all;
  for (int i = 0; i < 2000; ++i) all.emplace_back(domain, "sleeper");
  for (Processor& self : all) guard_until_it_stays(self);
  // On another thread, since a waiter's own processors report instead.
  EXPECT_EQ(std::async(std::launch::async, [&] { return domain.synchronize(kPatience); }).get(), Status::ok);
  EXPECT_FALSE(in_tree(domain));

  for (Processor& self : all) guard_until_it_stays(self);
  Processor writer(domain, "writer");
  ASSERT_EQ(writer.retire(writer.keep(writer.make<int>())), Status::ok);
  EXPECT_TRUE(eventually([&] { return writer.collect() == 0; }));
}

TEST(Lingering, ProcessorsThatAreAwakeSampleTheirNeighboursForTheWaiter) {
  const Domain domain = Domain::anonymous(unattended(2048));
  std::deque<Processor> awake;
  std::deque<Processor> asleep;
  for (int i = 0; i < 2048; ++i) (i % 8 == 0 ? awake : asleep).emplace_back(domain, "reader");
  for (Processor& self : awake) self.busy();
  for (Processor& self : asleep) idle_until_it_lingers(self);
  static unsigned samples;
  host::access_hook = [](const void*, host::Access access) {
    samples += access == host::Access::sample ? 1 : 0;
  };
  const Ticket ticket = domain.start_grace_period();
  const auto pass_safe_points = [&] {
    for (Processor& self : awake) {
      samples = 0;
      self.quiescent();
      EXPECT_LE(samples, 16U);
    }
  };
  pass_safe_points();
  for (samples = 0; samples < 48;) ASSERT_FALSE(domain.poll(ticket));
  pass_safe_points();
  host::access_hook = nullptr;
  EXPECT_GE(domain.counters().completed, ticket);
}

// The housekeeper never ticks, so the writer would otherwise do nearly all. It does if the machine is so busy
// that the roll call is overdue, and so it has several tries.
TEST(Guards, AWriterWithoutHousekeepingLeavesMostOfThemToAnotherHandlesHousekeeper) {
  const std::string name = "many-guards-" + std::to_string(getpid());
  const Domain domain = Domain::open(name, unattended(4096));
  const Domain kept = Domain::open(name, {.runs_frees = false});
  Domain::remove(name);
  std::deque<Processor> all;
  for (int i = 0; i < 2000; ++i) all.emplace_back(domain, "sleeper");
  Processor writer(domain, "writer");
  static thread_local unsigned places_read;
  host::access_hook = [](const void*, host::Access access) {
    places_read += access == host::Access::sample ? 1 : 0;
  };
  int over = 0;
  for (int tries = 0; tries < 7; ++tries) {
    for (Processor& self : all) guard_until_it_stays(self);
    places_read = 0;
    EXPECT_EQ(writer.retire(writer.keep(writer.make<int>())), Status::ok);
    EXPECT_TRUE(eventually([&] {
      for (int i = 0; i < 1000; ++i) writer.collect();
      return writer.collect() == 0;
    }));
    over += places_read > 2 * 512 ? 1 : 0;  // a probe's grace period may come first
  }
  host::access_hook = nullptr;
  EXPECT_LE(over, 3);
}

}  // namespace
}  // namespace gracetree::test
