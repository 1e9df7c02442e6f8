#include "api/default_domain.hpp"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <string>

#include "api/environment.hpp"
#include "gracetree/rcu.hpp"
#include "host/os/cancellation.hpp"
#include "host/segment/attachment.hpp"

namespace gracetree::compat {
namespace {

constexpr unsigned kFirstPlaces = 4096;
constexpr unsigned kGrowth = 4;

// A domain takes memory for all its places at once, so a larger one is added only when the others are full.
// A grace period is one of each. Tiers are never destroyed, so that static destructors and threads that
// outlive main() can still use them.
struct Tier {
  Domain domain;
  Options options;
  const Tier* older;
};

constinit std::atomic<const Tier*> newest_tier{nullptr};
constinit std::atomic<bool> older_tier_full{false};  // for the next writer, which sees only the newest's cap
constinit pthread_once_t hooks_once = PTHREAD_ONCE_INIT;  // glibc starts it again in the child of a fork()
constinit pthread_key_t exit_key;

// While something is to be done at the end of the outermost region, thread_regions has no processor.
struct ThreadState {
  Processor* processor = nullptr;
  bool busy = false;
  bool passed_cap = false;
  bool exiting = false;  // the key's destructor has run, and may not run again
};
constinit thread_local ThreadState own;

void open_own_region() noexcept;
void set_own_busy(bool busy) noexcept;

void show_processor() { thread_regions.processor = own.passed_cap || own.exiting ? nullptr : own.processor; }

// The child of a fork() starts over with a domain of its own. Deleters that were pending stay the parent's.
void forget_parent() {
  newest_tier.store(nullptr, std::memory_order_relaxed);
  if (std::exchange(own.processor, nullptr) == nullptr) return;
  show_processor();
  for (unsigned left = std::exchange(thread_regions.open, 0); left > 0; --left) open_own_region();
  if (own.busy) set_own_busy(true);
}

// A key's destructor runs after those of thread_local objects. Other keys' destructors may follow it, and end
// a region or open one.
void leave(void* /*key_value*/) {
  own.exiting = true;
  show_processor();
  if (thread_regions.open == 0 && !own.busy) delete std::exchange(own.processor, nullptr);
}

void register_hooks() {
  if (pthread_key_create(&exit_key, leave) != 0 || pthread_atfork(nullptr, nullptr, forget_parent) != 0)
    host::die("cannot register the thread-exit and fork handlers");
}

// At load time, since a handler that is registered during another thread's fork() does not run in its child.
[[gnu::constructor(101)]] void ensure_hooks() { pthread_once(&hooks_once, register_hooks); }

// Racing threads each make a tier and all but one drop theirs: a lock here could be held across fork().
const Tier& tier_after(const Tier* older) {
  if (const Tier* newest = newest_tier.load(); newest != older) {
    host::note_acquire(&newest_tier);
    return *newest;
  }
  ensure_hooks();
  const host::CancellationHeld held;
  Options options = older ? older->options : options_from_environment();
  options.max_processors =
      older ? std::min<unsigned>(kGrowth * options.max_processors, kMaxProcessors) : kFirstPlaces;
  // Regions cannot fail, so the domain needs no descriptor and no thread.
  options.housekeeping = false;
  const std::optional<Domain> named = older ? std::nullopt : open_named_by_environment(options);
  auto made =
      std::make_unique<Tier>(Tier{named ? *named : host::Attachment::without_heap(options), options, older});
  host::note_release(&newest_tier);
  if (newest_tier.compare_exchange_strong(older, made.get())) return *made.release();
  host::note_acquire(&newest_tier);
  return *older;
}

// If no thread can be had now, a later call tries again.
const Tier& with_services(const Tier& newest) {
  for (const Tier* tier = &newest; tier != nullptr; tier = tier->older)
    host::Attachment::of(tier->domain).try_keeping_house();
  return newest;
}

// The newest tier that can have a reader of what the caller has unlinked.
const Tier& newest_with_readers() {
  host::full_fence();  // pairs with the fence of lock(): a reader in a tier that is missed sees the unlink
  return with_services(tier_after(nullptr));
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
  const host::CancellationHeld held;
  std::array<char, 16> name{};
  pthread_getname_np(pthread_self(), name.data(), name.size());
  for (const Tier* tier = nullptr; own.processor == nullptr;) {
    tier = &with_services(tier_after(tier));
    own.processor = take_place(*tier, name[0] == '\0' ? "thread" : name.data());
  }
  if (!own.exiting) pthread_setspecific(exit_key, own.processor);
  show_processor();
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
  host::Attachment& attachment = host::Attachment::of(tier.domain);
  return attachment.closures.add(std::move(deleter), bytes, host::Closures::Refusal::never, attachment) ==
         Status::ok;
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
  own.passed_cap = false;
  show_processor();
  older_tier_full = false;
  barrier(kLongestHold);
}

void open_own_region() noexcept {
  if (own.processor == nullptr) join();
  ++thread_regions.open;
  own.processor->lock();
}

void close_own_region() noexcept {
  own.processor->unlock();
  if (--thread_regions.open > 0) return;
  if (own.exiting) leave(nullptr);
  if (own.passed_cap) hold_at_cap();
}

void schedule_own(std::function<void()>&& deleter, std::size_t bytes) {
  const Tier& newest = newest_with_readers();
  bytes = std::min<std::size_t>(bytes + kQueuedBytes, newest.options.retired_limit);
  if (!defer(newest, std::move(deleter), bytes) || older_tier_full) {
    own.passed_cap = true;
    show_processor();
  }
  if (own.passed_cap && thread_regions.open == 0) hold_at_cap();
}

void synchronize_own() noexcept {
  for (const Tier* tier = &newest_with_readers(); tier != nullptr; tier = tier->older)
    require(tier->domain.synchronize(), "rcu_synchronize");
}

void barrier_own() noexcept { require(barrier(kForever), "rcu_barrier"); }

Processor& own_processor() noexcept {
  if (own.processor == nullptr) join();
  return *own.processor;
}

void set_own_busy(bool busy) noexcept {
  own.busy = busy;
  if (busy) return own_processor().busy();
  own_processor().idle();
  if (own.exiting) leave(nullptr);
}

const Options& own_options() { return tier_after(nullptr).options; }

void show_own_callbacks(std::uint64_t (*count)() noexcept) {
  const Tier* tier = &with_services(tier_after(nullptr));
  while (tier->older != nullptr) tier = tier->older;  // to the one that can have a name
  host::Attachment::of(tier->domain).count_callbacks = count;
}

// A leak checker counts each thread that is left. A later use starts them again.
[[gnu::destructor(101)]] void stop_threads() {
  for (const Tier* tier = newest_tier.load(); tier != nullptr; tier = tier->older)
    host::Attachment::of(tier->domain).stop_idle_threads();
}

}  // namespace

[[gnu::used]] constinit const DefaultDomain gracetree_own_default_domain{
    open_own_region, close_own_region, schedule_own,       synchronize_own, barrier_own,
    own_processor,   set_own_busy,     show_own_callbacks, own_options};

}  // namespace gracetree::compat
