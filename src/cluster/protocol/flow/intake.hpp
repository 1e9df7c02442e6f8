// The root's queue of requests that are not yet in a batch. Losing it is harmless: origins repeat themselves.
//
// - A run enters the log only if it is from its member's current session and directly follows that session's
//   last accepted record. That alone makes every record accepted at most once, and in order.
// - A client may outlive its host's domain, and go on through the next incarnation. So once that one may have
//   written, its earlier namesakes' runs are dropped. They stay members only to hold frees.
// - The origin that has had the least goes next, so those with runs waiting get equal shares.
// - A large run holds the log for long, so after one the other origins may catch up before the next.
// - A run that does not fit under a cap closes that cap to the runs behind it, so a large one is not starved.
//   That lasts for one link_timeout: by then its origin has withdrawn it, or is silent and never will.
//   A run that is larger than the cap, which was lowered since it was sent, goes when nothing else is held.
#pragma once

#include <unordered_set>

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/log/ledger.hpp"
#include "cluster/protocol/poll_clock.hpp"

namespace gracetree::protocol {

class Intake {
 public:
  Intake(const Config& config, const Ledger& ledger) : config_(config), ledger_(ledger) {}

  void add(Run&& run, Time now);
  void add(Control control);
  /// A record of the root's own, in a run with no session. It goes first, under the same caps.
  /// False if that run is full.
  bool add_own(const Record& record, Address root);
  /// Moves controls into the batch that follows the ledger, and runs that fit until it has `bytes` of them.
  /// Returns when the oldest of those arrived.
  std::optional<Time> take(BatchBody& batch, std::uint64_t bytes, Time now);
  /// The ledger has changed, so more may fit.
  void note_commit();

  /// Whether take() may find any.
  [[nodiscard]] bool has_runs(Time now) const {
    return bytes_ > 0 && (last_take_ != Take::kStuck || now >= reopens_at_);
  }
  [[nodiscard]] bool has_controls() const { return !controls_.empty(); }
  /// Whether the last take() left runs only because the batch was full.
  [[nodiscard]] bool overflowed() const { return last_take_ == Take::kOverflowed; }
  /// The last of that member's records that are in the log, in the batch under way, or here without a gap.
  [[nodiscard]] Sequence received(const Member& member) const;
  [[nodiscard]] std::optional<Time> oldest_arrival() const;
  [[nodiscard]] bool fills_a_batch() const { return bytes_ >= config_.batch_bytes; }
  [[nodiscard]] bool urgent() const { return urgent_; }
  /// Whether a later incarnation of that name may have written.
  [[nodiscard]] bool is_superseded(Incarnation incarnation) const;

 private:
  /// How a take() has left the queue.
  enum class Take : std::uint8_t {
    kOpen,
    kOverflowed,  ///< Runs were left only because the batch was full.
    kStuck,       ///< No run fitted, and nothing has changed since.
  };
  struct Queued {
    Run run;
    Time since;
  };
  struct Origin {
    Session session;
    std::map<Sequence, Queued> runs;  ///< There may be gaps.
    std::uint64_t served = 0;         ///< On the scale of `served_`.
    Sequence expected;                ///< The first that no batch has taken.

    /// Of the runs before its first large one.
    [[nodiscard]] std::uint64_t small_work() const;
  };
  /// The caps' room in the batch that is being made.
  struct Room {
    Load total;
    std::uint64_t log_spared_emergencies = 0;  ///< Of that.
    bool retired_closed = false;
    bool reserve_closed = false;  ///< The same cap, to emergencies.
    bool handlers_closed = false;
  };

  std::optional<Time> take_runs(BatchBody& batch, std::uint64_t bytes, Time now);
  /// Until when the origin's next run has to wait, if it is a large one.
  [[nodiscard]] Time yields_until(Incarnation origin) const;
  void take_controls(BatchBody& batch);
  /// Takes the run's share of `room`, or else, if it `may_close`, closes the caps that it does not fit under.
  bool reserve(Room& room, const Run& run, bool may_close) const;
  /// Drops the origin's runs that are stale. Returns whether its next one is there.
  bool has_next(Origin& origin);
  void clear(Origin& origin);
  void find_namesakes();
  void unstick() {
    if (last_take_ == Take::kStuck) last_take_ = Take::kOpen;
  }

  const Config& config_;
  const Ledger& ledger_;
  std::map<Incarnation, Origin> origins_;
  std::optional<Run> own_;
  /// Members of one name, each with those that joined after it. As of the last batch that had controls.
  std::multimap<Incarnation, Incarnation> successors_;
  bool members_may_differ_ = true;
  std::uint64_t served_ = 0;  ///< What an origin that always had runs waiting would have had so far.
  std::uint64_t bytes_ = 0;
  std::deque<Control> controls_;
  std::unordered_set<std::string> encoded_;        ///< The same, so that a repeat is not queued.
  std::optional<Time> large_ended_at_ = kLongAgo;  ///< Empty from taking a large run until the next take().
  std::pair<Incarnation, Time> last_behind_{{}, kLongAgo};  ///< The last that had to catch up.
  bool urgent_ = false;
  Take last_take_ = Take::kOpen;
  Time reopens_at_ = Time::max();  ///< When a run that the last try left may first be taken.
};

}  // namespace gracetree::protocol
