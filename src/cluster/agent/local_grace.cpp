#include "cluster/agent/local_grace.hpp"

#include "cluster/io/thread.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// News of a batch applied rides with news of its grace period, unless that takes longer than this.
constexpr auto kWaitSlice = 10ms;
/// A long stall must not make the list of waits grow without bound.
constexpr std::size_t kMaxWaits = 1024;

}  // namespace

LocalGrace::LocalGrace(Context& context, Domain& domain, std::function<void()> waited)
    : context_(context),
      domain_(domain),
      waited_(std::move(waited)),
      thread_(start_thread("gt-grace", [this] { run(); })) {}

LocalGrace::~LocalGrace() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  wait_added_.notify_one();
  thread_.join();
}

bool LocalGrace::follow(protocol::Position position, bool has_records, bool expedited) {
  if (has_records || !ticket_) {
    Ticket ticket;
    if (!expedited || domain_.expedite(ticket) != gracetree::Status::ok)
      ticket = domain_.start_grace_period();
    ticket_ = ticket;
  }
  // With no reader in a section the grace period is over at once, and the other thread need not be woken.
  if (held_for() == 0ns && domain_.poll(*ticket_)) {
    emit(context_.options.events.passed, to_public(position));
    const std::lock_guard lock(mutex_);
    passed_ = position;
    return true;
  }
  {
    const std::lock_guard lock(mutex_);
    if (waits_.size() == kMaxWaits) waits_.pop_back();
    waits_.push_back({*ticket_, position, Clock::now()});
  }
  wait_added_.notify_one();
  return false;
}

protocol::Position LocalGrace::passed() const {
  const std::lock_guard lock(mutex_);
  return passed_;
}

std::chrono::nanoseconds LocalGrace::held_for() const {
  const std::lock_guard lock(mutex_);
  return waits_.empty() ? 0ns : std::max(1ns, Clock::now() - waits_.front().since);
}

void LocalGrace::run() {
  for (;;) {
    std::unique_lock lock(mutex_);
    wait_added_.wait(lock, [this] { return !waits_.empty() || closing_; });
    if (closing_) return;
    const auto oldest = waits_.front();
    lock.unlock();
    if (domain_.wait(oldest.ticket, kWaitSlice) == gracetree::Status::ok) {
      emit(context_.options.events.passed, to_public(oldest.position));
      lock.lock();
      waits_.pop_front();
      passed_ = oldest.position;
      lock.unlock();
    }
    waited_();
  }
}

}  // namespace gracetree::cluster
