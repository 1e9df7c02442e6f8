// Under a small limit on locked memory, slow deleters call in threads until malloc() fails.
#include "case.hpp"

#include <gracetree/rcu.hpp>

int main() {
  if (setuid(65534) != 0 || mlockall(MCL_FUTURE) != 0) set_up_failed("mlockall");
  static int object;
  for (int i = 0; i < 300; ++i) gracetree::rcu_retire(&object, [](int*) { usleep(300'000); });
  gracetree::rcu_barrier();
  finish(false);
}
