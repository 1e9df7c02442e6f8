#include "cluster/agent/apply/local_grace.hpp"

#include <asio/post.hpp>

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// The pause between two polls is a quarter of the time already waited, within these bounds. The first is
/// long enough for a reader that this thread has displaced to get its core back and reach a safe point.
constexpr std::chrono::nanoseconds kShortestPause = 60us;
constexpr std::chrono::nanoseconds kLongestPause = 10ms;
/// A long stall must not make the list of waits grow without bound.
constexpr std::size_t kMaxWaits = 1024;

}  // namespace

void LocalGrace::follow(protocol::Position position, bool has_records, bool expedited) {
  if (has_records || !ticket_) {
    Ticket ticket;
    if (!expedited || domain_.expedite(ticket) != gracetree::Status::ok)
      ticket = domain_.start_grace_period();
    ticket_ = ticket;
  }
  // With no reader in a section the grace period is over at once.
  if (!oldest() && domain_.poll(*ticket_)) {
    emit(context_.options.events.passed, to_public(position));
    const std::lock_guard lock(mutex_);
    passed_ = position;
    return;
  }
  const std::lock_guard lock(mutex_);
  if (waits_.empty()) asio::post(context_.io, [this] { poll_later(); });
  if (waits_.size() == kMaxWaits) waits_.pop_back();
  waits_.push_back({*ticket_, position, Clock::now()});
}

void LocalGrace::poll_later() {
  timer_.expires_after(std::clamp(held_for() / 4, kShortestPause, kLongestPause));
  timer_.async_wait([this](asio::error_code cancelled) {
    if (!cancelled) poll();
  });
}

void LocalGrace::poll() {
  auto wait = oldest();
  for (; wait && domain_.poll(wait->ticket); wait = oldest()) {
    emit(context_.options.events.passed, to_public(wait->position));
    {
      const std::lock_guard lock(mutex_);
      waits_.pop_front();
      passed_ = wait->position;
    }
    ended_();
  }
  if (wait) poll_later();
}

std::optional<LocalGrace::Wait> LocalGrace::oldest() const {
  const std::lock_guard lock(mutex_);
  return waits_.empty() ? std::nullopt : std::optional(waits_.front());
}

protocol::Position LocalGrace::passed() const {
  const std::lock_guard lock(mutex_);
  return passed_;
}

std::chrono::nanoseconds LocalGrace::held_for() const {
  const auto wait = oldest();
  return wait ? std::max(1ns, Clock::now() - wait->since) : 0ns;
}

}  // namespace gracetree::cluster
