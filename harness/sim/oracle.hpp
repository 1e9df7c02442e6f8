// Judges a simulated run from outside. It sees the store, the readers and the clients, and no protocol state.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/log/record.hpp"
#include "harness/sim/events.hpp"

namespace gracetree::sim {

/// The first broken promise ends the run.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

void expect(bool condition, const char* complaint);

/// Stands for a replica's content.
std::uint64_t fold(std::uint64_t digest, const Delivery& batch);

class Oracle {
 public:
  using RecordId = std::pair<std::uint64_t, std::uint64_t>;  ///< Client and its sequence.

  explicit Oracle(const Config& config)
      : retired_limit_(config.retired_limit),
        coordinators_(config.coordinators.founders()),
        by_host_(config.reclaims_by_host) {}

  void committed(const Delivery& batch);
  /// The last batch asks to change these.
  void set(std::uint64_t sets_before, const Settings& settings);
  /// A replica at `before` has been given `batch`.
  void delivered(const LogPoint& before, const Delivery& batch) const;
  void check_replica(const LogPoint& point, std::uint64_t digest) const;
  /// The store has been put back to an older copy.
  void store_rolled_back() { rolled_back_ = true; }

  /// The readers of `incarnation` may hold anything that was replaced after `through`.
  void readers_clear(Incarnation incarnation, Position through);
  void check_free(Position position) const;
  /// A host has been told to free through this, ahead of the log.
  void announced(Position through);
  /// A host frees its own copies through this, or the log is trimmed to it.
  [[nodiscard]] bool may_pass_other_hosts(Position through) const { return through <= by_host_through_; }
  /// A writer has been told that the position is healthy.
  void told_healthy(Position position, const std::function<bool(Incarnation)>& is_named) const;
  void readers_gone(Incarnation incarnation) { clear_through_.erase(incarnation); }

  /// An operator has wrongly sworn that they are gone. The cluster owes them nothing, though their host does.
  void write_off(Incarnation incarnation);

  void told_accepted(RecordId record, Position position);
  void told_refused(RecordId record);
  /// Such a record may still be committed, once, even after later ones of its client.
  void told_unknown(RecordId id) { fate(id).unknown = true; }
  /// A wait that began when the log ended at `began` was given `position`.
  void told_synchronized(Position began, Position position) const;

  void file_flushed(const FileId& file, Address coordinator) { flushed_[file].insert(coordinator); }
  void checkpoint_flushed(const LogPoint& point, Address coordinator);
  /// The store has been told that it may erase these batches.
  void trimmed(const LogPoint& through) const;
  void staged(LoadId load) const { expect(!loads_.contains(load), "a load was staged after it had ended"); }
  void loader_killed(LoadId load) { killed_after_.emplace(load, last_record_); }
  /// `switched_at` is none if the loader was told of an Abort.
  void told_load_ended(LoadId load, Position switched_at);

  void handler_started(Position ticket, Incarnation owner, bool maybe_ran);
  void handler_ended(Position ticket);
  void owner_died(Incarnation owner);

  [[nodiscard]] const LogPoint& head() const { return log_.back().point; }
  [[nodiscard]] Position freed_through() const { return freed_through_; }
  [[nodiscard]] Position last_record() const { return last_record_; }
  [[nodiscard]] std::size_t records() const { return records_; }
  [[nodiscard]] std::size_t switches() const { return switches_; }
  [[nodiscard]] std::size_t handlers_left() const { return unfinished_.size(); }

 private:
  struct Entry {
    LogPoint point;
    std::uint64_t digest = 0;
  };

  struct Fate {
    Position position;
    bool refused = false;
    bool unknown = false;
  };
  struct Client {
    std::uint64_t last = 0;
    std::vector<Fate> fates;  ///< By sequence.
  };

  Fate& fate(RecordId record);
  void note_record(const LoggedRecord& record);
  void note_switch(const Stage& stage);

  std::uint64_t retired_limit_;
  std::size_t coordinators_;
  std::uint64_t sets_ = 0;
  bool by_host_;
  Position by_host_through_;  ///< The last batch that was made while blocks were reclaimed by host.
  bool rolled_back_ = false;
  std::vector<Entry> log_{1};
  Position freed_through_;
  Position announced_;
  Position last_record_;
  std::map<Incarnation, Position> clear_through_;
  mutable Position all_clear_through_;  ///< At most the least of those. It spares a scan for each host.
  std::set<Incarnation> written_off_;

  std::unordered_map<std::uint64_t, Client> clients_;
  std::size_t records_ = 0;
  std::deque<std::pair<Position, std::uint64_t>> unfreed_;
  std::uint64_t retired_ = 0;

  std::map<FileId, std::set<Address>> flushed_;
  std::map<Address, std::uint64_t> checkpoints_;  ///< Each coordinator's newest, in batches.
  std::map<LoadId, Position> loads_;              ///< Those that have ended, with their Switch.
  std::map<LoadId, Position> killed_after_;       ///< The last record that each killed loader outlived.
  std::size_t switches_ = 0;

  std::set<Position> unfinished_;
  std::map<Position, Incarnation> last_runner_;
  std::map<Position, Incarnation> live_runner_;  ///< Its agent started the handler, and still lives.
};

}  // namespace gracetree::sim
