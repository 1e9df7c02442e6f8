#include "cluster/agent/handlers.hpp"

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

}  // namespace

Handlers::~Handlers() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  queued_.notify_all();
  for (auto& thread : threads_) thread.join();
}

void Handlers::add_threads(std::size_t count) {
  for (; count > 0 && threads_.size() < kMaxThreads; --count) {
    threads_.push_back(start_thread("gt-handler", [this] { work(); }));
  }
}

void Handlers::run(const protocol::HandlerCall& call) {
  if (call.maybe_ran) {
    context_.log.info("taking over the handler for ticket {}, which may have run", call.ticket.value);
  }
  if (threads_.empty()) add_threads(kFirstThreads);
  enqueue(call);
}

void Handlers::enqueue(const protocol::HandlerCall& call) {
  {
    const std::lock_guard lock(mutex_);
    queue_.push_back(call);
  }
  queued_.notify_one();
}

void Handlers::tick(std::vector<protocol::Notice>& notices) {
  const std::lock_guard lock(mutex_);
  const auto now = Clock::now();
  const bool all_slow =
      !running_.empty() && running_.size() == threads_.size() && now - running_.back().since > kSlowAfter;
  if (all_slow) add_threads(std::min(threads_.size(), queue_.size()));
  for (const auto& [call, since] : running_) {
    if (now - since < kStuckAfter) break;
    notices.push_back({"stall", fmt::format("handler {}", call.kind),
                       fmt::format("it has not returned from ticket {}", call.ticket.value),
                       call.ticket.value});
  }
}

void Handlers::work() {
  std::unique_lock lock(mutex_);
  for (;;) {
    queued_.wait(lock, [this] { return stopping_ || !queue_.empty(); });
    if (stopping_) return;
    const auto running = running_.insert(running_.end(), {std::move(queue_.front()), Clock::now()});
    queue_.pop_front();
    lock.unlock();
    attempt(running->call);
    lock.lock();
    running_.erase(running);
  }
}

void Handlers::attempt(const protocol::HandlerCall& call) {
  std::string failure;
  try {
    context_.options.handlers.at(HandlerKind{call.kind})(to_public(call.ticket), call.payload,
                                                         call.maybe_ran);
    asio::post(context_.io, [this, ticket = call.ticket] { done_(ticket); });
    return;
  } catch (const std::exception& error) {
    failure = error.what();
  } catch (...) {
    failure = "it threw something that is not a std::exception";
  }
  context_.log.warn("the handler for ticket {} failed, and will be tried again: {}", call.ticket.value,
                    failure);
  const auto pause = std::make_shared<asio::steady_timer>(context_.io, kRetryPause);
  auto again = call;
  again.maybe_ran = true;
  pause->async_wait([this, again = std::move(again), pause](asio::error_code) { enqueue(again); });
}

}  // namespace gracetree::cluster
