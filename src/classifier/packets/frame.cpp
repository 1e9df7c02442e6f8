#include "classifier/packets/frame.hpp"

#include <netinet/in.h>
#include <pcap/pcap.h>

#include <algorithm>
#include <array>

namespace gracetree::classifier {
namespace {

constexpr std::uint32_t kEtherTypeIpv4 = 0x0800;
constexpr std::array<std::uint32_t, 2> kMplsEtherTypes = {0x8847, 0x8848};
constexpr std::uint32_t kEtherTypePppoeSession = 0x8864;
constexpr std::uint32_t kPppIpv4 = 0x21;
constexpr std::uint32_t kPppMpls = 0x0281;
constexpr std::size_t kLeastIpv4HeaderBytes = 20;
constexpr std::uint32_t kLargest8023Length = 1500;
constexpr std::array<std::uint32_t, 3> kVlanEtherTypes = {0x8100, 0x88A8, 0x9100};

// Big-endian reads that give 0, and leave a mark, past the end of what was captured.
class Frame {
 public:
  Frame(std::span<const std::uint8_t> bytes, std::size_t bytes_on_wire)
      : bytes_(bytes), bytes_on_wire_(bytes_on_wire) {}

  std::uint32_t read(std::size_t offset, std::size_t length) {
    if (offset + length > bytes_.size()) {
      overrun_ = true;
      return 0;
    }
    std::uint32_t value = 0;
    for (const std::uint8_t byte : bytes_.subspan(offset, length)) value = value << 8 | byte;
    return value;
  }
  bool overrun() const { return overrun_; }
  std::size_t bytes_on_wire() const { return bytes_on_wire_; }

 private:
  std::span<const std::uint8_t> bytes_;
  std::size_t bytes_on_wire_;
  bool overrun_ = false;
};

// Each of these finds where a frame's IPv4 header starts, if it has one.
using FindIpv4 = std::optional<std::size_t> (*)(Frame&);

// Whether the datagram ends where the frame does, but for a check sequence or the padding of a short frame.
bool fills_frame(Frame& frame, std::size_t start) {
  constexpr std::size_t kCheckSequenceBytes = 4;
  constexpr std::size_t kLongestPaddedFrame =
      72;  // Ethernet's least, with two VLAN tags and a check sequence
  const std::size_t length = frame.read(start + 2, 2);
  const std::size_t end = start + length;
  const std::size_t wire = frame.bytes_on_wire();
  return length >= kLeastIpv4HeaderBytes && end <= wire &&
         (end == wire || end + kCheckSequenceBytes == wire || wire <= kLongestPaddedFrame);
}

// Labels do not say what follows them, and a pseudowire's Ethernet address can start like IPv4. The header's
// checksum tells them apart, or its length where an anonymiser or a network card has left the checksum wrong.
std::optional<std::size_t> after_labels(Frame& frame, std::size_t start) {
  constexpr std::uint32_t kBottomOfStack = 0x100;
  while ((frame.read(start, 4) & kBottomOfStack) == 0 && !frame.overrun()) start += 4;
  start += 4;
  const std::uint32_t first_byte = frame.read(start, 1);
  if (first_byte >> 4 != 4) return std::nullopt;
  std::uint32_t sum = 0;
  for (std::size_t offset = 0; offset < (first_byte & 15) * 4; offset += 2)
    sum += frame.read(start + offset, 2);
  return sum % 0xFFFF == 0 || fills_frame(frame, start) ? std::optional(start) : std::nullopt;
}

std::optional<std::size_t> after_pppoe(Frame& frame, std::size_t start) {
  constexpr std::size_t kHeaderBytes = 6;
  start += kHeaderBytes;
  if (frame.read(start, 1) == kPppIpv4) return start + 1;  // a compressed protocol field
  const std::uint32_t protocol = frame.read(start, 2);
  if (protocol == kPppMpls) return after_labels(frame, start + 2);
  return protocol == kPppIpv4 ? std::optional(start + 2) : std::nullopt;
}

template <std::size_t kTypeOffset, std::size_t kPayloadOffset>
std::optional<std::size_t> after_ether_type(Frame& frame) {
  std::uint32_t type = frame.read(kTypeOffset, 2);
  std::size_t payload = kPayloadOffset;
  while (std::find(kVlanEtherTypes.begin(), kVlanEtherTypes.end(), type) != kVlanEtherTypes.end()) {
    type = frame.read(payload + 2, 2);
    payload += 4;
  }
  const bool snap = type <= kLargest8023Length && frame.read(payload, 3) == 0xAAAA03;
  if (snap && frame.read(payload + 3, 3) == 0) {
    type = frame.read(payload + 6, 2);
    payload += 8;
  }
  if (std::ranges::count(kMplsEtherTypes, type) != 0) return after_labels(frame, payload);
  if (type == kEtherTypePppoeSession) return after_pppoe(frame, payload);
  return type == kEtherTypeIpv4 ? std::optional(payload) : std::nullopt;
}

std::optional<std::size_t> after_address_family(Frame& frame) {
  const std::uint32_t family = frame.read(0, 4);  // in the byte order of whoever captured it
  return family == AF_INET || family == AF_INET << 24 ? std::optional<std::size_t>(4) : std::nullopt;
}

std::optional<std::size_t> at_start(Frame& /*frame*/) { return 0; }

bool has_ports(std::uint8_t protocol) {
  return protocol == IPPROTO_TCP || protocol == IPPROTO_UDP || protocol == IPPROTO_SCTP ||
         protocol == IPPROTO_DCCP || protocol == IPPROTO_UDPLITE;
}

std::optional<Packet> decode(Frame& frame, FindIpv4 find_ipv4) {
  const auto start = find_ipv4(frame);
  if (!start) return std::nullopt;
  const std::uint32_t first_byte = frame.read(*start, 1);
  const std::size_t header_bytes = (first_byte & 15) * 4;
  if (first_byte >> 4 != 4 || header_bytes < kLeastIpv4HeaderBytes) return std::nullopt;
  Packet packet;
  packet.protocol = static_cast<std::uint8_t>(frame.read(*start + 9, 1));
  packet.source = frame.read(*start + 12, 4);
  packet.destination = frame.read(*start + 16, 4);
  packet.later_fragment = (frame.read(*start + 6, 2) & 0x1FFF) != 0;
  frame.read(*start + header_bytes - 1, 1);

  // What follows the datagram is padding. A card that cuts segments itself may leave the length 0.
  const std::size_t length = frame.read(*start + 2, 2);
  const std::size_t transport = *start + header_bytes;
  const std::size_t end =
      length >= header_bytes ? std::min(*start + length, frame.bytes_on_wire()) : frame.bytes_on_wire();
  constexpr std::size_t kPortsBytes = 4;
  const std::size_t needed = has_ports(packet.protocol)        ? kPortsBytes
                             : packet.protocol == IPPROTO_ICMP ? 1
                                                               : 0;
  if (transport + needed > end) packet.later_fragment = true;  // like one, it has no ports or flags

  // A rule that asks for a flag must not match a packet of another protocol.
  packet.tcp_flags = TcpFlags::of(0);
  if (!packet.later_fragment && has_ports(packet.protocol)) {
    packet.source_port = static_cast<std::uint16_t>(frame.read(transport, 2));
    packet.destination_port = static_cast<std::uint16_t>(frame.read(transport + 2, 2));
  }
  if (!packet.later_fragment && (packet.protocol == IPPROTO_TCP || packet.protocol == IPPROTO_ICMP)) {
    const std::size_t flags = transport + (packet.protocol == IPPROTO_TCP ? 13 : 0);
    packet.tcp_flags =
        flags < end ? TcpFlags::of(static_cast<std::uint8_t>(frame.read(flags, 1))) : TcpFlags{};
  }
  return frame.overrun() ? std::nullopt : std::optional(packet);
}

template <FindIpv4 kFind>
DecodedFrame decode_with(std::span<const std::uint8_t> bytes, std::size_t bytes_on_wire) {
  Frame frame(bytes, bytes_on_wire);
  const std::optional<Packet> packet = decode(frame, kFind);
  return {packet, frame.overrun()};
}

}  // namespace

FrameDecoder frame_decoder(int link_type) {
  switch (link_type) {
    case DLT_EN10MB:
      return decode_with<after_ether_type<12, 14>>;
    case DLT_LINUX_SLL:
      return decode_with<after_ether_type<14, 16>>;
    case DLT_LINUX_SLL2:
      return decode_with<after_ether_type<0, 20>>;
    case DLT_NULL:
    case DLT_LOOP:
      return decode_with<after_address_family>;
    case DLT_RAW:
    case DLT_IPV4:
    case DLT_IPV6:
      return decode_with<at_start>;
    default:
      return nullptr;
  }
}

}  // namespace gracetree::classifier
