// A plugin that uses the default domain.
#include "gracetree/rcu.hpp"

#pragma GCC visibility push(default)
extern "C" {

void plugin_lock() { gracetree::rcu_default_domain().lock(); }
void plugin_unlock() { gracetree::rcu_default_domain().unlock(); }
void plugin_barrier() { gracetree::rcu_barrier(); }

void plugin_retire(std::atomic<int>* count) {
  gracetree::rcu_retire(count, [](std::atomic<int>* target) { ++*target; });
}
}
#pragma GCC visibility pop
