#include <pcap/pcap.h>

#include "support.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

const std::string kRule = "@10.0.0.0/8 1.2.3.4/32 0 : 65535 80 : 81 0x06/0xFF";
constexpr Match kMatch{0x0A00'0000, 0x0102'0304, {}, {80, 81}, 8, 32, 6, 0xFF};

TEST(Rules, EveryUsualSpellingGivesTheSameMatch) {
  EXPECT_EQ(format_match(kMatch), kRule);
  for (const std::string& text :
       {kRule, kRule + " 17", kRule + "\t0x1000/0x1000\t", "10.9.9.9/8\t1.2.3.4/32 0:65535 80:81 6/255"s}) {
    EXPECT_EQ(parse_match(text), kMatch) << text;
  }
}

TEST(Rules, LineEndsMarksCommentsAndBlankLinesAreOrdinary) {
  const Folder folder;
  const auto file =
      folder.write("r", "\xEF\xBB\xBF" + kRule + "\r\n\r\n  # note\n \t\n" + kRule + " # why\r" + kRule);
  EXPECT_THAT(read_rules(file), testing::ElementsAre(kMatch, kMatch, kMatch));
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

class Captures : public testing::Test {
 protected:
  using Records = std::vector<std::optional<Packet>>;

  static std::string ip(char protocol, char fragment = 0, std::size_t option_words = 0) {
    return static_cast<char>(0x45 + option_words) + "\0\0\0\0\0\0"s + fragment + '\x40' + protocol +
           "\0\0\x0A\0\0\1\x0A\0\0\2"s + std::string(4 * option_words, '\1') + "\x30\x39\0\x50"s;
  }
  static std::string ethernet(const std::string& rest) { return std::string(12, 'm') + rest; }

  // `lost` bytes of each frame were on the wire but not captured.
  std::string write(int link_type, const std::vector<std::string>& frames, unsigned lost = 0) const {
    pcap_t* capture = pcap_open_dead(link_type, 65535);
    pcap_dumper_t* dumper = pcap_dump_open(capture, (folder_ / "c").c_str());
    for (const std::string& frame : frames) {
      const auto size = static_cast<unsigned>(frame.size());
      const pcap_pkthdr header{{}, size, size + lost};
      pcap_dump(reinterpret_cast<u_char*>(dumper), &header, reinterpret_cast<const u_char*>(frame.data()));
    }
    pcap_dump_close(dumper);
    pcap_close(capture);
    return folder_ / "c";
  }

  static Records read(const std::string& file) {
    Records records;
    for_each_packet(file, [&](const auto& packet) { records.push_back(packet); });
    return records;
  }

  static constexpr Packet kTcp{0x0A00'0001, 0x0A00'0002, 12345, 80, 6};
  const std::string type_ = "\x08\0"s;
  const Folder folder_;
};

TEST_F(Captures, TagsOptionsAndSnapHeadersAreSkipped) {
  const auto file =
      write(DLT_EN10MB,
            {ethernet(type_ + ip(6)), ethernet("\x88\xA8\0\1\x81\0\0\2"s + type_ + ip(6)),
             ethernet(type_ + ip(6, 0, 3)), ethernet("\0\x30\xAA\xAA\3\0\0\0"s + type_ + ip(6))},
            1000);
  EXPECT_EQ(read(file), Records(4, kTcp));
}

TEST_F(Captures, OnlyFirstFragmentsOfProtocolsWithPortsHavePorts) {
  EXPECT_EQ(read(write(DLT_RAW, {ip(1), ip(17, 9)})),
            (Records{Packet{kTcp.source, kTcp.destination, 0, 0, 1},
                     Packet{kTcp.source, kTcp.destination, 0, 0, 17}}));
}

TEST_F(Captures, OtherFramesKeepTheirPlace) {
  const auto file = write(DLT_EN10MB, {ethernet("\x86\xDD" + ip(6)), ethernet("\x08\x06" + ip(6)), "runt",
                                       ethernet(type_ + "\x45")});
  EXPECT_EQ(read(file), Records(4));
}

TEST_F(Captures, OtherLinkTypesAreReadOrNamed) {
  EXPECT_EQ(read(write(DLT_NULL, {"\2\0\0\0"s + ip(6), "\0\0\0\2"s + ip(6)})), Records(2, kTcp));
  EXPECT_EQ(read(write(DLT_LINUX_SLL, {std::string(14, 's') + type_ + ip(6)})), Records(1, kTcp));
  EXPECT_EQ(read(write(DLT_LINUX_SLL2, {type_ + std::string(18, 's') + ip(6)})), Records(1, kTcp));
  EXPECT_THAT([&] { read(write(DLT_IEEE802_11, {})); }, ThrowsMessage<InputError>(HasSubstr("802.11")));
}

TEST_F(Captures, WhatWasCutShortIsNotGuessed) {
  EXPECT_THAT(
      [&] {
        read(write(DLT_RAW, {ip(6), ip(6).substr(0, 22)}, 40));
      },
      ThrowsMessage<InputError>(HasSubstr("packet 2: only 22 of its 62 bytes")));
  const auto file = write(DLT_RAW, {ip(6)});
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 1);
  EXPECT_THAT([&] { read(file); }, ThrowsMessage<InputError>(HasSubstr("packet 1: truncated")));
  EXPECT_THAT([&] { read_rules(file); }, ThrowsMessage<InputError>(HasSubstr("not a rule file")));
}

TEST_F(Captures, PcapngIsReadUnlessItsLinkTypesDiffer) {
  const auto block = [](std::uint32_t type, std::vector<std::uint32_t> words, const std::string& data = "") {
    const auto length = static_cast<std::uint32_t>(12 + 4 * words.size() + data.size());
    words.insert(words.begin(), {type, length});
    return std::string(reinterpret_cast<const char*>(words.data()), 4 * words.size()) + data +
           std::string(reinterpret_cast<const char*>(&length), 4);
  };
  const std::string start = block(0x0A0D'0D0A, {0x1A2B'3C4D, 1, ~0U, ~0U}) + block(1, {DLT_IPV4, 65535}) +
                            block(6, {0, 0, 0, 24, 24}, ip(6));
  EXPECT_EQ(read(folder_.write("c", start)), Records(1, kTcp));
  EXPECT_THAT(
      [&] {
        read(folder_.write("c", start + block(1, {DLT_EN10MB, 65535})));
      },
      ThrowsMessage<InputError>(HasSubstr("mixed link types")));
}

}  // namespace
}  // namespace gracetree::classifier
