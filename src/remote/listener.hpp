// Accepts a server's connections. gRPC's own listener stops for good when it once finds no descriptor, and
// lets connections take those that calls need.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <functional>
#include <list>
#include <thread>

#include "remote/sockets.hpp"

namespace gracetree::remote {

class Listener {
 public:
  // Is given a connection's descriptor, and closes it in the end.
  using Take = std::function<void(int descriptor)>;

  // Listens at each address of ADDRESS:PORT, or throws InputError. A connection that `sockets` has no room
  // for is closed at once.
  Listener(const std::string& address, Sockets& sockets, Take take);
  ~Listener() { io_.stop(); }
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;

  int port() const { return port_; }

 private:
  bool listen_at(asio::ip::tcp::endpoint endpoint);
  void accept(asio::ip::tcp::acceptor& acceptor);
  void hand_over(asio::ip::tcp::socket socket);

  Sockets& sockets_;
  const Take take_;
  std::uint16_t port_ = 0;
  asio::io_context io_{1};
  std::list<asio::ip::tcp::acceptor> acceptors_;
  std::jthread thread_;
};

}  // namespace gracetree::remote
