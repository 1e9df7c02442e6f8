#include "harness/fleet/link.hpp"

#include <fcntl.h>

#include <asio/connect.hpp>

#include "cluster/io/address.hpp"

namespace gracetree::fleet {
namespace {

using asio::ip::tcp;
using Side = cluster::TlsSession::Side;

constexpr std::size_t kMaxFrameBytes = std::size_t{64} << 20;
constexpr auto kRedialDelay = std::chrono::milliseconds(250);
// After a long partition, TCP's own next try could be a minute away.
constexpr auto kConnectLimit = std::chrono::seconds(5);

void start_link(tcp::socket socket, const cluster::TlsContext* tls, Side side, const LinkHandlers& handlers) {
  std::error_code ignored;
  socket.set_option(tcp::no_delay(true), ignored);
  std::optional<cluster::TlsSession> session;
  if (tls != nullptr) session.emplace(*tls, side);
  const auto link = std::make_shared<Link>(std::move(socket), std::move(session), kMaxFrameBytes);
  link->start({.frame = [&handlers](Link& from, cluster::Frame frame) { handlers.frame(from, frame.body); },
               .closed =
                   [&handlers](Link& from, const std::string&) {
                     if (handlers.closed) handlers.closed(from);
                   }});
  if (handlers.opened) handlers.opened(link);
}

}  // namespace

Listener::Listener(asio::io_context& io, const Address& address, const cluster::TlsContext* tls,
                   LinkHandlers handlers)
    : acceptor_(io), tls_(tls), handlers_(std::move(handlers)) {
  cluster::listen_at(acceptor_, tcp::endpoint(cluster::listen_address(address.host), address.port));
  ::fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
  accept();
}

void Listener::accept() {
  acceptor_.async_accept([this](std::error_code error, tcp::socket socket) {
    if (error == asio::error::operation_aborted) return;
    if (!error) start_link(std::move(socket), tls_, Side::kServer, handlers_);
    accept();
  });
}

Dialer::Dialer(asio::io_context& io, Address address, const cluster::TlsContext* tls, LinkHandlers handlers)
    : address_(std::move(address)), tls_(tls), resolver_(io), socket_(io), retry_(io) {
  handlers_.frame = std::move(handlers.frame);
  handlers_.opened = [this, opened = std::move(handlers.opened)](const std::shared_ptr<Link>& link) {
    link_ = link;
    if (opened) opened(link);
  };
  handlers_.closed = [this, closed = std::move(handlers.closed)](Link& link) {
    link_.reset();
    if (closed) closed(link);
    dial_later();
  };
  dial();
}

void Dialer::send(std::string_view frame) {
  if (link_) fleet::send(*link_, frame);
}

void Dialer::redial() {
  if (const std::shared_ptr<Link> link = link_) {
    link->close();
    handlers_.closed(*link);
  }
}

void Dialer::dial() {
  std::error_code unresolved;
  const auto endpoints = resolver_.resolve(address_.host, std::to_string(address_.port), unresolved);
  if (unresolved) return dial_later();
  retry_.expires_after(kConnectLimit);
  retry_.async_wait([this](std::error_code cancelled) {
    if (cancelled || !socket_.is_open()) return;
    socket_.close();
    dial_later();
  });
  asio::async_connect(socket_, endpoints, [this](std::error_code error, const tcp::endpoint&) {
    if (error == asio::error::operation_aborted) return;
    if (error) return dial_later();
    start_link(std::move(socket_), tls_, Side::kClient, handlers_);
  });
}

void Dialer::dial_later() {
  retry_.expires_after(kRedialDelay);
  retry_.async_wait([this](std::error_code error) {
    if (!error) dial();
  });
}

Ticker::Ticker(asio::io_context& io, std::chrono::nanoseconds period, std::function<void()> tick)
    : timer_(io, period), period_(period), tick_(std::move(tick)) {
  wait();
}

void Ticker::wait() {
  timer_.async_wait([this](std::error_code error) {
    if (error) return;
    tick_();
    timer_.expires_at(std::max(timer_.expiry() + period_, asio::steady_timer::clock_type::now()));
    wait();
  });
}

}  // namespace gracetree::fleet
