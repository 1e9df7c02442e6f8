// Rules and packets in words, and their way through records and images.
#include "classifier/wide_support.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::string ranges(std::size_t count) {
  std::string list;
  for (std::size_t i = 0; i < count; ++i)
    list += (i == 0 ? "" : ",") + std::to_string(10'000 + 3 * i) + "-" + std::to_string(10'001 + 3 * i);
  return list;
}

TEST(Words, HaveOnePrintedForm) {
  const std::pair<std::string, std::string> cases[] = {
      {"any", "any"},
      {"sport 0-65535", "any"},
      {"action 3 DPORT 443, 80,81-90 ,0x55 Proto TCP", "proto tcp dport 80-90,443 action 3"},
      {"proto not icmp,6,udp,gre", "proto not icmp,tcp,udp,gre"},
      {"dport not 0-1023", "dport 1024-65535"},
      {"9 src 10.1.2.3 proto udp sport 53", "9 @10.1.2.3/32 0.0.0.0/0 53 : 53 0 : 65535 0x11/0xFF"},
      {"ipv4 icmp-code 3 icmp-type 3", "@0.0.0.0/0 0.0.0.0/0 0 : 65535 0 : 65535 0x01/0xFF 0x0303/0xFFFF"},
      {"dst 2001:0DB8:0::/48 tcp-flags syn/syn,ack",
       "@::/0 2001:db8::/48 0 : 65535 0 : 65535 0x06/0xFF 0x0200/0x1200"},
      {"2001:db8::9/32 ::/0 0:65535 0:65535 58/255 0x0104/0xFFFF",
       "src 2001:db8::/32 proto icmpv6 icmp-type 1 icmp-code 4"},
      {"proto ah", "proto ah"},
      {"proto gre sport 0 dport not 80", "proto gre sport 0 dport not 80"},
      {"proto icmp,udp dport 53", "proto icmp,udp dport 53"},
      {"ipv6 proto ah fragment later", "ipv6 proto ah fragment later"},
      {"0.0.0.0/0 0.0.0.0/0 1:1 2:2 1/255", "@0.0.0.0/0 0.0.0.0/0 1 : 1 2 : 2 0x01/0xFF"},
      {"::/0 ::/0 1:1 2:2 51/255", "@::/0 ::/0 1 : 1 2 : 2 0x33/0xFF"},
      {"tcp-flags 0/0x12", "proto tcp tcp-flags none/syn,ack"},
      {"fragment later,first ipv6 interface 0 dscp 46 length 0-65535",
       "ipv6 dscp 46 length 0-65535 interface 0 fragment yes"},
      {"any\t\tcomment\t\taligned", R"(any comment "aligned")"},
      {"any\tcomment\tipv6", R"(any comment "ipv6")"},
      {R"(any comment "a \"b\" C:\d é")", R"(any comment "a \"b\" C:\\d é")"},
  };
  for (const auto& [given, printed] : cases) {
    EXPECT_EQ(format_rule_line(parse_rule_line(given)), printed);
    EXPECT_EQ(parse_rule_line(given), parse_rule_line(printed));
  }
}

TEST(Words, AMistakeIsRefusedWithItsLineAndWord) {
  const Folder folder;
  const std::pair<std::string, std::string> cases[] = {
      {"dst 10.1.2.3/3", "\"10.1.2.3/3\" has bits past its prefix"},
      {"src 2001:db8::1/64", "bits past"},
      {"dst ::/129", "\"129\""},
      {"src 10.0.0.1 dst ::1", "\"::1\" is IPv6"},
      {"ipv4 any", "\"any\" follows"},
      {"sport 1 sport 2", "\"sport\" is given twice"},
      {"action 1 any action 2", "\"action\" is given twice"},
      {"dprot 80", "\"dprot\" is not a term"},
      {"dport 80 443", "\"443\" is not a term"},
      {"dport 80,", "ends before the dport"},
      {"dport 80,,81", "\",81\""},
      {"dport 90-80", "\"90-80\" runs backwards"},
      {"dport -1", "\"-1\""},
      {"dport not 0-65535", "dport: `not` leaves no value"},
      {"dscp 64", "\"64\" is not a number from 0 to 63"},
      {"proto tpc", "and not \"tpc\""},
      {"tcp-flags syn", "needs a mask"},
      {"tcp-flags syn/ack", "needs a mask"},
      {"proto udp tcp-flags syn/syn", "needs proto tcp"},
      {"ipv6 proto icmp icmp-type 8", "icmpv6 for IPv6"},
      {"fragment later sport 53", "matches nothing"},
      {"ipv4 proto icmp dport 8", "ports match nothing"},
      {"proto gre,esp sport 1-65535", "ports match nothing"},
      {"icmp-type 3 sport 53", "ports match nothing"},
      {"dst ::1 proto ah", "extension header"},
      {"ipv6 proto 0,43-44 fragment first", "extension header"},
      {"fragment maybe", "\"maybe\""},
      {"5 action 1", "has no match"},
      {"proto\tudp\tcomment\t\tipv6", "cell is empty"},
      {"proto\tudp\tdport\t\tipv6", "\"ipv6\""},
      {"any comment \"open # still", "no closing quote"},
      {"any comment \"\x1B[2J\"", "control character"},
      {"any comment \"caf\xE9\"", "not UTF-8"},
      {"any comment " + std::string(256, 'x'), "may have 255"},
      {"dport " + ranges(257), "may have 256"},
      {"@0.0.0.0/0 0.0.0.0/0 0:1 0:1 0/0 length 40", "write the whole match in words"},
  };
  for (const auto& [line, cause] : cases) {
    const auto file = folder.write("r", "any\n" + line);
    EXPECT_THAT([&] { read_rule_file(file); },
                ThrowsMessage<InputError>(testing::AllOf(HasSubstr("r:2: "), HasSubstr(cause))));
  }
}

TEST(Words, TheLongestRuleFitsALineAndAMarkInQuotesIsText) {
  const std::string address = "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff";
  const RuleLine line =
      parse_rule_line("4294967294 src " + address + " dst " + address + " dport " + ranges(255) +
                      " tcp-flags 255/255 fragment no,first action 4294967295 version 4294967295 comment #" +
                      std::string(kMaxCommentBytes - 2, '"') + "#");
  const Folder folder;
  EXPECT_THAT(read_rule_file(folder.write("r", format_rule_line(line) + " # \"")),
              testing::ElementsAre(line));
  Member member;
  member.load(image_of({&line, 1}));
  EXPECT_THAT(lines_in(member.table), testing::ElementsAre(line));
}

TEST(Words, APacketHasOneValueOfEachTerm) {
  EXPECT_EQ(parse_wide_packet("dst ::2 src ::1 dport 80 tcp-flags syn interface 0"),
            (WidePacket{.basic = {0, 0, 0, 80, 6, TcpFlags::of(2)},
                        .source6 = {0, 1},
                        .destination6 = {0, 2},
                        .interface = 0,
                        .family = Family::kIpv6}));
  for (const char* text : {"", "dport 1,2", "dport not 1", "length 1-2", "dst 10.0.0.0/8", "fragment yes",
                           "any", "ipv4 action 1", "1 2 3 4 6 dport 5", "1 2 3 4 17 tcp-flags syn",
                           "1 2 3 4 6 ipv6", "1 2 3 4 6 2", "1 2 3 4 6 icmp-code 1"}) {
    EXPECT_THROW(parse_wide_packet(text), InputError) << text;
  }
  EXPECT_THROW(parse_packet("1 2 3 4 6 length 40"), InputError);
  EXPECT_THROW(parse_match("dport 80"), InputError);
}

TEST(Words, EveryRuleSurvivesTextRecordsAndSnapshots) {
  WideCrowd crowd(3);
  Member member;
  struct Kept {
    WideMatch match;
    Notes notes;
    std::uint32_t version = 0;
  };
  std::map<std::uint32_t, Kept> model;
  const auto next_edit = [&](std::uint32_t number) {
    RuleEdit edit{model.contains(number) ? Operation::kReplace : Operation::kInsert, number, {}, 1};
    Kept& kept = model[number];
    ++kept.version;
    Notes notes;
    if (crowd.below(3) == 0)
      kept.notes.comment = notes.comment = std::string(std::size_t{40} * crowd.below(3), 'c');
    if (kept.notes.comment == "") kept.notes.comment.reset();
    edit.details = Details(notes);
    if (kept.version == 1 || crowd.below(2) == 0) {
      const Packed packed = pack(kept.match = crowd.sound_match(), notes);
      edit.match = packed.match;
      edit.details = packed.details;
    }
    EXPECT_EQ(parse_edit(format_edit(edit)), edit) << format_edit(edit);
    return edit;
  };
  std::vector<RuleLine> expected;
  for (int round = 0; round < 600; ++round) {
    // A long change repeats its numbers often enough for its edits to be merged.
    std::vector<RuleEdit> edits(round % 20 == 0 ? 200 : 1 + crowd.below(2));
    for (RuleEdit& edit : edits) edit = next_edit(1 + crowd.below(30));
    ASSERT_EQ(member.change(edits, {.room = kAmpleRoom.room, .retired_reserve = kAmpleRoom.room}).cause, 0)
        << round;
    expected.clear();
    for (const auto& [number, kept] : model) {
      const auto [match, details] = pack(kept.match, kept.notes);
      expected.push_back({{number, match}, 1, kept.version, details});
    }
    ASSERT_EQ(lines_in(member.table), expected);
  }
  const Member copy;
  copy.restore(member.snapshot());
  EXPECT_EQ(lines_in(copy.table), expected);
  EXPECT_EQ(copy.table.summary().digest, member.table.summary().digest);
  EXPECT_EQ(copy.table.totals().bytes, member.table.totals().bytes);
  member.expect_no_leak();
}

TEST(Words, ATypedPacketOfAProtocolWithNoFlagsHasNoneSet) {
  const Match established = parse_match("@1.0.0.0/8 0.0.0.0/0 0 : 65535 0 : 65535 0x00/0x00 0x1000/0x1000");
  EXPECT_FALSE(established.contains(parse_wide_packet("1.1.1.1 2.2.2.2 1 1 17")));
  EXPECT_TRUE(established.contains(parse_wide_packet("1.1.1.1 2.2.2.2 1 1 6")));
}

TEST(Words, FlagsInIpv6ColumnsNeverNarrowTheProtocolUnasked) {
  const std::string start = "@1::/16 ::/0 0 : 65535 0 : 65535 ";
  EXPECT_THROW(parse_rule_line(start + "0x00/0x00 0x0000/0x1000"), InputError);
  EXPECT_NO_THROW(parse_rule_line(start + "0x06/0xFF 0x0000/0x1000"));
  EXPECT_NO_THROW(parse_rule_line(start + "0x00/0x00 0x1000/0x1000"));
}

}  // namespace
}  // namespace gracetree::classifier
