#include <csignal>

#include "gracetree/domain.hpp"
#include "harness/runner/kernel_counts.hpp"
#include "harness/runner/launch.hpp"

namespace gracetree::workload {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

const std::vector<std::string> kRun = {"gracetree", "run"};

TEST(Run, ReportsEveryDocumentedKey) {
  const Json report =
      Launch(kRun, small_job("1s") + "idle_fraction = 0.5\nreads_per_second = 200_000").report();
  for (const char* key :
       {"/checker/violations", "/checker/wrong_answers", "/frees/lost", "/frees/repeated", "/idle_wakeups",
        "/leaked_blocks", "/phases/0/replaces_refused", "/phases/0/synchronize_us/p999",
        "/phases/0/expedited_us/max", "/phases/0/expedited/requested"}) {
    EXPECT_EQ(report.at(Json::json_pointer(key)), 0) << key;
  }
  for (const char* key :
       {"/checker/reads", "/frees/accepted", "/peak_memory_bytes", "/idle_seconds_watched",
        "/phases/0/reads_per_second", "/phases/0/replaces_per_second", "/phases/0/retire_to_free_us/p50",
        "/phases/0/writer_late_us/p99", "/phases/0/tracker_cpu_cores"}) {
    EXPECT_GT(report.at(Json::json_pointer(key)), 0) << key;
  }
  EXPECT_EQ(report["ok"], true);
  EXPECT_EQ(report["checker"]["level"], "every-read");
  EXPECT_EQ(report["frees"]["ran_once"], report["frees"]["accepted"]);
  EXPECT_EQ(report["schedule"]["scheduled"], 2000);
  EXPECT_EQ(report["faults"], Json::array());
  EXPECT_EQ(report["reports"], Json::array());
}

TEST(Run, HonoursEveryPhaseKey) {
  const Json report = Launch(kRun, small_job("2s", 23, "rule_bytes = [32, 65536]") + R"(
    busy = 7
    idle_layout = "packed"
    idle_churn = 100
    burst = 5
    reads_per_second = 100_000
    read_skew = 2
    replace_skew = 2
    replace_batch = 20
    reader_replace_fraction = 0.5
    long_sections = { per_second = 5, duration = "20ms" }
    synchronize_per_second = 20
    expedited_per_second = 500
    interrupts_per_second = 500
    interrupt_depth = 4
    [[phase]]
    duration = "500ms"
    idle_fraction = 1
    reader_replace_fraction = 0
    interrupts_per_second = 0
  )")
                          .report();
  const Json& phase = report["phases"][0];
  EXPECT_NEAR(phase["reads_per_second"], 100'000, 30'000);
  EXPECT_NEAR(phase["replaces_per_second"], 2000, 200);
  EXPECT_GE(phase["retire_to_free_us"]["max"], 10'000) << "long sections hold frees up";
  EXPECT_NEAR(phase["synchronize_per_second"], 20, 5);
  EXPECT_NEAR(phase["expedited"]["requested"], 1000, 100);
  EXPECT_EQ(phase["expedited"]["requested"],
            phase["expedited"]["completed"].get<int>() + phase["expedited"]["refused"].get<int>());
  EXPECT_NEAR(phase["interrupts_per_second"], 500, 150);
  EXPECT_NEAR(phase["signals_per_second"], 4 * phase["interrupts_per_second"].get<double>(), 50);
  EXPECT_LT(report["phases"][1]["reads_per_second"], 20'000);
}

class ProcessorCounts : public testing::TestWithParam<int> {};

TEST_P(ProcessorCounts, RunFlatOut) {
  const Json report =
      Launch({"gracetree", "run", "--check", "inline", "--seed", "9"}, small_job("1s", GetParam())).report();
  EXPECT_EQ(report["seed"], 9);
  EXPECT_EQ(report["checker"]["level"], "inline");
  EXPECT_GT(report["checker"]["reads"], 0);
  EXPECT_GE(report["frees"]["ran_once"], 1900);
}

INSTANTIATE_TEST_SUITE_P(Run, ProcessorCounts, testing::Values(1, 2, 17, 67));

TEST(Run, TakesRulesAndPacketsFromFiles) {
  const std::string job = R"(
    machine = { processors = 3 }
    table = { rules = "a.rules", packets = "a.trace" }
    [[phase]]
    duration = "500ms"
    reads_per_second = 100_000
    read_skew = 0
    replaces_per_second = 2000
  )";
  const Json report = Launch(kRun, job,
                             {{"a.rules",
                               "@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF\n"
                               "@10.0.0.0/7 0.0.0.0/0 0 : 65535 0 : 1000 0x06/0xFF\n"},
                              {"a.trace", "167772161 1 5 80 6\n167772161 1 5 81 6\n1 1 5 80 17\n"}})
                          .report();
  EXPECT_GT(report["checker"]["reads"], 10'000);
  EXPECT_GT(report["frees"]["ran_once"], 900);
}

TEST(Run, RefusesWhatTheMachineCannotHold) {
  const std::pair<std::string, std::string> cases[] = {
      {"[table]\nsize = '900GB'\nrule_bytes = 4096\n[[phase]]", "table.size"},
      {"[table]\nsize = '1MB'\nrule_bytes = '1MiB'\n[[phase]]", "table.size"},
      {"[table]\nrules = 'absent'\npackets = 'absent'\n[[phase]]", "table.rules"},
      {"[machine]\nhousekeeping_cores = 1000\n[[phase]]", "machine.housekeeping_cores"},
      {"[[phase]]\nbrust = 1", "job.toml:2: phase.brust"},
  };
  for (const auto& [job, key] : cases) {
    Launch launch(kRun, job);
    EXPECT_EQ(launch.exit_code(), 2) << job;
    EXPECT_THAT(launch.errors(), HasSubstr(key));
  }
}

std::vector<pid_t> children_once_running(Launch& launch) {
  while (launch.errors().find("Running") == std::string::npos &&
         !launch.child().wait_until(Clock::now() + 10ms)) {
  }
  const std::string pid = std::to_string(launch.child().pid());
  std::ifstream list("/proc/" + pid + "/task/" + pid + "/children");
  return {std::istream_iterator<pid_t>(list), {}};
}

bool has_domain(pid_t launcher) {
  return std::ranges::count(Domain::list(), "workload-run-" + std::to_string(launcher), &SegmentInfo::name) >
         0;
}

TEST(Run, CtrlCLeavesNothingBehind) {
  Launch launch(kRun, small_job("60s") + "reads_per_second = 1000");
  const std::vector<pid_t> children = children_once_running(launch);
  EXPECT_EQ(children.size(), 8U)
      << "three readers, their session's leader, two writers, the watcher and the checker";
  EXPECT_TRUE(has_domain(launch.child().pid()));
  launch.child().signal(SIGINT);
  EXPECT_EQ(launch.status(), SIGINT);
  EXPECT_FALSE(has_domain(launch.child().pid()));
  const Time deadline = Clock::now() + 30s;
  for (const pid_t child : children) {
    // An orphan that nobody has reaped yet holds no memory.
    while (private_memory(child) > 0 && Clock::now() < deadline) sleep_until(Clock::now() + 10ms);
    EXPECT_EQ(private_memory(child), 0U);
  }
}

// The writers wait for it through the end of the busy phase, and give up the rest of that phase.
TEST(Run, ReplacementsThatAStoppedCheckerHeldUpAreNotAccepted) {
  Launch launch(kRun, small_job("100ms") + R"(reads_per_second = 1000
[[phase]]
duration = '2s'
reads_per_second = 1000
replaces_per_second = 100_000
[[phase]]
duration = '3s'
reads_per_second = 1000
)");
  const std::vector<pid_t> children = children_once_running(launch);
  const auto checker = std::ranges::find_if(children, [](pid_t child) {
    std::string name;
    std::ifstream("/proc/" + std::to_string(child) + "/comm") >> name;
    return name == "gracetree-check";
  });
  ASSERT_NE(checker, children.end());
  kill(*checker, SIGSTOP);
  sleep_until(Clock::now() + 3500ms);
  kill(*checker, SIGCONT);
  const Json report = launch.report(1);
  EXPECT_LE(report["schedule"]["accepted"], report["frees"]["accepted"]);
  EXPECT_THAT(report["failures"].dump(), HasSubstr("scheduled replacements were accepted"));
}

TEST(Run, AProcessThatDiesUnaskedFailsTheRun) {
  Launch launch({"gracetree", "run", "--check", "inline"}, small_job("60s") + "reads_per_second = 1000");
  const std::vector<pid_t> children = children_once_running(launch);
  ASSERT_FALSE(children.empty());
  kill(children.back(), SIGKILL);
  EXPECT_THAT(launch.report(1)["failures"].dump(), HasSubstr("was killed by signal 9"));
  EXPECT_FALSE(has_domain(launch.child().pid()));
}

}  // namespace
}  // namespace gracetree::workload
