// Accepts stream connections, of TCP or of a Unix socket, for as long as it exists.
#pragma once

#include <fcntl.h>

#include <asio/basic_socket_acceptor.hpp>
#include <asio/generic/stream_protocol.hpp>
#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <functional>

#include "cluster/io/address.hpp"

namespace gracetree::cluster {

class Listener {
 public:
  using Protocol = asio::generic::stream_protocol;

  struct Handlers {
    std::function<void(Protocol::socket)> accepted;
    /// Such as for lack of descriptors. The listener tries again after a pause.
    std::function<void(const std::string& reason)> failed;
  };

  /// Throws std::system_error.
  Listener(asio::io_context& io, const Protocol::endpoint& endpoint, Handlers handlers)
      : acceptor_(io), pause_(io), handlers_(std::move(handlers)) {
    listen_at(acceptor_, endpoint);
    ::fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    accept();
  }
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;

 private:
  static constexpr std::chrono::milliseconds kPause{500};

  void accept() {
    acceptor_.async_accept([this](asio::error_code error, Protocol::socket socket) {
      if (error == asio::error::operation_aborted) return;
      if (!error) {
        handlers_.accepted(std::move(socket));
        return accept();
      }
      handlers_.failed(error.message());
      pause_.expires_after(kPause);
      pause_.async_wait([this](asio::error_code cancelled) {
        if (!cancelled) accept();
      });
    });
  }

  asio::basic_socket_acceptor<Protocol> acceptor_;
  asio::steady_timer pause_;
  Handlers handlers_;
};

}  // namespace gracetree::cluster
