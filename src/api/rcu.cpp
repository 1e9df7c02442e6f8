#include "gracetree/rcu.hpp"

#include <pthread.h>

#include <climits>

#include "api/default_domain.hpp"
#include "host/os/errors.hpp"

namespace gracetree {
namespace {

constinit pthread_once_t key_once = PTHREAD_ONCE_INIT;
constinit pthread_key_t end_key;
constinit thread_local unsigned rounds_left = 0;

// Another key's destructor may yet end the region. Sanitizers use the last round, so this ends before it.
void check_end(void* value) {
  if (compat::default_domain().regions().open == 0) return;
  if (--rounds_left == 0)
    host::die("a thread has ended inside an rcu region, which no other thread can end for it");
  pthread_setspecific(end_key, value);
}

}  // namespace

// A compiler may keep a thread_local's address across a co_await, so this is not inline.
[[gnu::noinline]] const void* compat::this_thread() noexcept { return &default_domain().regions(); }

void compat::unlock_as(const void* thread) noexcept {
  if (thread != this_thread())
    host::die(
        "an rcu region is being ended by another thread than the one that opened it, as after a co_await");
  require_open_region();
  close_region();
}

void compat::require_open_region() noexcept {
  const ThreadRegions& regions = default_domain().regions();
  if (regions.open == 0 && !regions.in_call)
    host::die(
        "unlock() of an rcu region that this thread has not opened, or that another's unlock() has ended");
}

void compat::require_no_region_at_end() noexcept {
  if (rounds_left != 0) return;
  rounds_left = PTHREAD_DESTRUCTOR_ITERATIONS - 1;
  pthread_once(&key_once, [] {
    if (pthread_key_create(&end_key, check_end) != 0) host::die("cannot register the thread-exit handler");
  });
  pthread_setspecific(end_key, &end_key);
}

void compat::open_region() noexcept { default_domain().open_region(); }
void compat::close_region() noexcept { default_domain().close_region(); }

void compat::schedule(std::function<void()> deleter, std::size_t bytes, const void* object) {
  const DefaultDomain& domain = default_domain();
  if (&domain != &gracetree_own_default_domain) return domain.schedule(std::move(deleter), bytes);
  schedule_own(std::move(deleter), bytes, object);
}

void rcu_synchronize(rcu_domain& /*dom*/) noexcept { compat::default_domain().synchronize(); }
void rcu_barrier(rcu_domain& /*dom*/) noexcept { compat::default_domain().barrier(); }

}  // namespace gracetree
