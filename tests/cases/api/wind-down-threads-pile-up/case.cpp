#include "case.hpp"

#include <dirent.h>

#include <gracetree/rcu.hpp>
#include <mutex>
using namespace gracetree;
// A server with a thread for each request. main() starts the acceptor and calls pthread_exit. One deleter
// blocks for a while.
std::atomic<bool> release_deleter;
int threads() {
  int count = -2;
  DIR* tasks = opendir("/proc/self/task");
  while (readdir(tasks) != nullptr) ++count;
  closedir(tasks);
  return count;
}
void acceptor() {
  std::this_thread::sleep_for(100ms);
  std::thread([] {
    rcu_retire(new int, [](int* p) {
      while (!release_deleter) usleep(1000);
      delete p;
    });
  }).join();
  int most = 0, served = 0;
  for (const long begin = now_us(); now_us() - begin < 3'000'000; ++served) {
    std::thread([] { std::scoped_lock region(rcu_default_domain()); }).join();
    if (served % 50 == 0) most = std::max(most, threads());
    usleep(500);
  }
  std::printf("%d requests, one at a time; the process had up to %d threads\n", served, most);
  finish(most > 100);
}
int main() {
  std::thread thread(acceptor);
  if (control()) thread.join();
  thread.detach();
  pthread_exit(nullptr);
}
