#include "gracetree/rcu.hpp"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <string>

#include "gracetree/processor.hpp"
#include "host/os/atomics.hpp"

namespace gracetree::compat {
namespace {

constexpr unsigned kFirstPlaces = 4096;
constexpr unsigned kGrowth = 4;
constexpr std::size_t kCap = std::size_t{1} << 30;
constexpr std::size_t kQueuedBytes = 64;  // what a pending deleter itself takes
constexpr std::chrono::seconds kLongestHold{1};

// A domain takes memory for all its places at once, so a larger one is added only when the others are full.
// A grace period is one of each. Tiers are never destroyed, so that static destructors and threads that
// outlive main() can still use them.
struct Tier {
  Domain domain;
  unsigned places;
  const Tier* older;
};

constinit std::atomic<const Tier*> newest_tier{nullptr};
constinit std::atomic<bool> older_tier_full{false};  // for the next writer, which sees only the newest's cap
constinit thread_local Processor* own_processor = nullptr;
constinit thread_local bool passed_cap = false;

// The child of a fork() starts over with a domain of its own. Deleters that were pending stay the parent's.
void forget_parent() {
  newest_tier.store(nullptr, std::memory_order_relaxed);
  own_processor = nullptr;
  if (region_depth > 0) open_region();
}

void leave(void* /*key_value*/) { delete std::exchange(own_processor, nullptr); }

// A key's destructor runs after those of thread_local objects, which may still open regions.
pthread_key_t thread_exit_key() {
  static const pthread_key_t key = [] {
    pthread_key_t made{};
    if (pthread_key_create(&made, leave) != 0 || pthread_atfork(nullptr, nullptr, forget_parent) != 0) {
      throw Error("cannot register the thread-exit and fork handlers");
    }
    return made;
  }();
  return key;
}

// Racing threads each make a tier and all but one drop theirs: a lock here could be held across fork().
const Tier& tier_after(const Tier* older) {
  if (const Tier* newest = newest_tier.load(); newest != older) return *newest;
  thread_exit_key();
  const unsigned places = older ? std::min<unsigned>(kGrowth * older->places, kMaxProcessors) : kFirstPlaces;
  // These threads did not ask for a scheduling policy, so theirs is left alone.
  const Options options{.retired_limit = kCap, .max_processors = places, .sharing = Sharing::yield};
  auto made = std::make_unique<Tier>(Tier{Domain::anonymous(options), places, older});
  return newest_tier.compare_exchange_strong(older, made.get()) ? *made.release() : *older;
}

// The newest tier that can have a reader of what the caller has unlinked.
const Tier& newest_with_readers() {
  host::full_fence();  // pairs with the fence of lock(): a reader in a tier that is missed sees the unlink
  return tier_after(nullptr);
}

// Null if every tier is full.
Processor* take_place(const Tier& newest, const char* name) {
  for (const Tier* tier = &newest; tier != nullptr; tier = tier->older) {
    try {
      return new Processor(tier->domain, name);
    } catch (const Error&) {
      continue;
    }
  }
  return nullptr;
}

[[gnu::noinline]] void join() {
  std::array<char, 16> name{};
  pthread_getname_np(pthread_self(), name.data(), name.size());
  for (const Tier* tier = nullptr; own_processor == nullptr;) {
    tier = &tier_after(tier);
    own_processor = take_place(*tier, name[0] == '\0' ? "thread" : name.data());
  }
  pthread_setspecific(thread_exit_key(), own_processor);
}

void require(Status status, const char* call) {
  if (status == Status::ok) return;
  std::fprintf(stderr, "gracetree: %s: %s\n", call, std::string(to_string(status)).c_str());
  std::abort();
}

// Hands the deleter from tier to tier, newest first. False if one was at its cap, and took it uncounted.
bool defer(const Tier& tier, std::function<void()> deleter, std::size_t bytes) {
  if (tier.older != nullptr) {
    deleter = [&tier, bytes, run = std::move(deleter)] {
      if (!defer(*tier.older, run, bytes)) older_tier_full = true;
    };
  }
  if (tier.domain.defer(deleter, bytes) == Status::ok) return true;
  require(tier.domain.defer(std::move(deleter), 0), "rcu_retire");
  return false;
}

// In the order in which deleters travel.
Status barrier(std::chrono::nanoseconds limit) {
  const auto begin = std::chrono::steady_clock::now();
  Status status = Status::ok;
  for (const Tier* tier = &tier_after(nullptr); tier != nullptr && status == Status::ok; tier = tier->older)
    status = tier->domain.barrier(limit - (std::chrono::steady_clock::now() - begin));
  return status;
}

// Bounded, since a reader may be waiting for a lock that the caller holds. In a deleter it returns at once.
[[gnu::noinline]] void hold_at_cap() {
  passed_cap = false;
  older_tier_full = false;
  barrier(kLongestHold);
}

}  // namespace

void open_region() noexcept {
  if (own_processor == nullptr) [[unlikely]]
    join();
  own_processor->lock();
}

void close_region() noexcept {
  own_processor->unlock();
  if (passed_cap) [[unlikely]]
    hold_at_cap();
}

void schedule(std::function<void()> deleter, std::size_t bytes) {
  if (!defer(newest_with_readers(), std::move(deleter), std::min(bytes + kQueuedBytes, kCap)) ||
      older_tier_full)
    passed_cap = true;
  if (passed_cap && region_depth == 0) hold_at_cap();
}

}  // namespace gracetree::compat

namespace gracetree {

void rcu_synchronize(rcu_domain& /*dom*/) noexcept {
  for (const compat::Tier* tier = &compat::newest_with_readers(); tier != nullptr; tier = tier->older)
    compat::require(tier->domain.synchronize(), "rcu_synchronize");
}

void rcu_barrier(rcu_domain& /*dom*/) noexcept { compat::require(compat::barrier(kForever), "rcu_barrier"); }

}  // namespace gracetree
