// What a host owes its parent: reports, findings and requests, each merged and sent no more often than
// needed. Its own records go straight to the root while the root allows that and answers.
#pragma once

#include "cluster/protocol/flow/outbox.hpp"
#include "cluster/protocol/host/finding_share.hpp"
#include "cluster/protocol/host/parent_finder.hpp"

namespace gracetree::protocol {

class ParentSender {
 public:
  /// The root starts a batch when a wave returns, so the requests that ride with its reports are just in
  /// time.
  enum class Pace : std::uint8_t { kTimed, kAwaitReport, kWithReport };

  ParentSender(const Config& config, ParentFinder& finder) : config_(config), finder_(finder) {}

  /// A new parent knows nothing yet.
  void restart();
  /// A batch after the first `batches` was lost.
  void missed(std::uint64_t batches, Time now);
  void set_findings(Findings findings);
  void relay(Requests requests, Time now);
  void request(Control control);
  /// Sends what it has gathered for its parent, without waiting for more.
  void flush();
  /// Whether it has lately passed on requests of its children.
  [[nodiscard]] bool has_relayed(Time now) const { return now - relayed_at_ < config_.link_timeout; }
  /// When it first sent records to its parent, after the last word that it had from there at that time.
  [[nodiscard]] Time runs_sent_at() const { return runs_sent_at_; }

  /// The root has answered this session. `from` is a coordinator.
  void receive(Address from, const Grant& grant, Time now);
  /// The way to the root may have changed: send the host's own records through the tree, until told
  /// otherwise.
  void leave_direct_route() { direct_.reset(); }
  [[nodiscard]] bool has_grant_of(Epoch epoch) const { return epoch_ >= epoch; }
  /// Whether it sends to a root older than `epoch`.
  [[nodiscard]] bool routed_before(Epoch epoch) const { return direct_ && epoch_ < epoch; }
  [[nodiscard]] std::optional<Address> direct_route() const { return direct_; }

  /// Returns whether a wave has just been answered. Unless `prompt`, an answer waits a moment for company.
  bool poll_report(PollClock& clock, ProgressAck report, bool prompt);
  void poll_findings(PollClock& clock);
  void poll_requests(PollClock& clock, Outbox& outbox, const Ledger& ledger, Pace pace);

 private:
  void poll_probe(PollClock& clock, Outbox& outbox, const Ledger& ledger);
  void probe_standbys(const Probe& probe, Time now);
  /// Whether it is time to send, `gap` after `last`, or sooner for a request that is urgent and rare.
  bool due(PollClock& clock, Time& last, Duration gap, bool urgent);
  void send(Requests all);

  const Config& config_;
  ParentFinder& finder_;

  ProgressAck reported_;
  Time reported_at_ = kLongAgo;
  std::optional<Time> answer_due_at_;
  std::optional<Time> unreported_since_;  ///< When it got the first batch that no report has covered.
  bool resend_ = false;
  std::uint64_t missed_after_ = 0;
  Time missed_at_ = kLongAgo;

  Findings findings_;
  std::minstd_rand random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): a simulated run must repeat.
  bool findings_changed_ = false;
  Time findings_at_ = kLongAgo;

  Requests requests_;
  bool urgent_ = false;
  Time requested_at_ = kLongAgo;
  Time hurried_at_ = kLongAgo;
  Time relayed_at_ = kLongAgo;
  Time runs_sent_at_ = kLongAgo;

  std::optional<Address> direct_;
  Epoch epoch_;          ///< Of the latest Grant,
  Address granter_ = 0;  ///< and its sender.
  Time direct_at_ = kLongAgo;
  Time direct_failed_at_ = kLongAgo;
};

}  // namespace gracetree::protocol
