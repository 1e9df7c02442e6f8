#include "cluster/agent/apply/lookout_post.hpp"

#include <asio/post.hpp>

#include "cluster/agent/apply/replica_failure.hpp"
#include "cluster/io/thread.hpp"

namespace gracetree::cluster {

void LookoutPost::note_waiting(const protocol::Delivery& batch) {
  if (!context_.is_coordinator()) return;
  const std::lock_guard lock(mutex_);
  waiting_.push_back(batch);
}

void LookoutPost::note_done() {
  if (!context_.is_coordinator()) return;
  const std::lock_guard lock(mutex_);
  waiting_.pop_front();
}

std::optional<protocol::Delivery> LookoutPost::waiting(std::size_t index) {
  const std::lock_guard lock(mutex_);
  return index < waiting_.size() ? std::optional(waiting_[index]) : std::nullopt;
}

// With no thread to be had, proposals wait for the switch.
std::jthread LookoutPost::run(std::unique_ptr<Lookout> lookout) try {
  if (!lookout) return {};
  const SignalsBlocked blocked;
  return std::jthread([this, lookout = std::move(lookout)](const std::stop_token& stop) {
    ::pthread_setname_np(::pthread_self(), "gt-lookout");
    is_running_ = true;
    try {
      watch(*lookout, stop);
    } catch (...) {
      context_.log.warn("cannot propose a record during a switch: {}", current_failure());
    }
    is_running_ = false;
  });
} catch (const std::system_error&) {
  return {};
}

std::future<std::optional<Proposal>> LookoutPost::offer(Proposal proposal) {
  std::promise<std::optional<Proposal>> answer;
  auto refused = answer.get_future();
  asio::post(context_.io, [this, proposal = std::move(proposal), answer = std::move(answer)]() mutable {
    const bool taken = on_proposal && on_proposal(proposal);
    answer.set_value(taken ? std::nullopt : std::optional(std::move(proposal)));
  });
  return refused;
}

// A lookout cannot tell what has taken effect, and so proposes nothing twice.
void LookoutPost::watch(Lookout& lookout, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  std::size_t next = 1;
  std::future<std::optional<Proposal>> refused;
  for (auto pause = kGapBetweenProposals;
       !never.wait_for(lock, stop, pause, [&] { return stop.stop_requested(); });) {
    pause = 10 * kGapBetweenProposals;
    if (!context_.is_root) continue;
    for (; const auto batch = waiting(next); ++next) {
      if (batch->switches_to() || batch->format1()) continue;
      batch->for_each_record([&](const protocol::LoggedRecord& record) {
        if (record.update.empty()) return;
        lookout.foresee({.position = to_public(record.position),
                         .update = record.update,
                         .time = batch->time(),
                         .origin = record.member});
      });
    }
    if (!refused.valid() || refused.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
      auto proposal = refused.valid() ? refused.get() : std::nullopt;
      if (!proposal)
        proposal = lookout.propose(std::chrono::floor<LogTime::duration>(std::chrono::system_clock::now()));
      if (!proposal) continue;
      refused = offer(std::move(*proposal));
    }
    pause = kGapBetweenProposals;
  }
}

}  // namespace gracetree::cluster
