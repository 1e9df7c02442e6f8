// What changes and expiries count for against the cap, and that the judge takes what was counted.
#include "classifier/cluster/client/change_price.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::literals;

constexpr std::uint32_t kLarge = 4096;

Conditions counted_as(const ChangePrice& price) {
  Conditions conditions = in_table(kMainTable);
  conditions.assumed_block = price.assumed_block;
  conditions.counted_beyond = price.counted_beyond;
  return conditions;
}

std::uint32_t first_is_large(std::uint32_t number) { return number == 1 ? kLarge : kMinRuleBytes; }

TEST(Price, TheFormatOfACountedRecordIsFixed) {
  const Conditions conditions{.assumed_block = 64, .counted_beyond = 300};
  const std::string record = "\x18\x04\xAC\x02\x00"s;
  EXPECT_EQ(encode_change(conditions), record);
  std::vector<RuleEdit> none;
  EXPECT_EQ(decode_change(record, none), conditions);
}

TEST(Price, TheJudgeTakesNoMoreThanWasCounted) {
  Member member;
  member.change(
      {{Operation::kInsert, 1, host_match(1), 0, {}, kLarge}, {Operation::kInsert, 2, host_match(2)}});
  const std::vector<RuleEdit> both = {{.number = 1, .action = 1}, {.number = 2, .action = 1}};
  const ChangePrice price = price_each(both, first_is_large);
  EXPECT_EQ(price.allocated, kLarge + kMinRuleBytes);
  EXPECT_EQ(rejection_of(member.change(both, counted_as(price))), Rejection::kNone);
  member.change({{.number = 2, .bytes = 2 * kMinRuleBytes}});
  EXPECT_EQ(rejection_of(member.change(both, counted_as(price))), Rejection::kOutgrown);
}

TEST(Price, EachEditFindsWhatTheEarlierOnesHaveGivenItsRule) {
  std::string ports = "dport 2";
  for (int port = 4; port <= 100; port += 2) ports.append(",").append(std::to_string(port));
  const std::vector<RuleEdit> edits = {
      parse_edit("insert 2 ipv4 comment " + std::string(kMaxCommentBytes, 'x')),
      parse_edit("replace 2 " + ports),
      parse_edit("replace 2 action 2"),
      {.number = 2, .bytes = kLarge},
      parse_edit("replace 2 action 3")};
  EXPECT_EQ(rejection_of(Member().change(edits, counted_as(price_each(edits, first_is_large)))),
            Rejection::kNone);
}

TEST(Price, AReplacementThatShrinksARuleCountsForItsOldBlock) {
  const std::vector<RuleEdit> shrink = {{.number = 1, .bytes = kMinRuleBytes}};
  for (const ChangePrice& price : {price_alike(shrink, kLarge), price_each(shrink, first_is_large)})
    EXPECT_EQ(price.allocated + price.retired_beyond, kLarge);
}

TEST(Price, ExpiriesCountForTheirBlocksAndEachIsSmall) {
  constexpr std::uint32_t kRules = 500;
  Member member;
  for (std::uint32_t number = 1; number <= kRules; ++number) {
    RuleEdit edit = parse_edit("insert " + std::to_string(number) + " ipv4 expires-in 1s");
    edit.bytes = kLarge;
    ASSERT_TRUE(member.change({edit}, in_table(kMainTable)).took_effect());
  }
  std::uint64_t counted = 0;
  while (const auto proposal = member.replica->propose(member.time + 1s)) {
    EXPECT_LE(proposal->retired_bytes, 256U << 10);
    counted += proposal->retired_bytes;
  }
  EXPECT_EQ(counted, kRules * kLarge);
}

}  // namespace
}  // namespace gracetree::classifier
