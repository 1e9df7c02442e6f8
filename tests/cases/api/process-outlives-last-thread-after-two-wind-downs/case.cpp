#include "case.hpp"

#include <fstream>
#include <gracetree/rcu.hpp>
#include <mutex>
#include <random>
using namespace gracetree;
// The program: main starts two acceptors and calls pthread_exit. Each serves a few requests, a thread for
// each, with one empty region.
void acceptor(unsigned seed) {
  std::mt19937 random(seed);
  if (control()) std::scoped_lock region(rcu_default_domain());
  for (auto left = 2 + random() % 8; left > 0; --left) {
    std::thread([] { std::scoped_lock region(rcu_default_domain()); }).join();
    spin_us(static_cast<long>(random() % 400));
  }
}
bool ends_within(pid_t child, long us) {
  for (const long begin = now_us(); now_us() - begin < us; usleep(1000))
    if (waitpid(child, nullptr, WNOHANG) == child) return true;
  return false;
}
int main(int count, char** words) {
  if (count > 1) {
    for (int i = 0; i < 2; ++i) std::thread(acceptor, getpid() + i).detach();
    pthread_exit(nullptr);
  }
  int runs = 0;
  for (const long begin = now_us(); now_us() - begin < 13'000'000; ++runs) {
    const pid_t child = spawn([&] { execl(words[0], words[0], "program", nullptr); });
    if (ends_within(child, 3'000'000)) continue;
    std::printf("run %d has not ended after 3 s; its threads:", runs + 1);
    for (const auto& task : std::filesystem::directory_iterator("/proc/" + std::to_string(child) + "/task")) {
      std::string name;
      std::ifstream(task.path() / "comm") >> name;
      std::printf(" %s", name.c_str());
    }
    kill(child, SIGTERM);
    if (ends_within(child, 1'000'000)) finish(true);
    std::printf("; it ignores SIGTERM\n");
    end_all({child});
    finish(true);
  }
  std::printf("all %d runs ended\n", runs);
  finish(false);
}
