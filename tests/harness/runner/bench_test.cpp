#include "harness/runner/launch.hpp"

namespace gracetree::workload {
namespace {

using testing::HasSubstr;

// Long sections on one hot rule, so that an early free is certain to meet an open section.
const std::string kRevealingLoad = R"(
  reads_per_second = 100_000
  read_skew = 2
  replace_skew = 2
  long_sections = { per_second = 200, duration = "4ms" }
)";
const std::string kRevealing = small_job("1500ms", 6) + kRevealingLoad;
const std::string kRevealingWide = small_job("1500ms", 120, "", 40) + kRevealingLoad;

class PlantedBugs : public testing::TestWithParam<std::tuple<std::string, std::string>> {};

TEST_P(PlantedBugs, FailTheRun) {
  const auto [tracker, level] = GetParam();
  const Json report =
      Launch({"gracetree-bench", "--tracker", tracker, "--check", level}, kRevealing).report(1);
  EXPECT_EQ(report["ok"], false);
  EXPECT_GT(report["checker"]["violations"].get<int>() + report["checker"]["wrong_answers"].get<int>(), 0);
}

INSTANTIATE_TEST_SUITE_P(Bench, PlantedBugs,
                         testing::Combine(testing::Values("broken", "broken-one"),
                                          testing::Values("every-read", "inline")));

TEST(Bench, SoundTrackersPassTheSameWorkload) {
  for (const char* tracker : {"gracetree", "none"}) {
    const Json report = Launch({"gracetree-bench", "--tracker", tracker}, kRevealing).report();
    EXPECT_EQ(report["tracker"], tracker);
    EXPECT_GT(report["frees"]["ran_once"], 2800);
  }
}

TEST(Bench, ThreadsOfManyProcessorsCatchAnEarlyFree) {
  const Json report = Launch({"gracetree-bench", "--tracker", "broken"}, kRevealingWide).report(1);
  EXPECT_GT(report["checker"]["violations"], 0);
}

TEST(Bench, ALookupThatSeesHalfAChangeFailsTheRun) {
  const std::string job =
      small_job("1500ms", 2) + "read_skew = 2\nreplace_skew = 2\nreplace_match_fraction = 1\n";
  EXPECT_GT(
      Launch({"gracetree-bench", "--tracker", "broken-halves"}, job).report(1)["checker"]["wrong_answers"],
      0);
  EXPECT_EQ(Launch({"gracetree-bench", "--tracker", "gracetree"}, job).report()["checker"]["wrong_answers"],
            0);
}

class WideTrackers : public testing::TestWithParam<std::string> {};

TEST_P(WideTrackers, PassWithManyProcessorsOnEachThread) {
  const std::string packed_night = "[[phase]]\nduration = '1s'\nbusy = 40\nidle_layout = 'packed'\n";
  const Json report =
      Launch({"gracetree-bench", "--tracker", GetParam()}, kRevealingWide + packed_night).report();
  EXPECT_GT(report["frees"]["ran_once"], 4700);
  EXPECT_GT(report["checker"]["reads"], 100'000);
}

INSTANTIATE_TEST_SUITE_P(Bench, WideTrackers,
                         testing::Values("gracetree", "floor", "dpdk-inline", "urcu-qsbr", "ck"));

TEST(Bench, PairedRunsCompareWithNoSynchronisation) {
  const Json report =
      Launch({"gracetree-bench", "--tracker", "gracetree", "--paired"}, small_job("1s", 2)).report();
  EXPECT_GT(report["phases"][0]["reads_vs_none"], 0);
  EXPECT_EQ(report["checker"]["level"], "inline");
}

TEST(Bench, RefusesWhatATrackerCannotDo) {
  Launch launch({"gracetree-bench", "--tracker", "none"}, small_job("1s") + "expedited_per_second = 1");
  EXPECT_EQ(launch.exit_code(), 2);
  EXPECT_THAT(launch.errors(), HasSubstr("expedited_per_second"));
  EXPECT_EQ(Launch({"gracetree-bench", "--tracker", "absent"}, small_job("1s")).exit_code(), 2);
}

}  // namespace
}  // namespace gracetree::workload
