// A qsbr thread's handler goes online and stalls for 3.5 s. The signal lands while the thread is held at the
// cap in rcu_retire. CONTROL=1: it lands while the thread sleeps offline.
#include "case.hpp"

#include <urcu/urcu-qsbr.h>

#include <gracetree/rcu.hpp>
using namespace gracetree;
int main() {
  signal(SIGUSR1, [](int) { urcu_qsbr_thread_online(), usleep(3500000), urcu_qsbr_thread_offline(); });
  rcu_default_domain().lock();  // keeps the victim at the cap for a moment
  std::thread victim([] {
    pthread_setname_np(pthread_self(), "victim");
    urcu_qsbr_register_thread(), urcu_qsbr_thread_offline();
    if (control()) usleep(500000);
    for (int i = 0; i < 100 && !control(); ++i) rcu_retire(new int);
    urcu_qsbr_unregister_thread();
  });
  usleep(200000), pthread_kill(victim.native_handle(), SIGUSR1), usleep(50000);
  rcu_default_domain().unlock();
  const long begin = now_us();
  rcu_synchronize();
  const long waited = (now_us() - begin) / 1000;
  std::printf("a grace period waited %ld ms\n", waited);
  victim.join();
  return waited < 3000 ? 2 : 0;
}
