// usage: swapper memb|qsbr|standard [early]
// Two readers, and a writer that frees by callback and after waiting. With `early` it does not wait.
#include <urcu/urcu-memb.h>
#include <urcu/urcu-qsbr.h>

#include <atomic>
#include <gracetree/rcu.hpp>
#include <string_view>
#include <thread>

namespace {

struct Item : rcu_head {
  long value = 0;
};
Item* current = nullptr;
std::atomic<long> sum;
long freed = 0;

void release(rcu_head* head) { delete static_cast<Item*>(head); }
void release_and_count(rcu_head* head) {
  release(head);
  ++freed;
}

rcu_flavor_struct standard() {
  rcu_flavor_struct calls = urcu_memb_flavor;
  calls.read_lock = [] { gracetree::rcu_default_domain().lock(); };
  calls.read_unlock = [] { gracetree::rcu_default_domain().unlock(); };
  calls.update_call_rcu = [](rcu_head* head, void (*)(rcu_head*)) { gracetree::rcu_retire(head, release); };
  calls.update_synchronize_rcu = [] { gracetree::rcu_synchronize(); };
  calls.barrier = [] { gracetree::rcu_barrier(); };
  return calls;
}

}  // namespace

int main(int count, char** arguments) {
  const std::string_view name = arguments[1];
  const rcu_flavor_struct rcu = name == "memb"   ? urcu_memb_flavor
                                : name == "qsbr" ? urcu_qsbr_flavor
                                                 : standard();
  current = new Item;
  const auto read = [&](const std::stop_token& stop) {
    rcu.register_thread();
    while (!stop.stop_requested()) {
      rcu.read_lock();
      sum.fetch_add(rcu_dereference(current)->value, std::memory_order_relaxed);
      rcu.read_unlock();
      rcu.read_quiescent_state();
      std::this_thread::sleep_for(std::chrono::microseconds(20));
    }
    rcu.unregister_thread();
  };
  const std::jthread one(read);
  const std::jthread two(read);
  for (long value = 1; value <= 300; ++value) {
    Item* old = rcu_xchg_pointer(&current, (new Item{{}, value}));
    if (value % 2 == 0) {
      rcu.update_call_rcu(old, release_and_count);
    } else {
      if (count == 2) rcu.update_synchronize_rcu();
      delete old;
    }
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
  rcu.barrier();
  return name == "standard" || freed == 150 ? 0 : 1;
}
