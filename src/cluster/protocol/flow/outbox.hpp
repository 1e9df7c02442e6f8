// A host's own records, from submission until they show in the log.
//
// - Only the origin refuses a record, and only before sending it. The root delays records and never refuses
//   one, so no repeat can bring a refused record into the log.
// - Handlers may fail, and frees be held, for good. So a run that waits at either cap would hold up all later
//   ones. The origin then withdraws all that it has sent, through the log, and its clients submit those
//   records again.
// - No more is on its way than the root's credit allows, so overload waits, and is refused, at its origin.
// - A record is sent again only if its route broke, or the root says that it lacks it, or the root does not
//   answer. Never because it is slow.
#pragma once

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/flow/send_gap.hpp"
#include "cluster/protocol/host/host.hpp"
#include "cluster/protocol/log/ledger.hpp"
#include "cluster/protocol/poll_clock.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

class Outbox {
 public:
  Outbox(const Config& config, const Identity& self) : config_(config), self_(self) {}

  /// The answer to a record that was submitted before, if this is one. `has_namesake` says that another
  /// incarnation of this host is still a member. Nothing bars what that one sent, so it may yet reach the
  /// log.
  [[nodiscard]] std::optional<Admission> recall(const Record& record, const Ledger& ledger,
                                                bool has_namesake = false) const;
  /// Whether a record would be sent at once, or be refused for a better reason than a lack of credit.
  [[nodiscard]] bool has_room(const Ledger& ledger) const;
  [[nodiscard]] bool has_uncommitted_large_run() const { return first_uncommitted_large() != nullptr; }
  Admission submit(const Record& record, const Ledger& ledger);
  Admission synchronize(bool expedited, const Ledger& ledger);

  /// Tells the driver which of the records this batch holds.
  void observe(const Batch& batch, HostDriver& driver, Time now);
  /// The caller has checked that it is for this session.
  void receive(const Grant& grant, Time now);
  void note_complete(Position through);
  void note_round_trip(Duration to_root) { round_trip_ = to_root; }
  /// The host skips part of the log, which may hold its records. It withdraws the rest, and once a ledger
  /// shows that, find_track() has the driver submit them all again.
  void lose_track() { lost_track_ = !runs_.empty(); }
  void find_track(const Ledger& ledger, HostDriver& driver);
  [[nodiscard]] bool has_lost_track() const { return lost_track_; }
  /// Treats everything uncommitted as lost.
  void rewind() { rewind_to(Sequence{}); }

  /// A question for the root, if records were sent and none has shown in the log for a while.
  std::optional<Probe> poll(PollClock& clock, const Ledger& ledger, Duration allowance = {});
  /// Whether the root has left the probes unanswered, so that another route should be tried.
  [[nodiscard]] bool unanswered() const { return unanswered_ > kProbesBeforeResend; }
  /// The probes so far may still be behind the records, on this host's own link.
  void excuse_probes() { unanswered_ = 0; }
  /// What to ask for, if the root keeps the next run waiting at the cap on handlers or on retired bytes.
  [[nodiscard]] std::optional<Withdraw> withdrawal(const Ledger& ledger) const;
  /// Appends copies of the runs that are to be sent.
  void take_unsent(std::vector<Run>& runs, Time now);

  [[nodiscard]] bool has_unsent() const {
    return !lost_track_ && sent_ < runs_.size() && sent_work_ < window();
  }
  [[nodiscard]] bool urgent() const { return has_unsent() && runs_.back().expedited; }
  /// Whether waiting any longer is in vain: all is accepted, or the root has the rest and keeps holding it at
  /// a cap.
  [[nodiscard]] bool drained() const { return runs_.empty() || answered_ >= kProbesAtACap; }
  [[nodiscard]] Duration send_gap(const Ledger& ledger) const {
    return send_gap_.among(ledger.members().size(), config_.submit_interval);
  }
  [[nodiscard]] bool empty() const { return runs_.empty(); }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }

 private:
  static constexpr unsigned kProbesBeforeResend = 2;
  static constexpr unsigned kProbesAtACap = 3;

  struct Expedited {
    Sequence sequence;
    Position position;  ///< Once accepted.
  };

  /// A run that one record has made larger than a whole window. That alone is no overload.
  struct Large {
    Sequence last;
    std::uint64_t bytes = 0;
    std::uint64_t work = 0;
  };

  [[nodiscard]] const Large* first_uncommitted_large() const;
  /// Whether the uncommitted work, less its first large run, leaves room in the window.
  [[nodiscard]] bool window_is_open() const;
  /// The credit is worth about `queue_time`. A host that is farther away than that needs more for the same
  /// rate.
  [[nodiscard]] std::uint64_t window() const {
    std::uint64_t credit = std::min(credit_, config_.pending_limit);
    if (round_trip_ > config_.queue_time) credit = credit * round_trip_.count() / config_.queue_time.count();
    return std::max(kLeastCredit, std::min(credit, ramp_));
  }
  [[nodiscard]] Refusal check(const Load& load, const Ledger& ledger, bool emergency = false) const;
  Sequence append(const Record& record);
  void note_committed(Sequence through, Time now);
  void note_withdrawn(Sequence through);
  void rewind_to(Sequence received);

  const Config& config_;
  const Identity& self_;
  std::deque<Run> runs_;
  std::size_t committed_ = 0;  ///< How many of them a root has said are in the log,
  std::size_t sent_ = 0;       ///< and how many are that or on their way.
  bool open_ = false;          ///< The last has never been sent, and can still grow.
  bool lost_track_ = false;
  Sequence last_;
  Sequence accepted_;
  Load load_;
  std::uint64_t bytes_ = 0;
  std::deque<Expedited> expedited_;
  std::vector<Large> large_;  ///< Those of runs_.

  std::uint64_t work_ = 0;       ///< Of the runs that are not known to be committed,
  std::uint64_t sent_work_ = 0;  ///< and of those of them that are on their way.
  std::uint64_t credit_ = config_.burst_work;
  /// A host that has been idle starts small, since all may start at once.
  std::uint64_t ramp_ = 0;

  Duration round_trip_{};
  SendGap send_gap_;
  std::optional<std::pair<Sequence, Time>> timed_;  ///< One record that is on its way, and when it was sent.
  Time progress_at_ = kLongAgo;
  Time probed_at_ = kLongAgo;
  std::uint64_t probes_ = 0;
  std::uint64_t stale_probes_ = 0;  ///< Those from before the last rewind.
  unsigned unanswered_ = 0;
  unsigned answered_ = 0;  ///< Since the last progress.
};

}  // namespace gracetree::protocol
