// Follows the local grace period after each batch. After a brief wait it polls from the event loop, so a
// stalled reader holds up frees but not updates.
#pragma once

#include <asio/steady_timer.hpp>
#include <deque>

#include "cluster/agent/context.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::cluster {

class LocalGrace {
 public:
  /// `ended` is called on the event loop when a grace period that follow() left open has ended.
  LocalGrace(Context& context, Domain& domain, std::function<void()> ended)
      : context_(context), domain_(domain), ended_(std::move(ended)), timer_(context.io) {}

  /// The replica has applied a batch. One thread makes these calls.
  void follow(protocol::Position position, bool has_records, bool expedited);
  /// The replica was replaced, so the next batch needs a grace period even if it has no records.
  void restart() { ticket_.reset(); }

  /// No local reader is left from before this position was applied.
  [[nodiscard]] protocol::Position passed() const;
  /// How long the oldest unfinished grace period has been open. Zero only if there is none.
  [[nodiscard]] std::chrono::nanoseconds held_for() const;

 private:
  using Clock = std::chrono::steady_clock;

  struct Wait {
    Ticket ticket;
    protocol::Position position;
    Clock::time_point since;
  };

  bool ends_soon(Ticket ticket);
  void poll_later();
  void poll();
  [[nodiscard]] std::optional<Wait> oldest() const;

  Context& context_;
  Domain& domain_;
  std::function<void()> ended_;
  asio::steady_timer timer_;
  std::optional<Ticket> ticket_;  // Started after the last record was applied.
  unsigned vain_waits_ = 0;       // Batches since a brief wait last saw its grace period end.

  mutable std::mutex mutex_;  // Guards the rest.
  std::deque<Wait> waits_;    // Only the event loop takes from the front.
  protocol::Position passed_;
};

}  // namespace gracetree::cluster
