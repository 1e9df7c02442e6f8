// Finds this process's handle of a variable, and opens or makes the domain if it has none.
//
// A new view of memory that is shared joins the variable's domain, or makes another if no process has that
// one open. A new view of private memory is a copy, and gets a domain of its own with the same ids online.
#pragma once

#include "api/dpdk/variable.hpp"

namespace gracetree::dpdk {

// What this process has for one address. It is never freed, since a variable's bytes point to it.
struct Handle {
  std::unique_ptr<Variable> variable;
  // As in the rte_rcu_qsbr that `variable` serves, or kNone.
  static constexpr std::int64_t kNone = -1;
  std::atomic<std::int64_t> home_lock{kNone};
};

// Makes the variable anew, and ends the handle of what lay at its address.
void initialise(rte_rcu_qsbr& shared, std::uint32_t ids);

// These two throw Error.
Variable& find_handle(rte_rcu_qsbr& shared);
inline Variable& handle_of(rte_rcu_qsbr& shared) {
  // Acquire: each pairs with a store in find_handle(), which comes after a copy's ids are online.
  if (std::atomic_ref(shared.handle_in).load(host::kAcquire) != gracetree_dpdk_view(&shared)) [[unlikely]]
    return find_handle(shared);
  const auto& handle = *static_cast<const Handle*>(shared.handle);
  if (handle.home_lock.load(host::kAcquire) != std::atomic_ref(shared.home_lock).load(host::kRelaxed))
      [[unlikely]]
    return find_handle(shared);
  return *handle.variable;
}

}  // namespace gracetree::dpdk
