// Finding the IPv4 packet in a captured frame.
#pragma once

#include <optional>
#include <span>

#include "gracetree/classifier/rule.hpp"

namespace gracetree::classifier {

struct DecodedFrame {
  std::optional<Packet> packet;  // empty unless the frame holds IPv4 with whole headers
  bool ends_in_headers = false;
};

using FrameDecoder = DecodedFrame (*)(std::span<const std::uint8_t> frame);

// Null for a libpcap link type that is not read.
FrameDecoder frame_decoder(int link_type);

}  // namespace gracetree::classifier
