// The connections that a server has handed to gRPC, which closes them without telling. Any thread may call.
#pragma once

#include <sys/types.h>

#include <asio/ip/tcp.hpp>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

namespace gracetree::remote {

struct Peer {
  // From gRPC's name for it, such as "ipv4:127.0.0.1:40000" or "ipv6:%5B::1%5D:40000".
  explicit Peer(const std::string& name);

  std::optional<asio::ip::address> address;  // Any, if the name is spelt in another way.
  std::uint16_t port;
};

class Sockets {
 public:
  explicit Sockets(std::size_t most) : most_(most) {}

  // False if the most are open.
  [[nodiscard]] bool add(int descriptor, const asio::ip::tcp::endpoint& peer);
  // Whether some connection from that peer is open at both ends. The kernel knows of an end that lies behind
  // unread requests, and gRPC only once it has passed those on.
  bool has(const Peer& peer) const;

 private:
  struct Socket {
    int descriptor = -1;
    ino_t inode = 0;
    asio::ip::address_v6::bytes_type address{};

    bool is_open() const;
  };

  const std::size_t most_;
  mutable std::mutex mutex_;  // Guards by_port_.
  std::multimap<std::uint16_t, Socket> by_port_;
};

}  // namespace gracetree::remote
