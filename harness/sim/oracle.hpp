// Judges a simulated run from outside. It sees the store, the readers and the clients, and no protocol state.
#pragma once

#include <map>
#include <set>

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

  explicit Oracle(std::uint64_t retired_limit) : retired_limit_(retired_limit) {}

  void committed(const Delivery& batch);
  /// A replica at `before` has been given `batch`.
  void delivered(const LogPoint& before, const Delivery& batch) const;
  void check_replica(const LogPoint& point, std::uint64_t digest) const;
  /// The store has been put back to an older copy.
  void store_rolled_back() { rolled_back_ = true; }

  /// The readers of `incarnation` may hold anything that was replaced after `through`.
  void readers_clear(Incarnation incarnation, Position through);
  void check_free(Position position) const;
  void readers_gone(Incarnation incarnation) { clear_through_.erase(incarnation); }

  /// An operator has wrongly sworn that they are gone. The cluster owes them nothing, though their host does.
  void write_off(Incarnation incarnation);

  void told_accepted(RecordId record, Position position) const;
  void told_refused(RecordId record);
  /// Such a record may still be committed, once, even after later ones of its client.
  void told_unknown(RecordId id) { unknown_.insert(id); }
  /// A wait that began when the log ended at `began` was given `position`.
  void told_synchronized(Position began, Position position) const;

  void handler_started(Position ticket, Incarnation owner, bool maybe_ran);
  void handler_ended(Position ticket);
  void owner_died(Incarnation owner);

  [[nodiscard]] const LogPoint& head() const { return log_.back().point; }
  [[nodiscard]] Position freed_through() const { return freed_through_; }
  [[nodiscard]] Position last_record() const { return last_record_; }
  [[nodiscard]] std::size_t records() const { return positions_.size(); }
  [[nodiscard]] std::size_t handlers_left() const { return unfinished_.size(); }
  [[nodiscard]] std::uint64_t peak_retired() const { return peak_retired_; }

 private:
  struct Entry {
    LogPoint point;
    std::uint64_t digest = 0;
  };

  void note_record(const LoggedRecord& record);

  std::uint64_t retired_limit_;
  bool rolled_back_ = false;
  std::vector<Entry> log_{1};
  Position freed_through_;
  Position last_record_;
  std::map<Incarnation, Position> clear_through_;
  std::set<Incarnation> written_off_;

  std::map<RecordId, Position> positions_;
  std::map<std::uint64_t, std::uint64_t> last_of_client_;
  std::set<RecordId> refused_;
  std::set<RecordId> unknown_;
  std::map<Position, std::uint64_t> unfreed_;
  std::uint64_t retired_ = 0;
  std::uint64_t peak_retired_ = 0;

  std::set<Position> unfinished_;
  std::map<Position, Incarnation> last_runner_;
  std::map<Position, Incarnation> live_runner_;  ///< Its agent started the handler, and still lives.
};

}  // namespace gracetree::sim
