// Loads and rollbacks, as one replica sees them.
#include <thread>

#include "classifier/cluster/replica/lookup/match_copy.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

using testing::ElementsAre;

std::vector<std::uint32_t> actions_of(const Table& table) {
  std::vector<std::uint32_t> actions;
  for (const auto& [key, rule] : contents(table)) actions.push_back(rule.action);
  return actions;
}

std::vector<RuleLine> file_of(std::initializer_list<std::uint32_t> addresses) {
  std::vector<RuleLine> lines;
  for (const std::uint32_t address : addresses)
    lines.push_back({{static_cast<std::uint32_t>(lines.size() + 1), host_match(address)}});
  return lines;
}

TEST(Load, RulesThatStayKeepTheirActionsUnderNewNumbers) {
  Member member;
  member.load(image_of(file_of({10, 20, 20})));
  member.change({{.number = 1, .action = 7}, {.number = 2, .action = 8}, {.number = 3, .action = 9}});
  EXPECT_EQ(member.load(image_of(file_of({30, 10, 20, 20}))), (Verdict{0, 3}));
  EXPECT_THAT(actions_of(member.table), ElementsAre(0, 7, 8, 9));
}

TEST(Load, TheResultDoesNotDependOnWhenAHostBuiltIt) {
  std::array<Member, 3> members;  // early, while edits go on, and late
  Policy policy;
  Wishes wishes(1);
  for (int round = 0; round < 40; ++round) {
    const std::vector<RuleLine> lines = wishes.file();
    const std::string image = image_of(lines);
    members[0].stage(image);
    std::thread background([&] { members[1].stage(image); });
    for (int i = 0; i < 5 * round; ++i) {
      const std::vector<RuleEdit> edits = wishes.change();
      const Verdict verdict = policy.change(edits);
      for (Member& member : members) EXPECT_EQ(member.change(edits), verdict);
    }
    background.join();
    members[2].stage(image);
    const Verdict verdict = policy.load(lines);
    for (Member& member : members) {
      ASSERT_EQ(member.switch_over(), verdict);
      ASSERT_EQ(contents(member.table), policy.rules);
      member.replica->release(Position{member.position});
    }
  }
  for (const Member& member : members) member.expect_no_leak();
}

TEST(Load, CopiesATableOfManyShapesOnlyForManySearchesAndKeepsItsActions) {
  Crowd crowd(1);
  std::vector<RuleLine> lines;
  for (std::uint32_t number = 1; number <= 10'000; ++number) {
    const Match match =
        number % 10 == 0 ? lines[crowd.below(lines.size())].key.match : crowd.match().canonical();
    lines.push_back({{number, match}, number});
  }
  Member member;
  ASSERT_TRUE(member.load(image_of(lines)).took_effect());
  const std::vector<std::uint32_t> actions = actions_of(member.table);
  Processor processor(member.domain, "copier");
  EXPECT_FALSE(MatchCopy::of(member.table, 10, processor));
  EXPECT_TRUE(MatchCopy::of(member.table, lines.size(), processor));
  for (RuleLine& line : lines) line = {{line.key.number + 7, line.key.match}};
  ASSERT_TRUE(member.load(image_of(lines)).took_effect());
  EXPECT_TRUE(actions_of(member.table) == actions);
}

TEST(Load, EditsDuringALongBuildAreKept) {
  constexpr std::uint32_t kRules = 90'000;
  const Generator generator({1, kRules});
  std::vector<RuleLine> lines;
  for (std::uint32_t index = 0; index < kRules; ++index) lines.push_back({generator.key(index)});
  Member member;
  member.load(image_of(lines));
  for (RuleLine& line : lines) line.key.number += 5;
  std::atomic<bool> built = false;
  std::thread background([&, image = image_of(lines)] {
    member.stage(image);
    built = true;
  });
  std::vector<std::uint32_t> actions(kRules);
  for (Crowd crowd(1); !built;) {
    const std::uint32_t index = crowd.below(kRules);
    member.change({{.number = index + 1, .action = ++actions[index]}});
  }
  background.join();
  ASSERT_TRUE(member.switch_over().took_effect());
  EXPECT_TRUE(actions_of(member.table) == actions);
}

// No tuple tells these rules apart. Work in proportion to the square of their number would take many minutes.
TEST(Load, RulesOnOneAddressPairAreLoadedAgainAndEditedInLinearTime) {
#ifdef GRACETREE_SANITIZED
  constexpr std::uint32_t kRules = 20'000;
#else
  constexpr std::uint32_t kRules = 400'000;
#endif
  const auto match_of = [](std::uint32_t number) {
    return Match{.destination_ports = {static_cast<std::uint16_t>(1 + number % 1000),
                                       static_cast<std::uint16_t>(40'000 + number / 1000)}};
  };
  std::vector<RuleLine> lines;
  for (std::uint32_t number = 1; number <= kRules; ++number)
    lines.push_back({{number, match_of(number)}, number});
  Member member;
  ASSERT_TRUE(member.load(image_of(lines)).took_effect());
  for (RuleLine& line : lines) line.action.reset();
  ASSERT_TRUE(member.load(image_of(lines)).took_effect());
  for (std::uint32_t number = 1; number <= kRules / 4; ++number) {
    ASSERT_TRUE(
        member
            .change({{Operation::kErase, 4 * number},
                     {Operation::kInsert, kRules + number, match_of(kRules + number), kRules + number}})
            .took_effect());
  }
  std::uint32_t right = 0;
  member.table.for_each([&](const Rule& rule, Ref) { right += rule.action == rule.key.number ? 1 : 0; });
  EXPECT_EQ(right, kRules);
  Processor reader(member.domain, "reader");
  const Guard guard(reader);
  std::vector<const Rule*> found;
  for (std::uint32_t number = kRules + kRules / 4; number > kRules / 100; number -= kRules / 100 + 1) {
    member.table.find_matching(match_of(number), found);
    EXPECT_EQ(found.size(), number <= kRules && number % 4 == 0 ? 0 : 1) << number;
  }
}

TEST(Load, ItsConditionsAreJudgedAtTheSwitch) {
  Member member;
  member.load(image_of(file_of({10})));
  const std::string next = image_of(file_of({20, 30}));
  member.stage(next, {1, kAmpleRoom.room});
  member.change({{.number = 1, .action = 7}});
  EXPECT_EQ(member.switch_over(), rejected(Rejection::kOtherRevision, 2));

  member.level = cluster::FeatureLevel::k0_7;  // Later, so small a load fits beside any table.
  const Conditions tight{.room = Table::footprint(0, 0) + kRoomUnit};
  member.stage(next, tight);
  member.change(
      {{.number = 1, .bytes = kMaxRuleBytes}, {Operation::kInsert, 2, Match{}, 0, 1, kMaxRuleBytes}});
  EXPECT_EQ(member.switch_over(), rejected(Rejection::kNoRoom, 3));

  // A load that had no room when it was staged has it at the switch. The applier then stages it again.
  member.stage(next, tight);
  member.change({{Operation::kErase, 2}});
  EXPECT_THROW(member.switch_over(), Error);
  EXPECT_EQ(member.load(next, tight), (Verdict{0, 5}));
  member.expect_no_leak();
}

TEST(Load, ForARevisionThatIsYetToComeIsBuiltBeforeItIsCalledReady) {
  Member member;
  member.stage(image_of(file_of({20})), {1, kAmpleRoom.room});
  member.change({{Operation::kInsert, 1, Match{}}});
  EXPECT_EQ(member.switch_over(), (Verdict{0, 2}));
}

TEST(Load, AMalformedOrAbandonedFileLeavesNothing) {
  Member member;
  member.load(image_of(file_of({10})));
  const std::string next = image_of(file_of({20, 30}));
  std::string understated = next;
  understated[4] = '\x81';  // the total of the rules' bytes
  for (const std::string& bad :
       {std::string("text"), next.substr(0, next.size() - 1), next + "x", understated}) {
    EXPECT_EQ(member.load(bad), rejected(Rejection::kMalformed, 1));
  }
  member.stage(next);
  member.replica->discard(member.staged.load);
  EXPECT_EQ(contents(member.table).size(), 1);
  member.expect_no_leak();
}

TEST(Load, AMembersOwnShortageIsThrown) {
  Options options = small_options();
  options.heap_bytes = 32 << 20;
  Member member(Domain::anonymous(options));
  std::vector<RuleLine> lines;
  for (std::uint32_t number = 1; number <= 64; ++number) lines.push_back({{number}});
  EXPECT_THROW(member.stage(image_of(lines, kMaxRuleBytes)), Error);
  member.replica->discard(member.staged.load);
  EXPECT_EQ(member.load(image_of(lines)), (Verdict{0, 1}));
  member.expect_no_leak();
}

TEST(Load, ARollbackTakesAWholeSnapshotOfMain) {
  Member member;
  Conditions conditions = in_table(kMainTable);
  conditions.held_rule = HeldRule::kOrdinary;
  member.load(image_of(file_of({10})), conditions);
  member.load(image_of(file_of({20})), conditions);
  const auto rules = contents(member.table);
  const std::string with_held_room = member.snapshot();
  member.load(image_of(file_of({30})), conditions);
  EXPECT_TRUE(member.load(with_held_room, conditions, true).took_effect());
  EXPECT_EQ(contents(member.table), rules);
}

TEST(Load, ARollbackRestoresEverythingAndCountsWhatItDiscards) {
  Member member;
  member.load(image_of(file_of({10, 20}), 256));
  member.change({{.number = 1, .action = 7}});
  const auto rules = contents(member.table);
  const std::string before = member.snapshot();
  member.load(image_of(file_of({10, 30})));
  for (std::uint32_t action = 0; action < 3; ++action) member.change({{.number = 1, .action = action}});
  const RollbackValue value = RollbackValue::unpack(member.load(before, kAmpleRoom, true).value);
  EXPECT_EQ(value.discarded, 3);
  EXPECT_EQ(value.revision(1000), 7);
  EXPECT_EQ(contents(member.table), rules);
  EXPECT_EQ(member.table.totals().bytes, 2 * 256);

  // A second rollback counts from the first, also on a member that was restored in between.
  member.change({{.number = 2, .action = 1}});
  Member restored;
  restored.restore(member.snapshot());
  for (Member* each : {&member, &restored})
    EXPECT_EQ(RollbackValue::unpack(each->load(before, kAmpleRoom, true).value).discarded, 1);
  EXPECT_EQ(RollbackValue{0xFFFF'FFFF}.revision(0x3'0000'0004), 0x2'FFFF'FFFF);
}

}  // namespace
}  // namespace gracetree::classifier
