// Deferred closures over this process's own memory. They cannot outlive the process, and a stop or a kill
// strikes all its threads, so ordinary locks guard them. One thread stalled in add() delays the others'
// closures.
//
// Each thread adds to a shard, so that callers seldom meet. The workers take all the shards that hold
// anything as one round, and barriers count rounds. A shard is listed for the next round by its first
// closure.
//
// One worker keeps up with a trickle. Under a backlog it stays with one shard's batch, which the pool takes
// for a slow job, and so another thread comes for the next. Frees thus keep pace with several callers.
#pragma once

#include <list>
#include <span>

#include "host/free/worker_pool.hpp"
#include "host/os/brief_lock.hpp"
#include "host/segment/tracker.hpp"

namespace gracetree::host {

class Closures {
 public:
  explicit Closures(Tracker& tracker);

  // What add() does at the cap, and when no thread can be had to run the closure.
  enum class Refusal : std::uint8_t { allowed, never };

  // The caller has fenced [A] since it unlinked what the closure frees.
  // `owner` is kept until no closure is left, so that the domain stays open for them. With Refusal::never,
  // Status::over_limit means that the closure was accepted uncounted. `object` is what it will free, if that
  // is known.
  Status add(std::function<void()>&& closure, std::size_t bytes, Refusal refusal, Attachment& owner,
             const void* object = nullptr);
  // After its grace period, a closure also waits until this count of sections outside the tree is 0. Call it
  // before the first add().
  void also_await(std::atomic<unsigned>& sections) noexcept { other_sections_ = &sections; }
  // For the stall detector. Reports each closure once that has run for longer than Options::stall_after.
  std::optional<Report> find_stuck(Instant time);
  // How far each of this process's handles of the domain has accepted closures.
  class Accepted {
    friend Closures;
    struct Count {
      const ClosureTally* tally;
      std::uint64_t rounds;
    };
    std::span<const Count> counts() const noexcept { return std::span(counts_).first(size_); }
    void add_demand() const noexcept;
    void drop_demand() const noexcept;

    // No memory is allocated, so many handles are taken in groups, in the order of their tallies.
    std::array<Count, 32> counts_{};
    std::size_t size_ = 0;
    bool demanded_ = false;
  };
  Accepted accepted() const noexcept;
  // Moves `accepted` on to its next group once one has run.
  bool ran_all(Accepted& accepted) noexcept;
  // Has those closures run even during exit(), for as long as it lives.
  class Demand {
   public:
    explicit Demand(Accepted& accepted) noexcept;
    ~Demand();
    Demand(const Demand&) = delete;
    Demand& operator=(const Demand&) = delete;

   private:
    Accepted& accepted_;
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
    const void* object;  // only ever prefetched
  };

  struct alignas(128) Shard {
    BriefLock mutex;  // guards the rest. Taken before callers_mutex_
    std::vector<Closure> closures;
    std::uint64_t allowance = 0;  // bytes that are charged, and not yet any closure's
    Word added{0};
  };

  // One shard's part of a round.
  struct Batch {
    std::vector<Closure> closures;
    std::atomic<std::size_t> next{0};  // a worker claims a closure by raising this
    unsigned workers = 0;              // that are running its closures

    // The ticket of the next closure to claim, if there is one.
    std::optional<Ticket> next_ticket() const noexcept;
    bool is_due(Ticket completed) const noexcept;
    Closure* claim(Ticket completed) noexcept;
  };

  // A worker that is running some closures of a batch in a row.
  struct Running {
    std::uint64_t round;
    int thread;
    std::atomic<std::uint64_t> finished{0};
    std::uint64_t counted = 0;  // of those, in finished_
    // By find_stuck():
    std::uint64_t finished_when_seen = 0;
    std::optional<Instant> first_seen;
    bool reported = false;
  };

  bool charge(Shard& shard, std::size_t bytes) noexcept;
  bool charge_within(std::uint64_t bytes, std::uint64_t limit) noexcept;
  void start_pool();
  void try_starting_pool() noexcept;
  void start_late_pool() noexcept;
  Duration run_some(int thread) noexcept;
  void run_row(Batch& batch, Ticket completed, unsigned most, Running& running) noexcept;
  bool stays_with(const Batch& batch, Ticket completed, std::uint64_t step) const noexcept;
  std::uint64_t count_finished(Running& running) noexcept;
  Duration await(Ticket ticket) noexcept;
  void note_group(Accepted& accepted, const ClosureTally* after) const noexcept;
  void take_round();
  bool all_claimed() const noexcept;
  std::pair<Batch*, Ticket> choose_batch(Ticket completed) noexcept;
  void settle() noexcept;
  void keep_as_spare(std::vector<Closure> done) noexcept;
  void drop_spares() noexcept;

  Tracker& tracker_;
  std::atomic<unsigned>* other_sections_ = nullptr;
  const MappingRecord* record_ = tracker_.segment.record();
  ClosureTally unlisted_{};  // for an anonymous domain
  ClosureTally& tally_ = record_ != nullptr ? record_->tally() : unlisted_;

  std::array<Shard, 16> shards_;

  alignas(128) std::mutex callers_mutex_;  // guards the next two, and the making of pool_
  std::uint64_t listed_ = 0;               // a bit for each shard of the next round
  std::shared_ptr<Attachment> owner_;
  Word ran_bytes_seen_{tally_.ran_bytes.load()};      // spares most charges a look at the workers' line
  alignas(128) std::atomic<bool> lacks_pool_{false};  // since no thread could be had

  alignas(128) std::mutex workers_mutex_;     // guards this group. Taken before the others
  std::list<Batch> batches_;                  // only the newest round's have closures to claim
  std::list<Batch> unused_batches_;           // so that a round can be taken while malloc fails
  std::uint64_t rounds_ = tally_.accepted;    // that have been taken
  std::vector<std::vector<Closure>> spares_;  // emptied batches' memory, while a flood lasts
  std::vector<Running*> running_;
  std::uint64_t lent_ = 0;   // a bit for each shard that has been given one of spares_
  std::uint64_t steps_ = 0;  // calls of run_some()
  unsigned in_a_row_ = 1;    // how many closures a worker runs next
  Instant gather_until_{};
  Word finished_{0};

  // Advice, for pacing the wait for a grace period.
  std::atomic<Ticket> awaited_{Ticket{}};
  std::atomic<Instant> awaited_since_{};

  alignas(128) Futex call_{0};
  std::shared_ptr<WorkerPool> pool_;
};

}  // namespace gracetree::host
