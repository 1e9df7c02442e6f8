// Finding the IP packet in a captured frame.
#pragma once

#include <netinet/in.h>

#include "gracetree/classifier/frame.hpp"

namespace gracetree::classifier {

constexpr bool has_ports(std::uint8_t protocol) {
  return protocol == IPPROTO_TCP || protocol == IPPROTO_UDP || protocol == IPPROTO_SCTP ||
         protocol == IPPROTO_DCCP || protocol == IPPROTO_UDPLITE;
}

// Of IPv6. A packet's protocol is what follows these.
constexpr bool is_extension_header(std::uint8_t next) {
  return next == IPPROTO_HOPOPTS || next == IPPROTO_ROUTING || next == IPPROTO_FRAGMENT ||
         next == IPPROTO_AH || next == IPPROTO_DSTOPTS;
}

// For a frame that parse_frame() gave nothing for: whether more of its bytes could have held a packet of the
// `wanted` family.
bool ends_in_headers(std::span<const std::uint8_t> captured, Link link, std::size_t bytes_on_wire,
                     Family wanted);

}  // namespace gracetree::classifier
