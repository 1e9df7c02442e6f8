// A coordinator's compact replica, held against a host's.
#include <csignal>
#include <thread>

#include "../wide_support.hpp"
#include "classifier/cluster/replica/compact/compact_store.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;

const ReplicaOptions kCompact{.threads = 2, .compact = true};

// A log in which the table grows and shrinks by turns, so that leaves are split and merged.
class RandomLog {
 public:
  RandomLog(std::uint64_t seed, std::uint32_t numbers, std::uint32_t matches)
      : crowd_(seed), numbers_(numbers) {
    for (std::uint32_t i = 0; i < matches; ++i) {
      const Notes notes = i % 7 == 0 ? Notes{.comment = std::string(1 + i % 200, 'c')} : Notes{};
      matches_.push_back(i % 5 == 0 ? pack(crowd_.sound_match(), notes)
                                    : Packed{host_match(i), Details(notes)});
    }
  }

  std::uint32_t below(std::size_t limit) { return crowd_.below(limit); }

  std::vector<RuleEdit> change(bool grows) {
    std::vector<RuleEdit> edits(below(50) == 0 ? below(400) : 1 + below(5) / 3);
    const bool is_careful = edits.size() > 2 || below(4) != 0;
    for (RuleEdit& edit : edits) {
      const std::uint32_t kind = below(8);
      const Packed& fresh = matches_[below(matches_.size())];
      if (known_.empty() || kind < (grows ? 5 : 1)) {
        edit = {.operation = Operation::kInsert,
                .number = 1 + below(numbers_),
                .match = fresh.match,
                .details = fresh.details};
        known_.push_back(edit);
      } else {
        std::swap(known_[below(known_.size())], known_.back());
        edit = known_.back();
        edit.operation = kind < 6 ? Operation::kErase : Operation::kReplace;
        if (kind < 6) known_.pop_back();
        if (!is_careful)
          edit = below(2) == 0
                     ? RuleEdit{edit.operation, edit.number}
                     : RuleEdit{.number = edit.number, .match = fresh.match, .details = fresh.details};
      }
      if (below(2) == 0) edit.action = below(4);
      if (below(8) == 0) edit.version = 1 + below(1000);
      if (below(8) == 0) edit.bytes = kMinRuleBytes << below(4);
    }
    return edits;
  }

  std::vector<RuleLine> file() {
    std::map<RuleKey, RuleLine> lines;
    for (std::uint32_t left = below(1500); left > 0; --left) {
      const Packed& drawn = matches_[below(matches_.size())];
      const RuleKey key{1 + below(numbers_), drawn.match};
      lines[key] = {key, below(3) == 0 ? std::optional(below(4)) : std::nullopt, below(4) == 0 ? below(9) : 0,
                    drawn.details};
    }
    std::vector<RuleLine> file;
    file.reserve(lines.size());
    for (const auto& [key, line] : lines) file.push_back(line);
    return file;
  }

  // Most later edits name these rules.
  void learn(const Table& table) {
    known_.clear();
    for (const Rule* rule : table.in_order(1))
      known_.push_back({.number = rule->key.number, .match = rule->key.match, .details = Details::of(*rule)});
  }

 private:
  WideCrowd crowd_;
  std::uint32_t numbers_;
  std::vector<Packed> matches_;
  std::vector<RuleEdit> known_;
};

RuleClient::Listing listing_of(const Domain& domain) {
  return compact::list_rules(domain, *compact::Header::find(domain), 20s);
}

std::vector<RuleLine> lines_of(const RuleClient::Listing& listing) {
  std::vector<RuleLine> lines;
  for (std::size_t i = 0; i < listing.rules.size(); ++i) lines.push_back(listing.line(i));
  return lines;
}

std::vector<RuleLine> lines_of(const Table& table) {
  std::vector<RuleLine> lines;
  for (const Rule* rule : table.in_order(1)) lines.push_back(line_of(*rule));
  return lines;
}

std::uint64_t live_blocks(const Domain& domain) {
  EXPECT_EQ(domain.barrier(), Status::ok);
  return domain.census().live_blocks;
}

std::vector<RuleLine> plain_lines(std::uint32_t count) {
  std::vector<RuleLine> lines;
  for (std::uint32_t number = 1; number <= count; ++number) lines.push_back({{number, host_match(number)}});
  return lines;
}

class CompactReplicaOnRandomLogs : public testing::TestWithParam<std::pair<std::uint32_t, std::uint32_t>> {};

TEST_P(CompactReplicaOnRandomLogs, GivesAHostsVerdictsAndSnapshots) {
  const auto [numbers, matches] = GetParam();
  RandomLog log(numbers, numbers, matches);
  Member host;
  std::optional<AnyMember> coordinator(std::in_place, small_domain(), kCompact);
  std::map<Rejection, unsigned> verdicts;
  for (unsigned record = 0; record < 2500; ++record) {
    Conditions conditions{.room = (log.below(20) == 0 ? 8 : 500) * kRoomUnit,
                          .assumed_block = 256 * log.below(4)};
    if (record > 300) conditions.retired_reserve = 16 * kRoomUnit;
    if (log.below(20) == 0) conditions.revision = host.table.revision() - log.below(2);
    Verdict verdict;
    if (log.below(300) == 0) {
      const std::string image = image_of(log.file());
      const std::vector<RuleEdit> meanwhile = log.change(true);
      for (AnyMember* member : {static_cast<AnyMember*>(&host), &*coordinator}) {
        member->stage(image, conditions);
        member->change(meanwhile);
      }
      ASSERT_EQ(coordinator->switch_over(), host.switch_over()) << record;
      log.learn(host.table);
    } else {
      const std::vector<RuleEdit> edits = log.change(record / 500 % 2 == 0);
      verdict = host.change(edits, conditions);
      ASSERT_EQ(coordinator->change(edits, conditions), verdict) << record;
      ++verdicts[rejection_of(verdict)];
    }
    if (!verdict.took_effect()) log.learn(host.table);
    if (record % 100 != 99) continue;
    const std::string snapshot = host.snapshot();
    ASSERT_TRUE(coordinator->snapshot() == snapshot) << record;
    ASSERT_TRUE(lines_of(listing_of(coordinator->domain)) == lines_of(host.table)) << record;
    coordinator.emplace(Domain(coordinator->domain), kCompact).position = host.position;
    if (log.below(8) == 0) coordinator->restore(snapshot);
  }
  EXPECT_GT(verdicts[Rejection::kNone], 1000U);
  EXPECT_GE(verdicts.size(), 5U);
  ASSERT_TRUE(coordinator->load(image_of({})).took_effect());
  EXPECT_EQ(live_blocks(coordinator->domain), 3U) << "a root, a leaf and a page of remembered edits";
}

// Each round edits first ahead of the reader, and then beside it.
TEST_P(CompactReplicaOnRandomLogs, WritesWhatItFrozeWhileItIsEdited) {
  const auto [numbers, matches] = GetParam();
  RandomLog log(numbers + 1, numbers, matches);
  Member host;
  AnyMember coordinator(small_domain(), kCompact);
  const auto change = [&](bool grows) {
    const std::vector<RuleEdit> edits = log.change(grows);
    coordinator.change(edits);
    if (!host.change(edits).took_effect()) log.learn(host.table);
  };
  for (unsigned round = 0; round < 12; ++round) {
    const bool grows = round % 4 < 2;
    const std::string expected = host.snapshot();
    const auto frozen = coordinator.replica->freeze();
    for (unsigned left = 60; left > 0; --left) change(grows);
    std::ostringstream written;
    {
      const std::jthread writer([&] { frozen(written); });
      for (unsigned left = 60; left > 0; --left) change(grows);
    }
    ASSERT_TRUE(written.str() == expected) << round;
  }
}

// The flag is relaxed, so under ThreadSanitizer only the replica can order the edit after the other thread's
// reads.
TEST(CompactReplica, IsEditedOnlyAfterTheReadsOfASnapshotThatWasLetGo) {
  AnyMember member(small_domain(), kCompact);
  ASSERT_TRUE(member.load(image_of(plain_lines(10))).took_effect());
  const std::string expected = member.snapshot();
  std::ostringstream written;
  std::atomic<bool> let_go = false;
  std::jthread writer([&, frozen = member.replica->freeze()]() mutable {
    frozen(written);
    frozen = nullptr;
    let_go.store(true, std::memory_order_relaxed);
  });
  while (!let_go.load(std::memory_order_relaxed)) std::this_thread::yield();
  EXPECT_TRUE(member.change({{.number = 1, .action = 7}, {.number = 2, .action = 7}}).took_effect());
  writer.join();
  EXPECT_TRUE(written.str() == expected);
}

TEST(CompactReplica, WritesWhatItFrozeOfTablesThatAreGoneSince) {
  AnyMember member(small_domain(), kCompact);
  member.create("gone");
  for (const TableId table : {kMainTable, TableId{1}})
    ASSERT_TRUE(member.load(image_of(plain_lines(1000)), in_table(table)).took_effect());
  const std::string expected = member.snapshot();
  const auto frozen = member.replica->freeze();
  ASSERT_TRUE(member.change_tables(TableOperation::kDelete, "gone").took_effect());
  for (int twice = 0; twice < 2; ++twice)
    ASSERT_TRUE(member.load(image_of(plain_lines(5000), 256)).took_effect());
  std::ostringstream written;
  frozen(written);
  EXPECT_TRUE(written.str() == expected);
}

INSTANTIATE_TEST_SUITE_P(NumbersAndMatches, CompactReplicaOnRandomLogs,
                         testing::Values(std::pair(3U, 20'000U), std::pair(300U, 2000U),
                                         std::pair(5000U, 40U), std::pair(kMaxRuleNumber, 1000U)));

TEST(CompactReplica, TakesMemoryInProportionToItsRulesAndNotTheirBlocks) {
  constexpr std::uint32_t kRules = 200'000;
  AnyMember member(small_domain(), kCompact);
  for (int twice = 0; twice < 2; ++twice)
    ASSERT_TRUE(member.load(image_of(plain_lines(kRules), 256)).took_effect());
  EXPECT_LT(live_blocks(member.domain) * sizeof(compact::Leaf), kRules * 47);
  for (std::uint32_t number = 1; number <= kRules; ++number) {
    if (number % 50 != 0) member.change({{Operation::kErase, number}});
  }
  EXPECT_LT(live_blocks(member.domain) * sizeof(compact::Leaf), kRules / 50 * 135);
}

TEST(CompactReplica, KeepsNothingOfALargeChange) {
  AnyMember member(small_domain(), kCompact);
  member.edit("insert 1 dport 1 comment " + std::string(250, 'c'));
  const std::uint64_t before = live_blocks(member.domain);
  ASSERT_TRUE(member.change(std::vector(20'000, RuleEdit{.number = 1})).took_effect());
  EXPECT_EQ(live_blocks(member.domain), before);
}

// Release 0.7.0 keeps up to 16 KB of steps in the root, whoever made that.
TEST(CompactReplica, FinishesTheStepsThatThePreviousReleaseLeftInARoot) {
  constexpr std::size_t kStepsAt = 112, kRoom = 16 << 10;
  AnyMember killed(small_domain(), kCompact);
  killed.level = cluster::FeatureLevel::k0_7;
  killed.edit("insert 1000 dport 1");
  const Ref block = compact::Header::of(killed.domain).live_block();
  ASSERT_EQ(offsetof(compact::Root, few_steps), kStepsAt);
  ASSERT_GE(killed.domain.block_bytes(block), kStepsAt + kRoom);

  std::vector<Step> steps;
  for (const RuleLine& line : plain_lines(kRoom / sizeof(compact::StoredStep)))
    steps.push_back({.after = {Rule{line.key, 0, 1}, kMinRuleBytes}});
  compact::Root& root = *killed.domain.get<compact::Root>(block);
  root.step_bytes = compact::bytes_of(steps);
  compact::write_steps(steps, {killed.domain.get<std::byte>(block) + kStepsAt, kRoom});
  Totals totals = root.totals();
  ++totals.revision;
  totals.rules += steps.size();
  totals.bytes += steps.size() * Domain::rounded_bytes(kMinRuleBytes);
  root.begin_steps(totals);
  EXPECT_EQ(listing_of(killed.domain).rules.size(), totals.rules);

  AnyMember successor(killed.domain, kCompact);
  successor.level = killed.level;
  successor.position = killed.position;
  ASSERT_TRUE(successor.edit("replace 1 action 2").took_effect());
  EXPECT_EQ(listing_of(killed.domain).rules.size(), totals.rules);
}

TEST(CompactReplica, FreesWhatItsPredecessorBuiltForAnIdleTable) {
  AnyMember killed(small_domain(), kCompact);
  killed.create("idle");
  killed.edit("insert 1 dport 1");
  const std::uint64_t before = live_blocks(killed.domain);
  killed.stage(image_of(plain_lines(1000)), in_table(1));
  ASSERT_GT(live_blocks(killed.domain), before);
  AnyMember successor(killed.domain, kCompact);
  ASSERT_TRUE(successor.edit("replace 1 action 2").took_effect());
  EXPECT_EQ(live_blocks(killed.domain), before);
}

TEST(CompactReplica, IsListedAtOneRevisionUnderAStreamOfChanges) {
  constexpr std::uint32_t kRules = 20'000;
  const std::string name = "compact-listed-" + std::to_string(getpid());
  Options without_threads = small_options();
  without_threads.housekeeping = false;
  const Domain domain = Domain::open(name, without_threads);
  const compact::Header& header = compact::Header::of(domain);
  const pid_t agent = fork();
  if (agent == 0) {
    AnyMember member(Domain::open(name, small_options()), kCompact);
    member.load(image_of(plain_lines(kRules)));
    for (;;) member.change({{.number = 1}, {.number = kRules}});
  }
  while (header.totals(domain).revision < 100 && waitpid(agent, nullptr, WNOHANG) == 0)
    std::this_thread::yield();
  RuleClient::Listing listing;
  EXPECT_NO_THROW(listing = listing_of(domain));
  kill(agent, SIGKILL);
  waitpid(agent, nullptr, 0);
  Domain::remove(name);
  ASSERT_EQ(listing.rules.size(), kRules);
  EXPECT_EQ(listing.rules.front().version, listing.revision);
  EXPECT_EQ(listing.rules.back().version, listing.revision);
}

// Each record of a period inserts a run of rules among the others, and then each erases one.
Verdict decide_at(AnyMember& member, std::uint64_t position, bool interrupted) {
  constexpr std::uint32_t kRuns = 6;
  member.position = position - 1;
  const std::uint32_t step = (position - 1) % (8 * kRuns + 1);
  if (step == 0) {
    member.loads = position;
    member.stage(image_of(plain_lines(100)));
    return member.decide({.update = member.header, .interrupted = interrupted, .staged = &member.staged});
  }
  const bool inserts = (step - 1) / kRuns % 2 == 0;
  const std::uint32_t run = step % kRuns;
  std::vector<RuleEdit> edits{{.number = 1 + step}};
  for (std::uint32_t i = 0; i < (run == 0 ? 300 : 30); ++i) {
    edits.push_back(
        {inserts ? Operation::kInsert : Operation::kErase, 1000 + i * kRuns + run, host_match(i)});
    if (inserts && i % 4 == 0) edits.back().details = Details(Notes{.comment = std::to_string(position)});
  }
  return member.decide(
      {.update = encode_change({.room = kAmpleRoom.room, .retired_reserve = kRoomUnit}, edits),
       .interrupted = interrupted});
}

TEST(CompactReplica, IsWholeWhereverItsAgentIsKilled) {
  const std::string name = "compact-killed-" + std::to_string(getpid());
  Options without_threads = small_options();
  without_threads.housekeeping = false;
  const Domain domain = Domain::open(name, without_threads);
  auto& finished = *reinterpret_cast<std::atomic<std::uint64_t>*>(domain.region("progress", 8).data());
  std::vector<RuleClient::Listing> after_kills;
  Crowd crowd(1);
  for (int round = 0; round < 150 && !HasFailure(); ++round) {
    const std::uint64_t before = finished;
    const pid_t agent = fork();
    if (agent == 0) {
      AnyMember member(Domain::open(name, small_options()), kCompact);
      while (decide_at(member, finished + 1, finished == before) == Verdict{0, finished + 1}) ++finished;
      _exit(1);
    }
    int status = 0;
    while (finished == before && waitpid(agent, &status, WNOHANG) == 0) std::this_thread::yield();
    std::this_thread::sleep_for(std::chrono::microseconds(crowd.below(1000)));
    ASSERT_EQ(status, 0);
    kill(agent, SIGKILL);
    waitpid(agent, &status, 0);
    EXPECT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) << "status " << status;
    after_kills.push_back(listing_of(domain));
  }
  AnyMember last(Domain::open(name, small_options()), kCompact);
  Domain::remove(name);
  last.position = finished + 1;
  ASSERT_TRUE(last.load(image_of({})).took_effect());
  // The last agent's drafts return only when a housekeeper has found it dead.
  for (int tries = 0; tries < 2000 && live_blocks(last.domain) != 3; ++tries)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  EXPECT_EQ(live_blocks(last.domain), 3U) << "a root, a leaf and a page of remembered edits";

  Member host;
  for (const RuleClient::Listing& listing : after_kills) {
    while (host.position < listing.revision) decide_at(host, host.position + 1, false);
    host.replica->release(Position{host.position});
    ASSERT_TRUE(lines_of(listing) == lines_of(host.table)) << listing.revision;
  }
}

}  // namespace
}  // namespace gracetree::classifier
