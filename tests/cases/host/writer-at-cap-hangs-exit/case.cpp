#include <atomic>
#include <cstdio>
#include <future>
#include <gracetree/gracetree.hpp>
#include <thread>
using namespace gracetree;
using namespace std::chrono_literals;
// A static service whose destructor stops and joins its writer. The writer tries again at over_limit.
struct Service {
  Domain domain = Domain::anonymous({.retired_limit = 1 << 20});
  std::atomic<bool> stop{false};
  std::thread writer;
  void start() {
    writer = std::thread([this] {
      while (!stop) {
        auto* old = new char[300000];
        while (domain.defer([old] { delete[] old; }, 300000) == Status::over_limit) std::this_thread::yield();
      }
    });
  }
  void end() {
    stop = true;
    if (writer.joinable()) writer.join();
  }
  ~Service() { end(); }
};
int main() {
  const bool control = std::getenv("CONTROL") && *std::getenv("CONTROL") == '1';
  static Service service;
  static struct Slow {
    ~Slow() { std::this_thread::sleep_for(20ms); }
  } other;  // any other destructor
  service.start();
  std::this_thread::sleep_for(100ms);
  if (control) service.end();
}
