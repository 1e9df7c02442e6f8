// A member's second way to the log, for when its parent is late.
//
// Two relays of other branches take turns to tell the member how far their logs have got. If a batch that one
// of them has announced does not come in time, the member asks that relay to be its parent. It keeps the
// old parent until the answer comes, so nothing is decided about who is dead, and a wrong guess costs a move.
// ParentFinder takes it back once its proper parent is level again.
//
// A member whose own link is slow would be late under any parent. So it moves only if its parent is silent,
// or says that it lacks the batch too. And having moved, it stays there until it has been on time again.
//
// A burst of work delays every relay, and moves would only add to it. The parent has the same batches to
// apply as the member, so it gets longer while the member's own replica takes long.
//
// The backups may have failed with the parent, and an idle log gives them nothing to announce. So a member
// also doubts its parent when a relay further up beckons it, or when records that it has sent up bring no
// batch. It then puts a question to the parent, and moves only if that goes unanswered.
//
// In a site, a relay further up may be too far away to beckon in time. So there a parent's silence is itself
// a reason for doubt, and a member that no backup answers calls the site's spare gateways.
#pragma once

#include "cluster/protocol/host/parent_finder.hpp"
#include "cluster/protocol/wave_timer.hpp"

namespace gracetree::protocol {

class Backups {
 public:
  /// A member hears from one backup or the other after this many batches, each of which costs it two
  /// messages.
  static constexpr std::uint32_t kBatchesForEachNews = 3;
  /// With two, the member finds its way round a parent that fails together with one of them.
  static constexpr std::uint32_t kMostSources = 2;

  Backups(const Config& config, Network& network, ParentFinder& finder)
      : config_(config), network_(network), finder_(finder) {}

  /// The relays that may serve, best first. The one that is the parent just now is passed over.
  /// `proper_parent_lags` keeps a member that has left that parent from going back.
  void choose_among(std::vector<Address> relays, bool proper_parent_lags);
  void note_spare_gateways(std::vector<Address> spares) { spares_ = std::move(spares); }
  /// Asks for no more news.
  void resign();
  void receive(Address from, const HeadNews& news, const LogPoint& head, Time now);
  void unreachable(Address peer, Time now);
  /// How long this member's own replica took over its last batch, or has taken over this one so far.
  void note_applying(Duration took, Time now);
  /// `may_move` is false while this member is late through its own fault. `runs_sent_at` is ParentSender's.
  void poll(PollClock& clock, const LogPoint& head, Time runs_sent_at, bool may_move);

 private:
  struct Announced {
    Address by = 0;
    LogPoint head;
    Time at;
  };
  enum class Parent : std::uint8_t { kUnasked, kAsked, kLacksIt };
  struct Doubt {
    std::optional<Address> parent;
    std::optional<Address> beckoner;
    std::optional<Time> asked_at;
    std::size_t sources_tried = 0;
  };

  void subscribe(PollClock& clock);
  void note_arrival(Duration took);
  [[nodiscard]] bool has_moved() const { return finder_.parent() && tried_.contains(*finder_.parent()); }
  [[nodiscard]] Duration patience(std::uint64_t lacking_bytes) const;
  /// Whether the parent is to blame for the batch that has not come.
  bool blames_parent(PollClock& clock, Duration patience);
  [[nodiscard]] Time heard_at() const { return std::max(finder_.heard_at(), answered_at_); }
  /// When the parent's heartbeat is overdue.
  [[nodiscard]] Time missed_at() const;
  bool has_cause_for_doubt(PollClock& clock, const LogPoint& head, Time runs_sent_at) const;
  void poll_doubt(PollClock& clock, const LogPoint& head, Time runs_sent_at);
  void turn_to(Address relay, Time now);

  const Config& config_;
  Network& network_;
  ParentFinder& finder_;

  std::vector<Address> relays_;
  std::vector<Address> spares_;
  bool proper_parent_lags_ = false;
  std::vector<Address> sources_;         ///< Those that have been asked for news,
  std::optional<Address> chosen_under_;  ///< while this was the parent.
  Time renew_at_ = kLongAgo;

  Announced newest_;
  std::optional<Announced> awaited_;  ///< The oldest news of a batch that has not come.
  Parent parent_ = Parent::kUnasked;  ///< About that batch.
  std::optional<Doubt> doubt_;
  Time doubted_at_ = kLongAgo;
  Time doubt_began_at_ = kLongAgo;
  std::uint64_t doubt_began_after_ = 0;  ///< So many batches.
  Time answered_at_ = kLongAgo;          ///< When a parent last answered a question.
  UsualTime usual_;
  Duration last_applying_{};
  Duration applying_{};      ///< The longest that this member's replica has lately taken over a batch,
  Time applying_at_;         ///< as of this time.
  std::set<Address> tried_;  ///< The relays that it asked in its last try, unless it has been on time since.
  unsigned recent_tries_ = 0;  ///< Each doubles the patience for a while.
  Time tried_at_ = kLongAgo;
  Time eased_at_ = kLongAgo;
};

/// The members whose backup this relay is.
class Subscribers {
 public:
  explicit Subscribers(Network& network) : network_(network) {}

  void receive(Address from, const HeadRequest& request, const LogPoint& head, Time now);
  void forget(Address peer) { subscribers_.erase(peer); }
  void poll(const LogPoint& head, Time now);

 private:
  struct Subscriber {
    HeadRequest turn;
    std::uint64_t told = 0;  ///< The number of batches when it last had its turn.
    Time asked_at;
  };

  Network& network_;
  std::map<Address, Subscriber> subscribers_;
  std::uint64_t polled_batches_ = 0;
};

}  // namespace gracetree::protocol
