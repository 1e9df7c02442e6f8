// What the parts of one agent share. Unless a part says otherwise, it runs on the event loop's thread.
#pragma once

#include <spdlog/logger.h>

#include <atomic>

#include "cluster/io/requests.hpp"
#include "cluster/protocol/config.hpp"
#include "gracetree/cluster.hpp"

namespace gracetree::cluster {

struct Context {
  asio::io_context& io;
  const Config& config;
  MemberIndex self;
  const AgentOptions& options;
  spdlog::logger& log;
  Transport& transport;
  Requests& requests;
  /// Has the state machines polled once the inputs at hand are in.
  std::function<void()> poll_soon;
  /// As of the last tick. Any thread may read it.
  std::atomic<bool> is_root{false};
  protocol::LogPoint checkpoint;  ///< A keeper's newest. Belongs to the event loop.

  [[nodiscard]] const Member& member() const { return config.members[self]; }
  [[nodiscard]] bool is_coordinator() const { return member().role == Role::kCoordinator; }
  [[nodiscard]] protocol::Config protocol_config() const;
};

/// Gives a state machine's driver its network calls.
template <typename Driver>
class Networked : public Driver {
 public:
  explicit Networked(Context& context) : context_(context) {}

  void send(const protocol::Address& to, protocol::Frame frame) override {
    context_.transport.send(to, Channel::kProtocol, *frame);
  }
  void reset(const protocol::Address& peer) override { context_.transport.reset(peer); }

 protected:
  Context& context_;
};

inline protocol::Time now() {
  return std::chrono::time_point_cast<protocol::Duration>(std::chrono::steady_clock::now());
}

inline Position to_public(protocol::Position position) { return Position{position.value}; }

template <typename Event, typename Value>
void emit(const Event& event, const Value& value) {
  if (event) event(value);
}

}  // namespace gracetree::cluster
