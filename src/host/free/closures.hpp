// Deferred closures over this process's own memory. They cannot outlive the process, and a stop or a kill
// strikes all its threads, so ordinary mutexes guard them. One thread stalled in add() delays the others'
// closures.
#pragma once

#include "host/free/worker_pool.hpp"
#include "host/segment/tracker.hpp"

namespace gracetree::host {

class Closures {
 public:
  explicit Closures(Tracker& tracker) : tracker_(tracker) {}

  // What add() does at the cap, and when no thread can be had to run the closure.
  enum class Refusal : std::uint8_t { allowed, never };

  // `owner` is kept until no closure is left, so that the domain stays open for them. With Refusal::never,
  // Status::over_limit means that the closure was accepted uncounted.
  Status add(std::function<void()>&& closure, std::size_t bytes, Refusal refusal, Attachment& owner);
  // After its grace period, a closure also waits until this count of sections outside the tree is 0. Call it
  // before the first add().
  void also_await(std::atomic<unsigned>& sections) noexcept { other_sections_ = &sections; }
  // For the stall detector. Reports each closure once that has run for longer than Options::stall_after.
  std::optional<Report> find_stuck(Instant time);
  // How far each of this process's handles of the domain has accepted closures.
  using Accepted = std::vector<std::pair<const ClosureTally*, std::uint64_t>>;
  Accepted accepted() const;
  bool ran_all(const Accepted& accepted);
  // Has those closures run even during exit(), for as long as it lives.
  class Demand {
   public:
    explicit Demand(const Accepted& accepted) noexcept;
    ~Demand();
    Demand(const Demand&) = delete;
    Demand& operator=(const Demand&) = delete;

   private:
    const Accepted& accepted_;
  };
  // Takes no lock, so it may be a little out of date.
  std::uint64_t pending() const noexcept;
  // Ends the threads, which the next add() starts again. False if a closure is pending.
  bool stop_if_idle() noexcept;

 private:
  struct Closure {
    std::function<void()> run;
    std::size_t bytes;
    Ticket ticket;
  };

  struct Running {
    std::uint64_t number;
    int thread;
    std::optional<Instant> first_seen;  // by find_stuck()
    bool reported = false;
  };

  bool charge(std::size_t bytes) noexcept;
  void start_pool();
  void try_starting_pool() noexcept;
  void start_late_pool() noexcept;
  Duration run_one(int thread) noexcept;
  Duration await(Ticket ticket) noexcept;
  bool refill();

  Tracker& tracker_;
  std::atomic<unsigned>* other_sections_ = nullptr;
  const MappingRecord* record_ = tracker_.segment.record();
  ClosureTally unlisted_{};  // for an anonymous domain
  ClosureTally& tally_ = record_ != nullptr ? record_->tally() : unlisted_;

  // Callers and workers have a mutex each, and meet only when the workers take a batch.
  alignas(128) std::mutex callers_mutex_;  // guards this group, and the making of pool_
  std::vector<Closure> incoming_;
  std::uint64_t ran_bytes_seen_ = tally_.ran_bytes;  // spares most calls a look at the workers' line
  std::shared_ptr<Attachment> owner_;

  alignas(128) std::mutex workers_mutex_;  // guards this group. Taken before callers_mutex_
  std::vector<Closure> batch_;
  std::size_t next_ = 0;                   // in batch_
  std::uint64_t taken_ = tally_.accepted;  // closures are numbered as they are accepted
  Word finished_{taken_};
  std::vector<Running> running_;

  // Advice, for pacing the wait for a grace period.
  std::atomic<Ticket> awaited_{Ticket{}};
  std::atomic<Instant> awaited_since_{};

  alignas(128) Futex call_{0};
  std::shared_ptr<WorkerPool> pool_;
};

}  // namespace gracetree::host
