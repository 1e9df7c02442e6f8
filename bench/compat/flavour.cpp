// One flavour of liburcu's interface. This is compiled for each, against liburcu's headers and gracetree's.
#define _LGPL_SOURCE  // NOLINT(bugprone-reserved-identifier): liburcu's switch for its inlined read side
#define URCU_API_MAP
#include FLAVOUR_HEADER

#include <atomic>

#include "cases.hpp"

namespace gracetree::bench {
namespace {

struct Node {
  rcu_head head;
  Value value;
};
alignas(128) std::atomic<Node*> current{nullptr};

class Flavour {
 public:
  Flavour() { rcu_register_thread(); }
  ~Flavour() { rcu_unregister_thread(); }

  static void begin() { rcu_read_lock(); }
  static void end() {
    rcu_read_unlock();
    rcu_quiescent_state();
  }
  static const Value* read() { return &current.load(std::memory_order_acquire)->value; }
  static void replace(std::uint64_t number) {
    if (Node* old = current.exchange(new Node{{}, {number}}))
      call_rcu(&old->head, [](rcu_head* head) { delete reinterpret_cast<Node*>(head); });
  }
  static void synchronize() { synchronize_rcu(); }
  static void barrier() { rcu_barrier(); }
};

void registration(benchmark::State& state) {
  for ([[maybe_unused]] auto iteration : state) const Flavour self;
}

void offline(benchmark::State& state) {
  const Flavour self;
  for ([[maybe_unused]] auto iteration : state) {
    rcu_thread_offline();
    rcu_thread_online();
  }
}

void barrier(benchmark::State& state) {
  const Flavour self;
  for ([[maybe_unused]] auto iteration : state) {
    Flavour::replace(0);
    Flavour::barrier();
  }
}

void defer_batch() {
  rcu_defer_register_thread();  // while offline, for the reason below
  const Flavour self;
  for (int i = 0; i < kBatch; ++i) {
    defer_rcu([](void* old) { delete static_cast<Node*>(old); }, new Node{});
    checked_section(self);
  }
  rcu_thread_offline();  // liburcu waits here for a thread that may be waiting for a grace period
  rcu_defer_unregister_thread();
  rcu_thread_online();
}

const bool kAdded = add_later([] {
  add_cases<Flavour>(FLAVOUR_NAME);
  benchmark::RegisterBenchmark("register/" FLAVOUR_NAME, registration);
  benchmark::RegisterBenchmark("barrier/" FLAVOUR_NAME, barrier)->UseRealTime();
  // liburcu's qsbr deadlocks if two threads' queues fill at once.
  add_deferring("defer/" FLAVOUR_NAME, defer_batch, std::string_view(FLAVOUR_NAME) != "liburcu-qsbr");
  if (std::string_view(FLAVOUR_NAME).ends_with("qsbr"))
    benchmark::RegisterBenchmark("offline/" FLAVOUR_NAME, offline);
});

}  // namespace
}  // namespace gracetree::bench
