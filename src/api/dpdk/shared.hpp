// An rte_rcu_qsbr's own memory, which says which domain serves it and where each id is online.
//
// A program may share that memory between processes, copy it by fork(), or move it. So its pointers and marks
// each name a *view*, which is one address in one process, and mean nothing in any other.
#pragma once

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <span>

#include "gracetree/dpdk/gracetree-qsbr.h"

namespace gracetree::dpdk {

using Reader = gracetree_dpdk_reader;

inline constexpr std::uint64_t kMagic = 0x32'6b'64'70'64'2d'74'67;
// In `tokens`, while a domain counts them.
inline constexpr std::uint64_t kHasDomain = std::uint64_t{1} << 63;

inline std::span<Reader> readers_of(rte_rcu_qsbr& shared) {
  return {reinterpret_cast<Reader*>(&shared + 1), shared.max_threads};
}

// Whether any id is registered, or has yet to lose its place.
inline bool has_ids(rte_rcu_qsbr& shared, unsigned likely = 0) {
  const auto is_in_use = [](Reader& reader) {
    return std::atomic_ref(reader.registered).load() || std::atomic_ref(reader.placed_in).load() != 0;
  };
  const std::span readers = readers_of(shared);
  return std::ranges::any_of(readers.subspan(likely), is_in_use) ||
         std::ranges::any_of(readers.first(likely), is_in_use);
}

// Whether tokens must wait for the id's record, since no place in the tree stands for it.
inline bool is_outside_tree(Reader& reader) {
  return std::atomic_ref(reader.registered).load() && std::atomic_ref(reader.online_in).load() != 0 &&
         !std::atomic_ref(reader.in_tree).load();
}

// Follows a registration and an eviction. Each writes before it reads here, so one of two that race sees
// both.
inline void note_if_outside_tree(rte_rcu_qsbr& shared, unsigned id) {
  if (is_outside_tree(readers_of(shared)[id])) std::atomic_ref(shared.checks_records).store(true);
}

// After each report. Release: pairs with the load in Variable::is_over().
inline void note_passed(Reader& reader) {
  std::atomic_ref(reader.passed).store(reader.watch->seen, std::memory_order_release);
}

// Held to open or make the domain, and to take a place or evict one. Lies where DPDK has a bit for each id.
inline pthread_mutex_t& mutex_of(rte_rcu_qsbr& shared) {
  return *reinterpret_cast<pthread_mutex_t*>(std::to_address(readers_of(shared).end()));
}

class SharedLock {
 public:
  explicit SharedLock(rte_rcu_qsbr& shared) : mutex_(mutex_of(shared)) {
    if (pthread_mutex_lock(&mutex_) == EOWNERDEAD) pthread_mutex_consistent(&mutex_);
  }
  ~SharedLock() { pthread_mutex_unlock(&mutex_); }
  SharedLock(const SharedLock&) = delete;
  SharedLock& operator=(const SharedLock&) = delete;

 private:
  pthread_mutex_t& mutex_;
};

// Whether the variable counts its own tokens. It then has no reader, so every token is over.
inline bool lacks_domain(rte_rcu_qsbr& shared) {
  return (std::atomic_ref(shared.tokens).load() & kHasDomain) == 0 && shared.magic == kMagic;
}

}  // namespace gracetree::dpdk
