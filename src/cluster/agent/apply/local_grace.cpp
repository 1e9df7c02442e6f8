#include "cluster/agent/apply/local_grace.hpp"

#include <asio/post.hpp>

#include "host/os/os.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// The pause between two polls is a quarter of the time already waited, within these bounds. The first is
/// long enough for a reader that this thread has displaced to get its core back and reach a safe point.
constexpr std::chrono::nanoseconds kShortestPause = 60us;
constexpr std::chrono::nanoseconds kLongestPause = 10ms;
/// Readers with cores of their own pass within this, which is about what a timer and its wakeup cost.
constexpr std::chrono::nanoseconds kBriefWait = 50us;
/// After this many brief waits in vain, only one batch in kRetryWaitEvery has one.
constexpr unsigned kMostVainWaits = 4;
constexpr unsigned kRetryWaitEvery = 32;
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
  if (!oldest() && ends_soon(*ticket_)) {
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

// Waiting is in vain where this thread has taken a reader's core.
bool LocalGrace::ends_soon(Ticket ticket) {
  if (domain_.poll(ticket)) return true;
  ++vain_waits_;
  if (vain_waits_ > kMostVainWaits && vain_waits_ % kRetryWaitEvery != 0) return false;
  for (const auto deadline = Clock::now() + kBriefWait; Clock::now() < deadline; host::relax()) {
    if (!domain_.poll(ticket)) continue;
    vain_waits_ = 0;
    return true;
  }
  return false;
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
