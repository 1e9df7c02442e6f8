#include "harness/runner/report.hpp"

#include <gmock/gmock.h>

#include <functional>
#include <nlohmann/json.hpp>

#include "harness/runner/judge.hpp"

namespace gracetree::workload {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

TEST(Report, EachBrokenPromiseAloneFailsIt) {
  const std::function<void(RunReport&)> breaks[] = {
      [](RunReport& report) { report.checker.violations = 1; },
      [](RunReport& report) { report.checker.wrong_answers = 1; },
      [](RunReport& report) { report.frees.lost = 1; },
      [](RunReport& report) { report.frees.repeated = 1; },
      [](RunReport& report) { report.leaked_blocks = 1; },
      [](RunReport& report) { report.idle_wakeups = 1; },
      [](RunReport& report) { report.schedule.accepted = 949; },
      [](RunReport& report) { report.problems = {"a late report"}; },
  };
  for (const auto& damage : breaks) {
    RunReport report{.schedule = {.scheduled = 1000, .accepted = 950}};
    EXPECT_TRUE(report.ok());
    damage(report);
    EXPECT_EQ(nlohmann::json::parse(to_json(report)).at("ok"), false);
    EXPECT_THAT(to_text(report), HasSubstr("FAILED"));
  }
}

TEST(Report, RawCountersNeedTheOption) {
  const RunReport report{.phases = {{.name = "day\x1b",
                                     .replaces_refused = 7,
                                     .retire_to_free = {.p50 = 1500, .p99 = 8000, .count = 1},
                                     .extra = {{"root_commit_us", 4400}}}}};
  EXPECT_THAT(to_text(report), HasSubstr("median 1.50 ms, 99% within 8 ms"));
  EXPECT_THAT(to_text(report), HasSubstr("7 refused"));
  EXPECT_THAT(to_text(report), Not(testing::AnyOf(HasSubstr("root commit"), HasSubstr("\x1b"))));
  EXPECT_THAT(to_text(report, Detail::kEverything), testing::ContainsRegex("root commit +4.40 ms"));
}

TEST(Report, NamesStayText) {
  const RunReport report{.name = "a\"\n\x1b[2J{}"};
  EXPECT_EQ(nlohmann::json::parse(to_json(report)).at("name"), report.name);
  EXPECT_THAT(to_text(report), Not(HasSubstr("\x1b")));
}

std::vector<std::string> judge(const std::vector<TrackerReport>& reports, bool due = true) {
  const Cause cause{.kind = "stall", .name = "cpu1", .from_s = 5, .until_s = 8, .due = due};
  return judge_reports({&cause, 1}, reports);
}

TEST(Judge, AcceptsAReportOnTime) {
  EXPECT_THAT(judge({{"stall", "cpu1", 6.9}, {"stall", "cpu1", 7.9}}), IsEmpty());
  EXPECT_THAT(judge({}, false), IsEmpty());
}

TEST(Judge, CatchesMissingAndLateReports) {
  EXPECT_THAT(judge({}), ElementsAre(HasSubstr("no stall report on cpu1")));
  EXPECT_THAT(judge({{"stall", "cpu1", 7.1}}), ElementsAre(HasSubstr("no stall report on cpu1")));
}

TEST(Judge, CatchesTheWrongNameKindOrTime) {
  for (const TrackerReport& report : {TrackerReport{"stall", "cpu2", 6},
                                      {"crash", "cpu1", 6},
                                      {"stall", "cpu1", 4},
                                      {"stall", "cpu1", 9}}) {
    EXPECT_THAT(judge({report}, false), ElementsAre(HasSubstr("false")));
  }
}

}  // namespace
}  // namespace gracetree::workload
