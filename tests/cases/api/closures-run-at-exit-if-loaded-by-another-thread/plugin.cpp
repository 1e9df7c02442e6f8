#include <gracetree/rcu.hpp>

#include "case.hpp"
struct Registry {
  std::atomic<int> ran{0};
  ~Registry() {
    const int before = ran;
    usleep(300'000);
    std::printf("%d deleters ran beside a static destructor\n", ran - before);
    finish(ran != before);
  }
};
Registry& registry() {
  static Registry one;
  return one;
}
extern "C" void work() {
  gracetree::rcu_retire(new int);
  registry();
  for (int i = 0; i < 1000; ++i)
    gracetree::rcu_retire(new int, [](int* p) {
      usleep(1000);
      delete p;
      ++registry().ran;
    });
}
