// What `rules diff` prints gives a table what a load would, and rules in words read back as they were.
#include <fmt/format.h>

#include "classifier/cluster/client/difference.hpp"
#include "classifier/cluster/client/listing.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

std::vector<RuleLine> lines_of(const std::vector<std::string>& texts) {
  std::map<RuleKey, RuleLine> by_key;
  for (const std::string& text : texts) {
    const RuleLine line = parse_rule_line(text);
    by_key[line.key] = line;
  }
  std::vector<RuleLine> lines;
  lines.reserve(by_key.size());
  for (const auto& [key, line] : by_key) lines.push_back(line);
  return lines;
}

std::vector<std::string> diff(const Member& member, std::span<const RuleLine> lines) {
  std::vector<std::string> texts;
  for (const RuleEdit& edit : edits_between(list_rules(member.table, 10s), lines, member.time))
    texts.push_back(format_edit(edit));
  return texts;
}

// Without the versions, which a load and an edit count differently.
std::vector<std::string> rules_of(const Member& member) {
  const RuleClient::Listing listing = list_rules(member.table, 10s);
  std::vector<std::string> texts;
  for (std::size_t index = 0; index < listing.rules.size(); ++index) {
    RuleLine line = listing.line(index);
    line.version = 0;
    texts.push_back(format_rule_line(line));
  }
  return texts;
}

TEST(Diff, NamesOnlyWhatDiffers) {
  Member member;
  member.load(
      image_of(lines_of({"1 dport 1 action 5", "2 dport 2 action 6 counter comment old", "3 dport 3 action 7",
                         "4 dport 4 expires-in 1h", "5 dport 5 expires-in 1h", "6 dport 6", "6 dport 7"})));
  EXPECT_THAT(diff(member, lines_of({"1 dport 1", "2 dport 2 action 0 counter", "4 dport 4 expires-in 2h",
                                     "5 dport 5 expires-in 1m", "6 dport 6 version 1", "8 dport 3",
                                     "9 dport 9 until 1970-01-01T00:00:00Z"})),
              ElementsAre("replace 2 action 0 comment \"\"", "delete 3", "replace 5 expires-in 1m",
                          "delete 6 dport 7", "insert 8 dport 3 action 7"));
}

TEST(Diff, ItsEditsGiveTheTableThatALoadGives) {
  Crowd crowd(5);
  const auto one_of = [&](std::initializer_list<const char*> words) {
    return words.begin()[crowd.below(static_cast<std::uint32_t>(words.size()))];
  };
  Member loaded, edited;
  for (int round = 0; round < 300 && !HasFailure(); ++round) {
    std::vector<std::string> texts(crowd.below(14));
    for (std::string& text : texts) {
      text = fmt::format("{} {} {} {} {} {}", 1 + crowd.below(8),
                         one_of({"dst 10.0.0.1", "dst 10.0.0.2", "dst ::1", "dport 1,3"}),
                         one_of({"", "", "action 1", "action 2"}), one_of({"", "", "", "version 7"}),
                         one_of({"", "", "counter", "comment a", "comment b"}),
                         one_of({"", "", "", "until 2100-01-01T00:00:00Z", "until 1970-01-01T00:00:00Z"}));
    }
    const std::vector<RuleLine> lines = lines_of(texts);
    ASSERT_TRUE(loaded.load(image_of(lines), in_table(kMainTable)).took_effect());
    EXPECT_THAT(diff(loaded, lines), IsEmpty());
    for (const std::string& edit : diff(edited, lines)) ASSERT_TRUE(edited.edit(edit).took_effect()) << edit;
    EXPECT_EQ(rules_of(edited), rules_of(loaded));
    EXPECT_THAT(diff(edited, lines), IsEmpty());
    for (const Member* member : {&loaded, &edited}) member->replica->release(Position{member->position});
  }
}

TEST(InWords, ColumnsBecomeWordsWhereThoseSayTheSame) {
  const auto in_words = [](std::string_view text) {
    return format_rule_line(parse_rule_line(text), RuleForm::kWords);
  };
  EXPECT_EQ(in_words("7 @10.0.0.0/8 1.2.3.4/32 0 : 65535 80 : 81 0x06/0xFF 0x0200/0x1200 action 3"),
            "7 src 10.0.0.0/8 dst 1.2.3.4/32 proto tcp dport 80-81 tcp-flags syn/syn,ack action 3");
  EXPECT_EQ(in_words("@0.0.0.0/0 0.0.0.0/0 0 : 65535 0 : 65535 0x00/0x00"), "ipv4");
  EXPECT_EQ(in_words("@::/0 2001:db8::/48 53 : 53 0 : 65535 0x11/0xFF"),
            "dst 2001:db8::/48 proto udp sport 53");
  EXPECT_EQ(in_words("@0.0.0.0/0 0.0.0.0/0 0 : 65535 0 : 65535 0x01/0xFF 0x0303/0xFFFF"),
            "ipv4 proto icmp icmp-type 3 icmp-code 3");
  for (const std::string columns : {"@0.0.0.0/0 0.0.0.0/0 0 : 65535 0 : 65535 0x10/0xF0",
                                    "@0.0.0.0/0 0.0.0.0/0 0 : 65535 80 : 80 0x01/0xFF"})
    EXPECT_EQ(in_words(columns), columns);
}

TEST(InWords, EveryMatchReadsBackAsItWas) {
  Crowd crowd(6);
  int in_words = 0;
  for (int round = 0; round < 20'000; ++round) {
    const RuleLine line{{1, crowd.match().canonical()}, 2, 3};
    const std::string text = format_rule_line(line, RuleForm::kWords);
    ASSERT_EQ(parse_rule_line(text), line) << text;
    in_words += text.find('@') == std::string::npos ? 1 : 0;
  }
  EXPECT_GT(in_words, 2000);
}

}  // namespace
}  // namespace gracetree::classifier
