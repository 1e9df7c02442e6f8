// A program with GRACETREE_DOMAIN is killed as it starts. The next one should take the name over.
#include "case.hpp"

#include <gracetree/rcu.hpp>
#include <mutex>

bool exists(const std::string& name) { return access(("/dev/shm/gracetree." + name).c_str(), F_OK) == 0; }
int main() {
  setenv("GRACETREE_DOMAIN", "app", 1);
  auto& ready = shared<std::atomic<bool>>();
  const auto use = [&] {
    std::scoped_lock region(gracetree::rcu_default_domain());
    ready = true;
  };
  for (int round = 1; round <= 50; ++round) {
    ready = false;
    const pid_t victim = spawn([&] { use(), pause(); });
    while (control() ? !ready : !exists("app")) continue;
    end_all({victim});
    int misnamed = 0;
    for (int run = 0; run < 3; ++run) {
      int status;
      waitpid(spawn([&] { use(), std::exit(exists("app." + std::to_string(getpid()))); }), &status, 0);
      misnamed += status != 0;
    }
    if (misnamed == 0) continue;
    std::printf("after kill %d, %d of 3 later runs, one at a time, were named app.PID; `app` is left: %d\n",
                round, misnamed, exists("app"));
    finish(true);
  }
  std::puts("every later run had the name");
}
