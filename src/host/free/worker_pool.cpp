#include "host/free/worker_pool.hpp"

#include "gracetree/types.hpp"

namespace gracetree::host {
namespace {

constexpr Duration kSlowJob = 2ms;
constexpr std::size_t kMostThreads = 256;
constexpr int kAvailableThreads = 2;

}  // namespace

WorkerPool::WorkerPool(const char* name, const ServiceCores& cores, Futex& call, Body body)
    : name_(name), cores_(cores), call_(call), body_(std::move(body)) {
  for (int i = 0; i < kAvailableThreads; ++i) spawn();
  if (available_ == 0) throw_errno("cannot start a thread", EAGAIN);
}

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  futex_signal(call_, kEveryone);
  for (OwnThread& thread : threads_) thread.join();
}

void WorkerPool::call() noexcept {
  call_.fetch_add(1);  // then `sleeping_` is read: pairs with the increment in work()
  if (sleeping_ > 0) futex_signal(call_, kEveryone);
}

void WorkerPool::spawn() {
  const std::lock_guard lock(mutex_);
  if (stopping_ || threads_.size() == kMostThreads) return;
  const std::size_t before = threads_.size();
  try {
    const auto entry = threads_.emplace(threads_.end());
    *entry = start_service(name_, cores_, [this, entry] {
      body_([this](const Step& step) { work(step); });
      const std::lock_guard ending(mutex_);
      if (stopping_) return;  // the destructor joins it
      entry->detach();
      threads_.erase(entry);
    });
    ++available_;
  } catch (const std::exception&) {
    threads_.resize(before);  // out of threads or memory: jobs wait for a slow one to end
  }
}

void WorkerPool::work(const Step& step) {
  for (std::uint32_t seen = call_; !stopping_; seen = call_) {
    std::uint64_t term = term_;
    const bool led = term % 2 == 1;
    if (led) {
      const std::uint64_t steps = steps_;
      sleep_for(kSlowJob);
      if (steps_ != steps) continue;
    }
    const std::uint64_t mine = term + (led ? 2 : 1);
    if (!term_.compare_exchange_strong(term, mine)) continue;
    if (led) --available_;
    if (available_ < kAvailableThreads) spawn();
    if (const std::optional<Duration> pause = lead(step, mine)) {
      ++sleeping_;
      futex_wait(call_, seen, *pause);
      --sleeping_;
    } else if (++available_ > kAvailableThreads) {
      --available_;
      return;
    }
  }
}

// Returns how long to sleep, or nothing if another thread took the lead.
std::optional<Duration> WorkerPool::lead(const Step& step, std::uint64_t term) {
  Duration pause = kNow;
  for (; pause == kNow && term_ == term && !stopping_; ++steps_) pause = step();
  return term_.compare_exchange_strong(term, term + 1) ? std::optional(pause) : std::nullopt;
}

}  // namespace gracetree::host
