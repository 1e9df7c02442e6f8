#include "case.hpp"

#include <gracetree/rcu.hpp>
#include <mutex>
using namespace gracetree;
// Four busy readers, each a process, share one core. One of them then works for 5 s inside a region of
// <gracetree/rcu.hpp> (another domain), and goes on passing safe points of the shared domain, as it must.
struct Shared {
  std::atomic<long> longest[4], passes[4];
  std::atomic<int> phase;
};
int main() {
  auto& s = shared<Shared>();
  const auto cores = own_cores();
  std::vector<pid_t> children;
  for (int i = 0; i < 4; ++i)
    children.push_back(spawn([&] {
      Domain domain = Domain::open("turns");
      rcu_synchronize();
      run_on({cores.back()});
      Processor self(domain, "reader-" + std::to_string(i));
      self.busy();
      const auto step = [&] {
        spin_us(5);
        const long begin = now_us();
        self.quiescent();
        if (s.phase > 0) s.longest[i] = std::max(s.longest[i].load(), now_us() - begin);
        ++s.passes[i];
      };
      while (s.phase == 0) step();
      if (i == 0 && !control()) {
        std::scoped_lock region(rcu_default_domain());
        while (s.phase == 1) step();
      }
      for (;;) step();
    }));
  std::this_thread::sleep_for(1s);
  s.phase = 1;
  std::this_thread::sleep_for(500ms);
  long before[4];
  for (int i = 0; i < 4; ++i)
    if ((before[i] = s.passes[i]) == 0) set_up_failed("a reader has not started");
  std::this_thread::sleep_for(4500ms);
  for (int i = 0; i < 4; ++i) before[i] = s.passes[i] - before[i];
  s.phase = 2;
  std::this_thread::sleep_for(1500ms);
  bool bug = false;
  for (int i = 0; i < 4; ++i) {
    std::printf("reader-%d: %ld safe points in 4.5 s, longest quiescent() %ld ms\n", i, before[i],
                s.longest[i] / 1000);
    bug = bug || s.longest[i] > 2'500'000;
  }
  end_all(children);
  finish(bug);
}
