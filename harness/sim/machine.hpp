// One simulated machine: the driver of its state machines, with a model of its domain, readers and disk.
//
// The readers are the worst allowed: they hold every replaced version until a local grace period ends.
#pragma once

#include "cluster/protocol/host/checkpoint_policy.hpp"
#include "harness/sim/loads.hpp"
#include "harness/sim/writer.hpp"

namespace gracetree::sim {

enum class Disk : std::uint8_t { kKept, kEmpty, kOld };

struct Replica {
  LogPoint point;
  std::uint64_t digest = 0;
  bool half_restored = false;
};

class Machine final : private HostDriver, private CoordinatorDriver {
 public:
  Machine(World& world, Address address);

  /// Starts with new memory. An earlier incarnation that the disk does not know of is fenced by the operator.
  void boot(Disk disk);
  /// Starts as another machine with the same name and address, and nobody fences the old one.
  void boot_stranger();
  /// After crash(): starts a new incarnation under a writer that has lived on. The old one is proven gone
  /// only after `unproven_for`.
  void boot_under_writer(Duration unproven_for);
  /// Loses power: the readers end, and peers are told nothing.
  void crash();
  void kill_agent();
  /// As SIGTERM does: a host hands over, and its connections stay open while the process ends.
  void stop_agent();
  /// Retires the coordinator, ends the agent, and starts it again after `away`.
  void restart_cleanly(Duration away);
  /// As `gracetree coordinators hand-over` asks it.
  void hand_over(std::optional<Address> successor);
  void start_agent();
  /// While the agent is down or has left: makes the replica one of another history, with more records.
  void fork_replica(std::uint64_t more_records = 0) {
    ++replica_.point.hash;
    replica_.point.position.value += more_records;
  }
  /// While the agent is down: makes the replay of its cache fail.
  void damage_cache() { disk_.cache.half_restored = true; }
  /// While the agent is down: makes its cache one of another history.
  void fork_cache() {
    ++disk_.cache.point.hash;
    ++disk_.cache_history.value;
  }
  void pause();
  void resume();
  void stall_reader(bool stalled);
  void leave();
  /// After leaving, with the replica that it had.
  void rejoin();
  void fence(Incarnation incarnation);
  /// Asks once, as an operator's command on this machine would.
  void set(const Settings& settings);

  void receive(Address from, const Frame& frame);
  void unreachable(Address peer);
  /// Takes the core for this long, at this machine's speed. Returns when it is free again.
  Time occupy(Duration cost);

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] Address address() const { return address_; }
  [[nodiscard]] bool is_coordinator() const { return address_ < world_.setup.config.coordinators.founders(); }
  [[nodiscard]] bool writes() const {
    return !is_coordinator() && address_ - world_.setup.config.coordinators.founders() < world_.setup.writers;
  }
  [[nodiscard]] bool running() const { return host_ && !paused_; }
  [[nodiscard]] bool reaches(const Machine& peer) const {
    return peer.running() && world_.passes(address_, peer.address_) && world_.passes(peer.address_, address_);
  }
  [[nodiscard]] bool refuses_connections() const { return powered_ && !host_; }
  [[nodiscard]] HostState state() const { return state_; }
  [[nodiscard]] Incarnation incarnation() const { return incarnation_; }
  [[nodiscard]] Session session() const { return session_; }
  /// Null on a host, and while the agent is down.
  Coordinator* coordinator() { return coordinator_.get(); }
  [[nodiscard]] const Replica& replica() const { return replica_; }
  [[nodiscard]] const Replica& cache() const { return disk_.cache; }
  /// How far the replica has been told to free.
  [[nodiscard]] Position released() const override { return released_; }
  [[nodiscard]] const Ledger& ledger() const { return *host_->ledger(); }
  [[nodiscard]] HostStatus host_status() const { return host_->status(); }
  [[nodiscard]] ClusterStatus cluster_status() const { return coordinator_->status(clock()); }
  /// The furthest position for which a healthy wait on this host would end.
  [[nodiscard]] Position healthy_wait_ends_at() const;
  /// Whom that wait leaves out, besides those that the ledger names.
  [[nodiscard]] std::vector<Address> left_out() const;
  Writer& writer() { return writer_; }
  Loads& loads() { return loads_; }

  std::optional<Time> booted_at;  ///< If set, its proofs are of a reboot at that time.
  bool disk_full = false;
  std::uint64_t heap_bytes = 0;  ///< What its agent says when it next starts.
  bool proof_is_slow =
      false;                  ///< An unproven incarnation is still being looked for, rather than still alive.
  Duration apply_delay{};     ///< Added to each batch.
  Duration send_delay{};      ///< Frames are held this long, and later ones may pass them.
  Duration section{};         ///< Added to each local grace period.
  Duration starvation{};      ///< What it and its peers add to their timeouts for each other.
  double slowness = 1;        ///< Of the core.
  double apply_slowness = 1;  ///< Of applying, on top of that.
  std::uint64_t link_bytes_per_second = 0;  ///< Towards it, from each peer. 0 is unlimited.
  std::uint64_t frames = 0;                 ///< Sent and received.
  std::uint64_t bytes_sent = 0;
  std::uint64_t request_bytes_received = 0;
  std::uint64_t restores = 0;
  std::uint64_t withdrawals = 0;
  std::uint64_t cache_replays = 0;  ///< That succeeded.
  std::vector<std::string> warnings;

 private:
  struct DiskContent {
    std::set<Incarnation> incarnations;
    Replica checkpoint;
    Replica cache;  ///< A host's. It is damaged if it is half restored.
    History cache_history;
    bool cache_given_up = false;  ///< The operator knows that it is of another history.
  };
  struct Checkpointer {
    CheckpointPolicy policy;
    std::vector<CheckpointFile> listed;
    bool writing = false;
  };

  void send(const Address& to, Frame frame) override;
  void reset(const Address& peer) override { world_.reset_link(address_, peer); }
  [[nodiscard]] Duration allowance(const Address& peer) const override {
    return std::max(starvation, peer < world_.size() ? world_.machine(peer).starvation : 0us);
  }
  [[nodiscard]] Duration round_trip(const Address& peer) const override {
    return peer < world_.size() ? 2 * world_.distance(address_, peer) : 0us;
  }
  void apply(Delivery batch) override;
  void complete(Position through) override;
  void reclaim(Position through) override;
  void pass_applied() override { start_grace_period(); }
  void state_changed(HostState state) override;
  void accepted(Sequence first, std::uint32_t count, Position position) override;
  void withdrawn() override;
  void run_handler(const HandlerCall& call) override;
  bool proves_gone(const Identity& earlier) override {
    return world_.now() >= provable_at_ && disk_.incarnations.contains(earlier.incarnation);
  }
  [[nodiscard]] Duration booted_ago(const Identity& /*earlier*/) const override {
    return world_.now() - booted_at.value_or(world_.now());
  }
  [[nodiscard]] bool proof_pending() const override { return proof_is_slow && world_.now() < provable_at_; }
  void fetch_checkpoint(Position at_least) override;
  void replay_cache() override;
  std::shared_ptr<Ledger> open_ledger(std::string_view bytes) override;
  void advance_ledger(std::shared_ptr<Ledger>& ledger, const Batch& batch) override;
  void cache_judged(CacheVerdict verdict) override { cache_verdict_ = verdict; }
  void warn(std::string_view text) override;
  void store(StoreRequest request) override;
  Duration store_allowance() override;
  StoreState store_state() override;
  void summon_store_leader(Summons how) override;
  [[nodiscard]] LogPoint checkpoint() const override { return disk_.checkpoint.point; }
  [[nodiscard]] const Ledger* checkpointer_ledger() const override { return host_->ledger(); }
  [[nodiscard]] std::string name_of(Address coordinator) const override {
    return world_.machine(coordinator).name();
  }
  [[nodiscard]] Duration wall_clock() const override;
  void alert(const Alert& alert) override;
  void note(std::string_view text) override { world_.trace(name_, text); }

  [[nodiscard]] bool is_relay() const {
    return !is_coordinator() && address_ - world_.setup.config.coordinators.founders() < world_.setup.relays;
  }
  [[nodiscard]] bool takes_records() const {
    return state_ == HostState::kMember && !must_resend_ && unheard_withdrawals_ == 0;
  }
  /// Each machine's clock has its own origin.
  [[nodiscard]] Time clock() const { return world_.now() + clock_offset_; }
  /// Runs in this agent, if it still lives, once it is not paused; then polls.
  void later(Duration delay, std::function<void()> action);
  void perform(std::uint64_t life, std::function<void()> action);
  void schedule_poll(Time time);
  void poll();
  void take_in(Address from, const Frame& frame);
  Time charge(const Frame& frame);
  void new_incarnation();
  void start_applying();
  void finish_applying();
  void start_grace_period();
  void release(Position through);
  void check_healthy();
  void check_punctual();
  void advance_readers(Position at_least);
  void note_clear(Position through);
  void publish_notices();
  void write_periodically();
  void stop_once_retired(Duration away, Time deadline);
  void tick();
  void tick_checkpointer();
  void extend_cache();
  void open_cache(HostStart& start);
  void finish_replay();
  [[nodiscard]] CheckpointerNews checkpointer_news() const;
  void keep_checkpoint(const Replica& replica);
  /// The newest that a coordinator can send.
  [[nodiscard]] std::optional<Replica> find_checkpoint(Position at_least) const;

  World& world_;
  Address address_;
  std::string name_;
  Duration clock_offset_;
  bool powered_ = false;
  bool paused_ = false;
  std::vector<std::function<void()>> deferred_;
  Time busy_until_;
  Duration busy_for_{};  ///< In all.
  Time provable_at_;
  DiskContent disk_;
  DiskContent old_disk_;
  Loads loads_;

  // The domain, which outlives the agent.
  Incarnation incarnation_;
  Session session_;
  Replica replica_;
  Position released_;
  std::deque<std::pair<Position, std::uint64_t>> held_;  ///< Batches' retired bytes.
  std::uint64_t held_bytes_ = 0;
  bool reading_ = false;
  Position clear_through_;  ///< The readers hold nothing that was replaced through this.
  bool leaving_ = false;
  bool stalled_ = false;
  std::uint64_t stalls_ = 0;
  Time stalled_at_;
  Writer writer_;

  // The agent.
  std::uint64_t life_ = 0;
  std::unique_ptr<Host> host_;
  std::unique_ptr<Coordinator> coordinator_;
  std::optional<Checkpointer> checkpointer_;
  HostState state_ = HostState::kCatchingUp;
  bool must_resend_ = false;
  unsigned unheard_withdrawals_ = 0;
  LogPoint delivered_;
  std::optional<CacheVerdict> cache_verdict_;
  std::deque<Delivery> applying_;
  Position passed_;
  Position healthy_;
  Position punctual_;
  Position in_force_;
  std::optional<Time> poll_at_;
  std::optional<Address> parent_;
};

}  // namespace gracetree::sim
