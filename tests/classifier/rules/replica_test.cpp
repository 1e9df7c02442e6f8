// Small changes: their verdicts, their frees, snapshots, and what earlier releases stored.
#include <thread>

#include "classifier/cluster/client/listing.hpp"
#include "classifier/cluster/replica/shared_state.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;
using namespace std::string_literals;
using testing::ElementsAre;

RuleEdit insertion(std::uint32_t number, std::optional<std::uint32_t> bytes = {}) {
  return {.operation = Operation::kInsert, .number = number, .match = host_match(number), .bytes = bytes};
}

Domain domain_of(std::uint64_t heap_bytes) {
  Options options = small_options();
  options.heap_bytes = heap_bytes;
  return Domain::anonymous(options);
}

TEST(Replica, VerdictsAndRulesAreThoseOfSomeSerialOrder) {
  Member member;
  Policy policy;
  Wishes wishes(1);
  std::map<Rejection, int> seen;
  for (int batch = 0; batch < 200; ++batch) {
    std::vector<std::string> updates;
    std::vector<Verdict> expected;
    for (int i = 0; i < batch % 100; ++i) {
      const std::vector<RuleEdit> edits = wishes.change();
      updates.push_back(encode_change(kAmpleRoom, edits));
      expected.push_back(policy.change(edits));
      ++seen[rejection_of(expected.back())];
    }
    updates.emplace_back("nonsense");
    expected.push_back(rejected(Rejection::kMalformed, policy.revision));
    std::vector<cluster::Record> records;
    records.reserve(updates.size());
    for (const std::string& update : updates) records.push_back({Position{++member.position}, update});
    member.replica->begin_batch(records);
    for (std::size_t i = 0; i < records.size(); ++i)
      ASSERT_EQ(member.replica->decide(records[i]), expected[i]);
    member.replica->end_batch();
    ASSERT_EQ(contents(member.table), policy.rules);
  }
  for (const Rejection why :
       {Rejection::kNone, Rejection::kExists, Rejection::kAbsent, Rejection::kAmbiguous})
    EXPECT_GT(seen[why], 50);
  member.expect_no_leak();
}

TEST(Replica, AChangeThatKeepsEditingTheSameRulesHasTheEffectOfAllItsEdits) {
  Member member;
  Policy policy;
  Wishes wishes(2);
  for (int round = 0; round < 20; ++round) {
    std::vector<RuleEdit> edits;
    for (Policy trial = policy; edits.size() < 500;) {
      const std::vector<RuleEdit> more = wishes.change();
      if (trial.change(more).took_effect()) edits.insert(edits.end(), more.begin(), more.end());
    }
    ASSERT_EQ(member.change(edits), policy.change(edits));
    ASSERT_EQ(contents(member.table), policy.rules);
  }
  std::vector<RuleEdit> no_effect;
  for (int pair = 0; pair < 100; ++pair)
    no_effect.insert(no_effect.end(), {insertion(1000), {Operation::kErase, 1000}});
  EXPECT_EQ(member.change(no_effect), policy.change(no_effect));
  EXPECT_EQ(member.table.revision(), policy.revision);
  member.expect_no_leak();
}

TEST(Replica, AChangeCanAskForARevision) {
  Member member;
  EXPECT_EQ(member.change({insertion(1)}, {0, kAmpleRoom.room}), (Verdict{0, 1}));
  EXPECT_EQ(member.change({insertion(2)}, {0, kAmpleRoom.room}), rejected(Rejection::kOtherRevision, 1));
  EXPECT_EQ(member.change({}), (Verdict{0, 1}));
}

TEST(Replica, AnInterruptedChangeIsMadeOnceAtAnyPosition) {
  Member member;
  member.position = std::uint64_t{1} << 62;
  const std::string update = encode_change(kAmpleRoom, std::vector{insertion(1)});
  EXPECT_EQ(member.decide({.update = update}), (Verdict{0, 1}));
  --member.position;
  EXPECT_EQ(member.decide({.update = update, .interrupted = true}), (Verdict{0, 1}));
  member.change({{Operation::kErase, 1}});
  member.expect_no_leak();
}

TEST(Replica, RoomIsJudgedAlikeWhateverTheHeap) {
  for (const auto& [heap, level] : {std::pair(64ULL << 20, cluster::FeatureLevel::k0_7),
                                    {1ULL << 30, cluster::FeatureLevel::k0_7},
                                    {64ULL << 20, cluster::FeatureLevel::k0_8},
                                    {1ULL << 30, cluster::FeatureLevel::k0_8}}) {
    const Conditions tight{.room = (judges_by_size(level) ? 0 : Table::footprint(0, 0)) + 4 * kRoomUnit};
    Member member(domain_of(heap));
    member.level = level;
    std::vector<RuleEdit> hundred;
    for (std::uint32_t number = 1; number <= 100; ++number)
      hundred.push_back(insertion(number, kMaxRuleBytes));
    EXPECT_EQ(member.change(hundred, tight), rejected(Rejection::kNoRoom, 0));
    EXPECT_TRUE(member.change({hundred[0], hundred[1], hundred[2]}, tight).took_effect());
    EXPECT_EQ(member.change({hundred[3]}, tight), rejected(Rejection::kNoRoom, 1));
    // What does not grow the table needs no room.
    EXPECT_TRUE(member.change({{.number = 1, .match = host_match(9), .action = 1}}, {}).took_effect());
    EXPECT_TRUE(member.change({{Operation::kErase, 2}, hundred[3]}, {}).took_effect());
    EXPECT_EQ(member.table.totals().bytes, 3 * kMaxRuleBytes);
  }
}

TEST(Replica, AMembersOwnShortageIsThrownAndPassesWithTheFrees) {
  Member member(domain_of(64 << 20));
  ASSERT_TRUE(member.change({insertion(1, kMaxRuleBytes)}).took_effect());
  const std::string update = encode_change({}, std::vector<RuleEdit>{{.number = 1, .action = 5}});
  const auto fill_with_old_versions = [&] {
    for (int i = 0; i < 100; ++i) EXPECT_TRUE(member.decide({.update = update}).took_effect());
  };
  EXPECT_THROW(fill_with_old_versions(), Error);
  EXPECT_EQ(member.table.revision(), member.position);
  member.expect_no_leak();
  const std::uint64_t next = member.position + 1;
  EXPECT_EQ(member.decide({.update = update, .interrupted = true}), (Verdict{0, next}));
}

TEST(Replica, FreesNothingBeforeItIsReleased) {
  std::atomic<std::uint64_t> freed = 0;
  Options options = small_options();
  options.on_free = [&](const Free& free) { freed += holds_rule(free.bytes.data()) ? free.note[0] : 0; };
  std::vector<std::uint64_t> seen;
  Member member(Domain::anonymous(options),
                {.before_edit =
                     [&](Position, const Rule& before, const Rule& after) {
                       seen.insert(seen.end(), {before.version, after.version});
                     },
                 .after_change = [&](Position, std::uint64_t revision) { seen.push_back(100 + revision); }});
  member.change({insertion(1)});
  member.change({{.number = 1, .version = 7}});
  member.change({{.number = 1, .match = host_match(2)}});
  EXPECT_THAT(seen, ElementsAre(0, 1, 101, 1, 7, 102, 7, 8, 103));
  ASSERT_EQ(member.domain.synchronize(), Status::ok);
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(freed, 0);
  member.replica->release(Position{2});
  while (freed == 0) std::this_thread::yield();
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(freed, 2);
  member.expect_no_leak();
  EXPECT_EQ(freed, 2 + 3);
}

TEST(Replica, ASnapshotRestoresOverAnyState) {
  Member source;
  Member target;
  const std::string fresh = source.snapshot();
  Wishes wishes(2);
  for (int i = 0; i < 1000; ++i) (i % 2 == 0 ? source : target).change(wishes.change());
  target.restore(source.snapshot());
  EXPECT_EQ(contents(target.table), contents(source.table));
  EXPECT_EQ(target.table.revision(), source.table.revision());
  EXPECT_EQ(target.table.totals().bytes, source.table.totals().bytes);
  EXPECT_THROW(target.restore(source.snapshot().substr(0, 100)), FormatError);
  EXPECT_THROW(target.restore("another program's"), FormatError);
  EXPECT_EQ(target.snapshot(), source.snapshot());
  target.restore(fresh);
  EXPECT_EQ(target.table.totals(), Totals{});
  target.expect_no_leak();
}

TEST(Replica, ASnapshotRestoresWhereTwoTablesWouldNotFit) {
  Member member(domain_of(128 << 20));
  for (std::uint32_t number = 1; number <= 80; ++number) member.change({insertion(number, kMaxRuleBytes)});
  const std::string snapshot = member.snapshot();
  member.change({{Operation::kErase, 1}});
  member.restore(snapshot);
  EXPECT_EQ(member.snapshot(), snapshot);
}

// Rule 300, "@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF", action 7, 64 bytes, as 0.1.0 to 0.3.0 wrote
// it.
const std::string kOldRule = "\xAC\x02\x80\x80\x80\x50\x08\0\0\0\xFF\xFF\x03\x50\x50\x06\xFF\x01\x07\x40"s;
constexpr RuleKey kOldKey{300, {0x0A00'0000, 0, {}, {80, 80}, 8, 0, 6, 0xFF}};

TEST(Replica, StoredRecordsOfEarlierReleasesMeanWhatTheyDid) {
  Member member;
  const std::string insert = "\1" + kOldRule + '\0';
  const std::string replace = "\2" + kOldRule + '\0';
  // The first edit and the third fail, and were skipped.
  const std::string record = "\1" + replace + insert + insert + replace + replace;
  member.decide({.update = record, .legacy = true});
  member.replica->decide({.position = Position{1}, .update = record, .interrupted = true, .legacy = true});
  member.decide({.update = "\1" + replace + "\7", .legacy = true});
  EXPECT_EQ(contents(member.table), (std::map<RuleKey, Rule>{{kOldKey, {kOldKey, 7, 3}}}));
  EXPECT_EQ(member.table.revision(), 0);
  EXPECT_THROW(member.decide({.update = "another program's", .legacy = true}), Error);
  EXPECT_THROW(member.decide({.update = "\1 may be another's", .legacy = true, .unnamed_log = true}), Error);
  // It carries no room, so a new one could fill every heap.
  EXPECT_EQ(member.decide({.update = record}), rejected(Rejection::kMalformed, 0));
}

TEST(Replica, ALoadKeepsTheActionsOfEarlierReleasesRecordsThatFollowItsBuild) {
  Member member;
  const std::string image = image_of(std::array{RuleLine{kOldKey}});
  member.stage(image);
  member.decide({.update = "\1\1" + kOldRule + '\0', .legacy = true});
  EXPECT_TRUE(member.switch_over().took_effect());
  EXPECT_EQ(contents(member.table), (std::map<RuleKey, Rule>{{kOldKey, {kOldKey, 7, 1}}}));
}

TEST(Replica, ASnapshotOfAnEarlierReleaseRestores) {
  Member member;
  member.change({insertion(1)});
  member.restore("\1\xC0\x84\x3D\0\0\x80\2\x80\2\0\1"s + kOldRule + '\2');
  EXPECT_EQ(contents(member.table), (std::map<RuleKey, Rule>{{kOldKey, {kOldKey, 7, 2}}}));
  EXPECT_EQ(member.table.revision(), 0);
}

TEST(Listing, AReplicaThatNoAgentRunsLeavesTheChangeInHandAlone) {
  const Domain domain = small_domain();
  RecentEdits edited = SharedState::recent_edits(TableAccess::create(domain));
  edited.begin_edit({}, {});
  const auto replica = make_replica(domain);
  EXPECT_EQ(edited.ended(), 0);
  replica->release(Position{1});
  EXPECT_EQ(edited.ended(), 1);
}

TEST(Replica, ShowsNoTableToAReaderFromBeforeTheHostsFirstAgent) {
  const Domain domain = small_domain();
  Processor early(domain, "early");
  early.busy();
  ASSERT_TRUE(domain.change_membership({}, {Membership::State::joining}));
  const auto replica = make_replica(domain);
  EXPECT_FALSE(Table::open(domain));
  early.idle();
  EXPECT_TRUE(Table::open(domain));
}

TEST(Listing, IsMadeOfATableWhoseAgentDiedInASwitch) {
  Member member;
  member.change({insertion(1)});
  SharedState::recent_edits(member.table).begin_switch();
  const RuleClient::Listing listing = list_rules(member.table, 1s);
  EXPECT_EQ(listing.revision, 1);
  EXPECT_EQ(listing.rules.size(), 1);
}

// Each change moves one unit of action from a rule to another, and may give both new matches.
TEST(Listing, IsOfOneRevisionWhileChangesGoOn) {
  constexpr std::uint32_t kRules = 20'000;
  const Domain domain = small_domain();
  std::atomic<bool> loaded = false;
  const std::jthread applier([&](const std::stop_token& stop) {
    Member member(domain);
    std::vector<RuleLine> lines;
    for (std::uint32_t number = 1; number <= kRules; ++number)
      lines.push_back({{number, host_match(number)}, 0});
    member.load(image_of(lines));
    loaded = true;
    std::vector<std::uint32_t> actions(kRules + 1);
    for (Crowd crowd(1); !stop.stop_requested();) {
      const std::uint32_t from = 1 + crowd.below(kRules);
      const std::uint32_t to = 1 + crowd.below(kRules);
      member.change({{.number = from, .match = host_match(crowd.below(~0U)), .action = --actions[from]},
                     {.number = to, .action = ++actions[to]}});
      if (member.position % 20 != 0) continue;
      member.replica->release(Position{member.position});
      std::this_thread::sleep_for(100us);
    }
  });
  while (!loaded) std::this_thread::yield();
  const Table table = Table::create(domain);
  for (int round = 0; round < 30; ++round) {
    const RuleClient::Listing listing = list_rules(table, 60s);
    std::uint32_t actions = 0;
    std::uint64_t replacements = 0;
    for (const Rule& rule : listing.rules) {
      actions += rule.action;
      replacements += rule.version - 1;
    }
    ASSERT_EQ(listing.rules.size(), kRules);
    ASSERT_EQ(actions, 0);
    ASSERT_EQ(2 * (listing.revision - 1), replacements);
  }
}

// The smaller heap has no room for two tables.
TEST(Replica, ACacheOfALostHistoryNeitherOpensTheGateNorHoldsFrees) {
  std::vector<RuleLine> lines;
  for (std::uint32_t number = 1; number <= 50'000; ++number)
    lines.push_back({{number, host_match(number)}, 1, 1});
  const std::string image = image_of(lines, 1024);
  const std::vector<RuleEdit> erasure{{Operation::kErase, 1}};
  for (const std::size_t heap_bytes : {96 << 20, 256 << 20}) {
    Options options = small_options();
    options.heap_bytes = heap_bytes;
    options.retired_limit = 8 << 20;
    Member member(Domain::anonymous(options));
    member.restore(image);
    member.position = 1'000'000;
    ASSERT_TRUE(
        member.decide({.update = encode_change(kAmpleRoom, erasure), .unconfirmed = true}).took_effect());
    member.restore(image);
    member.position = 10;
    EXPECT_LT(member.domain.gate(), member.position);
    ASSERT_TRUE(member.change(erasure).took_effect());
    member.replica->release(Position{member.position});
    ASSERT_EQ(member.domain.barrier(std::chrono::seconds(20)), Status::ok);
    member.expect_no_leak();
  }
}

}  // namespace
}  // namespace gracetree::classifier
