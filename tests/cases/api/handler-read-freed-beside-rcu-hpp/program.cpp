// A registered thread's signal handler reads under rcu_read_lock(). Outside the handler the thread opens
// regions of rcu.hpp (in the control, liburcu's sections). A writer marks each old object after
// synchronize_rcu().
#include <signal.h>
#include <unistd.h>
#include <urcu.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <gracetree/rcu.hpp>
#include <mutex>
#include <thread>

struct Object {
  std::atomic<bool> freed{false};
};
Object* current = new Object;
std::atomic<long> early, handled;
std::atomic<bool> stop, ready;

void handler(int) {
  using Clock = std::chrono::steady_clock;
  rcu_read_lock();
  const Object* object = rcu_dereference(current);
  for (const auto end = Clock::now() + std::chrono::microseconds(100); Clock::now() < end;) continue;
  if (object->freed) ++early;
  rcu_read_unlock();
  ++handled;
}

int main(int, char** arguments) {
  const bool control = arguments[1][0] == '1';
  signal(SIGUSR1, handler);
  std::thread reader([&] {
    rcu_register_thread();
    for (ready = true; !stop;) {
      if (control) {
        rcu_read_lock();
        rcu_read_unlock();
      } else {
        const std::scoped_lock region(gracetree::rcu_default_domain());
      }
    }
    rcu_unregister_thread();
  });
  while (!ready) continue;
  std::thread writer([] {
    while (!stop) {
      Object* old = rcu_xchg_pointer(&current, new Object);
      synchronize_rcu();
      old->freed = true;  // kept, so that a reader can tell
    }
  });
  for (int sent = 0; sent < 20000; ++sent, usleep(200)) pthread_kill(reader.native_handle(), SIGUSR1);
  stop = true;
  reader.join();
  writer.join();
  std::printf("%ld of %ld handlers saw their object freed inside rcu_read_lock\n", early.load(),
              handled.load());
  return early != 0;
}
