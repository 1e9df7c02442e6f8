#include <gtest/gtest.h>

#include <memory>

#include "harness/runner/histogram.hpp"
#include "harness/runner/schedule.hpp"

namespace gracetree::workload {
namespace {

using namespace std::chrono_literals;

TEST(Histogram, PercentilesAreCloseAndNeverFlatter) {
  const auto histogram = std::make_unique<Histogram>();
  for (std::int64_t microseconds = 1; microseconds <= 10'000; ++microseconds) {
    histogram->record(microseconds * 1000);
  }
  const Percentiles found = histogram->percentiles();
  for (const auto& [value, exact] : {std::pair{found.p50, 5000}, {found.p99, 9900}, {found.p999, 9990}}) {
    EXPECT_GE(value, exact);
    EXPECT_LE(value, exact * 1.016);
  }
  EXPECT_EQ(found.max, 10'000);
  EXPECT_EQ(found.count, 10'000U);
}

TEST(Histogram, MergesAndKeepsExtremes) {
  const auto first = std::make_unique<Histogram>();
  const auto second = std::make_unique<Histogram>();
  first->record(-5);
  second->record_shared(INT64_MAX);
  first->merge(*second);
  EXPECT_EQ(first->count(), 2U);
  EXPECT_EQ(first->percentiles().p50, 0);
  EXPECT_GT(first->percentiles().p99, 4e9);
}

TEST(Schedule, ServesExactlyTheEventsThatItCounts) {
  const Time begin = Clock::now();
  Schedule schedule(begin, begin + 1s, 50'000, 0.5, 10);
  EXPECT_EQ(schedule.next(), begin + 100us);
  EXPECT_EQ(schedule.count_before(begin + 200us), 10U);
  std::uint64_t served = 0;
  for (; schedule.due(begin + 1h); schedule.advance()) ++served;
  EXPECT_EQ(served, 50'000U);
  EXPECT_EQ(schedule.count_before(begin + 1h), served);
}

TEST(Schedule, SkipsWhatWasMissed) {
  const Time begin = Clock::now();
  Schedule schedule(begin, begin + 1s, 1000);
  schedule.skip_to(begin + 10500us);
  EXPECT_EQ(schedule.next(), begin + 11ms);
  EXPECT_EQ(Schedule(begin, begin + 1s, 0).next(), kNever);
}

}  // namespace
}  // namespace gracetree::workload
