// Whole runs on several hosts, through the real programs.
#include <csignal>
#include <list>

#include "gracetree/cluster_client.hpp"
#include "harness/runner/launch.hpp"

namespace gracetree::workload {
namespace {

using testing::HasSubstr;

const std::vector<std::string> kRun = {"gracetree", "run"};

std::string job(const std::string& duration, const std::string& table = "size = '2MB'") {
  return "[machine]\nhosts = 4\nprocessors = 8\nwriters = 2\n[table]\n" + table +
         "\n[[phase]]\nduration = '" + duration +
         "'\nidle_fraction = 0.5\nreads_per_second = 20_000\nreplaces_per_second = 1000\n";
}

std::string fault(const std::string& at, const std::string& kind, const std::string& target,
                  const std::string& length, int count = 1) {
  return "[[fault]]\nat = '" + at + "'\nkind = '" + kind + "'\ntarget = " + target + "\nfor = '" + length +
         "'\ncount = " + std::to_string(count) + "\n";
}

std::vector<std::string> named(const Json& report, const std::string& kind) {
  std::vector<std::string> names;
  for (const Json& each : report["reports"]) {
    if (each["kind"] == kind) names.push_back(each["name"]);
  }
  return names;
}

void expect_every_free_once(const Json& report) {
  EXPECT_GT(report["checker"]["reads"], 0);
  EXPECT_GT(report["frees"]["accepted"], 0);
  EXPECT_EQ(report["frees"]["ran_once"], report["frees"]["accepted"]);
  EXPECT_GE(report["replicas_compared"], 4);
}

TEST(Hosts, ReplaceAndSynchronize) {
  const Json report =
      Launch(kRun, job("2s") + "synchronize_per_second = 20\nexpedited_per_second = 20").report();
  expect_every_free_once(report);
  EXPECT_EQ(report["frees"]["accepted"], 2000);
  EXPECT_EQ(report["reports"], Json::array());
  for (const char* latency : {"retire_to_free_us", "accepted_us", "synchronize_us", "expedited_us"}) {
    EXPECT_GT(report["phases"][0][latency]["p50"], 0) << latency;
  }
}

TEST(Hosts, OneHostWithItsOwnLog) {
  const std::string workload =
      "[machine]\ncoordinators = 1\nprocessors = 2\nprocessors_per_thread = 'auto'\n[table]\nsize = "
      "'2MB'\n[[phase]]\n"
      "duration = '2s'\nreads_per_second = 20_000\nreplaces_per_second = 1000\n";
  for (const char* check : {"every-read", "inline"}) {
    const Json report = Launch({"gracetree", "run", "--check", check}, workload).report();
    EXPECT_EQ(report["frees"]["ran_once"], 2000) << check;
    EXPECT_GT(report["phases"][0]["in_force_us"]["p50"], 0) << check;
  }
}

TEST(Hosts, ReadersReplaceRulesAndChangeTheirMatches) {
  const Json report =
      Launch(kRun, job("3s") + "reader_replace_fraction = 0.5\nreplace_match_fraction = 0.5").report();
  expect_every_free_once(report);
  EXPECT_GE(report["frees"]["accepted"], 2900);
  EXPECT_EQ(report["starting_table_built_locally"], 0);
}

// Frees then often reach the position of a batch with no record, while a section that began before it is
// open.
TEST(Hosts, RareWritesMeetLongSections) {
  const std::string workload =
      "[machine]\nhosts = 3\nprocessors = 12\n[table]\nsize = '2MB'\n[[phase]]\nduration = '5s'\n"
      "reads_per_second = 20_000\nreplaces_per_second = 20\nlong_sections = { per_second = 20, duration = "
      "'100ms' }\n";
  expect_every_free_once(Launch(kRun, workload).report());
}

TEST(Hosts, RunARuleFile) {
  const std::map<std::string, std::string> files = {
      {"a.rules",
       "@10.0.0.0/8\t0.0.0.0/0\t0 : 65535\t80 : 80\t0x06/0xFF\n@0.0.0.0/0\t0.0.0.0/0\t0 : 65535\t0 : "
       "65535\t0x00/0x00\n"},
      {"a.trace", "167772161\t1\t5\t80\t6\n1\t2\t3\t4\t17\n"}};
  expect_every_free_once(Launch(kRun, job("1s", "rules = 'a.rules'\npackets = 'a.trace'"), files).report());
}

struct Case {
  const char* name;
  std::string faults;
  std::vector<std::string> silent;
};

void PrintTo(const Case& each, std::ostream* out) { *out << each.name; }

class HostFault : public testing::TestWithParam<Case> {};

TEST_P(HostFault, CostsOnlyTime) {
  const Json report = Launch(kRun, job("7s") + GetParam().faults).report();
  expect_every_free_once(report);
  EXPECT_FALSE(report["faults"][0]["victims"].empty());
  EXPECT_THAT(named(report, "silent-host"), testing::IsSupersetOf(GetParam().silent));
}

INSTANTIATE_TEST_SUITE_P(
    , HostFault,
    testing::Values(Case{"Pause", fault("1s", "pause-host", "2", "2500ms"), {"host2"}},
                    Case{"PauseThatOutlastsTheRun", fault("4500ms", "pause-host", "2", "600s"), {"host2"}},
                    Case{"Partition", fault("1s", "partition", "0", "2500ms", 2), {"host0", "host1"}},
                    Case{"Kill", fault("1s", "kill-host", "1", "2s"), {"host1"}},
                    Case{"Wipe", fault("1s", "wipe-host", "3", "2s"), {"host3"}},
                    Case{"WipeThenKill",
                         fault("1s", "wipe-host", "3", "2s") + fault("1500ms", "kill-host", "3", "1500ms"),
                         {"host3"}},
                    Case{"RollBackRoot", fault("2s", "rollback-host", "'root'", "1s"), {}},
                    Case{"PauseRoot", fault("1s", "pause-host", "'root'", "3s"), {}},
                    Case{"KillAgentsAndAWriter",
                         fault("1s", "kill-process", "'tracker'", "500ms", 2) +
                             fault("3s", "kill-process", "'writer'", "500ms"),
                         {}},
                    Case{"StallAReader", fault("1s", "stall-reader", "'any'", "2500ms"), {}}),
    testing::PrintToStringParamName());

const std::vector<std::string> kRunInline = {"gracetree", "run", "--check", "inline"};

TEST(ShippedAgents, DoTheMainJob) {
  const Json report = Launch(kRunInline, job("2s") + "replace_match_fraction = 0.5").report();
  EXPECT_EQ(report["shipped_agent"], 1);
  expect_every_free_once(report);
  EXPECT_EQ(report["frees"]["accepted"], 2000);
  EXPECT_GT(report["phases"][0]["retire_to_free_us"]["p50"], 0);
  EXPECT_GT(report["phases"][0]["median_agent_cores"], 0);
}

TEST(ShippedAgents, TakeATableThatWasBuiltLocally) {
  auto command = kRunInline;
  command.emplace_back("--local-table");
  const Json report = Launch(command, job("1s")).report();
  EXPECT_EQ(report["shipped_agent"], 1);
  EXPECT_EQ(report["starting_table_built_locally"], 1);
  expect_every_free_once(report);
}

TEST(ShippedAgents, SurviveFaults) {
  const std::string faults =
      fault("1s", "pause-host", "2", "2500ms") + fault("7s", "kill-host", "'root'", "1s") +
      fault("7500ms", "wipe-host", "3", "500ms") + fault("8s", "kill-process", "'tracker'", "500ms");
  const Json report = Launch(kRunInline, job("10s") + faults).report();
  EXPECT_EQ(report["shipped_agent"], 1);
  expect_every_free_once(report);
  EXPECT_THAT(named(report, "silent-host"), testing::Contains("host2"));
}

TEST(ShippedAgents, TimeTheHealthyHostsWhileOneIsAway) {
  std::vector<std::string> command = kRunInline;
  command.insert(command.end(), {"--reclaim", "host"});
  const Json report = Launch(command, job("6s") + fault("500ms", "pause-host", "2", "5s")).report();
  expect_every_free_once(report);
  EXPECT_EQ(report["hosts_left_out"], 1);
  EXPECT_LT(report["phases"][0]["healthy_us"]["p50"], report["phases"][0]["in_force_us"]["p50"]);
}

// An operator fences a host that is only paused, so the others free what it has yet to unlink.
void expect_a_skip_to_be_caught(const char* reclaim) {
  std::string folder = std::filesystem::temp_directory_path() / "gracetree-fenced-XXXXXX";
  std::vector<std::string> command = kRunInline;
  command.insert(command.end(), {"--reclaim", reclaim, "--keep", mkdtemp(folder.data())});
  Launch launch(command, job("7s") + fault("500ms", "pause-host", "2", "6s"));
  for (bool fenced = false; !fenced && !launch.child().poll();
       sleep_until(Clock::now() + std::chrono::milliseconds(200))) {
    try {
      const auto state = cluster::Config::load(folder + "/cluster.toml").state_directory;
      for (const auto& run : std::filesystem::directory_iterator(state)) {
        if (!run.path().filename().string().starts_with("run-")) continue;
        const auto config = cluster::Config::load(run.path() / "coordinator0.toml");
        cluster::Client(config, 0).fence("host2");
        fenced = true;
      }
    } catch (const std::exception&) {
      // The run has not begun, or the host is not silent yet.
    }
  }
  EXPECT_THAT(launch.report(1).dump(), HasSubstr("host2 was skipped"));
  std::filesystem::remove_all(folder);
}

TEST(PlantedBug, ASkippedShippedAgentIsCaughtFromOutside) { expect_a_skip_to_be_caught("cluster"); }

TEST(PlantedBug, ASkipIsCaughtThoughHostsFreeAlone) { expect_a_skip_to_be_caught("host"); }

// As on real machines: a cluster file with certificates, and one command for each member.
class OwnCommands : public testing::Test {
 protected:
  OwnCommands() {
    std::string pattern = std::filesystem::temp_directory_path() / "gracetree-members-XXXXXX";
    folder_ = mkdtemp(pattern.data());
    config_ = cluster::Config::loopback(5, folder_);
    director_.insert(director_.end(), {"--cluster", folder_ / "cluster.toml", "--director",
                                       "127.0.0.1:" + std::to_string(config_.members.back().port)});
    config_.members.pop_back();
    config_.tls_directory = folder_ / "tls";
    config_.issue_certificates();
    config_.save(folder_ / "cluster.toml");
  }
  ~OwnCommands() override {
    members_.clear();
    std::filesystem::remove_all(folder_);
  }

  void start_member(const cluster::Member& member, const std::string& workload) {
    std::vector<std::string> command = director_;
    command.insert(command.end(), {"--member", member.name});
    members_.emplace_back(command, workload);
  }

  std::filesystem::path folder_;
  cluster::Config config_;
  std::vector<std::string> director_ = kRun;
  std::list<Launch> members_;
};

TEST_F(OwnCommands, MakeOneRun) {
  for (const cluster::Member& member : config_.members) start_member(member, job("1s"));
  expect_every_free_once(Launch(director_, job("1s")).report());
  for (Launch& member : members_) EXPECT_EQ(member.exit_code(), 0) << member.errors();
}

TEST_F(OwnCommands, FailWithAnInterruptedDirector) {
  Launch director(director_, job("1s"));
  start_member(config_.members.back(), job("1s"));
  // The member makes its folder once it has heard from the director.
  const Time limit = Clock::now() + std::chrono::minutes(1);
  while (!std::filesystem::exists(config_.state_directory) && Clock::now() < limit) {
    sleep_until(Clock::now() + std::chrono::milliseconds(10));
  }
  director.child().signal(SIGINT);
  EXPECT_EQ(members_.back().exit_code(), 1);
}

TEST(Hosts, BadInputNamesItsCause) {
  const auto refusal = [](std::vector<std::string> options, const std::string& workload) {
    options.insert(options.begin(), kRun.begin(), kRun.end());
    Launch launch(options, workload);
    EXPECT_EQ(launch.exit_code(), 2);
    return launch.errors();
  };
  EXPECT_THAT(refusal({}, job("1s", "size = '400GB'")), HasSubstr("table.size"));
  EXPECT_THAT(refusal({}, job("100000000s")), HasSubstr("duration"));
  EXPECT_THAT(refusal({}, job("1s") + "[[phase]]\nduration = '100s'\nreplaces_per_second = 1e8"),
              HasSubstr("replaces_per_second"));
  EXPECT_THAT(refusal({"--cluster", "/nonexistent.toml"}, job("1s")), HasSubstr("/nonexistent.toml"));
  EXPECT_THAT(refusal({"--outside-faults"}, small_job("1s")), HasSubstr("machine.hosts"));
}

#ifdef GRACETREE_HAS_BENCH

std::vector<std::string> bench(const char* tracker, const char* check = "every-read") {
  return {"gracetree-bench", "--tracker", tracker, "--check", check};
}

TEST(Baselines, CarryEveryUpdate) {
  for (const char* tracker : {"flat-star", "etcd-watch"}) {
    SCOPED_TRACE(tracker);
    expect_every_free_once(Launch(bench(tracker), job("1s")).report());
  }
}

TEST(Baselines, TheBareWaveIsTimed) {
  const Json report = Launch(bench("bare-wave"), job("1s")).report();
  EXPECT_GT(report["phases"][0]["retire_to_free_us"]["p50"], 0);
  EXPECT_GT(report["phases"][0]["busiest_bytes_per_second"], 4 * 1000 * 10);
}

TEST(PlantedBug, ASkippedHostIsCaughtByItsLag) {
  Launch launch(bench("broken-star", "inline"), job("3s") + fault("500ms", "pause-host", "2", "1500ms"));
  const Json report = launch.report(1);
  EXPECT_GT(report["checker"]["violations"], 0);
  EXPECT_THAT(report.dump(), HasSubstr("host2 was skipped"));
}

TEST(PlantedBug, ASkippedReaderIsCaughtByItsHostsChecker) {
  Launch launch(bench("broken-star"), job("3s") + fault("500ms", "stall-reader", "4", "1500ms"));
  EXPECT_THAT(launch.report(1).dump(), HasSubstr("host2: checker:"));
}

#endif

}  // namespace
}  // namespace gracetree::workload
