// Reading a packet's headers for Table::lookup_wide(), as `gracetree classify` reads those of a capture.
#pragma once

#include <optional>
#include <span>

#include "gracetree/classifier/packet.hpp"

namespace gracetree::classifier {

// What comes before the IP header.
enum class Link : std::uint8_t {
  kEthernet,  // with any VLAN tags, SNAP, MPLS or PPPoE
  kRawIp,
  kLinuxCooked,
  kLinuxCooked2,
  kLoopback,  // BSD's four bytes of address family
};

// Gives nothing unless `frame` holds a whole IPv4 or IPv6 header. It reads no byte outside `frame`, whatever
// the headers claim. If `frame` is only the start of a frame, give the whole length as `bytes_on_wire`: the
// result is then also nothing if a header that rules can ask about was cut off.
std::optional<WidePacket> parse_frame(std::span<const std::uint8_t> frame, Link link = Link::kEthernet,
                                      std::size_t bytes_on_wire = 0) noexcept;

}  // namespace gracetree::classifier
