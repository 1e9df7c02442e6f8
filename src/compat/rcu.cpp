#include "gracetree/rcu.hpp"

#include <pthread.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <string>

#include "gracetree/processor.hpp"

namespace gracetree::compat {
namespace {

// The domain takes about 1.2 KB for each at the start.
constexpr unsigned kMaxThreads = 16384;

// Never destroyed, so that static destructors and threads that outlive main() can still use it.
constinit std::atomic<const Domain*> shared_domain{nullptr};
constinit thread_local Processor* own_processor = nullptr;

// The child of a fork() starts over with a domain of its own. Deleters that were pending stay the parent's.
void forget_parent() {
  shared_domain.store(nullptr, std::memory_order_relaxed);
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

// Racing first users each make a domain and all but one drop theirs: a lock here could be held across fork().
const Domain& domain() {
  const Domain* current = shared_domain.load(std::memory_order_acquire);
  if (current != nullptr) [[likely]]
    return *current;
  thread_exit_key();
  // These threads did not ask for a scheduling policy, so theirs is left alone.
  auto made =
      std::make_unique<Domain>(Domain::anonymous({.max_processors = kMaxThreads, .sharing = Sharing::yield}));
  return shared_domain.compare_exchange_strong(current, made.get()) ? *made.release() : *current;
}

[[gnu::noinline]] void join() {
  std::array<char, 16> name{};
  pthread_getname_np(pthread_self(), name.data(), name.size());
  own_processor = new Processor(domain(), name[0] == '\0' ? "thread" : name.data());
  pthread_setspecific(thread_exit_key(), own_processor);
}

void require(Status status, const char* call) {
  if (status == Status::ok) return;
  std::fprintf(stderr, "gracetree: %s: %s\n", call, std::string(to_string(status)).c_str());
  std::abort();
}

}  // namespace

void open_region() noexcept {
  if (own_processor == nullptr) [[unlikely]]
    join();
  own_processor->lock();
}

void close_region() noexcept { own_processor->unlock(); }

void schedule(std::function<void()> deleter) {
  constexpr std::size_t kNeverRefused = 0;
  require(domain().defer(std::move(deleter), kNeverRefused), "rcu_retire");
}

}  // namespace gracetree::compat

namespace gracetree {

void rcu_synchronize(rcu_domain& /*dom*/) noexcept {
  compat::require(compat::domain().synchronize(), "rcu_synchronize");
}

void rcu_barrier(rcu_domain& /*dom*/) noexcept { compat::require(compat::domain().barrier(), "rcu_barrier"); }

}  // namespace gracetree
