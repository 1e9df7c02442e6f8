#include "cluster/agent/proposer.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::chrono::milliseconds kLongestWait{500};  // The wall clock may jump.
constexpr std::chrono::milliseconds kLongestLag{400};

LogTime wall_time() { return std::chrono::floor<LogTime::duration>(std::chrono::system_clock::now()); }

std::chrono::milliseconds pause_after(const std::optional<Proposal>& proposal) {
  return proposal ? kGapBetweenProposals : 10 * kGapBetweenProposals;
}

}  // namespace

void Proposer::poll() {
  if (!context_.is_root) return;
  ask_own_replica();
  ask_deputy();
}

void Proposer::ask_own_replica() {
  const LogTime due = replica_.proposal_due();
  if (due >= awaited_) return;
  const LogTime time = wall_time();
  awaited_ = due > time ? due : LogTime::min();
  if (due > time) return poll_after(std::min(due - time, kLongestWait));
  ++waits_;
  asked_own_at_ = now();
  applier_.propose(time, [this](const std::optional<Proposal>& proposal) {
    asked_own_at_.reset();
    poll_after(pause_after(proposal));
    if (proposal) log(*proposal);
  });
}

void Proposer::ask_deputy() {
  const protocol::Ledger* const ledger = machine_.ledger();
  if (ledger == nullptr || is_asking_deputy_) return;
  const protocol::Time time = now();
  if (time - noted_at_ >= kLongestLag) {
    overdue_ = std::exchange(noted_, ledger->last_record());
    noted_at_ = time;
  }
  const bool lags = time - asked_own_at_.value_or(time) > kLongestLag || applier_.marks().applied < overdue_;
  if (!lags || applier_.has_lookout()) return;
  is_asking_deputy_ = true;
  deputies_.ask(*ledger, overdue_, wall_time(), [this](const std::optional<Proposal>& proposal) {
    if (proposal) log(*proposal);
    deputy_timer_.expires_after(pause_after(proposal));
    deputy_timer_.async_wait([this](asio::error_code cancelled) {
      if (cancelled) return;
      is_asking_deputy_ = false;
      poll();
    });
  });
}

bool Proposer::log(const Proposal& proposal) {
  const bool queued = machine_.propose(
      {.update = proposal.update, .retired_bytes = proposal.retired_bytes, .steps = proposal.steps});
  context_.poll_soon();
  return queued;
}

void Proposer::poll_after(std::chrono::milliseconds wait) {
  timer_.expires_after(wait);
  timer_.async_wait([this, number = ++waits_](asio::error_code cancelled) {
    if (cancelled || number != waits_) return;
    awaited_ = LogTime::max();
    poll();
  });
}

}  // namespace gracetree::cluster
