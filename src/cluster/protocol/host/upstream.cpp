#include "cluster/protocol/host/upstream.hpp"

namespace gracetree::protocol {
namespace {

constexpr std::size_t kRequestFrameBytes = 1 << 20;

}  // namespace

void Upstream::restart() {
  reported_at_ = missed_at_ = findings_at_ = kLongAgo;
  resend_ = false;
}

void Upstream::missed(std::uint64_t batches, Time now) {
  // Every batch that was sent behind the lost one reveals the same gap.
  if (batches == missed_after_ && now - missed_at_ < config_.heartbeat / 2) return;
  missed_after_ = batches;
  missed_at_ = now;
  resend_ = true;
}

bool Upstream::poll_report(Turn& turn, Report report) {
  if (!uplink_.parent()) return false;
  const bool answers = report.claim.passed > reported_.claim.passed;
  const bool news =
      resend_ || answers || report.window_end >= reported_.window_end + config_.window_bytes / 4;
  const bool moved = report.claim.cover != reported_.claim.cover || report.readiness != reported_.readiness ||
                     report.holdings != reported_.holdings;
  if (!news && !turn.due(reported_at_ + (moved ? config_.heartbeat / 10 : config_.heartbeat))) return false;
  report.link = uplink_.link();
  report.resend = std::exchange(resend_, false) && report.batches == missed_after_;
  uplink_.send(report);
  reported_ = std::move(report);
  reported_at_ = turn.now();
  turn.wake_by(turn.now() + config_.heartbeat);
  return answers;
}

void Upstream::set_findings(std::vector<Finding> findings) {
  if (findings.size() > kMaxFindings) {
    std::stable_partition(findings.begin(), findings.end(),
                          [](const Finding& finding) { return finding.notice.kind != kHolderKind; });
    findings.resize(kMaxFindings);
  }
  if (findings == findings_) return;
  findings_ = std::move(findings);
  findings_changed_ = true;
}

void Upstream::poll_findings(Turn& turn) {
  if (!uplink_.parent() || (findings_.empty() && !findings_changed_)) return;
  if (!turn.due(findings_at_ + (findings_changed_ ? config_.heartbeat / 4 : 2 * config_.heartbeat))) return;
  uplink_.send(Findings{findings_});
  findings_changed_ = false;
  findings_at_ = turn.now();
}

void Upstream::request(Control control) { requests_.controls.push_back(std::move(control)); }

void Upstream::relay(Requests requests) {
  for (Run& run : requests.runs) {
    urgent_ = urgent_ || run.expedited;
    requests_.runs.push_back(std::move(run));
  }
  for (Control& control : requests.controls) request(std::move(control));
}

void Upstream::poll_requests(Turn& turn, Outbox& outbox, Pace pace) {
  if (!uplink_.rooted()) {
    requests_ = {};
    return;
  }
  if (requests_.runs.empty() && requests_.controls.empty() && !outbox.has_unsent()) return;
  // Clients gather for a whole interval. A shorter gap here lets a steady one's records through at once.
  Duration gap = pace == Pace::kAwaitReport ? config_.max_batch_delay : config_.submit_interval * 3 / 4;
  if (urgent_ || outbox.urgent()) gap = config_.submit_interval / 8;
  if (pace != Pace::kWithReport && !turn.due(requested_at_ + gap)) return;
  requested_at_ = turn.now();
  urgent_ = false;

  Requests all = std::exchange(requests_, {});
  outbox.take_unsent(all.runs, turn.now());
  Requests part{.controls = std::move(all.controls)};
  std::size_t bytes = 0;
  for (Run& run : all.runs) {
    if (bytes >= kRequestFrameBytes) {
      uplink_.send(std::exchange(part, {}));
      bytes = 0;
    }
    bytes += run.size();
    part.runs.push_back(std::move(run));
  }
  uplink_.send(std::move(part));
}

}  // namespace gracetree::protocol
