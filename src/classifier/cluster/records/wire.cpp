// A match is two bytes of codes, each of which stands for a usual value or says that the value follows.
#include "classifier/cluster/records/wire.hpp"

#include <algorithm>

namespace gracetree::classifier {
namespace {

constexpr std::array<std::uint8_t, 3> kUsualLengths = {0, 32, 24};
constexpr std::array<PortRange, 2> kUsualPorts = {{{0, 0xFFFF}, {1024, 0xFFFF}}};
constexpr unsigned kOnePort = 2;
constexpr unsigned kTwoPorts = 3;
constexpr std::array<std::pair<std::uint8_t, std::uint8_t>, 3> kUsualProtocols = {
    {{0, 0}, {6, 0xFF}, {17, 0xFF}}};
constexpr unsigned kHasFlags = 4;

// The value's place in the list, or the list's length.
template <typename List, typename Value>
unsigned code_of(const List& usual, const Value& value) {
  return static_cast<unsigned>(std::find(usual.begin(), usual.end(), value) - usual.begin());
}

unsigned put_prefix(Encoder& out, std::uint32_t address, std::uint8_t length) {
  const unsigned code = code_of(kUsualLengths, length);
  if (code == kUsualLengths.size()) out.byte(length);
  for (unsigned bits = 0; bits < length; bits += 8) out.byte(address >> (24 - bits));
  return code;
}

void get_prefix(Decoder& in, unsigned code, std::uint32_t& address, std::uint8_t& length) {
  length = code < kUsualLengths.size() ? kUsualLengths[code] : in.byte();
  require_format(length <= 32, "a prefix is longer than an address");
  for (unsigned bits = 0; bits < length; bits += 8) address |= std::uint32_t{in.byte()} << (24 - bits);
}

unsigned put_ports(Encoder& out, PortRange ports) {
  if (const unsigned code = code_of(kUsualPorts, ports); code < kUsualPorts.size()) return code;
  const auto put = [&](std::uint16_t port) {
    out.byte(port >> 8);
    out.byte(port);
  };
  put(ports.low);
  if (ports.low == ports.high) return kOnePort;
  put(ports.high);
  return kTwoPorts;
}

PortRange get_ports(Decoder& in, unsigned code) {
  if (code < kUsualPorts.size()) return kUsualPorts[code];
  const auto get = [&] {
    const unsigned high = in.byte();
    return static_cast<std::uint16_t>(high << 8 | in.byte());
  };
  const std::uint16_t low = get();
  return {low, code == kOnePort ? low : get()};
}

}  // namespace

void Encoder::match(const Match& match) {
  const std::size_t start = bytes_.size();
  const unsigned protocol = code_of(kUsualProtocols, std::pair(match.protocol, match.protocol_mask));
  byte(0);
  byte(protocol | (match.tcp_flags_mask != 0 ? kHasFlags : 0));
  unsigned shape = put_prefix(*this, match.source, match.source_length);
  shape |= put_prefix(*this, match.destination, match.destination_length) << 2;
  shape |= put_ports(*this, match.source_ports) << 4;
  shape |= put_ports(*this, match.destination_ports) << 6;
  bytes_[start] = static_cast<char>(shape);
  if (protocol == kUsualProtocols.size()) {
    byte(match.protocol);
    byte(match.protocol_mask);
  }
  if (match.tcp_flags_mask != 0) {
    byte(match.tcp_flags);
    byte(match.tcp_flags_mask);
  }
}

Match Decoder::match() {
  const unsigned shape = byte();
  const unsigned rest = byte();
  require_format(rest < 2 * kHasFlags, "a match has an unknown field");
  Match match;
  get_prefix(*this, shape & 3, match.source, match.source_length);
  get_prefix(*this, shape >> 2 & 3, match.destination, match.destination_length);
  match.source_ports = get_ports(*this, shape >> 4 & 3);
  match.destination_ports = get_ports(*this, shape >> 6);
  if (const unsigned protocol = rest & 3; protocol < kUsualProtocols.size()) {
    std::tie(match.protocol, match.protocol_mask) = kUsualProtocols[protocol];
  } else {
    match.protocol = byte();
    match.protocol_mask = byte();
  }
  if ((rest & kHasFlags) != 0) {
    match.tcp_flags = byte();
    match.tcp_flags_mask = byte();
  }
  require_format(match.valid(), "a range of ports is empty");
  return match.canonical();
}

}  // namespace gracetree::classifier
