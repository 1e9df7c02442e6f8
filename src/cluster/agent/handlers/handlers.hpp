// Runs cluster-wide handlers on threads of their own, and adds threads when those are stuck. A handler that
// throws is tried again, and is reported until it succeeds or the log no longer holds it.
#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

#include "cluster/agent/context.hpp"
#include "cluster/protocol/host/host.hpp"

namespace gracetree::cluster {

class Handlers {
 public:
  /// Each is called on the event loop.
  struct Owner {
    std::function<void(protocol::Position ticket)> done;
    /// Asked before a handler that has thrown is tried again. If the answer is no, the handler is forgotten.
    std::function<bool(protocol::Position ticket)> try_again;
  };

  Handlers(Context& context, Owner owner) : context_(context), owner_(std::move(owner)) {
    if (!context.options.handlers.empty()) context.verdicts.expect_handlers();
  }
  /// Waits for the handlers that are running.
  ~Handlers();

  void run(const protocol::HandlerCall& call);
  /// While this holds, no handler begins.
  void set_paused(bool paused);
  /// Forgets those that have yet to begin, or to be tried again, and that `unwanted` picks. Returns their
  /// tickets.
  std::vector<protocol::Position> withdraw(const std::function<bool(protocol::Position ticket)>& unwanted);
  /// To be called a few times a second. Appends notices of handlers that throw, take too long or lack a
  /// thread.
  void tick(std::vector<protocol::Notice>& notices);
  /// Names the handler that has run longest, for an operator. Empty if none is running.
  [[nodiscard]] std::string unfinished() const;

 private:
  using Clock = std::chrono::steady_clock;

  struct Timed {
    protocol::HandlerCall call;
    Clock::time_point since;
  };
  struct Thrown {
    Timed attempt;
    std::string what;
  };
  /// The tickets of one kind that have thrown and have not succeeded since.
  struct Failures {
    std::set<protocol::Position> tickets;
    protocol::Notice notice;
  };

  void add_threads(std::size_t count);
  protocol::HandlerCall take_next();
  void work();
  /// Returns what the handler threw, if it did.
  std::optional<std::string> attempt(const protocol::HandlerCall& call);
  void note_failures();
  void forget_failure(std::uint32_t kind, protocol::Position ticket);
  void retry_due();

  Context& context_;
  Owner owner_;

  // These belong to the event loop.
  std::vector<std::thread> threads_;
  std::deque<Timed> resting_;  // Those that have thrown, oldest first.
  std::map<std::uint32_t, Failures> failures_;

  mutable std::mutex mutex_;  // Guards the rest.
  std::condition_variable queued_;
  // By kind, and none is empty. The kinds take turns, so that one's backlog holds up no other.
  std::map<std::uint32_t, std::deque<protocol::HandlerCall>> queues_;
  std::uint32_t last_kind_ = 0;
  std::list<Timed> running_;  // Oldest first.
  // For the next tick. A task for each would let a backlog that throws at once crowd out the loop's other
  // work.
  std::vector<Thrown> thrown_;
  bool paused_ = false;
  bool stopping_ = false;
};

}  // namespace gracetree::cluster
