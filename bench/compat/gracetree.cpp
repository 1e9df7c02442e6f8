#include "gracetree/gracetree.h"

#include <atomic>

#include "cases.hpp"
#include "gracetree/rcu.hpp"

namespace gracetree::bench {
namespace {

void require(gracetree_status status) {
  if (status != GRACETREE_OK) std::abort();
}

class Standard {
 public:
  void begin() { rcu_default_domain().lock(); }
  void end() { rcu_default_domain().unlock(); }
  const Value* read() { return current_.load(std::memory_order_acquire); }
  void replace(std::uint64_t number) {
    if (Value* old = current_.exchange(new Value{number})) rcu_retire(old);
  }
  void synchronize() { rcu_synchronize(); }
  void barrier() { rcu_barrier(); }

 private:
  alignas(64) static inline std::atomic<Value*> current_{nullptr};
};

template <bool kPolling>
class C {
 public:
  C() {
    if (kPolling) gracetree_busy(self_);
  }
  ~C() { gracetree_unregister(self_); }

  void begin() {
    if (!kPolling) gracetree_lock(self_);
  }
  void end() { kPolling ? gracetree_quiescent(self_) : gracetree_unlock(self_); }
  const Value* read() { return static_cast<const Value*>(gracetree_read(self_, slot_)); }
  void replace(std::uint64_t number) {
    void* draft = nullptr;
    require(gracetree_allocate(self_, sizeof(Value), &draft));
    require(gracetree_replace(self_, slot_, new (draft) Value{number}));
  }
  void synchronize() { require(gracetree_synchronize(self_)); }
  void barrier() { require(gracetree_barrier(self_)); }
  void idle_briefly() {
    gracetree_idle(self_);
    gracetree_busy(self_);
  }

 private:
  static gracetree_domain* domain() {
    static gracetree_domain* const opened = gracetree_open(nullptr, nullptr);
    return opened;
  }

  gracetree_processor* self_ = gracetree_register(domain(), "bench");
  gracetree_slot* slot_ = gracetree_root(domain(), "value");
};

}  // namespace

void add_gracetree_cases() {
  add_cases<C<true>>("c-polling");
  add_cases<C<false>>("c-lock");
  add_cases<Standard>("rcu.hpp");
  add_deferring("defer/rcu.hpp", [] {
    for (int i = 0; i < kBatch; ++i) rcu_retire(new Value);
    rcu_barrier();
  });
  benchmark::RegisterBenchmark("offline/c-polling", [](benchmark::State& state) {
    C<true> self;
    for ([[maybe_unused]] auto iteration : state) self.idle_briefly();
  });
}

}  // namespace gracetree::bench
