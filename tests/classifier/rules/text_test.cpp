// Rule files, edits and traces.
#include <thread>

#include "../support.hpp"
#include "classifier/text/fields.hpp"
#include "filled_pipe.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

const std::string kRule = "@10.0.0.0/8 1.2.3.4/32 0 : 65535 80 : 81 0x06/0xFF";
constexpr Match kMatch{0x0A00'0000, 0x0102'0304, {}, {80, 81}, 8, 32, 6, 0xFF};

TEST(Rules, EveryUsualSpellingGivesTheSameMatch) {
  EXPECT_EQ(format_match(kMatch), kRule);
  for (const std::string& text :
       {kRule, kRule + " 17", kRule + "\t0x1000/0x0000\t", "10.9.9.9/8\t1.2.3.4/32 0:65535 80:81 6/255"s}) {
    EXPECT_EQ(parse_match(text), kMatch) << text;
  }
}

TEST(Numbers, AreReadAsTheLibraryReadsThemWhateverFollows) {
  for (const std::string digits :
       {"00000000000", "99999999999", "42949672950", "10203040506", "08765432109"}) {
    for (std::size_t length = 0; length <= digits.size(); ++length) {
      for (int next = 0; next <= 0xFF; ++next) {
        for (const char* rest : {"", " 123456", " 1234567", "\xFF\xFF\xFF\xFF\xFF\xFF\xFF"}) {
          const std::string text = digits.substr(0, length) + static_cast<char>(next) + rest;
          if (spells(text.substr(0, 2), "0x")) continue;
          const char* const end = text.data() + text.size();
          std::uint32_t expected = 0;
          std::uint32_t value = 0;
          const auto parsed = std::from_chars(text.data(), end, expected);
          ASSERT_EQ(scan_number(text.data(), end, value), parsed.ec == std::errc{} ? parsed.ptr : nullptr)
              << text;
          ASSERT_EQ(value, expected) << text;
        }
      }
    }
  }
}

TEST(Rules, LineEndsMarksCommentsAndBlankLinesAreOrdinary) {
  const Folder folder;
  const auto file =
      folder.write("r", "\xEF\xBB\xBF" + kRule + "\r\n\r\n  # note\n \t\n" + kRule + " # why\n" + kRule);
  EXPECT_THAT(read_rules(file), testing::ElementsAre(kMatch, kMatch, kMatch));
}

TEST(Rules, ACarriageReturnEndsALineOnlyInTextWithNoLineFeed) {
  const Folder folder;
  for (const char* end : {"\r", "\r\r\n", "\n\r", "\r # why\n", " # why\r", "\r \r"}) {
    for (const std::size_t count : {1, 3, 40000}) {
      std::string text;
      for (std::size_t line = 0; line < count; ++line) text += kRule + end;
      EXPECT_EQ(read_rules(folder.write("r", text)), std::vector(count, kMatch));
    }
  }
  for (const char* text : {"src 10.0.0.1\r action 9\n", "src 10.0.0.1\r\taction 9", "src 10.0.0.1\r/32\r\n",
                           "src 10.0.0.1\rdport 22\n", "# from 10.0.0.1\r dport 22\n"}) {
    EXPECT_THAT([&] { read_rule_file(folder.write("r", text)); },
                ThrowsMessage<InputError>(HasSubstr("r:1: a carriage return stands inside")));
  }
  EXPECT_THAT([&] { read_rule_file(folder.write("r", "# a\nsrc 10.0.0.1\rdport 22")); },
              ThrowsMessage<InputError>(HasSubstr("r:2: a carriage return stands inside")));
}

TEST(Rules, OtherLineEndsNeitherSplitARuleNorHideOne) {
  const Folder folder;
  for (const std::string end : {"\v", "\f", "\xC2\x85", "\xE2\x80\xA8", "\xE2\x80\xA9"}) {
    EXPECT_THROW(read_rule_file(folder.write("r", "src 10.0.0.1" + end + " action 9\n")), InputError);
    const std::string remarked = "proto udp # why" + end;
    EXPECT_THAT([&] { read_rule_file(folder.write("r", remarked + "dport 22\n")); },
                ThrowsMessage<InputError>(HasSubstr("r:1: this remark goes on")));
    EXPECT_EQ(read_rule_file(folder.write("r", remarked + "\n")).size(), 1);
  }
}

TEST(Rules, ABadLineGetsItsFileLineAndCause) {
  const Folder folder;
  const std::pair<std::string, std::string> cases[] = {
      {"@10.0.0/8", "source address \"10.0.0\" is not a dotted"},
      {"@10.0.0.256/8", "is not a dotted"},
      {"@10.0.0.0 1.2.3.4/32", "expected '/' before the source prefix length"},
      {"@10.0.0.0/8 1.2.3.4/33", "destination prefix length \"33\" is not a number from 0 to 32"},
      {"@10.0.0.0/8 1.2.3.4/32 0 : 65536", "highest source port \"65536\""},
      {"@10.0.0.0/8 1.2.3.4/32 0 : 1 9 : 8 0/0", "lowest destination port 9 is above"},
      {"@10.0.0.0/8 1.2.3.4/32 0 : 1 -1 : 8 0/0", "\"-1\""},
      {"@10.0.0.0/8 1.2.3.4/32 0 : 1 0 : 1", "ends before the protocol"},
      {kRule + " drop", "\"drop\""},
      {kRule + " 1 " + kRule, "after the last column"},
      {"@2001:db8:::/32 ::/0 0 : 1 0 : 1 0/0", "\"2001:db8:::\" is not an IPv6 address"},
      {"7 @10.0.0.0/8 fe80::/10 0 : 1 0 : 1 0/0", "one address is IPv4, and the other IPv6"},
      {kRule + " 0x1002/0x10FF", "The low byte is an ICMP code"},
      {"@0.0.0.0/0 0.0.0.0/0 0 : 1 0 : 1 0/0 0x0303/0xFFFF", "needs the protocol 0x01/0xFF"},
      {kRule + " 0x1000", "flags need a mask"},
      {"R0.0.0.0/0 192.0.2.0/24 0 : 65535 0 : 65535 0x00/0x00 1", "route lines are not read"},
      {kRule + " 0x10/0x10", "write 0x1000/0x1000"},
      {"0 " + kRule, "rule number \"0\""},
      {kRule + " action", "ends before the action"},
      {kRule + " action 1 version 0", "version \"0\""},
      {"#REF!\t" + kRule, "spreadsheet"},
      {"\x1B[2J", "\\x1B[2J"},
      {"\xFF\xFE@\0"s, "UTF-16"},
      {std::string(5000, '1'), "over 4096 bytes"},
  };
  for (const auto& [line, cause] : cases) {
    const auto file = folder.write("bad.rules", (kRule + "\r\n\n").append(line));
    EXPECT_THAT([&] { read_rules(file); },
                ThrowsMessage<InputError>(testing::AllOf(HasSubstr("bad.rules:3: "), HasSubstr(cause))));
  }
  EXPECT_THAT([&] { read_rules(folder / "none"); },
              ThrowsMessage<InputError>(HasSubstr("none: No such file")));
  EXPECT_THAT([&] { read_rules(folder / ""); }, ThrowsMessage<InputError>(HasSubstr("Is a directory")));
}

TEST(Rules, AListIsRefusedWhereverItIsCut) {
  const Folder folder;
  const std::string first = std::string(kListBegins) + "\n";
  const std::string list =
      first + "1 " + kRule + " action 12\n2 " + kRule + " action 34\n" + std::string(kListEnds);
  for (std::size_t length = first.size() - 1; length < list.size(); ++length)
    EXPECT_THROW(read_rule_file(folder.write("r", list.substr(0, length))), InputError) << length;
  EXPECT_EQ(read_rule_file(folder.write("r", list + "\r\n3 " + kRule)).size(), 3);
}

TEST(Rules, APipeThatEndsInsideARuleIsRefused) {
  EXPECT_THAT([] { read_rule_file(FilledPipe(kRule + " action 1").path()); },
              ThrowsMessage<InputError>(HasSubstr(":1: the pipe ended inside this line")));
  EXPECT_EQ(read_rule_file(FilledPipe(kRule + " action 1 # whole").path()).size(), 1);
}

TEST(Traces, HaveFiveToSevenColumns) {
  for (const char* text :
       {"167772161 2 3 4 5", "0x0A000001 0x2 3 4 5 99", "10.0.0.1\t0.0.0.2\t3\t4\t5\t4294967295\t-1\t"}) {
    EXPECT_EQ(parse_packet(text), (Packet{0x0A00'0001, 2, 3, 4, 5})) << text;
  }
  for (const char* text :
       {"1 2 3 4", "4294967296 2 3 4 5", "1 2 3 4 256", "1 2 3 4 5 6 7 8", "1,2,3,4,5", "1.5 2 3 4 5"}) {
    EXPECT_THROW(parse_packet(text), InputError) << text;
  }
}

TEST(Traces, AMissingCellNeverShiftsTheColumns) {
  const Folder folder;
  const std::pair<std::string, std::string> cases[] = {
      {"1\t2\t\t22\t6\t0\t0", "t:1: column 3 is empty"},
      {"\t2\t3\t22\t6\t0", "t:1: column 1 is empty"},
      {"1 2 3 22 6 0\n1 2  22 6 0", "t:2: this record has 5 columns"},
      {"1 2  22 6 0\n1 2 3 22 6 0", "t:2: this record has 6 columns"},
      {"1 2 3 22 6\n#N/A\t2\t3\t22\t6", "t:2: a cell holds a spreadsheet's error"},
      {"#VALUE! 2 3 22 6", "spreadsheet"},
      {"1,2,3,22,6", "no commas"},
      {"1;2;3;22;6", "no commas"},
      {"\"1\"\t\"2\"\t\"3\"\t\"22\"\t\"6\"", "or quotes"},
      {"2001:db8::1 2 3 22 6", "IPv6"},
      {"\x1F\x8B\x08", "zcat"},
  };
  for (const auto& [text, cause] : cases) {
    const auto file = folder.write("t", text);
    EXPECT_THAT([&] { read_packets(file); }, ThrowsMessage<InputError>(HasSubstr(cause)));
  }
  EXPECT_EQ(read_packets(folder.write("t", "#TODO! more\n####\n  1  2 3 22 6\n100 20 3 22 6 # N/A\n")).size(),
            2);
}

TEST(Rules, FlagsAreTheHighByteOfTheirColumn) {
  const Match established = parse_match(kRule + "\t0x1000/0x1200\t");
  EXPECT_EQ(format_match(established), kRule + " 0x1000/0x1200");
  Packet packet = established.first_packet();
  EXPECT_TRUE(established.contains(packet));
  packet.tcp_flags = TcpFlags::of(0x02);
  EXPECT_FALSE(established.contains(packet));
}

TEST(Rules, LinesMayCarryNumbersActionsAndVersions) {
  const Folder folder;
  const std::string text = kRule + "\n50 " + kRule + " 9 action 7 version 3\n" + kRule.substr(1) +
                           " ACTION 0\n5\t" + kRule.substr(1);
  EXPECT_THAT(read_rule_file(folder.write("r", text), 10),
              ElementsAre(RuleLine{{5, kMatch}}, RuleLine{{10, kMatch}}, RuleLine{{50, kMatch}, 7, 3},
                          RuleLine{{60, kMatch}, 0}));
  EXPECT_THAT([&] { read_rule_file(folder.write("r", kRule + "\n1 " + kRule)); },
              ThrowsMessage<InputError>(HasSubstr("two lines give rule 1")));
  EXPECT_THAT([&] { read_rule_file(folder.write("r", kRule + "\n" + kRule), 1U << 31); },
              ThrowsMessage<InputError>(HasSubstr("do not fit")));
}

TEST(Rules, ALargeFileKeepsItsOrderAndItsLineNumbers) {
  const Folder folder;
  constexpr std::uint32_t kLines = 60'000;
  std::string text;
  for (std::uint32_t line = 1; line <= kLines; ++line)
    text += kRule + " action " + std::to_string(line) + "\r\n";
  const std::vector<RuleLine> lines = read_rule_file(folder.write("r", text));
  ASSERT_EQ(lines.size(), kLines);
  EXPECT_TRUE(
      std::ranges::all_of(lines, [](const RuleLine& line) { return line.action == line.key.number; }));
  EXPECT_THAT([&] { read_rule_file(folder.write("r", text + "bad\n" + text + "worse")); },
              ThrowsMessage<InputError>(HasSubstr("r:60001: ")));
}

TEST(Lines, APipeGivesEachLineAsItArrivesButNotWhatPrecedesACarriageReturn) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  LineBlocks blocks(ends[0], "pipe");
  ASSERT_EQ(write(ends[1], "a\r", 2), 2);
  int reads = 0;
  const auto write_the_rest = [&] { ASSERT_TRUE(++reads != 2 || write(ends[1], " z\n", 3) == 3); };
  EXPECT_EQ(blocks.next(write_the_rest), "a\r z\n");
  ASSERT_EQ(write(ends[1], "b\nc", 3), 3);
  EXPECT_EQ(blocks.next(), "b\n");
  close(ends[1]);
  EXPECT_EQ(blocks.next(), "c");
  EXPECT_EQ(blocks.next(), "");
  close(ends[0]);
}

TEST(Edits, HaveThreeForms) {
  EXPECT_EQ(parse_edit("insert 5 " + kRule + " action 2"), (RuleEdit{Operation::kInsert, 5, kMatch, 2}));
  EXPECT_EQ(parse_edit("Replace\t5 " + kRule.substr(1)), (RuleEdit{Operation::kReplace, 5, kMatch}));
  EXPECT_EQ(parse_edit("replace 5 action 2"), (RuleEdit{.number = 5, .action = 2}));
  EXPECT_EQ(parse_edit(" delete 5"), (RuleEdit{Operation::kErase, 5}));
  for (const char* bad :
       {"insert 5", "replace 5", "replace 5 2", "delete 5 action 2", "delete 0", "remove 5", "5"}) {
    EXPECT_THROW(parse_edit(bad), InputError) << bad;
  }
}

}  // namespace
}  // namespace gracetree::classifier
