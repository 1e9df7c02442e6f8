// Waits for the local grace period that follows each batch, on a thread of its own, so that a stalled reader
// holds up frees but not updates.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "cluster/agent/context.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::cluster {

class LocalGrace {
 public:
  /// `waited` is called on the waiting thread, when a grace period ends and now and then until it does.
  LocalGrace(Context& context, Domain& domain, std::function<void()> waited);
  ~LocalGrace();

  /// The replica has applied a batch. True if no reader from before it is left, so that `waited` will not be
  /// called for it. One thread makes these calls.
  bool follow(protocol::Position position, bool has_records, bool expedited);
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

  void run();

  Context& context_;
  Domain& domain_;
  std::function<void()> waited_;
  std::optional<Ticket> ticket_;  // Started after the last record was applied.

  mutable std::mutex mutex_;  // Guards the fields down to closing_.
  std::condition_variable wait_added_;
  std::deque<Wait> waits_;
  protocol::Position passed_;
  bool closing_ = false;
  std::thread thread_;
};

}  // namespace gracetree::cluster
