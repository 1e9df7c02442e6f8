#include "cluster/agent/handlers/handlers.hpp"

#include <asio/post.hpp>

#include "cluster/io/thread.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kFirstThreads = 4;
constexpr std::size_t kMaxThreads = 256;
constexpr auto kSlowAfter = 50ms;
constexpr auto kStuckAfter = 5s;
constexpr auto kRetryPause = 1s;
constexpr const char* kFailedKind = "handler-failed";

std::string name_of(std::uint32_t kind) { return fmt::format("handler {}", kind); }

}  // namespace

std::string to_string(const HandlerTicket& ticket) {
  const auto position = static_cast<std::uint64_t>(ticket.position_);
  if (ticket.history_ == 0) return fmt::to_string(position);
  return fmt::format("{}-{:016x}", position, ticket.history_);
}

Handlers::~Handlers() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  queued_.notify_all();
  for (auto& thread : threads_) thread.join();
}

void Handlers::add_threads(std::size_t count) {
  try {
    for (; count > 0 && threads_.size() < kMaxThreads; --count) {
      threads_.push_back(start_thread("gt-handler", [this] { work(); }));
    }
  } catch (const std::system_error&) {
    // The system allows no more. Those that there are work off the queue, and tick() tries again.
  }
}

void Handlers::run(const protocol::HandlerCall& call) {
  if (threads_.empty()) add_threads(kFirstThreads);
  {
    const std::lock_guard lock(mutex_);
    queues_[call.kind].push_back(call);
  }
  queued_.notify_one();
}

void Handlers::set_paused(bool paused) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(paused_, paused) && !paused) queued_.notify_all();
}

std::vector<protocol::Position> Handlers::withdraw(const std::function<bool(protocol::Position)>& unwanted) {
  note_failures();
  std::vector<protocol::Position> tickets;
  const auto goes = [&](const protocol::HandlerCall& call) {
    if (!unwanted(call.ticket)) return false;
    forget_failure(call.kind, call.ticket);
    tickets.push_back(call.ticket);
    return true;
  };
  std::erase_if(resting_, [&](const Timed& each) { return goes(each.call); });
  const std::lock_guard lock(mutex_);
  for (auto& [kind, queue] : queues_) std::erase_if(queue, goes);
  std::erase_if(queues_, [](const auto& each) { return each.second.empty(); });
  return tickets;
}

void Handlers::retry_due() {
  std::vector<protocol::HandlerCall> due;
  for (; !resting_.empty() && Clock::now() - resting_.front().since >= kRetryPause; resting_.pop_front()) {
    auto& call = resting_.front().call;
    if (owner_.try_again(call.ticket)) {
      due.push_back(std::move(call));
    } else {
      forget_failure(call.kind, call.ticket);
    }
  }
  if (due.empty()) return;
  {
    const std::lock_guard lock(mutex_);
    for (auto& call : due) queues_[call.kind].push_back(std::move(call));
  }
  queued_.notify_all();
}

void Handlers::tick(std::vector<protocol::Notice>& notices) {
  note_failures();
  retry_due();
  for (const auto& [kind, failures] : failures_) notices.push_back(failures.notice);
  const std::lock_guard lock(mutex_);
  const auto now = Clock::now();
  const bool all_slow =
      running_.size() == threads_.size() && (running_.empty() || now - running_.back().since > kSlowAfter);
  std::size_t queued = 0;
  for (const auto& [kind, queue] : queues_) queued += queue.size();
  if (all_slow) add_threads(std::min(std::max<std::size_t>(threads_.size(), 1), queued));
  if (threads_.empty() && queued > 0) {
    notices.push_back(
        {kFailedKind, name_of(queues_.begin()->first), "the agent cannot start a thread to run it"});
  }
  for (const auto& [call, since] : running_) {
    if (now - since < kStuckAfter) break;
    notices.push_back({"stall", name_of(call.kind),
                       fmt::format("it has not returned from ticket {}", call.ticket.value),
                       call.ticket.value});
  }
}

std::string Handlers::unfinished() const {
  const std::lock_guard lock(mutex_);
  if (running_.empty()) return {};
  const auto& call = running_.front().call;
  return fmt::format("{} has not returned from ticket {}", name_of(call.kind), call.ticket.value);
}

protocol::HandlerCall Handlers::take_next() {
  auto next = queues_.upper_bound(last_kind_);
  if (next == queues_.end()) next = queues_.begin();
  last_kind_ = next->first;
  auto call = std::move(next->second.front());
  next->second.pop_front();
  if (next->second.empty()) queues_.erase(next);
  return call;
}

void Handlers::work() {
  std::unique_lock lock(mutex_);
  for (;;) {
    queued_.wait(lock, [this] { return stopping_ || (!paused_ && !queues_.empty()); });
    if (stopping_) return;
    const auto running = running_.insert(running_.end(), {take_next(), Clock::now()});
    lock.unlock();
    auto failure = attempt(running->call);
    end_forked_child();  // which may have thrown
    lock.lock();
    if (failure) thrown_.push_back({{std::move(running->call), Clock::now()}, std::move(*failure)});
    running_.erase(running);
  }
}

std::optional<std::string> Handlers::attempt(const protocol::HandlerCall& call) {
  try {
    context_.options.handlers.at(HandlerKind{call.kind})({to_public(call.ticket), call.history}, call.payload,
                                                         call.maybe_ran);
    end_forked_child();
    asio::post(context_.io, [this, kind = call.kind, ticket = call.ticket] {
      forget_failure(kind, ticket);
      owner_.done(ticket);
    });
    return std::nullopt;
  } catch (const std::exception& error) {
    return error.what();
  } catch (...) {
    return "something that is not a std::exception";
  }
}

void Handlers::note_failures() {
  std::vector<Thrown> thrown;
  {
    const std::lock_guard lock(mutex_);
    thrown.swap(thrown_);
  }
  for (auto& [attempt, what] : thrown) {
    auto& call = attempt.call;
    auto& [tickets, notice] = failures_[call.kind];
    if (tickets.empty()) {
      notice = {kFailedKind, name_of(call.kind),
                fmt::format("ticket {} is tried again every second, until it succeeds or `gracetree handlers "
                            "drop` gives it up. It threw: {}",
                            call.ticket.value, what),
                call.ticket.value};
      context_.log.warn("{}: {:?}", notice.name, notice.detail);
    }
    tickets.insert(call.ticket);
    call.maybe_ran = true;
    resting_.push_back(std::move(attempt));
  }
}

void Handlers::forget_failure(std::uint32_t kind, protocol::Position ticket) {
  const auto found = failures_.find(kind);
  if (found == failures_.end()) return;
  found->second.tickets.erase(ticket);
  if (found->second.tickets.empty()) failures_.erase(found);
}

}  // namespace gracetree::cluster
