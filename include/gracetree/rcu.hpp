// The C++26 <rcu> interface, for any thread with no registration. It protects this process's own memory.
//
//   { std::scoped_lock region(rcu_default_domain()); use(current.load()); }
//   rcu_retire(current.exchange(new Config));
//
// A region costs one atomic operation. The first use takes under 1 MB, and each thread about 2 KB.
// A thread becomes a processor of a private domain at its first lock(), and leaves when it ends. The standard
// has no way to refuse a retirement. So past 1 GiB of pending objects each one is still accepted, and its
// thread then waits up to 1 s for the deleters to catch up: in the call, or when its outermost region ends.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <type_traits>
#include <utility>

#include "gracetree/processor.hpp"

namespace gracetree {

class rcu_domain;
rcu_domain& rcu_default_domain() noexcept;

namespace compat {

// What the inlined lock() and unlock() use. Without a processor here, they call the library.
struct ThreadRegions {
  Processor* processor = nullptr;
  unsigned open = 0;
  bool in_call = false;  // A signal handler that finds this must not use the processor's guards.

  // The fences pair with a signal handler on this thread.
  void mark(bool value) noexcept {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    in_call = value;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
};
inline constinit thread_local ThreadRegions thread_regions;

void open_region() noexcept;
void close_region() noexcept;
// `object` is only prefetched, just before its deleter runs.
void schedule(std::function<void()> deleter, std::size_t bytes, const void* object);

// For GRACETREE_CHECKED. The last three end the program at a region that has passed to another thread.
const void* this_thread() noexcept;
void unlock_as(const void* thread) noexcept;
void require_open_region() noexcept;
void require_no_region_at_end() noexcept;

// A deleter's code must outlast it, so a shared object that retires anything stays in place after dlclose().
bool keep_loaded(const void* address) noexcept;
template <class Unused = void>
[[gnu::visibility("hidden")]] inline const bool kept_loaded = keep_loaded(&kept_loaded<Unused>);

// What an object counts for against the cap. Its type may be void or incomplete.
template <class T>
constexpr std::size_t counted_bytes() {
  if constexpr (requires { sizeof(T); }) return sizeof(T);
  return 0;
}

template <class T>
const void* address_of(T* object) {
  if constexpr (std::is_convertible_v<T*, const void*>) return object;
  return nullptr;
}

}  // namespace compat

// Meets Cpp17Lockable: use it with std::scoped_lock. Regions nest. Not for signal handlers. The thread that
// opens a region must end it, so hold none across co_await; GRACETREE_CHECKED checks that.
class rcu_domain {
 public:
  rcu_domain(const rcu_domain&) = delete;
  rcu_domain& operator=(const rcu_domain&) = delete;

  // Opens a region: nothing that is retired from now on is deleted until it ends. Never waits.
  void lock() noexcept {
#ifdef GRACETREE_CHECKED
    compat::require_no_region_at_end();
#endif
    compat::ThreadRegions& own = compat::thread_regions;
    if (own.processor == nullptr) [[unlikely]]
      return compat::open_region();
    own.mark(true);
    ++own.open;
    own.processor->lock();
    own.mark(false);
  }
  // The same. Always true.
  bool try_lock() noexcept {
    lock();
    return true;
  }
  // Ends the calling thread's innermost region.
  void unlock() noexcept {
#ifdef GRACETREE_CHECKED
    compat::require_open_region();
#endif
    compat::ThreadRegions& own = compat::thread_regions;
    if (own.processor == nullptr) [[unlikely]]
      return compat::close_region();
    own.mark(true);
    --own.open;
    own.processor->unlock();
    own.mark(false);
  }

 private:
  friend rcu_domain& rcu_default_domain() noexcept;
  constexpr rcu_domain() = default;
};

// The one domain of the process, whichever of its shared objects asks.
inline rcu_domain& rcu_default_domain() noexcept {
  static constinit rcu_domain domain;
  return domain;
}

// Waits for every region that is open now. Inside a region or a deleter it ends the program.
void rcu_synchronize(rcu_domain& dom = rcu_default_domain()) noexcept;

// Waits until every deleter scheduled before the call has run. Not for use in a region or a deleter.
void rcu_barrier(rcu_domain& dom = rcu_default_domain()) noexcept;

// A base for objects that are retired by a call of their own. It holds the deleter.
template <class T, class D = std::default_delete<T>>
class rcu_obj_base {
 public:
  // Runs d on this object, on a thread of the library's, once every region that is open now has ended.
  void retire(D d = D(), rcu_domain& /*dom*/ = rcu_default_domain()) noexcept {
    static_assert(std::is_convertible_v<T*, rcu_obj_base*>, "T must derive publicly from rcu_obj_base<T, D>");
    static_cast<void>(&compat::kept_loaded<std::void_t<T>>);
    gracetree_deleter_ = std::move(d);
    const auto run = [this] {
      D deleter;  // moved out, since it destroys the object that holds it
      deleter = std::move(gracetree_deleter_);
      deleter(static_cast<T*>(this));
    };
    compat::schedule(run, sizeof(T), this);
  }

 protected:
  rcu_obj_base() = default;
  rcu_obj_base(const rcu_obj_base&) = default;
  rcu_obj_base(rcu_obj_base&&) = default;  // NOLINT(performance-noexcept-move-constructor): follows D
  rcu_obj_base& operator=(const rcu_obj_base&) = default;
  rcu_obj_base& operator=(rcu_obj_base&&) = default;  // NOLINT(performance-noexcept-move-constructor)
  ~rcu_obj_base() = default;

 private:
  [[no_unique_address]] D gracetree_deleter_{};
};

// The same for an object of any type. If it throws, nothing is scheduled.
template <class T, class D = std::default_delete<T>>
void rcu_retire(T* p, D d = D(), rcu_domain& /*dom*/ = rcu_default_domain()) {
  static_assert(std::is_move_constructible_v<D> && std::is_invocable_v<D&, T*>);
  static_cast<void>(&compat::kept_loaded<std::void_t<T>>);
  if constexpr (std::is_empty_v<D> && std::is_trivially_copy_constructible_v<D>) {
    compat::schedule([p, d]() mutable { d(p); }, compat::counted_bytes<T>(), compat::address_of(p));
  } else {
    auto owner = std::make_unique<D>(std::move(d));
    compat::schedule([p, held = owner.get()] { (*std::unique_ptr<D>(held))(p); }, compat::counted_bytes<T>(),
                     compat::address_of(p));
    static_cast<void>(owner.release());
  }
}

}  // namespace gracetree

#ifdef GRACETREE_CHECKED
#include "gracetree/rcu_checked.hpp"
#endif
