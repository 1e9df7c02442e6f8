// A frame is a 32-bit length, then that many bytes: one for its type, and its body.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "cluster/io/bytes.hpp"
#include "cluster/protocol/long_bytes.hpp"

namespace gracetree::cluster {

inline constexpr std::size_t kMaxFrameBytes = (16 << 20) + 64;
/// Only a large record makes a longer frame. That is rare, so its memory is not kept for the next.
inline constexpr std::size_t kLongFrameBytes = 4 << 20;

inline constexpr std::size_t kFrameHeaderBytes = sizeof(std::uint32_t) + 1;

/// A body that several connections may send.
using SharedBytes = std::shared_ptr<const std::string>;

struct Frame {
  std::uint8_t type = 0;
  std::string_view body;
  const SharedBytes* owner = nullptr;  ///< Set if the body has a buffer of its own.

  /// The body, to be kept.
  [[nodiscard]] SharedBytes share() const {
    return owner != nullptr ? *owner : std::make_shared<const std::string>(body);
  }
};

inline void put_frame_header(std::string& out, std::uint8_t type, std::size_t body_bytes) {
  put(out, static_cast<std::uint32_t>(1 + body_bytes), type);
}

inline void put_frame(std::string& out, std::uint8_t type, std::string_view head,
                      std::string_view tail = {}) {
  protocol::reserve_long(out, out.size() + kFrameHeaderBytes + head.size() + tail.size());
  put_frame_header(out, type, head.size() + tail.size());
  out.append(head).append(tail);
}

/// Empty if the frame has not all arrived. Throws Malformed as soon as its length is seen to be wrong.
inline std::optional<Frame> take_frame(std::string_view& in, std::size_t limit) {
  auto rest = in;
  if (rest.size() < sizeof(std::uint32_t)) return std::nullopt;
  const auto length = take<std::uint32_t>(rest);
  if (length == 0 || length > limit) throw Malformed("a frame of " + std::to_string(length) + " bytes");
  if (rest.size() < length) return std::nullopt;
  const Frame frame{take<std::uint8_t>(rest), take_bytes(rest, length - 1)};
  in = rest;
  return frame;
}

}  // namespace gracetree::cluster
