#include "classifier/generate/policy.hpp"

#include <netinet/in.h>

#include <algorithm>
#include <array>

#include "classifier/hash.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::uint32_t kLowPorts = 26;
constexpr std::uint32_t kHighPorts = 27;
constexpr std::uint32_t kOutbound = 28;
constexpr std::uint32_t kNetworks = 29;

constexpr std::uint8_t kNetworkLength = 20;
constexpr std::uint8_t kMemberLength = 25;
constexpr std::uint16_t kFirstRangedPort = 16;
constexpr std::array<std::uint16_t, 16> kServices = {22,  25,  53,   80,   123,  143,  161,  179,
                                                     389, 443, 1194, 3306, 3389, 5060, 5432, 8080};

// A permutation of the /20 networks.
std::uint32_t network_of(std::uint32_t family, std::uint32_t salt) {
  std::uint32_t name = (family + salt) * 0x9E37'79B9U % PolicyRule::kMostFamilies;
  name = (name ^ name >> 9) * 0x2C1B'3C6DU;
  return name << (32 - kNetworkLength);
}

PortRange around(int port, int below, int above, PortRange limits = {}) {
  return {static_cast<std::uint16_t>(std::max<int>(port - below, limits.low)),
          static_cast<std::uint16_t>(std::min<int>(port + above, limits.high))};
}

}  // namespace

Packet PolicyRule::packet() const {
  const std::uint64_t noise = mix(salt + (std::uint64_t{family} << 5 | member));
  const auto address = [&](unsigned side) {
    return network_of(family, static_cast<std::uint32_t>(salt >> 32 * side)) |
           member << (32 - kMemberLength) | static_cast<std::uint32_t>(noise >> 7 * side & 0x7F);
  };
  const auto high_port = [](std::uint64_t bits) { return static_cast<std::uint16_t>(bits | 1024); };
  const std::uint16_t port = member >= kOutbound                          ? kFirstRangedPort - 1
                             : member == kLowPorts                        ? kServices[noise >> 48 & 7]
                             : member == kHighPorts || (noise >> 62) == 0 ? high_port(noise >> 32)
                                                                          : kServices[noise >> 48 & 15];
  const bool udp = member == kOutbound || (member < kLowPorts && (noise >> 52 & 3) == 0);
  return {address(0), address(1), high_port(noise >> 16), port,
          static_cast<std::uint8_t>(udp ? IPPROTO_UDP : IPPROTO_TCP)};
}

Match PolicyRule::match(std::uint64_t draw) const {
  const Packet own = packet();
  std::uint64_t noise = mix(mix(draw) + own.source);
  const auto below = [&](int limit) { return static_cast<int>((noise = mix(noise)) % limit); };
  Match match{.source = own.source, .destination = own.destination, .protocol = own.protocol};
  if (member < kLowPorts) {
    match.source_length = static_cast<std::uint8_t>(below(2) == 0 ? 32 : kMemberLength + below(7));
    match.destination_length = static_cast<std::uint8_t>(below(3) == 0 ? 8 * below(5) : 8 + below(25));
    if (mix(own.source) % 2 == 0) std::swap(match.source_length, match.destination_length);
    const int ports = below(8);
    const int reach = ports < 3 ? 1 << below(12) : 1;
    const int lower = below(reach);
    if (ports != 0) match.destination_ports = around(own.destination_port, lower, below(reach));
    if (below(4) == 0) match.source_ports.low = 1024;
    match.protocol_mask = ports != 0 ? 0xFF : 0;
  } else if (member < kOutbound) {
    const int lower = below(2000);
    match.destination_length = kNetworkLength;
    match.destination_ports =
        around(own.destination_port, lower, below(2000),
               member == kLowPorts ? PortRange{kFirstRangedPort, 1023} : PortRange{1024});
  } else {
    match.source_length = static_cast<std::uint8_t>(kNetworkLength + below(3));
    match.destination_length = member == kNetworks ? kNetworkLength : 0;
    match.protocol_mask = member == kNetworks ? 0 : 0xFF;
  }
  return match.canonical();
}

}  // namespace gracetree::classifier
