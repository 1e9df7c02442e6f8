// The job of docs/guide/mitigating.md on a running cluster of two hosts, with a killed root and a killed
// host.
#include <fmt/format.h>

#include <csignal>
#include <future>

#include "cluster/agent/identity/folder.hpp"
#include "gracetree/classifier/watch.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::StartsWith;

class Mitigation : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_THAT(run("up --hosts 2 --heap 256MiB"), StartsWith("2 hosts"));
    config_ = cluster::Config::load(folder_ / "cluster.toml");
    ASSERT_THAT(run("tables create ddos --wait"), StartsWith("created table ddos: in force"));
  }
  void TearDown() override { run("down --erase"); }

  std::string run(const std::string& words) const {
    const Ran ran = run_gracetree(folder_, words + " --cluster " + folder_ / "cluster.toml");
    return ran.code == 0 ? ran.out : fmt::format("exit {}: {}", ran.code, ran.err);
  }
  std::string ddos(const std::string& words) const {
    return run("rules " + words + " --table ddos --timeout 60");
  }
  RuleClient connect(const char* host) const {
    return {config_, config_.index_of(host), {.timeout = 60s, .wait_for_room = true}, {"ddos", "detector"}};
  }
  void kill_agent(const std::string& name, int signal = SIGKILL) const {
    const auto agent = cluster::Folder::holder(config_, config_.index_of(name));
    ASSERT_TRUE(agent && kill(*agent, signal) == 0);
  }

  // Sends a flood of DNS answers with later fragments, and one packet of the web. Gives how many were
  // dropped.
  int attack(const char* host) const {
    const RuleClient client = connect(host);
    const std::array packets = {parse_wide_packet("dst 2001:db8::7 proto udp sport 53 fragment first"),
                                parse_wide_packet("dst 2001:db8::7 proto udp fragment later"),
                                parse_wide_packet("dst 2001:db8::7 proto tcp dport 443")};
    Processor self(client.table().domain(), "forwarder");
    const Guard section(self);
    std::array<const Rule*, 3> answers;
    client.table().lookup_wide(packets, answers);
    client.table().count(answers, std::array{1500U, 900U, 60U});
    return 3 - static_cast<int>(std::ranges::count(answers, nullptr));
  }

  const Folder folder_;
  cluster::Config config_;
};

TEST_F(Mitigation, OutlastsThePolicysLoadsAndIsCountedOverTheHostsThatAnswer) {
  ddos("insert 10 dst 2001:db8::7 proto udp sport 53 expires-in 10m counter");
  ddos("insert 11 dst 2001:db8::7 proto udp fragment later expires-in 10m counter --wait");
  EXPECT_THAT(run("rules load --if-revision 0 " + folder_.write("policy", "any action 1 expires-in 1h\n")),
              StartsWith("loaded"));
  EXPECT_EQ(attack("host0") + attack("host1") + attack("host1"), 6);
  const auto counts = [](int attacks, std::string_view missing) {
    return fmt::format(
        R"({{"rules":[{{"number":10,"packets":{0},"bytes":{1}}},{{"number":11,"packets":{0},"bytes":{2}}}],)"
        "\"missing_hosts\":[{3}]}}\n",
        attacks, 1500 * attacks, 900 * attacks, missing);
  };
  EXPECT_EQ(ddos("counters --json"), counts(3, ""));
  EXPECT_THAT(run("metrics --host host1"), HasSubstr("rule_bytes_total{table=\"ddos\",rule=\"11\"} 1800\n"));
  kill_agent("host1");
  EXPECT_EQ(ddos("counters --json --host host0"), counts(1, "\"host1\""));
  run("up");
  EXPECT_EQ(ddos("counters --json --host host1"), counts(3, ""));

  EXPECT_THAT(run("rules list"), HasSubstr("any action 1 version 1 until 2"));
  const std::string list = ddos("list");
  EXPECT_THAT(ddos("load " + folder_ / "policy"), StartsWith("loaded"));
  run("down");
  ASSERT_THAT(run("up"), StartsWith("2 hosts"));
  EXPECT_THAT(run("rules rollback --allow-empty"), StartsWith("rolled back"));
  EXPECT_THAT(ddos("rollback"), StartsWith("rolled back"));
  EXPECT_EQ(ddos("list --host host1"), list);
  EXPECT_EQ(run("tables list"),
            "main            0 rules at revision 2\nddos            2 rules at revision 4\n");
  EXPECT_THAT(run("tables create ddos"), StartsWith("exit 2"));
  EXPECT_THAT(run("tables delete ddos"), StartsWith("deleted"));
  EXPECT_THAT(ddos("list"), StartsWith("exit 2: gracetree: there is no table"));
}

TEST_F(Mitigation, CountersCoverTheHostsOfTheLogWithNoRoot) {
  ddos("insert 10 proto udp counter --wait");
  attack("host1");
  cluster::Config own = config_;
  own.members.pop_back();
  RuleClient client(own, own.index_of("host0"), {.timeout = 60s}, {"ddos"});
  for (const char* name : {"coordinator0", "coordinator1", "coordinator2"}) kill_agent(name);
  EXPECT_EQ(client.counters().rules.at(0).packets, 2);
}

TEST_F(Mitigation, AHostThatIsBehindTakesANameForTheLatestTable) {
  kill_agent("host1", SIGSTOP);
  run("tables delete ddos --host host0");
  run("tables create ddos --host host0");
  auto inserted = std::async(std::launch::async, [this] { return ddos("insert 1 any --host host1"); });
  inserted.wait_for(500ms);
  kill_agent("host1", SIGCONT);
  EXPECT_THAT(inserted.get(), StartsWith("inserted"));
}

TEST_F(Mitigation, RulesExpireAndWatchersMissNothingThroughAChangeOfRoot) {
  RuleClient client = connect("host0");
  constexpr std::uint32_t kRules = 40;
  for (std::uint32_t number = 1; number <= kRules; ++number) {
    if (number == kRules / 2) kill_agent(client.cluster().status().root.value_or(cluster::NodeStatus{}).name);
    ASSERT_TRUE(client.submit(
        parse_edit(fmt::format("insert {0} dport {0} expires-in {0}0ms comment flood", number))));
  }
  std::array<std::vector<std::string>, 2> seen;
  for (const std::size_t host : {0, 1}) {
    RuleWatch watch(config_, config_.index_of("host" + std::to_string(host)), 0, "ddos");
    std::map<std::uint32_t, Deadline> deadlines;
    for (std::uint64_t revision = 1; seen[host].size() < std::size_t{2} * kRules; ++revision) {
      const WatchedChange change = watch.next(60s).value_or(WatchedChange{});
      ASSERT_EQ(change.revision, revision);
      EXPECT_THAT(change.author,
                  StartsWith(change.kind == ChangeKind::kExpiry ? "expiry@" : "detector@host0"));
      for (const RuleEdit& edit : change.edits) {
        seen[host].push_back(fmt::format("{} {}", revision, format_edit(edit)));
        if (change.kind == ChangeKind::kEdits) deadlines[edit.number] = edit.details->deadline();
        EXPECT_EQ(change.time >= deadlines.at(edit.number), change.kind == ChangeKind::kExpiry);
      }
    }
  }
  EXPECT_EQ(seen[0], seen[1]);
  EXPECT_TRUE(client.list().rules.empty());
}

TEST_F(Mitigation, TheWatchCommandResumesOrSaysWhyItCannot) {
  ddos("insert 1 any");
  ddos("replace 1 until 2999-01-01T00:00:00Z comment 'a \"b\"' --author noc");
  ddos("load " + folder_.write("one", "ipv4\n"));
  const Folder own;
  auto watcher = std::async(std::launch::async, [&] {
    return run_gracetree(
        own, "rules watch --table ddos --from-revision 1 --json --cluster " + folder_ / "cluster.toml");
  });
  while (std::ranges::count(read_file(own / "out"), '\n') < 2 &&
         watcher.wait_for(10ms) != std::future_status::ready)
    continue;
  EXPECT_THAT(ddos("watch --from-revision 4"), StartsWith("exit 2"));
  run("tables delete ddos");
  const Ran watched = watcher.get();
  EXPECT_THAT(
      watched.out,
      testing::AllOf(
          StartsWith(R"({"revision":2,"time":"2)"), testing::EndsWith("\"kind\":\"load\",\"edits\":[]}\n"),
          HasSubstr(
              R"("author":"noc@host0","kind":"edits","edits":["replace 1 until 2999-01-01T00:00:00Z comment \"a \\\"b\\\"\""]})")));
  EXPECT_THAT(watched.err, HasSubstr("has been deleted"));

  std::string edits = "insert 1 any\n";
  for (int edit = 0; edit < 1500; ++edit) edits += "replace 1 comment " + std::string(200, 'x') + "\n";
  run("rules apply " + folder_.write("edits", edits));
  // The host has forgotten the first of them, and the history has not.
  RuleWatch watch(config_, config_.index_of("host0"), 1);
  for (std::uint64_t revision = 2; revision <= 1501; ++revision)
    ASSERT_EQ(watch.next(60s).value_or(WatchedChange{}).revision, revision);
}

}  // namespace
}  // namespace gracetree::classifier
