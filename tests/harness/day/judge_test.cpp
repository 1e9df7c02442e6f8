// The judge of the day with faults, on made-up records of one change that host 0 wrote and three hosts read.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <iostream>
#include <sstream>

#include "bench/day/records.hpp"

namespace gracetree::day {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr Time kMs = 1'000'000;

class DayJudge : public testing::Test {
 protected:
  DayJudge() {
    std::filesystem::create_directories(shape_.folder);
    shape_.log<Change>("changes", 0)
        .add({10 * kMs, 10 * kMs, 12 * kMs, 15 * kMs, 900 * kMs, 7, 0, true, true, {}});
    see(0, 12);
    see(1, 14);
  }
  ~DayJudge() override { std::filesystem::remove_all(shape_.folder); }

  void see(unsigned host, Time at_ms) const {
    auto log = shape_.log<Sighting>("sightings", host);
    log.add({kMs, 0, 6, 0});
    log.add({at_ms * kMs, (at_ms - 1) * kMs, 8, 0});
  }

  void name(std::int64_t host) const { shape_.log<Naming>("namings", 0).add({16 * kMs, host}); }

  std::string judged(const std::string& faults = "") const {
    std::istringstream in("writer 0 period day 0 1000000000 " + faults);
    std::ostringstream out;
    auto* const old_in = std::cin.rdbuf(in.rdbuf());
    auto* const old_out = std::cout.rdbuf(out.rdbuf());
    run_judge(shape_, std::vector<std::string>{"3"});
    std::cin.rdbuf(old_in);
    std::cout.rdbuf(old_out);
    return out.str();
  }

  const Shape& shape() const { return shape_; }

 private:
  Shape shape_{testing::TempDir() + "day-judge-" + std::to_string(getpid()), 1, 1};
};

TEST_F(DayJudge, TimesRunFromWhenAChangeWasDueToTheLastHealthyReader) {
  see(2, 13);
  EXPECT_THAT(judged(), HasSubstr(R"("readers": [4, 4, 4, 4])"));
  EXPECT_THAT(judged(), HasSubstr(R"("healthy": [5, 5, 5, 5])"));
  EXPECT_THAT(judged(), Not(HasSubstr("left_out")));
}

TEST_F(DayJudge, ALateHostIsExcusedOnlyByAFaultOfItsOwnAtThatTime) {
  see(2, 800);
  EXPECT_THAT(judged("fault 2 11000000 850000000"), HasSubstr(R"("readers": [4,)"));
  EXPECT_THAT(judged("fault 2 11000000 850000000"), Not(HasSubstr("left_out")));
  for (const char* fault : {"", "fault 1 0 850000000", "fault 2 0 9000000", "fault 2 801000000 850000000"}) {
    EXPECT_THAT(judged(fault), HasSubstr(R"("readers": [790,)")) << fault;
    EXPECT_THAT(judged(fault), HasSubstr(R"("left_out": 1)")) << fault;
  }
}

TEST_F(DayJudge, AWaitThatNamesAHealthyHostHasLeftItOut) {
  see(2, 13);
  name(2);
  EXPECT_THAT(judged(), HasSubstr(R"("left_out": 1)"));
  EXPECT_THAT(judged("fault 2 0 850000000"), Not(HasSubstr("left_out")));
}

TEST_F(DayJudge, SoHasOneWhoseStragglerIsHealthy) {
  see(2, 13);
  shape().log<Change>("changes", 0).items().front().stragglers = {3};
  EXPECT_THAT(judged(), HasSubstr(R"("left_out": 1)"));
  EXPECT_THAT(judged("fault 2 0 850000000"), Not(HasSubstr("left_out")));
}

TEST_F(DayJudge, AChangeThatAHealthyHostNeverGetsIsUnfinished) {
  EXPECT_THAT(judged(), HasSubstr(R"("unfinished": 1)"));
}

TEST_F(DayJudge, TheChangesOfAFaultyHostDoNotCount) {
  EXPECT_THAT(judged("fault 0 0 850000000"), Not(HasSubstr("changes")));
}

TEST_F(DayJudge, AnotherMachinesRecordsAreMovedToTheJudgesClock) {
  see(2, 100);
  run_shift(shape(), std::vector<std::string>{"2", "0", "-85000000", "200000000", "-65000000"});
  EXPECT_THAT(judged(), HasSubstr(R"("readers": [15,)"));
}

}  // namespace
}  // namespace gracetree::day
