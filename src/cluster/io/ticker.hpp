#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <functional>

namespace gracetree::cluster {

/// Calls a function on the event loop, with a pause before each call, for as long as it exists.
class Ticker {
 public:
  Ticker(asio::io_context& io, std::chrono::milliseconds pause, std::function<void()> tick)
      : timer_(io), pause_(pause), tick_(std::move(tick)) {
    wait();
  }

 private:
  void wait() {
    timer_.expires_after(pause_);
    timer_.async_wait([this](asio::error_code cancelled) {
      if (cancelled) return;
      tick_();
      wait();
    });
  }

  asio::steady_timer timer_;
  std::chrono::milliseconds pause_;
  std::function<void()> tick_;
};

}  // namespace gracetree::cluster
