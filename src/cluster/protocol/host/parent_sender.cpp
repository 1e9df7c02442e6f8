#include "cluster/protocol/host/parent_sender.hpp"

#include "cluster/protocol/children.hpp"

namespace gracetree::protocol {
namespace {

constexpr std::size_t kRequestFrameBytes = 1 << 20;
constexpr Duration kAnswerDelay = std::chrono::milliseconds(1);
/// The least time between two reports that bring only news of stragglers.
constexpr Duration kStragglersGap = std::chrono::milliseconds(2);

}  // namespace

void ParentSender::restart() {
  reported_at_ = missed_at_ = findings_at_ = kLongAgo;
  resend_ = false;
}

void ParentSender::missed(std::uint64_t batches, Time now) {
  // Every batch that was sent behind the lost one reveals the same gap.
  if (batches == missed_after_ && now - missed_at_ < config_.heartbeat / 2) return;
  missed_after_ = batches;
  missed_at_ = now;
  resend_ = true;
}

bool ParentSender::poll_report(PollClock& clock, ProgressAck report, bool prompt) {
  if (!finder_.parent()) return false;
  const bool has_answer = report.claim.passed > reported_.claim.passed ||
                          report.healthy_claim().passed > reported_.healthy_claim().passed ||
                          report.front().passed > reported_.front().passed;
  const Time answer_due_at = answer_due_at_.value_or(clock.now() + kAnswerDelay);
  if (has_answer) answer_due_at_ = answer_due_at;
  const bool answers = has_answer && (prompt || clock.due(answer_due_at));
  // While a reader holds the claim back, the root still paces by what is applied.
  const auto has_risen = [&](std::optional<std::uint64_t> Progress::*offset) {
    return (report.progress.*offset).value_or(0) >=
           (reported_.progress.*offset).value_or(0) + config_.window_bytes / 16;
  };
  const bool drained = has_risen(&Progress::applied) || has_risen(&Progress::pace);
  // The root may be holding every writer's records until it hears this.
  const bool confirms = report.readiness.confirmed > reported_.readiness.confirmed;
  // The parent takes a member that is silent for longer for one that has failed.
  if (report.batches > reported_.batches && !unreported_since_ && !report.claim.cover.empty())
    unreported_since_ = clock.now();
  const bool acknowledges =
      unreported_since_ && clock.due(*unreported_since_ + Children::kLongestAcknowledgement);
  const bool news = resend_ || acknowledges || answers || confirms || drained ||
                    report.window_end >= reported_.window_end + config_.window_bytes / 4 ||
                    (report.ahead != reported_.ahead && clock.due(reported_at_ + kStragglersGap));
  const bool moved = report.claim.cover != reported_.claim.cover || report.readiness != reported_.readiness ||
                     report.stored_files != reported_.stored_files || report.lag.late != reported_.lag.late ||
                     report.mute != reported_.mute ||
                     report.healthy_claim().cover != reported_.healthy_claim().cover;
  const bool is_due = news || (moved ? clock.due(reported_at_ + config_.heartbeat / 10)
                                     : clock.due(reported_at_ + config_.heartbeat, config_.child_slack()));
  if (!is_due) return false;
  report.link = finder_.link();
  report.sent_at = static_cast<std::uint64_t>(clock.now().time_since_epoch().count());
  report.resend = std::exchange(resend_, false) && report.batches == missed_after_;
  finder_.send(report);
  reported_ = std::move(report);
  reported_at_ = clock.now();
  answer_due_at_.reset();
  unreported_since_.reset();
  clock.wake_by(clock.now() + config_.heartbeat + config_.child_slack());
  return answers;
}

void ParentSender::set_findings(Findings findings) {
  if (findings == findings_) return;
  findings_ = std::move(findings);
  findings_changed_ = true;
}

void ParentSender::poll_findings(PollClock& clock) {
  if (!finder_.parent() || (findings_.findings.empty() && !findings_changed_)) return;
  if (!clock.due(findings_at_ + (findings_changed_ ? config_.heartbeat / 4 : 2 * config_.heartbeat))) return;
  finder_.send(share_places(findings_, random_));
  findings_changed_ = false;
  findings_at_ = clock.now();
}

void ParentSender::request(Control control) { requests_.controls.push_back(std::move(control)); }

void ParentSender::relay(Requests requests, Time now) {
  relayed_at_ = now;
  for (Run& run : requests.runs) {
    urgent_ = urgent_ || run.expedited;
    requests_.runs.push_back(std::move(run));
  }
  for (Control& control : requests.controls) request(std::move(control));
  requests_.probes.insert(requests_.probes.end(), requests.probes.begin(), requests.probes.end());
}

void ParentSender::flush() {
  if (!requests_.runs.empty() || !requests_.controls.empty()) send(std::exchange(requests_, {}));
}

void ParentSender::receive(Address from, const Grant& grant, Time now) {
  if (grant.epoch < epoch_) return;
  if (std::exchange(epoch_, grant.epoch) != grant.epoch) direct_failed_at_ = kLongAgo;
  granter_ = from;
  // A link that works in only one direction must not be tried again and again.
  const bool usable = grant.direct && now - direct_failed_at_ > 4 * config_.unavailable_after;
  direct_ = usable ? std::optional(from) : std::nullopt;
}

void ParentSender::poll_probe(PollClock& clock, Outbox& outbox, const Ledger& ledger) {
  const std::optional<Probe> probe =
      outbox.poll(clock, ledger, finder_.allowance(direct_ ? direct_ : finder_.parent()));
  if (!probe) return;
  probe_standbys(*probe, clock.now());
  if (finder_.is_sending(direct_ ? direct_ : finder_.next_hop())) outbox.excuse_probes();
  if (outbox.unanswered()) {
    if (std::exchange(direct_, std::nullopt)) direct_failed_at_ = clock.now();
    outbox.rewind();
  } else if (direct_) {
    send({.probes = {*probe}, .direct = true});
  } else {
    requests_.probes.push_back(*probe);
  }
}

// If the root has died, its successor answers this as it takes over, long before the tree could carry word.
void ParentSender::probe_standbys(const Probe& probe, Time now) {
  if (!direct_ && now - direct_failed_at_ > config_.store_timeout) return;
  for (const Address standby : config_.coordinators.all()) {
    if (standby != granter_) finder_.send(standby, Requests{.probes = {probe}, .direct = true});
  }
}

bool ParentSender::due(PollClock& clock, Time& last, Duration gap, bool urgent) {
  if (urgent && clock.now() < last + gap && clock.now() - hurried_at_ >= 4 * config_.submit_interval) {
    hurried_at_ = clock.now();
  } else if (!clock.due(last + gap)) {
    return false;
  }
  last = clock.now();
  return true;
}

void ParentSender::poll_requests(PollClock& clock, Outbox& outbox, const Ledger& ledger, Pace pace) {
  poll_probe(clock, outbox, ledger);
  // Clients gather for a whole gap. A shorter one here lets a steady client's records through at once.
  const Duration gap = config_.submit_interval * 3 / 4;
  if (direct_ && outbox.has_unsent() &&
      due(clock, direct_at_, outbox.send_gap(ledger) / 2, outbox.urgent())) {
    Requests own{.direct = true};
    outbox.take_unsent(own.runs, clock.now());
    send(std::move(own));
  }
  if (!finder_.rooted()) {
    requests_ = {};
    return;
  }
  const bool own = !direct_ && outbox.has_unsent();
  if (requests_.runs.empty() && requests_.controls.empty() && requests_.probes.empty() && !own) return;
  const Duration wait = pace == Pace::kWithReport ? Duration(0) : pace == Pace::kTimed ? gap : 3 * gap;
  if (!due(clock, requested_at_, wait, urgent_ || (own && outbox.urgent()))) return;
  urgent_ = false;
  if (own) outbox.take_unsent(requests_.runs, clock.now());
  if (!requests_.runs.empty() && finder_.heard_at() >= runs_sent_at_) runs_sent_at_ = clock.now();
  send(std::exchange(requests_, {}));
}

void ParentSender::send(Requests all) {
  const auto send_part = [&](Requests part) {
    part.direct = all.direct;
    finder_.send(all.direct ? direct_ : finder_.parent(), std::move(part));
  };
  Requests part{.controls = std::move(all.controls)};
  std::size_t bytes = 0;
  for (Run& run : all.runs) {
    if (bytes >= kRequestFrameBytes) {
      send_part(std::exchange(part, {}));
      bytes = 0;
    }
    bytes += run.size();
    part.runs.push_back(std::move(run));
  }
  // A probe must not overtake the runs that it asks about.
  part.probes = std::move(all.probes);
  send_part(std::move(part));
}

}  // namespace gracetree::protocol
