// Finding the IP packet in a captured frame.
#pragma once

#include "gracetree/classifier/frame.hpp"

namespace gracetree::classifier {

// For a frame that parse_frame() gave nothing for: whether more of its bytes could have held a packet of the
// `wanted` family.
bool ends_in_headers(std::span<const std::uint8_t> captured, Link link, std::size_t bytes_on_wire,
                     Family wanted);

}  // namespace gracetree::classifier
