// A static destructor blocks. Its deleters must run if the waiter has called a barrier, and not otherwise.
#include "case.hpp"

#include <condition_variable>
#include <gracetree/rcu.hpp>

using namespace gracetree;

constexpr int kObjects = 100;

struct Pool {
  std::string way;
  bool with_barrier = false;
  std::mutex mutex;
  std::condition_variable returned;
  int out = kObjects;

  void take_back(const int* object) {
    delete object;
    const std::lock_guard lock(mutex);
    --out;
    returned.notify_all();
  }

  void wait() {
    if (with_barrier) rcu_barrier();
    std::unique_lock lock(mutex);
    returned.wait(lock, [this] { return out == 0; });
  }

  ~Pool() {
    rcu_default_domain().unlock();
    if (way == "waits") wait();
    if (way == "joins-a-waiter") std::thread([this] { wait(); }).join();
    if (way == "joins-a-sleeper") std::thread([] { sleep(3); }).join();
    finish(out != (way == "joins-a-sleeper" ? kObjects : 0));
  }
};

int main(int count, char** words) {
  static Pool pool;
  pool.way = words[1];
  pool.with_barrier = count > 2;
  rcu_default_domain().lock();
  for (int i = 0; i < kObjects; ++i) rcu_retire(new int, [](int* object) { pool.take_back(object); });
}
