// liburcu's membarrier flavour, with its read side inlined. A source file can include only one flavour.
#pragma once

#define _LGPL_SOURCE  // NOLINT(bugprone-reserved-identifier): liburcu's switch for inlining
#include <urcu/urcu-memb.h>

namespace gracetree::peers {

class UrcuMemb {
 public:
  explicit UrcuMemb(unsigned /*max_threads*/) {}
  static void synchronize() { urcu_memb_synchronize_rcu(); }
  static constexpr bool kKnowsOnlyThreads = true;
  using Head = rcu_head;
  using Worker = call_rcu_data;
  static constexpr auto kCall = urcu_memb_call_rcu;
  static constexpr auto kCreateWorker = urcu_memb_create_call_rcu_data;
  static constexpr auto kUseWorker = urcu_memb_set_thread_call_rcu_data;
  static constexpr auto kFreeWorker = urcu_memb_call_rcu_data_free;

  class Reader {
   public:
    explicit Reader(UrcuMemb& /*scheme*/) { urcu_memb_register_thread(); }
    Reader(const Reader&) = delete;
    ~Reader() { urcu_memb_unregister_thread(); }
    void online() {}
    void offline() {}
    void enter() { urcu_memb_read_lock(); }
    void leave() { urcu_memb_read_unlock(); }
  };
};

}  // namespace gracetree::peers
