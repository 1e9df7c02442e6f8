// Finds this process's handle of a variable, and opens or makes the domain if it has none.
//
// A new view of memory that is shared joins the variable's domain, or makes another if no process has that
// one open. A new view of private memory is a copy, and gets a domain of its own with the same ids online.
//
// DPDK has no call that ends a variable. One whose last id has been unregistered may have been freed, so only
// a few such keep their handles. A variable that is used after all finds a domain as a new view would, but a
// writer makes none for it.
//
// A reader's quick calls take no pin, and another thread may unregister its id during one. So they serve only
// the id's `last_thread`, which has pinned the handle until it is seen outside them with the id unregistered.
#pragma once

#include "api/dpdk/variable.hpp"

namespace gracetree::dpdk {

// What this process has for one address. It is never freed, since a variable's bytes point to it.
struct Handle {
  std::unique_ptr<Variable> variable;
  // As in the rte_rcu_qsbr that `variable` serves, or kNone.
  static constexpr std::int64_t kNone = -1;
  std::atomic<std::int64_t> home_lock{kNone};
  std::int64_t given_up = kNone;  // the `home_lock` at which it was last given up
  alignas(64) std::atomic<unsigned> pins{0};
};

// Makes the variable anew, and ends the handle of what lay at its address.
void initialise(rte_rcu_qsbr& shared, std::uint32_t ids);

// Keeps a handle from being given up during a call.
class Pin {
 public:
  enum class Need : std::uint8_t { always, for_readers };

  // With Need::for_readers, the pin is empty if the variable has neither an id nor a domain. Throws Error.
  explicit Pin(rte_rcu_qsbr& shared, Need need = Need::always) : handle_(pin(shared, need)) {}
  Pin(const Pin&) = delete;
  Pin& operator=(const Pin&) = delete;
  ~Pin() {
    if (handle_ != nullptr) --handle_->pins;
  }

  explicit operator bool() const noexcept { return handle_ != nullptr; }
  Variable* operator->() const noexcept { return handle_->variable.get(); }
  // Numbers the calling thread, and pins the handle for its quick calls on the id.
  void keep_for_thread(unsigned id) const;
  // For an id that the calling thread has evicted.
  void release_for_thread(unsigned id) const noexcept;

 private:
  static Handle* pin(rte_rcu_qsbr& shared, Need need) {
    if (need == Need::for_readers && lacks_domain(shared)) return nullptr;
    // Each load pairs with a store in find_and_pin(), which comes after a copy's ids are online.
    if (std::atomic_ref(shared.handle_in).load(host::kAcquire) == gracetree_dpdk_view(&shared)) [[likely]] {
      auto& handle = *static_cast<Handle*>(shared.handle);
      ++handle.pins;  // then `home_lock` is read: pairs with give_up_unused_handles()
      if (handle.home_lock == std::atomic_ref(shared.home_lock).load(host::kRelaxed)) [[likely]]
        return &handle;
      --handle.pins;
    }
    return find_and_pin(shared, need);
  }
  static Handle* find_and_pin(rte_rcu_qsbr& shared, Need need);

  Handle* const handle_;
};

}  // namespace gracetree::dpdk
