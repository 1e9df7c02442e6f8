// Finds this process's handle of a variable, and opens or makes the domain if it has none.
//
// A new view of memory that is shared joins the variable's domain, or makes another if no process has that
// one open. A new view of private memory is a copy, and gets a domain of its own with the same ids online.
#pragma once

#include "api/dpdk/variable.hpp"

namespace gracetree::dpdk {

// Makes the variable anew, and ends the handles of what lay at its address.
void initialise(rte_rcu_qsbr& shared, std::uint32_t ids);

// These two throw Error.
Variable& find_handle(rte_rcu_qsbr& shared);
inline Variable& handle_of(rte_rcu_qsbr& shared) {
  // Acquire: pairs with the store in find_handle(), which comes after a copy's ids are online.
  if (std::atomic_ref(shared.handle_in).load(host::kAcquire) != gracetree_dpdk_view(&shared)) [[unlikely]]
    return find_handle(shared);
  return *static_cast<Variable*>(shared.handle);
}

}  // namespace gracetree::dpdk
