// Finding the IPv4 packet in a captured frame.
#pragma once

#include <optional>
#include <span>

#include "gracetree/classifier/rule.hpp"

namespace gracetree::classifier {

struct DecodedFrame {
  std::optional<Packet> packet;  // empty unless the frame holds a whole IPv4 header
  bool ends_in_headers = false;
};

using FrameDecoder = DecodedFrame (*)(std::span<const std::uint8_t> captured, std::size_t bytes_on_wire);

// Null for a libpcap link type that is not read.
FrameDecoder frame_decoder(int link_type);

}  // namespace gracetree::classifier
