// Runs cluster-wide handlers on threads of their own, and adds threads when those are stuck.
#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <thread>

#include "cluster/agent/context.hpp"
#include "cluster/protocol/host/host.hpp"

namespace gracetree::cluster {

class Handlers {
 public:
  /// `done` is called on the agent's thread.
  Handlers(Context& context, std::function<void(protocol::Position ticket)> done)
      : context_(context), done_(std::move(done)) {}
  /// Waits for the handlers that are running.
  ~Handlers();

  void run(const protocol::HandlerCall& call);
  /// To be called a few times a second. Appends a notice for each handler that is taking too long.
  void tick(std::vector<protocol::Notice>& notices);

 private:
  using Clock = std::chrono::steady_clock;

  struct Running {
    protocol::HandlerCall call;
    Clock::time_point since;
  };

  void add_threads(std::size_t count);
  void work();
  void attempt(const protocol::HandlerCall& call);
  void enqueue(const protocol::HandlerCall& call);

  Context& context_;
  std::function<void(protocol::Position)> done_;
  std::vector<std::thread> threads_;

  std::mutex mutex_;  // Guards the rest.
  std::condition_variable queued_;
  std::deque<protocol::HandlerCall> queue_;
  std::list<Running> running_;  // Oldest first.
  bool stopping_ = false;
};

}  // namespace gracetree::cluster
