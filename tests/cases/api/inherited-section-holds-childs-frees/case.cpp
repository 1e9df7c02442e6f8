// The child's first thread takes its place under the inherited region, and then ends it or ends with it open.
#include "case.hpp"

#include <gracetree/rcu.hpp>

using namespace gracetree;

std::atomic<bool> ended;

int play(bool unlocks) {
  rcu_default_domain().lock();
  const pid_t child = spawn([&] {
    alarm(15);
    std::thread([] {
      rcu_synchronize();
      std::puts(ended ? "the grace period followed the section" : "BUG: a grace period passed the section");
      finish(!ended);
    }).detach();
    usleep(200'000);
    rcu_default_domain().lock();
    rcu_default_domain().unlock();
    usleep(200'000);
    ended = true;
    if (!unlocks) pthread_exit(nullptr);
    rcu_default_domain().unlock();
    pause();
  });
  rcu_default_domain().unlock();
  int status = 0;
  waitpid(child, &status, 0);
  return status;
}

int main() { finish(play(true) != 0 || play(false) != 0); }
