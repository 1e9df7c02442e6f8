#include "cluster/agent/proposer.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::chrono::milliseconds kLongestWait{500};  // The wall clock may jump.

}  // namespace

void Proposer::poll() {
  if (!context_.is_root) return;
  const LogTime due = replica_.proposal_due();
  if (due >= awaited_) return;
  const auto time = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  awaited_ = due > time ? due : LogTime::min();
  if (due > time) return poll_after(std::min(due - time, kLongestWait));
  ++waits_;
  applier_.propose(time, [this](const std::optional<Proposal>& proposal) {
    poll_after(proposal ? kGapBetweenProposals : 10 * kGapBetweenProposals);
    if (proposal) log(*proposal);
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
