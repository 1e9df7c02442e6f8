// What this library needs of DPDK's librte_eal. The program links that, so the build needs no DPDK.
#pragma once

#include <sched.h>

#include <cstddef>

extern "C" {
extern __thread int dpdk_errno __asm__("per_lcore__rte_errno");
void* rte_zmalloc(const char* type, std::size_t bytes, unsigned alignment);
void rte_free(void* memory);
enum class LcoreRole : int { worker, off, service, registered_thread };  // NOLINT(performance-enum-size)
LcoreRole rte_eal_lcore_role(unsigned lcore);
cpu_set_t rte_lcore_cpuset(unsigned lcore);
}

namespace gracetree::dpdk {

// What a call returns if it fails.
inline int fail(int error) noexcept {
  dpdk_errno = error;
  return 1;
}

}  // namespace gracetree::dpdk
