// Two copies of this plugin pass each other nothing of gracetree's, and share no domain.
#include <gracetree/gracetree.hpp>
#include <gracetree/rcu.hpp>
using namespace gracetree;
extern "C" void in_deleter(void (*body)()) {
  rcu_retire(new int, [body](int* object) { delete object, body(); });
  rcu_barrier();
}
extern "C" int wait_for_readers() {
  static const Domain* const own = new Domain(Domain::open("other"));
  return static_cast<int>(own->synchronize(std::chrono::seconds{3}));
}
