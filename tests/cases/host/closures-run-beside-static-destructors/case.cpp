// A program returns from main with slow closures pending, which use a static object. None may run beside that
// object's destructor, unless the destructor waits for them. The control calls barrier() first.
#include "case.hpp"

using namespace gracetree;

constexpr int kClosures = 100;

struct Registry {
  Domain domain = Domain::anonymous();
  std::atomic<int> ran{0};

  ~Registry() {
    const int before = ran;
    std::this_thread::sleep_for(std::getenv("SLOW_EXIT") != nullptr ? 3s : 300ms);
    const int beside = ran - before;
    const bool bug = beside != 0 || domain.barrier(30s) != Status::ok || ran != kClosures;
    std::printf("%s: %d closures ran beside a static destructor, and %d of %d had run after its barrier\n",
                bug ? "BUG" : "right", beside, ran.load(), kClosures);
    finish(bug);
  }
};

Registry& registry() {
  static Registry one;
  return one;
}

int main() {
  // So that the registry is younger than anything that the first closure sets up.
  if (Domain::anonymous().defer([] {}) != Status::ok) set_up_failed("defer");
  for (int i = 0; i < kClosures; ++i) {
    const auto closure = [&ran = registry().ran] {
      usleep(1000);
      ++ran;
    };
    if (registry().domain.defer(closure) != Status::ok) set_up_failed("defer");
  }
  while (registry().ran == 0) usleep(100);
  if (control()) registry().domain.barrier();
}
