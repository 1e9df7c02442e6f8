// DPDK's rte_rcu_qsbr on the caller's memory, with no EAL: a token for each retirement.
#pragma once

#include <rte_config.h>
#include <rte_rcu_qsbr.h>
#undef likely
#undef unlikely

#include "peers/reclaimers.hpp"
#include "peers/thread_table.hpp"

namespace gracetree::peers {

class Dpdk {
 public:
  explicit Dpdk(unsigned max_threads)
      : state_(zeroed_huge_memory<rte_rcu_qsbr>(rte_rcu_qsbr_get_memsize(max_threads))), ids_(max_threads) {
    rte_rcu_qsbr_init(state_.get(), max_threads);
    // With every id registered, a check is a plain pass over the counters, which is its faster form.
    for (unsigned id = 0; id < max_threads; ++id) rte_rcu_qsbr_thread_register(state_.get(), id);
  }

  Token start() { return rte_rcu_qsbr_start(state_.get()); }
  bool done(Token token) { return rte_rcu_qsbr_check(state_.get(), token, false) != 0; }
  void synchronize() { rte_rcu_qsbr_synchronize(state_.get(), RTE_QSBR_THRID_INVALID); }

  class Reader {
   public:
    explicit Reader(Dpdk& scheme) : scheme_(scheme), state_(scheme.state_.get()), id_(scheme.ids_.take()) {}
    ~Reader() {
      offline();
      scheme_.ids_.give_back(id_);
    }
    void online() { rte_rcu_qsbr_thread_online(state_, id_); }
    void offline() { rte_rcu_qsbr_thread_offline(state_, id_); }
    void enter() {}
    void prefetch_safe_point() const { __builtin_prefetch(&state_->token); }
    void leave() { rte_rcu_qsbr_quiescent(state_, id_); }

   private:
    Dpdk& scheme_;
    rte_rcu_qsbr* state_;
    unsigned id_;
  };

 private:
  HugeMemory<rte_rcu_qsbr> state_;
  ThreadIds ids_;
};

}  // namespace gracetree::peers
