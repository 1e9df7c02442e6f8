// Each test plants one fault in the evidence of an otherwise faultless run.
#include "harness/fleet/findings.hpp"

#include <gmock/gmock.h>

#include <set>

namespace gracetree::fleet {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

workload::Workload parse(const std::string& machine, const std::string& rest = "") {
  return workload::parse_workload(
      "[machine]\n" + machine + "\n[[phase]]\nduration = '10s'\nreplaces_per_second = 10\n" + rest,
      "test.toml");
}

SerialSet serials(std::uint64_t first, std::uint64_t end) {
  SerialSet set;
  set.insert_run(first, end);
  return set;
}

class Judging : public testing::Test {
 protected:
  workload::RunReport report() {
    findings_.add(3, WriterTick{.accepted = serials(0, 100), .refused = serials(100, 110)});
    findings_.add(3, Measured{.result = {.calm_accepted = 100}});
    findings_.add(3, first_);
    if (second_) findings_.add(4, *second_);
    return findings_.report();
  }
  void keep(const SerialSet& kept, std::uint64_t records) {
    first_.serials = kept;
    first_.records = records;
    second_ = first_;
  }

  Findings findings_{parse("hosts = 2\nprocessors = 2"), {"c0", "c1", "c2", "host0", "host1"}, {}};
  Settled first_{.table_digest = 1, .history = 2, .records = 100, .serials = serials(0, 100)};
  std::optional<Settled> second_ = first_;
};

TEST_F(Judging, AFaultlessRunIsOk) {
  const workload::RunReport found = report();
  EXPECT_THAT(found.failures(), IsEmpty());
  EXPECT_EQ(found.frees.ran_once, 100);
}

TEST_F(Judging, AnAcceptedRecordThatNoReplicaKeptIsLost) {
  keep(serials(0, 99), 99);
  EXPECT_EQ(report().frees.lost, 1);
}

TEST_F(Judging, ARecordAppliedTwiceIsRepeated) {
  keep(serials(0, 100), 101);
  EXPECT_EQ(report().frees.repeated, 1);
}

TEST_F(Judging, ARefusedRecordMustNotBeApplied) {
  keep(serials(0, 101), 101);
  EXPECT_THAT(report().failures(), Contains(HasSubstr("1 refused replacements were applied")));
}

// The wipe is planned from 1 s to 3 s, and recovery takes 2 s more.
TEST(JudgingTheSchedule, AFaultThatOutlastsItsPlanExcusesOnlyItsOwnTime) {
  const auto scheduled = [](double until_s, std::uint64_t accepted_at_6_s) {
    Findings findings(parse("hosts = 2\nprocessors = 2",
                            "[[fault]]\nat = '1s'\nkind = 'wipe-host'\ntarget = 1\nfor = '2s'\n"),
                      {"c0", "c1", "c2", "host0", "host1"}, {});
    findings.add(4, Struck{.fault = 0, .at_s = 1, .until_s = until_s});
    findings.add(3, WriterTick{.at_s = 6, .accepted = serials(0, accepted_at_6_s)});
    return findings.report().schedule.scheduled;
  };
  EXPECT_EQ(scheduled(3.05, 0), 60);
  EXPECT_EQ(scheduled(6, 0), 30);
  EXPECT_EQ(scheduled(6, 10), 40);
}

// A hundred changes were accepted, after a load at revision 1.
workload::RunReport count_changes(std::uint64_t records, std::uint64_t unknown = 0,
                                  const SerialSet& revisions = serials(2, 102)) {
  Findings findings(parse("hosts = 2\nprocessors = 2"), {"c0", "c1", "c2", "host0", "host1"},
                    {.shipped_agent = true});
  findings.add(3, WriterTick{.accepted = serials(0, 100), .revisions = revisions});
  findings.add(3, Measured{.result = {.calm_accepted = 100}, .verdicts = {{.unknown = unknown}}});
  for (const MemberIndex host : {3, 4}) findings.add(host, Settled{.records = records, .loaded_at = 1});
  return findings.report();
}

TEST(JudgingShippedAgents, TheTableCountsEachAcceptedChangeOnce) {
  EXPECT_THAT(count_changes(100).failures(), IsEmpty());
  EXPECT_THAT(count_changes(102, 2).failures(), IsEmpty());
  EXPECT_EQ(count_changes(99).frees.lost, 1);
  EXPECT_EQ(count_changes(101).frees.repeated, 1);
  EXPECT_EQ(count_changes(103, 2).frees.repeated, 1);
}

TEST(JudgingShippedAgents, ALossAndARepeatDoNotCancel) {
  // Two receipts name revision 30, since the first change was lost. Revision 60 is another's second copy.
  SerialSet revisions = serials(2, 60);
  revisions.insert_run(61, 102);
  const workload::RunReport report = count_changes(100, 0, revisions);
  EXPECT_EQ(report.frees.lost, 1);
  EXPECT_EQ(report.frees.repeated, 1);
  EXPECT_EQ(count_changes(100, 1, revisions).frees.lost, 1) << "nor does an unknown change hide a loss";
}

TEST_F(Judging, AFaultExcusesOnlyItsOwnHostsReplica) {
  findings_.add(3, Measured{.result = {.causes = {{"stall", "replica", 1, 5}}}});
  const Measured stalled{.result = {.reports = {{"stall", "replica", 2}}}};
  findings_.add(3, stalled);
  findings_.add(4, stalled);
  EXPECT_THAT(report().failures(), testing::ElementsAre(HasSubstr("false stall report on host1/replica")));
}

TEST(PlannedFaults, MustStrike) {
  Findings findings(
      parse("hosts = 2\nprocessors = 2", "[[fault]]\nat = '1s'\nkind = 'pause-host'\nfor = '1s'\n"),
      {"c0", "c1", "c2", "host0", "host1"}, {});
  const auto missed = Contains(HasSubstr("due at 1.00 s never struck"));
  EXPECT_THAT(findings.report().failures(), missed);
  findings.add(3, Struck{.fault = 0, .at_s = 1, .until_s = 2});
  EXPECT_THAT(findings.report().failures(), testing::Not(missed));
}

TEST_F(Judging, ReplicasMustAgree) {
  second_ = Settled{.table_digest = 1, .history = 3, .records = 100};
  EXPECT_THAT(report().failures(), Contains(HasSubstr("differ from the rest on host1")));
}

TEST_F(Judging, EveryHostMustReport) {
  second_.reset();
  EXPECT_THAT(report().failures(), Contains(HasSubstr("no final replica from host1")));
}

TEST_F(Judging, AHostThatLagsBehindAFreeWasSkipped) {
  findings_.heard_of_free(50, 1'000);
  findings_.add(4, Lag{.position = 50, .time = 999});
  findings_.add(4, Lag{.position = 51, .time = 2'000});
  EXPECT_EQ(findings_.report().checker.violations, 0);
  findings_.add(4, Lag{.position = 50, .time = 1'001});
  EXPECT_EQ(findings_.report().checker.violations, 1);
}

TEST_F(Judging, AHealthyHostMustNotBeNamed) {
  findings_.add(0, Announced{"silent-host", "host1", 1});
  EXPECT_THAT(report().failures(), Contains(HasSubstr("false silent-host report on host1")));
}

TEST_F(Judging, AStallMustReachTheRoot) {
  findings_.add(4, Measured{.result = {.causes = {{"stall", "host1/cpu1", 1, 4, true}},
                                       .reports = {{"stall", "host1/cpu1", 2}}}});
  EXPECT_THAT(report().failures(), Contains(HasSubstr("the root did not name host1/cpu1")));
}

TEST(Timeline, RecoveryRunsToTheFirstFreeAfterTheHalt) {
  Timeline timeline;
  for (int step = 1; step <= 100; ++step) {
    const bool halted = step > 20 && step <= 57;
    timeline.add(
        {.at_s = step / 10.0, .freed = halted ? 0U : 5U, .waiting = true, .slowest_s = step == 58 ? 3.7 : 0});
  }
  EXPECT_NEAR(timeline.recovery(5), 0.8, 1e-6);
  EXPECT_EQ(timeline.recovery(8), 0);
  EXPECT_EQ(timeline.slowest(2, 7), 3.7);
}

TEST(Layout, SharesAddUpToTheWhole) {
  for (const std::string layout : {"packed", "scattered"}) {
    const auto whole = parse("hosts = 997\nprocessors = 4096",
                             "idle_fraction = 0.9\nreads_per_second = 1e9\nidle_layout = '" + layout + "'");
    std::uint64_t processors = 0;
    std::uint64_t busy = 0;
    double reads = 0;
    for (std::uint32_t host = 0; host < 997; ++host) {
      const auto share = host_share(whole, host);
      ASSERT_LE(share.phases[0].busy, share.machine.processors);
      processors += share.machine.processors;
      busy += share.phases[0].busy;
      if (share.phases[0].busy != 0) reads += share.phases[0].reads_per_second.value_or(0);
    }
    EXPECT_EQ(processors, 4096);
    EXPECT_EQ(busy, whole.phases[0].busy);
    EXPECT_NEAR(reads, 1e9, 1);
  }
}

TEST(Layout, WritersSitOnDistinctHostsThatTheSeedDraws) {
  auto whole = parse("hosts = 8\nprocessors = 16\nwriters = 3");
  std::set<MemberIndex> ever;
  for (whole.seed = 1; whole.seed <= 40; ++whole.seed) {
    const std::vector<MemberIndex> members = members_of_writers(whole);
    EXPECT_EQ(std::set(members.begin(), members.end()).size(), 3);
    ever.insert(members.begin(), members.end());
  }
  EXPECT_EQ(ever, (std::set<MemberIndex>{3, 4, 5, 6, 7, 8, 9, 10}));
}

TEST(Layout, FaultsDrawTheirVictims) {
  const auto victims = [](const std::string& fault, MemberIndex root = 0) {
    std::multiset<MemberIndex> members;
    const auto whole = parse("hosts = 8\nprocessors = 16\nwriters = 2", "[[fault]]\nat = '1s'\n" + fault);
    for (const Hit& hit : draw_hits(whole, 0, root)) {
      for (std::uint32_t each = 0; each < hit.fault.count; ++each) members.insert(hit.member);
    }
    return members;
  };
  using Members = std::multiset<MemberIndex>;
  EXPECT_EQ(victims("kind = 'kill-host'\ntarget = 'root'\ncount = 2", 2), (Members{0, 2}));
  // The default seed draws these two hosts for the writers.
  EXPECT_EQ(victims("kind = 'wipe-host'\ntarget = 'writer'\ncount = 2"), (Members{5, 10}));
  EXPECT_EQ(victims("kind = 'stall-reader'\ntarget = 3\ncount = 3"), (Members{4, 5, 5}));
  EXPECT_EQ(victims("kind = 'partition'\ncount = 8"), (Members{3, 4, 5, 6, 7, 8, 9, 10}));
  EXPECT_EQ(victims("kind = 'kill-host'\ncount = 11").count(0), 1);
}

}  // namespace
}  // namespace gracetree::fleet
