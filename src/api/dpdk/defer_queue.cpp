// rte_rcu_qsbr_dq: a ring of entries, each with the token that it waits for.
//
// As in DPDK, the writers free the entries, inside their own calls, since a table's free function is only as
// thread-safe as its writers. The ring lies in DPDK's heap, so secondary processes share it. Its lock is
// robust, and an entry is added or taken by one store, so a killed writer leaves it whole.
#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstring>
#include <mutex>
#include <new>
#include <vector>

#include "api/dpdk/eal.hpp"
#include "gracetree/dpdk/gracetree-qsbr.h"
#include "host/os/atomics.hpp"
#include "host/os/threads.hpp"

using gracetree::dpdk::fail;
namespace host = gracetree::host;

struct alignas(64) rte_rcu_qsbr_dq {
 public:
  static std::size_t bytes_for(const rte_rcu_qsbr_dq_parameters& given) noexcept {
    return sizeof(rte_rcu_qsbr_dq) + (capacity_for(given) + 1) * words_for(given) * sizeof(std::uint64_t);
  }

  explicit rte_rcu_qsbr_dq(const rte_rcu_qsbr_dq_parameters& given) noexcept : given_(given) {
    host::make_robust(mutex_);
  }

  void lock() noexcept {
    if (is_shared() && pthread_mutex_lock(&mutex_) == EOWNERDEAD) pthread_mutex_consistent(&mutex_);
  }
  void unlock() noexcept {
    if (is_shared()) pthread_mutex_unlock(&mutex_);
  }

  unsigned pending() const noexcept {
    const std::uint64_t head = head_.load(host::kAcquire);
    return static_cast<unsigned>(std::min(tail_.load(host::kAcquire) - head, capacity_));
  }
  unsigned available() const noexcept { return static_cast<unsigned>(capacity_) - pending(); }

  // Frees only where DPDK would, since the caller may hold a lock that the free function takes.
  bool enqueue(const void* element) noexcept {
    const std::uint64_t token = rte_rcu_qsbr_start(given_.v);
    if (pending() > given_.trigger_reclaim_limit) reclaim(given_.max_reclaim_size);
    return push(token, element);
  }

  unsigned reclaim(unsigned most) noexcept {
    void* const element = __builtin_alloca(given_.esize);
    unsigned freed = 0;
    for (; freed < most && pop_if_due(element); ++freed) given_.free_fn(given_.p, element, 1);
    return freed;
  }

 private:
  static std::uint64_t capacity_for(const rte_rcu_qsbr_dq_parameters& given) noexcept {
    return std::bit_ceil(std::uint64_t{given.size} + 1) - 1;
  }
  static std::size_t words_for(const rte_rcu_qsbr_dq_parameters& given) noexcept {
    return 1 + (std::size_t{given.esize} + 7) / 8;
  }

  bool is_shared() const noexcept { return (given_.flags & RTE_RCU_QSBR_DQ_MT_UNSAFE) == 0; }
  // The token, and then the element.
  std::uint64_t* entry_at(std::uint64_t position) noexcept {
    return reinterpret_cast<std::uint64_t*>(this + 1) + (position & capacity_) * words_for(given_);
  }

  bool push(std::uint64_t token, const void* element) noexcept {
    const std::scoped_lock held(*this);
    if (available() == 0) return false;
    const std::uint64_t tail = tail_.load(host::kRelaxed);
    *entry_at(tail) = token;
    std::memcpy(entry_at(tail) + 1, element, given_.esize);
    tail_.store(tail + 1, host::kRelease);
    return true;
  }

  bool pop_if_due(void* element) noexcept {
    const std::scoped_lock held(*this);
    const std::uint64_t head = head_.load(host::kRelaxed);
    if (pending() == 0 || rte_rcu_qsbr_check(given_.v, *entry_at(head), false) == 0) return false;
    std::memcpy(element, entry_at(head) + 1, given_.esize);
    head_.store(head + 1, host::kRelease);
    return true;
  }

  const rte_rcu_qsbr_dq_parameters given_;
  const std::uint64_t capacity_ = capacity_for(given_);
  pthread_mutex_t mutex_{};
  host::Word head_{0};
  host::Word tail_{0};
};

rte_rcu_qsbr_dq* rte_rcu_qsbr_dq_create(const rte_rcu_qsbr_dq_parameters* params) {
  if (params == nullptr || params->name == nullptr || params->free_fn == nullptr || params->v == nullptr ||
      params->size == 0 || params->size > INT32_MAX || params->esize == 0 || params->esize % 4 != 0 ||
      (params->trigger_reclaim_limit <= params->size && params->max_reclaim_size == 0)) {
    dpdk_errno = EINVAL;
    return nullptr;
  }
  void* const memory = rte_zmalloc(nullptr, rte_rcu_qsbr_dq::bytes_for(*params), alignof(rte_rcu_qsbr_dq));
  if (memory != nullptr) return new (memory) rte_rcu_qsbr_dq(*params);
  dpdk_errno = ENOMEM;
  return nullptr;
}

int rte_rcu_qsbr_dq_enqueue(rte_rcu_qsbr_dq* dq, void* e) {
  if (dq == nullptr || e == nullptr) return fail(EINVAL);
  return dq->enqueue(e) ? 0 : fail(ENOSPC);
}

int rte_rcu_qsbr_dq_reclaim(rte_rcu_qsbr_dq* dq, unsigned n, unsigned* freed, unsigned* pending,
                            unsigned* available) {
  if (dq == nullptr || n == 0) return fail(EINVAL);
  const unsigned count = dq->reclaim(n);
  if (freed != nullptr) *freed = count;
  if (pending != nullptr) *pending = dq->pending();
  if (available != nullptr) *available = dq->available();
  return 0;
}

int rte_rcu_qsbr_dq_delete(rte_rcu_qsbr_dq* dq) {
  if (dq == nullptr) return 0;
  dq->reclaim(~0U);
  if (dq->pending() != 0) return fail(EAGAIN);
  rte_free(dq);
  return 0;
}
