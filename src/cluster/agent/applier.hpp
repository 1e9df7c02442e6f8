// The two threads that keep slow work off the event loop: one drives the replica, the other waits for local
// grace periods. Neither waits for the other, so a stalled reader holds up frees but not updates.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "cluster/agent/checkpoints.hpp"
#include "cluster/agent/ledger.hpp"
#include "cluster/protocol/log/record.hpp"

namespace gracetree::cluster {

/// Jobs run in the order given. Their callbacks run on the event loop, and a hook's exception ends it.
class Applier {
 public:
  struct Marks {
    protocol::Position applied, passed, freed;
    std::uint64_t batches = 0;
  };
  using Finished = std::function<void(std::optional<protocol::LogPoint>)>;

  /// `moved` is called when marks() has changed.
  Applier(Context& context, Domain& domain, Replica& replica, Ledger& ledger, const fs::path& folder,
          std::function<void()> moved);
  ~Applier();

  void apply(protocol::Delivery batch);
  /// `finished` is also told what it cost.
  void write_checkpoint(std::function<void(std::optional<protocol::LogPoint>, protocol::Duration)> finished);
  void fetch_checkpoint(protocol::Position at_least, Finished finished);
  /// Brings the replica up to this coordinator's newest checkpoint, if it is behind, and gives that one.
  void recover(Finished finished);

  [[nodiscard]] Marks marks() const;
  /// How long the oldest unfinished local grace period has been open. Zero only if there is none.
  [[nodiscard]] std::chrono::nanoseconds held_for() const;
  /// The kernel's number for the thread that calls the replica.
  [[nodiscard]] int thread_id() const { return thread_id_; }

 private:
  using Clock = std::chrono::steady_clock;

  struct Wait {
    Ticket ticket;
    protocol::Position position;
    Clock::time_point since;
  };

  void enqueue(std::function<void()> job);
  void enqueue_attempt(const char* what, std::function<protocol::LogPoint()> attempt, Finished finished);
  void run_jobs();
  void apply_now(const protocol::Delivery& batch);
  bool apply_records(const protocol::Delivery& batch);
  protocol::LogPoint restore(const std::function<protocol::LogPoint(const Checkpoints::Restore&)>& from);
  void await_grace_periods();
  void announce();

  Context& context_;
  Domain& domain_;
  Replica& replica_;
  Ledger& ledger_;
  std::function<void()> moved_;
  Checkpoints checkpoints_;

  // These belong to the job thread.
  std::vector<Record> records_;
  std::vector<bool> with_handler_;  // For each of records_.
  std::optional<Ticket> ticket_;    // Started after the last record was applied.

  mutable std::mutex mutex_;  // Guards the fields down to announcing_.
  std::condition_variable job_added_;
  std::condition_variable wait_added_;
  std::deque<std::function<void()>> jobs_;
  std::deque<Wait> waits_;
  Marks marks_;
  bool announcing_ = false;

  std::atomic<int> thread_id_{0};
  StopFlag stop_;
  std::thread job_thread_;
  std::thread grace_thread_;
};

}  // namespace gracetree::cluster
