// A host's own records, from submission until they show in the log.
//
// Only the origin refuses a record, and only before sending it. The root delays records and never refuses
// one, so no repeat can bring a refused record into the log.
#pragma once

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/host/host.hpp"
#include "cluster/protocol/log/ledger.hpp"
#include "cluster/protocol/turn.hpp"

namespace gracetree::protocol {

class Outbox {
 public:
  Outbox(const Config& config, const Identity& self) : config_(config), self_(self) {}

  /// The answer to a record that was submitted before, if this is one. `has_namesake` says that another
  /// incarnation of this host is still a member. Nothing bars what that one sent, so it may yet reach the
  /// log.
  [[nodiscard]] std::optional<Admission> recall(const Record& record, const Ledger& ledger,
                                                bool has_namesake = false) const;
  Admission submit(const Record& record, const Ledger& ledger);
  Admission synchronize(bool expedited, const Ledger& ledger);

  /// Tells the driver which of the records this batch holds.
  void observe(const Batch& batch, HostDriver& driver, Time now);
  /// Treats everything unaccepted as lost.
  void rewind();
  /// Rewinds if nothing has been accepted for too long.
  void poll(Turn& turn);
  /// Appends copies of the runs that are to be sent.
  void take_unsent(std::vector<Run>& runs, Time now);

  [[nodiscard]] bool has_unsent() const { return sent_ < runs_.size(); }
  [[nodiscard]] bool urgent() const { return has_unsent() && runs_.back().expedited; }
  [[nodiscard]] bool empty() const { return runs_.empty(); }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }

 private:
  struct Expedited {
    Sequence sequence;
    Position position;  ///< Once accepted.
  };

  [[nodiscard]] Refusal check(const Load& load, const Ledger& ledger) const;
  Sequence append(const Record& record);

  const Config& config_;
  const Identity& self_;
  std::deque<Run> runs_;
  std::size_t sent_ = 0;  ///< How many of them are on their way.
  bool open_ = false;     ///< The last has never been sent, and can still grow.
  Sequence last_;
  Sequence accepted_;
  Load load_;
  std::uint64_t bytes_ = 0;
  std::deque<Expedited> expedited_;
  Time progress_at_;
  unsigned retries_ = 0;
};

}  // namespace gracetree::protocol
