#include "case.hpp"

#include <gracetree/rcu.hpp>
using namespace gracetree;
struct Registry {
  std::atomic<int> ran{0};
  ~Registry() {
    const int before = ran;
    usleep(300'000);
    std::printf("%d deleters ran beside a static destructor\n", ran - before);
    finish(ran != before);
  }
} registry;
void boss() {
  usleep(50'000);
  std::thread([] {
    for (int i = 0; i < 1000; ++i)
      rcu_retire(new int, [](int* p) {
        usleep(1000);
        delete p;
        ++registry.ran;
      });
  }).join();
  usleep(20'000);
  std::exit(0);
}
int main() {
  std::thread thread(boss);
  if (control()) thread.join();
  thread.detach();
  pthread_exit(nullptr);
}
