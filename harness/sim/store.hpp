// A model of the coordinators' store: slow, silent, stale or in doubt whenever a real one could be.
#pragma once

#include "harness/sim/world.hpp"

namespace gracetree::sim {

class Store {
 public:
  using Content = std::map<std::string, Frame>;

  explicit Store(World& world) : world_(world) {}

  void request(Address from, StoreRequest request, std::function<void(StoreReply)> answer);
  /// Holds an election if the store's own leader has lost its majority.
  void reconsider();
  /// The leader then heeds no summons, so a scenario can keep it apart from the root.
  void move_leader() {
    leader_ = (leader_ + 1) % world_.setup.config.coordinators.founders();
    heeds_summons = false;
  }
  /// As the agent's Summoner. An election fails now and then, as when another member's log is longer.
  void summon(Address member, Summons how, std::function<void()> ended);
  [[nodiscard]] StoreState state_of(Address member) const;
  /// Each of that member's flushes takes this much longer. So do the writes that it sends or leads.
  void slow_disk(Address member, Duration flush) { slow_disks_[member] = {flush, world_.now()}; }
  /// Stops or restarts that member alone. Its coordinator runs on.
  void set_stopped(Address member, bool is_stopped);
  [[nodiscard]] std::uint64_t summonses() const { return summonses_; }
  [[nodiscard]] Address leader() const { return leader_; }
  [[nodiscard]] bool holds_fence(Incarnation incarnation) const { return removed_.contains(incarnation); }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  [[nodiscard]] std::uint64_t peak_bytes() const { return peak_bytes_; }
  [[nodiscard]] std::uint64_t writes() const { return writes_; }
  /// Those that did nothing, since the head was not the one that they expected.
  [[nodiscard]] std::uint64_t failed_writes() const { return failed_writes_; }
  [[nodiscard]] const Content& content() const { return content_; }
  void roll_back(Content content);
  /// As roll_back(), to the content from when `doomed` was set. The oracle goes on checking the new history.
  void lose_doomed_writes(Content content) {
    put_back(std::move(content));
    doomed = false;
  }
  /// When another coordinator claimed the head from that one. Empty while it has the head.
  [[nodiscard]] std::optional<Time> deposed_at(Address coordinator) const;

  bool doomed = false;  ///< Writes will be lost, so the oracle is not told of them.
  bool full = false;
  bool heeds_summons = true;
  double lost_elections = 0;    ///< The share of those that a summons calls.
  bool takes_deposits = false;  ///< Otherwise a large batch is written in pieces.
  std::set<Address> mute;       ///< Members that vote, but refuse their own coordinator at once.
  /// The share of requests that are lost, fail after taking effect, or take effect seconds late. Ten times
  /// as many of the reads that may be stale are.
  double flakiness = 0;
  double overtaking = 0;  ///< The share of writes that the next from their coordinator may overtake.
  Duration allowance{};   ///< What the coordinators make of their disks' flush times.
  std::function<void(const Batch&)> on_commit;

 private:
  struct SlowDisk {
    Duration flush{};
    Time since;
  };

  [[nodiscard]] SlowDisk disk_of(Address member) const;
  [[nodiscard]] bool has_leader() const { return !leaderless_ && world_.now() >= elected_at_; }
  [[nodiscard]] bool linked(Address a, Address b) const;
  [[nodiscard]] bool has_majority(Address member) const;
  /// Returns how long the request waits for the disk and the cores.
  Duration charge(const StoreRequest& request);
  /// Lengthens a write's `wait`, so that it mostly takes effect after the one whose head it expects.
  Duration keep_order(Address from, const StoreRequest& write, Duration wait);
  /// Null unless a second coordinator can flush the batch.
  Frame deposit(Address from, const Batch& batch);
  StoreReply execute(const StoreRequest& request);
  [[nodiscard]] std::vector<Frame> read(const KeyRange& range) const;
  void put(const std::string& key, const Frame& value);
  void put_back(Content content);
  /// Draws whether the member answers from what it last knew, with or without a quorum.
  bool is_stale(Address member, const StoreRequest& request);

  World& world_;
  Content content_;
  Content deposits_;                      ///< By their references.
  std::map<Address, std::string> shown_;  ///< The last head that each member gave.
  std::optional<Address> owner_;
  std::map<Address, Time> deposed_at_;
  Address leader_ = 0;
  bool leaderless_ = false;
  Time elected_at_;
  Time busy_until_;
  bool election_was_lost_ = false;
  std::map<Address, SlowDisk> slow_disks_;
  std::uint64_t summonses_ = 0;
  std::set<Address> stopped_;
  std::set<Incarnation> removed_;
  std::uint64_t bytes_ = 0;
  std::uint64_t peak_bytes_ = 0;
  std::uint64_t writes_ = 0;
  std::uint64_t failed_writes_ = 0;
  /// Of each coordinator's latest write: the head that it proposes, and the time that the next must wait for.
  std::map<Address, std::pair<std::string, Time>> last_writes_;
};

}  // namespace gracetree::sim
