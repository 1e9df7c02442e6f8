// The downward side of a relay or the root: it streams the log to each child and keeps their latest reports.
//
// A silent child is dropped together with its claim. That never lets a grace period pass it, because the root
// counts the members that claims cover, not the children that answer.
#pragma once

#include <deque>
#include <span>
#include <utility>

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/flow/throttle.hpp"
#include "cluster/protocol/log/ledger.hpp"
#include "cluster/protocol/log/log_cache.hpp"
#include "cluster/protocol/poll_clock.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

struct Child {
  Address address = 0;
  Address proxy = 0;  ///< As in Welcome.
  Link link;
  Incarnation incarnation;
  /// Where it said that its log ends, until that is checked against the store. Its claim waits for the check.
  std::optional<LogPoint> unverified;
  bool cached = false;  ///< As in its Attach.
  /// Unless it came with a recent log, having tried the relays in vain.
  bool movable = false;
  ProgressAck report;
  Findings findings;

  std::uint64_t sent_batches = 0;
  std::uint64_t sent_offset = 0;
  Throttle throttle;
  std::deque<std::shared_ptr<const Batch>>
      held;               ///< Read from the store for it, and waiting for the throttle.
  Duration round_trip{};  ///< As in Network.
  Depth told_depth = 0;
  bool told_log_lost = false;
  bool awaits_rerouted = false;
  /// It has missed a report since it was sent a batch, so what it last said of its pace is out of date.
  bool is_quiet = false;
  /// Since when it has said nothing, though it has not acknowledged all that it was sent.
  std::optional<Time> owes_since;
  bool is_mute = false;  ///< That has lasted far longer than an acknowledgement takes.
  MemberSet beckoned;    ///< The members below it that have since been offered a way round it,
  std::size_t beckonings = 0;
  Time beckoned_at = kLongAgo;  ///< in so many rounds, of which this was the last.
  Time adopted_at, heard_at, spoke_at, heartbeat_at, findings_at, reported_at;

  [[nodiscard]] bool has_room() const { return sent_offset < report.window_end && !is_throttled(); }
  [[nodiscard]] bool is_throttled() const { return !throttle.allows(sent_offset, report.offset); }
  [[nodiscard]] bool has_claim() const { return !unverified && !report.claim.cover.empty(); }
};

class Children {
 public:
  /// A member reports within this time of a batch, even if it has yet to pass it.
  static constexpr Duration kLongestAcknowledgement = std::chrono::milliseconds(15);

  /// The root gives its own address, for tunnels.
  Children(const Config& config, Network& network, const LogCache& log, Address root = 0)
      : config_(config), network_(network), log_(log), root_(root) {}

  /// The caller has checked `attach.have` against the log, unless it is older than the cache. If the
  /// `welcome` names a proxy, all that the child is sent goes through that.
  void adopt(Address from, const Attach& attach, Welcome welcome, Time now);
  void receive(Address from, ProgressAck report, Time now);
  void receive(Address from, Findings findings, Time now);
  void receive(Address from, const Detach& detach, Time now);
  void arriving(Address from, Time now);
  /// At `time` the log had nothing after `head`. Heartbeats pass that on.
  void note_current(Time time, Position head) { current_ = {time, head}; }
  /// As in Heartbeat. A change is passed on at the next poll().
  void note_log_lost(bool lost) { log_lost_ = lost; }
  [[nodiscard]] bool log_lost() const { return log_lost_; }
  /// The next poll() tells each child, as in Heartbeat.
  void note_rerouted();
  void forget(Address address);
  /// Forgets the children whose links go to or through `peer`.
  void unreachable(Address peer);
  void send(const Child& child, const Frame& frame);
  void dismiss_if(const std::function<bool(const Child&)>& unwanted);

  /// Throttles the children that the ledger names. To be called before each poll().
  void note_standings(const Ledger& ledger);
  /// Sends what each child lacks and has room for, from the cache.
  void stream(Time now);
  /// Sends consecutive batches from the store to the children that need them next. Returns those whose logs
  /// turn out to differ, which are dropped.
  std::vector<Child> feed(std::span<const std::shared_ptr<const Batch>> batches, Time now);
  /// Streams, sends heartbeats, and drops silent children. `head` is the furthest that the log is known to
  /// go.
  void poll(PollClock& clock, Depth depth, Position head);
  /// Offers this machine as a parent to the members below a child that has just fallen silent. Their backups
  /// may have failed with it, and in an idle cluster they have no other sign. See backups.hpp.
  void beckon(const Ledger& ledger, PollClock& clock);

  [[nodiscard]] const std::vector<Child>& all() const { return children_; }
  [[nodiscard]] Claim claim() const;
  /// Every claim in the children's reports, and `own` if there is one, highest first.
  [[nodiscard]] std::vector<const Claim*> claims_in_order(const Claim* own = nullptr) const;
  /// The members that are mute, or were last heard of through one that is.
  [[nodiscard]] MemberSet mute() const;
  [[nodiscard]] Readiness readiness() const;
  [[nodiscard]] Progress progress() const;
  /// Whether it is neither a member nor a checkpointer.
  [[nodiscard]] bool is_guest(const Child& child, const Ledger& ledger) const {
    return !config_.coordinators.is_one(child.address) && ledger.find(child.incarnation) == nullptr;
  }
  [[nodiscard]] std::size_t count_guests(const Ledger& ledger, Address except) const;
  void append_findings(Findings& all) const;
  /// Whether any child's findings have changed since the last call.
  bool take_findings_changed() { return std::exchange(findings_changed_, false); }

 private:
  Child* find(Address address);
  [[nodiscard]] Time silent_at(const Child& child) const {
    return child.heard_at + config_.link_timeout + network_.allowance(child.address);
  }
  /// Whether the cache has the next batch for the child, and that has room.
  [[nodiscard]] bool can_stream(const Child& child) const;
  [[nodiscard]] Time next_send(const Child& child) const;
  void send_batch(Child& child, const LogPoint& point, const Frame& frame, Time now);
  void send_held(Child& child, Time now);
  [[nodiscard]] std::optional<Current> current_for(const Child& child) const;
  void keep_alive(Child& child, PollClock& clock, Depth depth, Position head);
  [[nodiscard]] std::vector<const Member*> stranded_below(const Child& silent, const Ledger& ledger) const;
  bool is_mute(const Child& child, PollClock& clock) const;
  void erase_if(const std::function<bool(const Child&)>& gone);

  const Config& config_;
  Network& network_;
  const LogCache& log_;
  Address root_;
  std::vector<Child> children_;
  std::pair<Time, Position> current_{kLongAgo, {}};
  bool log_lost_ = false;
  bool findings_changed_ = false;
};

}  // namespace gracetree::protocol
