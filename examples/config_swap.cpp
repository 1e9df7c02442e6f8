// A configuration swap in one process. Threads read the settings without locks or registration.
#include <atomic>
#include <gracetree/rcu.hpp>
#include <iostream>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

struct Config : gracetree::rcu_obj_base<Config> {
  explicit Config(int number)
      : revision(number), upstream("upstream-" + std::to_string(number) + ".example.org") {}
  int revision;
  std::string upstream;
};

int main() {
  constexpr int kRevisions = 10'000;
  std::atomic<Config*> current{new Config(0)};
  std::atomic<int> mismatches{0};

  std::vector<std::jthread> readers(2);
  for (auto& reader : readers) {
    reader = std::jthread([&] {
      for (int seen = 0; seen < kRevisions;) {
        const std::scoped_lock region(gracetree::rcu_default_domain());
        const Config* config = current.load(std::memory_order_acquire);  // good until the region ends
        seen = config->revision;
        if (config->upstream != Config(seen).upstream) ++mismatches;
      }
    });
  }

  for (int revision = 1; revision <= kRevisions; ++revision) current.exchange(new Config(revision))->retire();

  readers.clear();
  current.load()->retire();
  gracetree::rcu_barrier();  // every old Config has now been deleted
  std::cout << kRevisions << " swaps, " << mismatches << " mismatches\n";
  return mismatches == 0 ? 0 : 1;
}
