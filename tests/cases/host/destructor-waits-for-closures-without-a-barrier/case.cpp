// A static destructor takes long, with deleters pending. They must run if it calls a barrier, and not
// otherwise.
#include "case.hpp"

#include <condition_variable>
#include <gracetree/rcu.hpp>

using namespace gracetree;

constexpr int kObjects = 100;

struct Pool {
  std::string way;
  bool with_barrier = false;
  std::atomic<int> out{kObjects};
  std::atomic<bool> flushed{false};
  std::mutex mutex;
  std::condition_variable unused;

  void poll() {
    std::unique_lock lock(mutex);
    while (out != 0) {
      if (way.starts_with("polls-yielding")) {
        std::this_thread::yield();
      } else if (way == "polls-with-timeouts") {
        unused.wait_for(lock, 10ms);
      } else {
        usleep(1000);
      }
    }
  }

  // Changes nothing but registers, of the state's kind.
  template <class State>
  void compute(unsigned seconds, State factor) {
    std::thread([this, seconds] { sleep(seconds), flushed = true; }).detach();
    State state = 1;
    while (!flushed && out != 0) state = state * factor + 1;
    std::printf("computed %Lg\n", static_cast<long double>(state));
  }

  ~Pool() {
    rcu_default_domain().unlock();
    if (with_barrier) rcu_barrier();
    const auto end = std::chrono::steady_clock::now() + 4s;
    if (way.starts_with("polls")) poll();
    if (way == "counts")
      for (int i = 0; i < 80; ++i) usleep(50'000);
    if (way == "reads-the-clock")
      while (std::chrono::steady_clock::now() < end) usleep(1000);
    if (way.starts_with("awaits")) {
      std::thread([this] { sleep(way == "awaits-a-thread" ? 4 : 25), flushed = true; }).detach();
      while (!flushed && out != 0) usleep(1000);
    }
    if (way == "computes" || way == "computes-for-long")
      compute<std::uint64_t>(way == "computes" ? 20 : 120, 6364136223846793005);
    if (way == "computes-doubles") compute<double>(20, 1);
    if (way == "computes-long-doubles") compute<long double>(20, 1);
    if (way == "sleeps") std::this_thread::sleep_for(17s);
    std::printf("%s: %d deleters ran\n", way.c_str(), kObjects - out);
    finish(out != (with_barrier ? 0 : kObjects));
  }
};

int main(int count, char** words) {
  static Pool pool;
  pool.way = words[1];
  pool.with_barrier = count > 2;
  if (pool.way == "polls-as-another-user" && setuid(65534) != 0) set_up_failed("setuid");
  if (pool.way.ends_with("beside-a-timer")) std::thread([] { sleep(1000); }).detach();
  rcu_default_domain().lock();
  for (int i = 0; i < kObjects; ++i) rcu_retire(new int, [](int* object) { delete object, --pool.out; });
}
