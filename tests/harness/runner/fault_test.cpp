#include "harness/runner/launch.hpp"

namespace gracetree::workload {
namespace {

using testing::StartsWith;

const std::string kLoad = R"(
  idle_fraction = 0.5
  idle_churn = 50
  reads_per_second = 200_000
  reader_replace_fraction = 0.3
  replace_match_fraction = 0.3
  interrupts_per_second = 300
  interrupt_depth = 2
)";

std::string fault(const std::string& kind, const std::string& length, const std::string& more = "") {
  return "[[fault]]\nat = '300ms'\nkind = '" + kind + "'\nfor = '" + length + "'\n" + more + "\n";
}

// The first report of this kind on the victim, or on one of its processors, must come within 2 s.
void expect_named(const Json& report, const std::string& kind, const std::string& victim) {
  for (const Json& said : report["reports"]) {
    if (said["kind"] != kind || !(said["name"].get<std::string>() + '/').starts_with(victim + '/')) continue;
    EXPECT_LE(said["at_s"], report["faults"][0]["at_s"].get<double>() + 2);
    return;
  }
  ADD_FAILURE() << "no " << kind << " report on " << victim << " in " << report["reports"];
}

struct Case {
  std::string kind;
  std::string length;
  std::string report;
};

void PrintTo(const Case& value, std::ostream* stream) { *stream << value.kind; }  // NOLINT: GoogleTest's name

class ReaderFaults : public testing::TestWithParam<Case> {};

void expect_survived_and_named(const std::string& job, const Case& fault_case) {
  const auto& [kind, length, report_kind] = fault_case;
  const Json report =
      Launch({"gracetree", "run"}, job + kLoad + fault(kind, length, "target = 'reader'\ncount = 2"))
          .report();
  ASSERT_EQ(report["faults"][0]["victims"].size(), 2U);
  for (const Json& victim : report["faults"][0]["victims"]) expect_named(report, report_kind, victim);
}

TEST_P(ReaderFaults, AreSurvivedAndNamed) { expect_survived_and_named(small_job("3s"), GetParam()); }

TEST_P(ReaderFaults, AreSurvivedAndNamedOnThreadsOfManyProcessors) {
  expect_survived_and_named(small_job("3s", 300, "", 101), GetParam());
}

INSTANTIATE_TEST_SUITE_P(Run, ReaderFaults,
                         testing::Values(Case{"stall-reader", "2500ms", "stall"},
                                         Case{"pause-process", "2500ms", "stall"},
                                         Case{"kill-process", "500ms", "crash"},
                                         Case{"drop-interrupt-exit", "2500ms", "nesting"},
                                         Case{"extra-interrupt-exit", "500ms", "nesting"},
                                         Case{"drop-interrupt-enter", "500ms", "nesting"},
                                         Case{"extra-interrupt-enter", "2500ms", "nesting"}));

TEST(Run, OfflineProcessorsAreLeftAloneAndNotReported) {
  const Json report = Launch({"gracetree", "run"},
                             small_job("2s") + kLoad + fault("offline", "1500ms", "target = 4\ncount = 9"))
                          .report();
  EXPECT_EQ(report["faults"][0]["victims"][0], "host0/reader0/cpu4");
  EXPECT_EQ(report["reports"], Json::array());
  EXPECT_GE(report["idle_seconds_watched"], 9);
}

TEST(Run, AStallFillsTheCapAndWritersAreRefused) {
  const Json report =
      Launch({"gracetree", "run"}, small_job("1500ms", 24, "rule_bytes = 4096\nretired_limit = '2MB'") +
                                       kLoad + fault("stall-reader", "1s"))
          .report();
  EXPECT_GT(report["phases"][0]["replaces_refused"], 500);
  EXPECT_GT(report["phases"][0]["peak_retired_bytes"], 1'000'000);
  EXPECT_LE(report["phases"][0]["peak_retired_bytes"], 2'000'000);
}

class CheckLevels : public testing::TestWithParam<const char*> {};

TEST_P(CheckLevels, CountEveryFreeThroughAStreamOfKillsAndPauses) {
  const Json report =
      Launch({"gracetree", "run", "--check", GetParam()},
             small_job("4s") + kLoad + fault("kill-process", "20ms", "repeat = 20\nevery = '150ms'") +
                 fault("kill-process", "20ms", "target = 'tracker'\nrepeat = 5\nevery = '610ms'") +
                 fault("pause-process", "60ms", "repeat = 20\nevery = '170ms'"))
          .report();
  EXPECT_EQ(report["faults"].size(), 45U);
  EXPECT_THAT(report["faults"][0]["victims"][0].get<std::string>(), StartsWith("host0/"));
  EXPECT_GT(report["frees"]["ran_once"], 2000);
}

INSTANTIATE_TEST_SUITE_P(Run, CheckLevels, testing::Values("every-read", "inline"));

}  // namespace
}  // namespace gracetree::workload
