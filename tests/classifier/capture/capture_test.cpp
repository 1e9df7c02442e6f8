#include <pcap/pcap.h>

#include "classifier/support.hpp"
#include "gracetree/classifier/frame.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Captures : public testing::Test {
 protected:
  using Records = std::vector<std::optional<Packet>>;

  static std::string ip(char protocol, char fragment = 0, std::size_t option_words = 0) {
    return static_cast<char>(0x45 + option_words) + "\0\0\0\0\0\0"s + fragment + '\x40' + protocol +
           "\0\0\x0A\0\0\1\x0A\0\0\2"s + std::string(4 * option_words, '\1') + "\x30\x39\0\x50"s +
           std::string(9, '\0') + "\x12\0\0"s;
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
    for_each_packet(file, [&](const auto& packet) {
      records.push_back(packet ? std::optional(packet->basic) : std::nullopt);
    });
    return records;
  }

  // From ::1 to ::2, with DSCP 46.
  static std::string ipv6(char next, const std::string& payload) {
    return "\x6B\x80\0\0\0"s + static_cast<char>(payload.size()) + next + '\x40' + std::string(15, '\0') +
           '\1' + std::string(15, '\0') + '\2' + payload;
  }
  // In a block of its own size, so that a sanitizer sees any read past it.
  static std::optional<WidePacket> parse(const std::string& frame, Link link = Link::kRawIp) {
    return parse_frame(std::vector<std::uint8_t>(frame.begin(), frame.end()), link);
  }

  static constexpr Packet kTcp{0x0A00'0001, 0x0A00'0002, 12345, 80, 6, TcpFlags::of(0x12)};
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
            (Records{Packet{kTcp.source, kTcp.destination, 0, 0, 1, TcpFlags::of(0x30)},
                     Packet{kTcp.source, kTcp.destination, 0, 0, 17, TcpFlags::of(0), true}}));
}

TEST_F(Captures, NothingIsReadFromPastADatagramsEnd) {
  const auto with_length = [](char length) { return ip(6).replace(3, 1, 1, length); };
  Packet no_flags = kTcp;
  no_flags.tcp_flags = {};
  EXPECT_EQ(
      read(write(DLT_RAW, {with_length(28), with_length(28).substr(0, 28), with_length(22)})),
      (Records{no_flags, no_flags, Packet{kTcp.source, kTcp.destination, 0, 0, 6, TcpFlags::of(0), true}}));
}

TEST_F(Captures, MplsAndPppoeAreSkipped) {
  const std::string summed = ip(6).substr(0, 10) + "\x66\xF6" + ip(6).substr(12);
  const std::string labels = "\0\1\0\x40\0\2\1\x40"s;
  const std::string pppoe = "\x88\x64\x11\0\0\1\0\x26"s;
  const auto file =
      write(DLT_EN10MB, {ethernet("\x88\x47" + labels + summed), ethernet(pppoe + "\0\x21"s + ip(6)),
                         ethernet("\x81\0\0\2"s + pppoe + '\x21' + ip(6)),
                         ethernet(pppoe + "\x02\x81" + labels + summed)});
  EXPECT_EQ(read(file), Records(4, kTcp));
  const std::string pseudowire = '\x45' + std::string(11, 'm') + type_ + summed;
  EXPECT_EQ(read(write(DLT_EN10MB,
                       {ethernet("\x88\x47" + labels + pseudowire), ethernet(pppoe + "\xC0\x21" + ip(6)),
                        ethernet("\x88\x47" + std::string(40, '\0'))})),
            Records(3));
}

TEST_F(Captures, FlagsAndFragmentsDecideTheAnswerAndTheRestAreCounted) {
  const std::string any = "@0.0.0.0/0 0.0.0.0/0 0 : 65535 ";
  const std::string rules = folder_.write(
      "r", any + "0 : 65535 0x06/0xFF 0x1000/0x1000\n" + any + "0 : 1023 0/0\n" + any + "0 : 65535 0/0\n");
  std::string syn = ip(6);
  syn[33] = 0x02;
  const Ran ran =
      run_gracetree(folder_, "classify " + rules + " " + write(DLT_RAW, {ip(6), syn, ip(17, 9), "runt"}));
  EXPECT_EQ(ran.out, "1\n2\n3\n0\n");
  EXPECT_THAT(ran.err, HasSubstr("1 of 4 frames"));
}

TEST_F(Captures, AnIcmpCodeDecidesTheAnswer) {
  const std::string icmp = "@0.0.0.0/0 0.0.0.0/0 0 : 65535 0 : 65535 0x01/0xFF ";
  const std::string rules =
      folder_.write("r", icmp + "0x0303/0xFFFF\n" + icmp + "0x0001/0x00FF\n" + icmp + "0x0300/0xFF00\n");
  std::vector<std::string> frames;
  for (const char* type_and_code : {"\3\3", "\3\4", "\5\1", "\5\3"})
    frames.push_back(ip(1).replace(20, 2, type_and_code));
  EXPECT_EQ(run_gracetree(folder_, "classify " + rules + " " + write(DLT_RAW, frames)).out, "1\n3\n2\n0\n");
}

TEST_F(Captures, AnIpv4FrameStatesItsLengthDscpAndFragment) {
  EXPECT_EQ(
      parse(ip(6).replace(1, 6, "\xB9\0\x24\0\0\x60"s) + "padding"),
      parse_wide_packet("10.0.0.1 10.0.0.2 12345 80 6 tcp-flags syn,ack length 36 dscp 46 fragment first"));
}

TEST_F(Captures, AFirstFragmentCountsOnlyTheBytesThatItsReceiverKeeps) {
  for (const auto& [protocol, needed] : {std::pair<char, int>{6, 16}, {17, 8}, {1, 8}}) {
    for (int bytes = 0; bytes <= 16; ++bytes) {
      const std::string frame = ip(protocol).replace(3, 4, static_cast<char>(20 + bytes) + "\0\0\x20"s);
      EXPECT_EQ(parse(frame).value().cut_short, bytes < needed) << int{protocol} << " with " << bytes;
    }
  }
}

TEST_F(Captures, AFragmentThatLiesOverTheTcpFlagsIsMarked) {
  const auto at = [&](char protocol, char unit) {
    return parse(ip(protocol).replace(6, 2, "\0"s + unit)).value();
  };
  EXPECT_TRUE(at(6, 1).rewrites_flags);
  EXPECT_EQ(at(6, 1).fragment(), Fragment::kLater);
  for (const WidePacket& other : {at(6, 0), at(6, 2), at(17, 1)}) EXPECT_FALSE(other.rewrites_flags);
}

TEST_F(Captures, TagsAndSnapHeadersAreReadInAnyOrder) {
  const std::string snap = "\0\x40\xAA\xAA\3\0\0\0"s, bridged = "\0\x40\xAA\xAA\3\0\0\xF8"s,
                    tag = "\x81\0\0\2"s;
  const std::array starts = {snap + tag, tag + snap + tag, bridged};
  for (const std::string& before : starts)
    EXPECT_EQ(parse(ethernet(before + "\x08\0"s + ip(6)), Link::kEthernet), parse(ip(6)));
}

TEST_F(Captures, Ipv6IsReadPastItsExtensionHeaders) {
  const std::string tcp = ip(6).substr(20);
  const auto fragment = [](char next, const std::string& place) { return next + "\0"s + place + "idid"; };
  const std::pair<std::string, std::string> cases[] = {
      {ipv6(6, tcp), "12345 80 6 tcp-flags syn,ack length 56"},
      {ipv6(0, "\x2B\0hophop\x33\1routingrouting\x11\1authentic."s + tcp), "12345 80 17 length 92"},
      {ipv6(44, fragment(17, "\0\1"s) + tcp), "12345 80 17 length 64 fragment first"},
      {ipv6(44, fragment(17, "\0\0"s) + tcp), "12345 80 17 length 64"},
      {ipv6(44, fragment(60, "\5\1"s) + tcp), "0 0 60 length 64 fragment later"},
      {ipv6(58, "\1\4.."), "0 0 58 icmp-type 1 icmp-code 4 length 44"},
      {ipv6(59, "") + "padding", "0 0 59 length 40"},
  };
  const auto expect = [&](const std::string& frame, const std::string& words, bool lacks_ports) {
    WidePacket packet = parse_wide_packet("::1 ::2 " + words + " dscp 46");
    packet.cut_short = lacks_ports;
    packet.basic.later_fragment |= lacks_ports;
    EXPECT_EQ(parse(frame), packet) << words;
    EXPECT_EQ(parse("\x1E\0\0\0"s + frame, Link::kLoopback), packet) << words;
    for (const std::string& before :
         {"\x81\0\0\2\x86\xDD"s, "\x88\x47\0\2\1\x40"s, "\x88\x64\x11\0\0\1\0\x26\0\x57"s})
      EXPECT_EQ(parse(ethernet(before + frame), Link::kEthernet), packet) << words;
  };
  for (const auto& [frame, words] : cases) expect(frame, words, false);
  expect(ipv6(60, "\x11\x09onward"s + tcp), "0 0 17 length 64", true);
}

TEST_F(Captures, Ipv6ThatWasCutShortIsAnErrorOnlyIfARuleMayMatchIt) {
  const std::string capture = write(DLT_RAW, {ipv6(6, ip(6).substr(20)).substr(0, 50), ip(6)}, 6);
  EXPECT_EQ(run_gracetree(folder_, "classify " + folder_.write("r", "ipv4") + " " + capture).out, "0\n1\n");
  EXPECT_THAT(run_gracetree(folder_, "classify " + folder_.write("r", "any") + " " + capture).err,
              HasSubstr("packet 1: only 50 of its 56 bytes"));
}

TEST_F(Captures, WhatLibpcapCannotReadGetsTheCommandThatMendsIt) {
  EXPECT_THAT([&] { read(folder_.write("c", "\x1F\x8B\x08\0abcd"s)); },
              ThrowsMessage<InputError>(HasSubstr("zcat")));
  EXPECT_THAT([&] { read(folder_.write("c", "snoop\0\0\0"s)); },
              ThrowsMessage<InputError>(HasSubstr("editcap")));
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
                            block(6, {0, 0, 0, 36, 36}, ip(6));
  EXPECT_EQ(read(folder_.write("c", start)), Records(1, kTcp));
  EXPECT_THAT(
      [&] {
        read(folder_.write("c", start + block(1, {DLT_EN10MB, 65535})));
      },
      ThrowsMessage<InputError>(HasSubstr("mixed link types")));
  EXPECT_THAT(
      [&] {
        read(folder_.write("c", start + block(1, {DLT_IPV4, 262144})));
      },
      ThrowsMessage<InputError>(HasSubstr("editcap -F pcap")));
}

}  // namespace
}  // namespace gracetree::classifier
