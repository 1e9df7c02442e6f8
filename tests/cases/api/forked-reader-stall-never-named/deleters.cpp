// The child of a fork() inside a region retires objects. None may be deleted yet, or cost a thread.
#include <gracetree/rcu.hpp>

#include "case.hpp"

int main() {
  auto& domain = gracetree::rcu_default_domain();
  domain.lock();
  const pid_t child = spawn([&] {
    static std::atomic<int> deleted{0};
    for (int i = 0; i < 1000; ++i) gracetree::rcu_retire(&deleted, [](std::atomic<int>* count) { ++*count; });
    usleep(1'500'000);
    const long threads = std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
    const int early = deleted;
    domain.unlock();
    gracetree::rcu_barrier();
    std::printf("%ld threads; %d deleters ran in the region, and %d in all\n", threads, early,
                deleted.load());
    finish(threads > 32 || early != 0 || deleted != 1000);
  });
  domain.unlock();
  int status = 0;
  waitpid(child, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 2;
}
