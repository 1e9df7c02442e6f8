// The thread that drives the replica, and so keeps slow work off the event loop.
//
// - The domain says how far the replica has come, so a step that threw, or whose agent died, can be repeated.
// - No record is ever skipped. A replica that throws is called again until it succeeds, while the agent goes
//   on relaying and reporting. So one host's trouble stops no other agent.
// - A coordinator stores the replica's state before it gives the replica a switch.
// - A checkpoint of a replica that can be frozen is written beside this thread. A switch or a restore waits
//   for it.
// - A replica that is rebuilt from the host's cache counts as half restored, and frees nothing, until the
//   cluster has confirmed the cache's history.
#pragma once

#include "cluster/agent/apply/gainer.hpp"
#include "cluster/agent/apply/local_grace.hpp"
#include "cluster/agent/apply/lookout_post.hpp"
#include "cluster/agent/apply/resume_state.hpp"
#include "cluster/agent/checkpoints/checkpoints.hpp"
#include "cluster/agent/checkpoints/host_cache.hpp"
#include "cluster/agent/job_queue.hpp"
#include "cluster/agent/loads/stager.hpp"
#include "cluster/protocol/host/host.hpp"

namespace gracetree::cluster {

/// Jobs run in the order given. Their callbacks run on the event loop.
class Applier {
 public:
  struct Marks {
    protocol::Position applied, passed, freed;
    protocol::Position replayed_in_force;  ///< As the batches of a confirmed cache have it.
    std::uint64_t batches = 0;
  };
  /// What the replica holds. After a restore it may be ahead of the marks.
  struct Holding {
    protocol::LogPoint point;
  };
  /// What keeps the replica from going on.
  struct Trouble {
    std::string failure;              ///< What it threw last, until it next succeeds.
    const char* call = nullptr;       ///< The call of the replica's that is running, if it should be quick.
    protocol::Position position;      ///< The last record that it was given.
    std::uint64_t jobs_finished = 0;  ///< Rises while all is well.
    bool short_of_heap = false;       ///< At its last try, even if that is no failure.
  };
  using Finished = std::function<void(std::optional<protocol::LogPoint>)>;

  /// `moved` is called when marks() or staging() has changed. A coordinator has no `cache`.
  Applier(Context& context, Domain& domain, Replica& replica, ResumeState& resume, MemberFiles& files,
          HostCache* cache, std::function<void()> moved);
  ~Applier();

  void apply(protocol::Delivery batch);
  /// Gives up the batches that are not yet applied, as the agent's end would. They must be given again.
  void drop_batches(std::function<void()> finished);
  /// No reader on any host holds what the records through this position replaced. It overtakes waiting jobs.
  void complete(protocol::Position through);
  /// Has the replica build this file in the background, or drop the one it has.
  void stage(std::optional<protocol::Stage> stage);
  /// The host has left, so it fetches and builds no load's file. A switch that lacks its file fails, until
  /// note_following(). The next session must call stage() again.
  void note_left();
  void note_following();
  /// As protocol::HostDriver::pass_applied().
  void pass_applied();
  /// Whether a Lookout proposes in the replica's place.
  [[nodiscard]] bool has_lookout() const { return lookout_.is_running(); }
  /// As Replica::propose.
  void propose(LogTime now, std::function<void(const std::optional<Proposal>&)> finished);
  /// `log` is given what the replica's Lookout proposes, and again later if it returns false.
  void on_proposal(std::function<bool(const Proposal&)> log) { lookout_.on_proposal = std::move(log); }
  /// `finished` is told what it cost, whether or not it worked.
  void write_checkpoint(std::function<void(protocol::Duration)> finished);
  /// Takes another coordinator's rollback image for its own, if that is still of the last load.
  void replace_image(const LastLoad& load);
  void fetch_checkpoint(protocol::Position at_least, Finished finished);
  /// The point that replay_cache() would bring the replica to. The empty log if that is not to be tried.
  [[nodiscard]] protocol::LogPoint cached() const;
  [[nodiscard]] bool stands_by_cache() const { return cache_ != nullptr && cache_->outranks_log(); }
  /// As protocol::HostDriver's calls of these names.
  void replay_cache(Finished finished);
  void cache_judged(protocol::CacheVerdict verdict);
  /// Brings the replica up to this coordinator's newest whole checkpoint, if it is behind, and gives that
  /// one. The event loop throws if a checkpoint is another application's.
  void recover(Finished finished);
  /// Files of switches through this position are no longer kept for this member. The release pairs
  /// with the load in switch_to(), which must then see the join that note_unread() was given before.
  void note_trimmed(protocol::Position through) { trimmed_.store(through.value, std::memory_order_release); }
  /// No reader is admitted until the replica has passed this position, so a checkpoint may stand in for a
  /// switch before it whose file does not come.
  void note_unread(protocol::Position through) { unread_.store(through.value, std::memory_order_relaxed); }
  /// As protocol::Ledger::reclaimed_through().
  void note_reclaimable(protocol::Position through) {
    reclaimable_.store(through, std::memory_order_relaxed);
  }
  void note_logged(const CheckpointFile& checkpoint) { checkpoints_.note_logged(checkpoint); }

  [[nodiscard]] bool is_divided() const { return partial_ != nullptr && partial_->is_divided(); }
  [[nodiscard]] Marks marks() const;
  /// As protocol::HostDriver's call of this name.
  [[nodiscard]] protocol::Position released() const { return {released_}; }
  [[nodiscard]] Holding holding() const;
  /// At least as new as what holding() and marks() gave before.
  [[nodiscard]] LastLoads last_loads() const;
  [[nodiscard]] Trouble trouble() const;
  [[nodiscard]] Stager::Status staging() const { return stager_.status(); }
  /// How long the oldest unfinished local grace period has been open. Zero only if there is none.
  [[nodiscard]] std::chrono::nanoseconds held_for() const { return grace_.held_for(); }

 private:
  void enqueue(JobQueue::Job job) { jobs_.push(std::move(job)); }
  void run_jobs();
  bool attempt(const char* what, const std::function<void()>& step);
  /// After a shortage of heap: whether that is a wait for frees, and so no failure.
  bool awaits_frees();
  void retry_until_done(const char* what, const std::function<void()>& step);
  void apply_now(const protocol::Delivery& batch);
  void pass_what_precedes(const protocol::LogPoint& batch_end);
  void release_complete();
  void release(protocol::Position through);
  bool apply_records(const protocol::Delivery& batch, bool unconfirmed = false);
  void give_records(const std::function<Verdict(const Record&)>& decide);
  void end_batch();
  void announce();

  // In applier_files.cpp.
  void switch_to(const protocol::Stage& stage, Record& record);
  void keep_image(protocol::Position position, Part part);
  /// Runs on checkpoint_writer_, and gives what it cost.
  protocol::Duration write_frozen(const CheckpointHeader& header, const Checkpoints::Snapshot& frozen);
  void await_checkpoint() { checkpoint_writer_ = {}; }
  void set_last_load(const LastLoad& load);
  void forget_deleted_parts();
  void publish_last_loads();
  void advance_staging();
  void gain_parts();
  /// Whether a checkpoint must be built beside what processors read.
  enum class Readers : std::uint8_t { kNone, kPresent };
  [[nodiscard]] Readers readers_within_log() const;
  void restore_at_least(protocol::Position position, Readers readers);
  void restore(const CheckpointFile& checkpoint, Readers readers = Readers::kNone);
  void replace_replica(const CheckpointFile& checkpoint, const FileFetcher::OnStall& check,
                       Readers readers = Readers::kNone);
  void end_restore(const protocol::LogPoint& point);
  void replay();
  bool is_cache_confirmed(bool wait);
  void finish_catching_up(bool worked, const Finished& finished);

  Context& context_;
  Domain& domain_;
  Replica& replica_;
  PartialReplica* const partial_ = replica_.partial();
  ResumeState& resume_;
  std::atomic<std::uint64_t>& released_;
  LoadState& loads_;
  StoredLastLoads stored_loads_{domain_};
  MemberFiles& files_;
  HostCache* const cache_;
  std::function<void()> moved_;
  StopFlag stop_;
  // A coordinator's replica gives way to the root, and so must not run its loop.
  JobQueue jobs_{context_.is_coordinator() ? nullptr : &context_.loop};

  mutable std::mutex mutex_;  // Guards the fields down to announcing_.
  std::condition_variable cache_judged_;
  Marks marks_;
  Holding holding_;
  LastLoads last_loads_;
  Trouble trouble_;
  bool cache_tried_ = false;
  std::optional<protocol::CacheVerdict> cache_verdict_;
  bool announcing_ = false;

  std::atomic<const char*> call_{nullptr};
  std::atomic<std::uint64_t> trimmed_{0};
  std::atomic<std::uint64_t> unread_{0};
  std::atomic<protocol::Position> reclaimable_{};
  std::atomic<bool> has_left_{false};
  std::atomic<std::uint64_t> drops_{0};         // Calls of drop_batches().
  std::atomic<protocol::Position> complete_{};  // The latest news of frees. Only the event loop writes it.

  // These belong to the job thread.
  std::vector<Record> records_;
  std::vector<bool> with_handler_;  // For each of records_.
  protocol::Position followed_;     // The last position that `grace_` was given.
  bool in_batch_ = false;           // The replica has begun one, and has not returned from ending it.
  struct Shortage {
    std::uint64_t record = 0;
    protocol::Time since;  // not counting a wait for this host's readers while it is behind
  } shortage_;

  std::map<Part, Pin> last_images_;
  Pin next_image_;
  Checkpoints checkpoints_;
  Stager stager_;
  LocalGrace grace_;
  LookoutPost lookout_{context_};
  std::optional<Gainer> gainer_;  // Only a host has one.
  std::jthread checkpoint_writer_;
  std::thread job_thread_;
};

}  // namespace gracetree::cluster
