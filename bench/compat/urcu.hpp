// One liburcu flavour as an interface for cases.hpp. Each flavour has a file, since their headers clash.
#pragma once

#include <atomic>

#include "cases.hpp"

namespace gracetree::bench {

// The read side is given directly so that it is inlined; the rest goes through the flavour's table.
template <const rcu_flavor_struct& kFlavour, void (*kBegin)(), void (*kEnd)()>
class Urcu {
 public:
  Urcu() { kFlavour.register_thread(); }
  ~Urcu() { kFlavour.unregister_thread(); }

  void begin() { kBegin(); }
  void end() { kEnd(); }
  const Value* read() { return &current_.load(std::memory_order_acquire)->value; }
  void replace(std::uint64_t number) {
    Node* old = current_.exchange(new Node{{}, {number}});
    if (old != nullptr)
      kFlavour.update_call_rcu(&old->head, [](rcu_head* head) { delete reinterpret_cast<Node*>(head); });
  }
  void synchronize() { kFlavour.update_synchronize_rcu(); }
  void barrier() { kFlavour.barrier(); }

 private:
  struct Node {
    rcu_head head;
    Value value;
  };
  alignas(64) static inline std::atomic<Node*> current_{nullptr};
};

}  // namespace gracetree::bench
