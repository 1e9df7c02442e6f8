#include "classifier/packets/frame.hpp"

#include <endian.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace gracetree::classifier {
namespace {

constexpr std::uint32_t kEtherTypeIpv4 = 0x0800;
constexpr std::uint32_t kEtherTypeIpv6 = 0x86DD;
constexpr std::array<std::uint32_t, 2> kMplsEtherTypes = {0x8847, 0x8848};
constexpr std::uint32_t kEtherTypePppoeSession = 0x8864;
constexpr std::uint32_t kPppIpv4 = 0x21;
constexpr std::uint32_t kPppIpv6 = 0x57;
constexpr std::uint32_t kPppMpls = 0x0281;
constexpr std::size_t kLeastIpv4HeaderBytes = 20;
constexpr std::size_t kIpv6HeaderBytes = 40;
constexpr std::uint32_t kLargest8023Length = 1500;
constexpr std::array<std::uint32_t, 3> kVlanEtherTypes = {0x8100, 0x88A8, 0x9100};

// Big-endian reads that give 0, and leave a mark, past the end of what was captured.
class Frame {
 public:
  Frame(std::span<const std::uint8_t> bytes, std::size_t bytes_on_wire)
      : bytes_(bytes), bytes_on_wire_(bytes_on_wire) {}

  [[gnu::always_inline]] std::uint32_t read(std::size_t offset, std::size_t length) {
    if (offset + length > bytes_.size()) [[unlikely]] {
      overrun_ = true;
      return 0;
    }
    std::uint32_t value = 0;
    std::memcpy(&value, &bytes_[offset], length);
    return be32toh(value) >> 8 * (sizeof value - length);
  }
  Address read_address(std::size_t offset) {
    const auto half = [&](std::size_t at) { return std::uint64_t{read(at, 4)} << 32 | read(at + 4, 4); };
    return {half(offset), half(offset + 8)};
  }
  bool overrun() const { return overrun_; }
  std::size_t bytes_on_wire() const { return bytes_on_wire_; }

 private:
  std::span<const std::uint8_t> bytes_;
  std::size_t bytes_on_wire_;
  bool overrun_ = false;
};

// Where a frame's IP header starts. The version is 0 if the frame has none.
struct IpStart {
  std::size_t offset = 0;
  std::uint32_t version = 0;
};

// Whether a datagram ends where the frame does, but for a check sequence or the padding of a short frame.
bool fills_frame(const Frame& frame, std::size_t end) {
  constexpr std::size_t kCheckSequenceBytes = 4;
  // Ethernet's least, with two VLAN tags and a check sequence.
  constexpr std::size_t kLongestPaddedFrame = 72;
  const std::size_t wire = frame.bytes_on_wire();
  return end <= wire && (end == wire || end + kCheckSequenceBytes == wire || wire <= kLongestPaddedFrame);
}

// Labels do not say what follows them, and a pseudowire's Ethernet address can start like IP. The header's
// checksum tells them apart, or its length where it has none, or an anonymiser or a network card left it
// wrong.
IpStart after_labels(Frame& frame, std::size_t start) {
  constexpr std::uint32_t kBottomOfStack = 0x100;
  while ((frame.read(start, 4) & kBottomOfStack) == 0 && !frame.overrun()) start += 4;
  start += 4;
  const std::uint32_t first_byte = frame.read(start, 1);
  if (first_byte >> 4 == 6 && fills_frame(frame, start + kIpv6HeaderBytes + frame.read(start + 4, 2)))
    return {start, 6};
  if (first_byte >> 4 != 4) return {};
  std::uint32_t sum = 0;
  for (std::size_t offset = 0; offset < (first_byte & 15) * 4; offset += 2)
    sum += frame.read(start + offset, 2);
  const std::size_t length = frame.read(start + 2, 2);
  const bool is_ipv4 =
      sum % 0xFFFF == 0 || (length >= kLeastIpv4HeaderBytes && fills_frame(frame, start + length));
  return is_ipv4 ? IpStart{start, 4} : IpStart{};
}

IpStart after_pppoe(Frame& frame, std::size_t start) {
  constexpr std::size_t kHeaderBytes = 6;
  start += kHeaderBytes;
  std::uint32_t protocol = frame.read(start++, 1);
  if (protocol % 2 == 0) protocol = protocol << 8 | frame.read(start++, 1);  // the field is not compressed
  if (protocol == kPppMpls) return after_labels(frame, start);
  return {start, protocol == kPppIpv4 ? 4U : protocol == kPppIpv6 ? 6U : 0U};
}

// The headers of RFC 1042 and IEEE 802.1H, which end in an Ethernet type.
bool is_snap_of_ethernet(Frame& frame, std::size_t start) {
  if (frame.read(start, 3) != 0xAAAA03) return false;
  const std::uint32_t organisation = frame.read(start + 3, 3);
  return organisation == 0 || organisation == 0xF8;
}

IpStart after_ether_type(Frame& frame, std::size_t type_offset, std::size_t payload) {
  std::uint32_t type = frame.read(type_offset, 2);
  for (;;) {
    if (std::ranges::find(kVlanEtherTypes, type) != kVlanEtherTypes.end()) {
      payload += 4;
    } else if (type <= kLargest8023Length && is_snap_of_ethernet(frame, payload)) {
      payload += 8;
    } else {
      break;
    }
    type = frame.read(payload - 2, 2);
  }
  if (type == kEtherTypeIpv4) return {payload, 4};
  if (type == kEtherTypeIpv6) return {payload, 6};
  if (std::ranges::count(kMplsEtherTypes, type) != 0) return after_labels(frame, payload);
  return type == kEtherTypePppoeSession ? after_pppoe(frame, payload) : IpStart{};
}

// The family is in the byte order of whoever captured it, and each system has its own number for IPv6.
IpStart after_address_family(Frame& frame) {
  constexpr std::array<std::uint32_t, 5> kIpv6Families = {10, 23, 24, 28, 30};
  const std::uint32_t word = frame.read(0, 4);
  const std::uint32_t family = std::min(word, __builtin_bswap32(word));
  return {4, family == AF_INET ? 4U : std::ranges::count(kIpv6Families, family) != 0 ? 6U : 0U};
}

IpStart find_ip(Frame& frame, Link link) {
  switch (link) {
    case Link::kEthernet:
      return after_ether_type(frame, 12, 14);
    case Link::kLinuxCooked:
      return after_ether_type(frame, 14, 16);
    case Link::kLinuxCooked2:
      return after_ether_type(frame, 0, 20);
    case Link::kLoopback:
      return after_address_family(frame);
    case Link::kRawIp:
      return {0, frame.read(0, 1) >> 4};
  }
  return {};
}

// Like a later fragment, the packet has no ports or flags.
void lack_transport(WidePacket& packet) {
  packet.cut_short = true;
  packet.basic.later_fragment = true;
}

// Reads the header that lies from `start`. What follows `end`, the datagram's, is padding.
void read_transport(Frame& frame, std::size_t start, std::size_t end, WidePacket& packet) {
  constexpr std::size_t kPortsBytes = 4;
  constexpr std::size_t kTcpFlagsOffset = 13;
  Packet& basic = packet.basic;
  // A rule that asks for a flag must not match a packet of another protocol.
  basic.tcp_flags = TcpFlags::of(0);
  if (basic.later_fragment) return;
  const std::size_t needed = has_ports(basic.protocol) ? kPortsBytes : packet.is_icmp() ? 1 : 0;
  if (start + needed > end) return lack_transport(packet);
  const auto flags_at = [&](std::size_t offset) {
    return TcpFlags::of(static_cast<std::uint8_t>(frame.read(offset, 1)));
  };
  if (has_ports(basic.protocol)) {
    basic.source_port = static_cast<std::uint16_t>(frame.read(start, 2));
    basic.destination_port = static_cast<std::uint16_t>(frame.read(start + 2, 2));
    if (basic.protocol != IPPROTO_TCP) return;
    packet.cut_short = start + kTcpFlagsOffset >= end;
    basic.tcp_flags = packet.cut_short ? TcpFlags{} : flags_at(start + kTcpFlagsOffset);
  } else if (packet.is_icmp()) {
    basic.tcp_flags = flags_at(start);
    packet.cut_short = start + 1 >= end;
    if (!packet.cut_short) packet.icmp_code = static_cast<std::int16_t>(frame.read(start + 1, 1));
  }
}

// Returns where the datagram ends. A card that cuts segments itself may leave the length 0, as a jumbogram
// does.
std::size_t set_length(const Frame& frame, std::size_t start, std::optional<std::size_t> stated,
                       WidePacket& packet) {
  const std::size_t length = stated.value_or(frame.bytes_on_wire() - start);
  packet.length = static_cast<std::int32_t>(std::min<std::size_t>(length, UINT16_MAX));
  return std::min(start + length, frame.bytes_on_wire());
}

// These two return false if the header is not one of their version.
bool read_ipv4(Frame& frame, std::size_t start, WidePacket& packet) {
  constexpr std::uint32_t kMoreFragments = 0x2000;
  constexpr std::size_t kFragmentUnit = 8;
  const std::uint32_t first_byte = frame.read(start, 1);
  const std::size_t header_bytes = (first_byte & 15) * 4;
  if (first_byte >> 4 != 4 || header_bytes < kLeastIpv4HeaderBytes) return false;
  frame.read(start + header_bytes - 1, 1);
  if (frame.overrun()) return false;
  packet.dscp = static_cast<std::int16_t>(frame.read(start + 1, 1) >> 2);
  packet.basic.protocol = static_cast<std::uint8_t>(frame.read(start + 9, 1));
  packet.basic.source = frame.read(start + 12, 4);
  packet.basic.destination = frame.read(start + 16, 4);
  const std::uint32_t fragment = frame.read(start + 6, 2) % (2 * kMoreFragments);
  packet.first_fragment = fragment == kMoreFragments;
  packet.basic.later_fragment = fragment % kMoreFragments != 0;
  const std::size_t length = frame.read(start + 2, 2);
  const std::size_t end =
      set_length(frame, start, length >= header_bytes ? std::optional(length) : std::nullopt, packet);
  const std::size_t payload = start + header_bytes;
  // A receiver takes only whole units from any fragment but the last, and the rest from the next.
  const std::size_t ragged = packet.first_fragment ? (end - payload) % kFragmentUnit : 0;
  read_transport(frame, payload, end - ragged, packet);
  packet.rewrites_flags = fragment % kMoreFragments == 1 && packet.basic.protocol == IPPROTO_TCP;
  return true;
}

bool read_ipv6(Frame& frame, std::size_t start, WidePacket& packet) {
  constexpr std::size_t kLeastExtensionBytes = 8;
  const std::uint32_t first_bytes = frame.read(start, 2);
  if (first_bytes >> 12 != 6) return false;
  packet.destination6 = frame.read_address(start + 24);
  if (frame.overrun()) return false;
  packet.source6 = frame.read_address(start + 8);
  packet.family = Family::kIpv6;
  packet.dscp = static_cast<std::int16_t>(first_bytes >> 6 & 63);
  auto next = static_cast<std::uint8_t>(frame.read(start + 6, 1));
  const std::size_t payload = frame.read(start + 4, 2);
  const bool states_length = payload != 0 || next == IPPROTO_NONE;
  const std::size_t end = set_length(
      frame, start, states_length ? std::optional(kIpv6HeaderBytes + payload) : std::nullopt, packet);
  std::size_t header = start + kIpv6HeaderBytes;
  while (is_extension_header(next) && !packet.basic.later_fragment && !frame.overrun()) {
    if (header + kLeastExtensionBytes > end) {
      lack_transport(packet);
      break;
    }
    std::size_t bytes = kLeastExtensionBytes;
    if (next == IPPROTO_FRAGMENT) {
      const std::uint32_t fragment = frame.read(header + 2, 2);
      packet.basic.later_fragment = fragment >> 3 != 0;
      packet.first_fragment = !packet.basic.later_fragment && (packet.first_fragment || fragment % 2 != 0);
    } else {
      bytes += std::size_t{frame.read(header + 1, 1)} * (next == IPPROTO_AH ? 4 : 8);
    }
    next = static_cast<std::uint8_t>(frame.read(header, 1));
    header += bytes;
  }
  packet.basic.protocol = next;
  read_transport(frame, header, end, packet);
  return true;
}

bool read_ip(Frame& frame, IpStart ip, WidePacket& packet) {
  return ip.version == 4 ? read_ipv4(frame, ip.offset, packet)
                         : ip.version == 6 && read_ipv6(frame, ip.offset, packet);
}

}  // namespace

[[gnu::flatten]] std::optional<WidePacket> parse_frame(std::span<const std::uint8_t> frame, Link link,
                                                       std::size_t bytes_on_wire) noexcept {
  Frame bytes(frame, std::max(bytes_on_wire, frame.size()));
  std::optional<WidePacket> packet(std::in_place);
  if (!read_ip(bytes, find_ip(bytes, link), *packet) || bytes.overrun()) packet.reset();
  return packet;
}

bool ends_in_headers(std::span<const std::uint8_t> captured, Link link, std::size_t bytes_on_wire,
                     Family wanted) {
  Frame frame(captured, bytes_on_wire);
  WidePacket packet;
  if (const IpStart ip = find_ip(frame, link); ip.version != 6 || wanted != Family::kIpv4)
    read_ip(frame, ip, packet);
  return frame.overrun();
}

}  // namespace gracetree::classifier
