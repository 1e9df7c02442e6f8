// Connections for the run's own traffic, apart from the agents', so that evidence crosses a drilled
// partition.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "cluster/io/connection.hpp"

namespace gracetree::fleet {

struct Address {
  std::string host;
  std::uint16_t port = 0;
};

using Link = cluster::Connection;

struct LinkHandlers {
  std::function<void(const std::shared_ptr<Link>&)> opened;
  std::function<void(Link&, std::string_view)> frame;  // throwing cluster::Malformed closes the link
  std::function<void(Link&)> closed;
};

inline void send(Link& link, std::string_view frame) { link.send(0, frame); }

// `tls` may be null. It and the io_context must outlive the listener.
class Listener {
 public:
  Listener(asio::io_context& io, const Address& address, const cluster::TlsContext* tls,
           LinkHandlers handlers);
  [[nodiscard]] std::uint16_t port() const { return acceptor_.local_endpoint().port(); }

 private:
  void accept();

  asio::ip::tcp::acceptor acceptor_;
  const cluster::TlsContext* tls_;
  LinkHandlers handlers_;
};

// Keeps one link to an address open, dialling again whenever it closes.
class Dialer {
 public:
  Dialer(asio::io_context& io, Address address, const cluster::TlsContext* tls, LinkHandlers handlers);
  // Drops the frame while there is no link.
  void send(std::string_view frame);
  [[nodiscard]] bool connected() const { return link_ != nullptr; }
  void redial();

 private:
  void dial();
  void dial_later();

  Address address_;
  const cluster::TlsContext* tls_;
  LinkHandlers handlers_;
  asio::ip::tcp::resolver resolver_;
  asio::ip::tcp::socket socket_;
  asio::steady_timer retry_;
  std::shared_ptr<Link> link_;
};

// Calls a function at a fixed period, without catching up on missed calls.
class Ticker {
 public:
  Ticker(asio::io_context& io, std::chrono::nanoseconds period, std::function<void()> tick);

 private:
  void wait();

  asio::steady_timer timer_;
  std::chrono::nanoseconds period_;
  std::function<void()> tick_;
};

}  // namespace gracetree::fleet
