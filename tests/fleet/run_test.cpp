// Whole runs on several hosts, through the real programs.
#include <list>

#include "gracetree/cluster_config.hpp"
#include "workload/launch.hpp"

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
                    Case{"Partition", fault("1s", "partition", "0", "2500ms", 2), {"host0", "host1"}},
                    Case{"Kill", fault("1s", "kill-host", "1", "2s"), {"host1"}},
                    Case{"Wipe", fault("1s", "wipe-host", "3", "2s"), {"host3"}},
                    Case{"RollBackRoot", fault("2s", "rollback-host", "'root'", "1s"), {}},
                    Case{"PauseRoot", fault("1s", "pause-host", "'root'", "3s"), {}},
                    Case{"KillAgentsAndAWriter",
                         fault("1s", "kill-process", "'tracker'", "500ms", 2) +
                             fault("3s", "kill-process", "'writer'", "500ms"),
                         {}},
                    Case{"StallAReader", fault("1s", "stall-reader", "'any'", "2500ms"), {}}),
    testing::PrintToStringParamName());

// As on real machines: a cluster file with certificates, and one command for each member.
TEST(Hosts, EachMemberRunsItsOwnCommand) {
  std::string pattern = std::filesystem::temp_directory_path() / "gracetree-members-XXXXXX";
  const std::filesystem::path folder = mkdtemp(pattern.data());
  const auto with_spare_port = cluster::Config::loopback(5, folder);
  cluster::Config config = with_spare_port;
  config.members.pop_back();
  config.tls_directory = folder / "tls";
  config.issue_certificates();
  config.save(folder / "cluster.toml");

  std::vector<std::string> command = kRun;
  command.insert(command.end(), {"--cluster", folder / "cluster.toml", "--director",
                                 "127.0.0.1:" + std::to_string(with_spare_port.members.back().port)});
  std::list<Launch> members;
  for (const cluster::Member& member : config.members) {
    std::vector<std::string> own = command;
    own.insert(own.end(), {"--member", member.name});
    members.emplace_back(own, job("1s"));
  }
  expect_every_free_once(Launch(command, job("1s")).report());
  for (Launch& member : members) EXPECT_EQ(member.exit_code(), 0) << member.errors();
  std::filesystem::remove_all(folder);
}

TEST(Hosts, BadInputNamesItsCause) {
  const auto refusal = [](std::vector<std::string> options, const std::string& workload) {
    options.insert(options.begin(), kRun.begin(), kRun.end());
    Launch launch(options, workload);
    EXPECT_EQ(launch.exit_code(), 2);
    return launch.errors();
  };
  EXPECT_THAT(refusal({}, job("1s", "size = '400GB'")), HasSubstr("table.size"));
  EXPECT_THAT(refusal({}, job("1s") + "reader_replace_fraction = 0.5"), HasSubstr("reader_replace_fraction"));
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
