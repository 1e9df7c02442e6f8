// The connections that a server has handed to gRPC, which closes them without telling. Any thread may call.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <mutex>

namespace gracetree::remote {

class Sockets {
 public:
  explicit Sockets(std::size_t most) : most_(most) {}

  // False if the most are open.
  [[nodiscard]] bool add(int descriptor, std::uint16_t peer_port);
  // Whether some connection from that port is open at both ends. The kernel knows of an end that lies behind
  // unread requests, and gRPC only once it has passed those on.
  bool has_peer_at(std::uint16_t port) const;

 private:
  struct Socket {
    int descriptor = -1;
    ino_t inode = 0;

    bool is_open() const;
  };

  const std::size_t most_;
  mutable std::mutex mutex_;  // Guards by_port_.
  std::multimap<std::uint16_t, Socket> by_port_;
};

}  // namespace gracetree::remote
