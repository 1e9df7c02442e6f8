// Rules with details in a table of one's own.
#include "classifier/wide_support.hpp"
#include "fixture.hpp"
#include "gracetree/classifier/compiler.hpp"

namespace gracetree::classifier {
namespace {

TEST(WideMatches, MeanWhatTheirTermsSay) {
  WideCrowd crowd(1);
  int matched = 0;
  for (int round = 0; round < 4000; ++round) {
    const WideMatch wide = crowd.sound_match();
    const auto [match, details] = pack(wide);
    ASSERT_TRUE(match.valid() && details.go_with(match));
    for (int i = 0; i < 50; ++i) {
      const WidePacket packet = crowd.packet();
      const bool contained = details ? details->contains(packet) : match.contains(packet);
      ASSERT_EQ(contained, plainly_matches(wide, packet))
          << format_rule_line({.key = {1, match}, .details = details});
      matched += contained ? 1 : 0;
    }
  }
  EXPECT_GT(matched, 10'000);
}

class WideTable : public TableFixture {
 protected:
  RuleKey winner(const WidePacket& packet) const {
    std::optional<RuleKey> best;
    for (const auto& [key, wide] : rules_) {
      if (plainly_matches(wide, packet) && (!best || precedes(key, *best))) best = key;
    }
    return best.value_or(RuleKey{});
  }

  void expect_answers() {
    const auto key_of = [](const Rule* rule) { return rule != nullptr ? rule->key : RuleKey{}; };
    std::vector<WidePacket> packets(40);
    std::vector<Packet> basic;
    basic.reserve(packets.size());
    for (WidePacket& packet : packets) basic.push_back((packet = crowd_.packet()).basic);
    std::vector<const Rule*> answers(packets.size());
    const Guard guard(processor_);
    table_.lookup_wide(packets, answers);
    for (std::size_t i = 0; i < packets.size(); ++i) ASSERT_EQ(key_of(answers[i]), winner(packets[i]));
    table_.lookup(basic, answers);
    for (std::size_t i = 0; i < packets.size(); ++i) ASSERT_EQ(key_of(answers[i]), winner({basic[i]}));
  }

  std::string only_line() {
    const Guard guard(processor_);
    return format_rule_line(lines_in(table_).at(0));
  }

  WideCrowd crowd_{2};
  std::map<RuleKey, WideMatch> rules_;
};

TEST_F(WideTable, AgreesWithALinearScanThroughEditsAndLoads) {
  for (int round = 1; round <= 1500; ++round) {
    const WideMatch wide = crowd_.sound_match();
    const auto [match, details] = pack(wide);
    const RuleKey key{1 + crowd_.below(40), match};
    const Result inserted = writer_.apply({.key = key, .details = details});
    ASSERT_EQ(inserted.outcome, rules_.emplace(key, wide).second ? Outcome::kDone : Outcome::kExists);
    // Erasing winners leaves the narrow rules, so that many take part.
    if (const RuleKey won = winner(crowd_.packet()); rules_.erase(won) != 0) {
      ASSERT_TRUE(writer_.apply({Operation::kErase, won}));
    }
    if (round % 70 == 0) (void)compile(table_, processor_);
    if (round % 500 == 0) {
      TableBuilder builder(table_, rules_.size());
      for (const auto& [each, terms] : rules_)
        builder.add(std::vector<NewRule>{{{each, 0, 1}, kMinRuleBytes, pack(terms).details}});
      ASSERT_TRUE(writer_.switch_to(builder));
    }
    if (round % 5 == 0) {
      ASSERT_NO_FATAL_FAILURE(expect_answers());
    }
  }
}

TEST_F(WideTable, AReplacementKeepsWhatItDoesNotState) {
  const RuleLine line = parse_rule_line("5 dport 1,3 comment old");
  EXPECT_EQ(writer_.apply({.key = line.key}).status, Status::invalid) << "a name has no terms";
  ASSERT_TRUE(writer_.apply({.key = line.key, .details = line.details}));
  ASSERT_TRUE(writer_.apply({Operation::kReplace, line.key, 7}));
  EXPECT_EQ(only_line(), "5 dport 1,3 action 7 version 2 comment \"old\"");
  ASSERT_TRUE(writer_.apply({.operation = Operation::kReplace,
                             .key = {5},
                             .target = Target::kNumber,
                             .details = Details({.comment = "new"})}));
  EXPECT_EQ(only_line(), "5 dport 1,3 action 0 version 3 comment \"new\"");
  EXPECT_EQ(table_.totals().bytes, Domain::rounded_bytes(kMinRuleBytes + line.details->size()));
  ASSERT_TRUE(
      writer_.apply({.operation = Operation::kReplace, .key = {5}, .target = Target::kNumberWithNewMatch}));
  EXPECT_EQ(only_line(), "5 " + format_match({}) + " action 0 version 4 comment \"new\"");
  ASSERT_TRUE(
      writer_.apply({.operation = Operation::kReplace, .key = {5}, .details = Details({.comment = ""})}));
  EXPECT_EQ(table_.totals().bytes, kMinRuleBytes);
  expect_no_leak();
}

TEST(WideMatches, TheNarrowerOfTwoWithOneNumberWins) {
  const std::array lines = {"1 dst 10.0.0.0/9 length 40",
                            "1 dst 10.0.0.0/9",
                            "1 dst 10.0.0.0/8 dport 1,3",
                            "1 dport 1,3",
                            "1 proto udp",
                            "1 proto tcp,udp",
                            "1 ipv4",
                            "1 any"};
  for (std::size_t i = 1; i < lines.size(); ++i)
    EXPECT_TRUE(precedes(parse_rule_line(lines[i - 1]).key, parse_rule_line(lines[i]).key)) << lines[i];
}

}  // namespace
}  // namespace gracetree::classifier
