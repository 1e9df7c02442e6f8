// What a waiter does about a late reader.
#include "host/segment/tracker.hpp"
#include "host/support.hpp"

namespace gracetree::test {
namespace {

TEST(Grace, RousesTheHousekeepersOnlyForALateReaderThatIsDead) {
  host::Tracker tracker({}, small_domain());
  host::JobLease& reaping = tracker.header.reaping;
  host::Instant time = host::now();
  host::JobLease::Token lease = 0;
  ASSERT_TRUE(reaping.renew(lease, time + 1h));
  const auto scans_end_the_pause = [&] {
    const std::uint32_t before = reaping.pause();
    host::Waiter waiter;
    tracker.tree.start(tracker.grace.ticket());
    for (int scan = 0; scan < 2; ++scan) tracker.grace.advance(waiter, time += 1ms);
    return reaping.pause() != before;
  };

  std::thread([&] {
    const std::optional<host::Place> place =
        tracker.roster.join(host::Role::processor, host::to_name("late", "a name"));
    ASSERT_TRUE(place);
    tracker.tree.record_of(place->id).section = host::SectionState::kIn;
    tracker.tree.activate(place->id, 0);
    tracker.tree.link(place->id);
    EXPECT_FALSE(scans_end_the_pause());
    EXPECT_FALSE(reaping.take(lease, time));
  }).join();
  EXPECT_TRUE(scans_end_the_pause());
  EXPECT_TRUE(reaping.take(lease, time)) << "a holder that did not wake keeps the job";
}

}  // namespace
}  // namespace gracetree::test
