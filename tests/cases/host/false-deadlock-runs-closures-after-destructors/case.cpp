#include "case.hpp"

#include <gracetree/rcu.hpp>
#include <mutex>
using namespace gracetree;
static std::atomic<int> late;
static std::atomic<bool> pool_gone;
// Starts its thread at first use, and takes 3 s to flush at the end.
struct Logger {
  std::once_flag once;
  std::jthread thread;
  void log() {
    std::call_once(once, [&] {
      thread = std::jthread([](const std::stop_token& stop) {
        while (!stop.stop_requested()) usleep(10'000);
        sleep(3);
      });
    });
  }
  ~Logger() {
    thread = {};
    std::printf("%s: %d deleters used the pool after its destructor\n", late ? "BUG" : "right", late.load());
    finish(late != 0);
  }
} logger;
struct Pool {
  void take_back(int* object) {
    late += pool_gone;
    delete object;
  }
  ~Pool() { pool_gone = true; }
} pool;
int main() {
  if (control()) logger.log();
  rcu_retire(new int, [](int* object) { logger.log(), pool.take_back(object); });
  rcu_barrier();
  const std::scoped_lock section(rcu_default_domain());
  for (int i = 0; i < 1000; ++i) rcu_retire(new int, [](int* object) { pool.take_back(object); });
}
