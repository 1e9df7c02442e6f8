// Frames on the socket between a client and its agent, for tests that play either.
#pragma once

#include <asio/read.hpp>
#include <asio/write.hpp>

#include "cluster/client/wire.hpp"
#include "cluster/io/frames.hpp"

namespace gracetree::cluster {

using Socket = asio::local::stream_protocol::socket;

inline void send(Socket& socket, Local type, std::string_view body) {
  std::string frame;
  put_frame(frame, code(type), body, {});
  asio::write(socket, asio::buffer(frame));
}

/// Reads one frame, and returns its body if it is of that type.
inline std::optional<std::string> read_if(Socket& socket, Local type) {
  std::uint32_t length = 0;
  asio::read(socket, asio::buffer(&length, sizeof length));
  std::string frame(length, '\0');
  asio::read(socket, asio::buffer(frame));
  if (static_cast<std::uint8_t>(frame.front()) != code(type)) return std::nullopt;
  return frame.substr(1);
}

/// Returns the body of the next frame of that type.
inline std::string await(Socket& socket, Local type) {
  for (;;) {
    if (auto body = read_if(socket, type)) return std::move(*body);
  }
}

}  // namespace gracetree::cluster
