// liburcu's QSBR flavour, with its read side inlined. A source file can include only one flavour.
#pragma once

#define _LGPL_SOURCE  // NOLINT(bugprone-reserved-identifier): liburcu's switch for inlining
#include <urcu/urcu-qsbr.h>

namespace gracetree::peers {

class UrcuQsbr {
 public:
  explicit UrcuQsbr(unsigned /*max_threads*/) {}
  static void synchronize() { urcu_qsbr_synchronize_rcu(); }
  static constexpr bool kKnowsOnlyThreads = true;
  using Head = rcu_head;
  using Worker = call_rcu_data;
  static constexpr auto kCall = urcu_qsbr_call_rcu;
  static constexpr auto kCreateWorker = urcu_qsbr_create_call_rcu_data;
  static constexpr auto kUseWorker = urcu_qsbr_set_thread_call_rcu_data;
  static constexpr auto kFreeWorker = urcu_qsbr_call_rcu_data_free;

  class Reader {
   public:
    explicit Reader(UrcuQsbr& /*scheme*/) {
      urcu_qsbr_register_thread();
      offline();
    }
    Reader(const Reader&) = delete;
    ~Reader() { urcu_qsbr_unregister_thread(); }
    void online() { urcu_qsbr_thread_online(); }
    void offline() { urcu_qsbr_thread_offline(); }
    void enter() {}
    void prefetch_safe_point() const { __builtin_prefetch(&urcu_qsbr_gp.ctr); }
    void leave() { urcu_qsbr_quiescent_state(); }
  };
};

}  // namespace gracetree::peers
