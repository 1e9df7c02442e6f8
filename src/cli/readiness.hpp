// Tells systemd that a service of Type=notify has started.
#pragma once

#include <asio/io_context.hpp>
#include <asio/local/datagram_protocol.hpp>
#include <cstdlib>
#include <string>

namespace gracetree::cli {

/// Does nothing unless systemd has set $NOTIFY_SOCKET.
inline void announce_readiness() {
  const char* variable = std::getenv("NOTIFY_SOCKET");
  if (variable == nullptr) return;
  std::string path = variable;
  if (path.starts_with('@')) path[0] = '\0';
  asio::io_context io;
  asio::error_code nobody_listens;
  asio::local::datagram_protocol::socket(io, asio::local::datagram_protocol())
      .send_to(asio::buffer(std::string_view("READY=1")), {path}, 0, nobody_listens);
}

}  // namespace gracetree::cli
