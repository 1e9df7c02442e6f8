// liburcu lets a signal handler open a section, and a region's calls cannot be interrupted by one another. So
// each call here marks the thread while it is in the tracker, and a handler that finds the mark reads as an
// interrupt. The mark cannot change while the handler runs, so its unlock takes the same way as its lock.
#include "api/urcu/readers.hpp"

#include <array>
#include <csignal>

#include "api/default_domain.hpp"
#include "gracetree/rcu.hpp"
#include "host/os/errors.hpp"

__thread gracetree_urcu_reader gracetree_urcu_self;

namespace gracetree::urcu {
namespace {

static_assert(offsetof(gracetree_urcu_regions, watch) == offsetof(compat::ThreadRegions, processor) &&
              offsetof(gracetree_urcu_regions, open) == offsetof(compat::ThreadRegions, open));

constexpr unsigned kMostInterrupts = 16;

struct Reader {
  bool joined = false;
  bool online = false;
  unsigned interrupts = 0;
  std::array<InterruptToken, kMostInterrupts> tokens{};
};
constinit thread_local Reader own;

// The fences pair with a signal handler on this thread.
void handler_fence() noexcept { std::atomic_signal_fence(std::memory_order_seq_cst); }

class InTracker {
 public:
  InTracker() noexcept { gracetree_urcu_set_regions(&gracetree_urcu_self, nullptr); }
  ~InTracker() { gracetree_urcu_set_regions(&gracetree_urcu_self, regions_); }
  InTracker(const InTracker&) = delete;
  InTracker& operator=(const InTracker&) = delete;

 private:
  gracetree_urcu_regions* regions_ = gracetree_urcu_self.regions;
};

bool in_tracker() noexcept { return gracetree_urcu_self.regions == nullptr; }

[[gnu::noinline]] void enter_interrupt() noexcept {
  if (own.interrupts == kMostInterrupts) host::die("signal handlers have nested more than 16 sections");
  InterruptToken& token = own.tokens[own.interrupts++];
  handler_fence();
  token = compat::default_domain().processor().enter_interrupt();
}

[[gnu::noinline]] void exit_interrupt() noexcept {
  compat::default_domain().processor().exit_interrupt(own.tokens[own.interrupts - 1]);
  handler_fence();
  --own.interrupts;
}

}  // namespace

void join() noexcept {
  if (own.joined) return;
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  Processor& processor = compat::default_domain().processor();
  if (static_cast<void*>(&processor.watch()) != &processor)
    host::die("a Processor must begin with its watch");
  gracetree_urcu_self.regions = reinterpret_cast<gracetree_urcu_regions*>(&compat::thread_regions);
  own.joined = true;
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

extern "C" void gracetree_urcu_read_lock() {
  join();
  ++gracetree_urcu_self.locks;
  if (in_tracker()) return enter_interrupt();
  const InTracker marked;
  rcu_default_domain().lock();
}

extern "C" void gracetree_urcu_read_unlock() {
  if (gracetree_urcu_self.locks-- == 0) host::die("rcu_read_unlock without rcu_read_lock");
  if (in_tracker()) return exit_interrupt();
  const InTracker marked;
  rcu_default_domain().unlock();
}

extern "C" void gracetree_urcu_finish_lock(bool swapped) {
  compat::thread_regions.processor->finish_lock(swapped);
}
extern "C" void gracetree_urcu_finish_unlock() { compat::thread_regions.processor->finish_unlock(); }

bool is_locked() noexcept { return gracetree_urcu_self.locks != 0; }

void set_online(bool online) noexcept {
  if (std::exchange(own.online, online) == online) return;
  join();
  const InTracker marked;
  compat::default_domain().set_busy(online);
}

bool is_online() noexcept { return own.online; }

extern "C" void gracetree_urcu_quiescent_state() {
  if (!own.online) return;
  const InTracker marked;
  compat::default_domain().processor().quiescent();
}

void require_no_section(Flavour flavour) noexcept {
  if (is_locked()) host::die("a wait for a grace period inside rcu_read_lock would never end");
  if (flavour == Flavour::locked && is_online())
    host::die("a qsbr thread must be offline to wait for another flavour's grace period");
}

void synchronize(Flavour flavour) noexcept {
  join();  // or a signal handler could, under the mark
  wait_outside_sections(flavour, [] {
    const InTracker marked;
    rcu_synchronize();
  });
}

}  // namespace gracetree::urcu
