#include "case.hpp"
using namespace gracetree;
int main() {
  auto& ready = shared<std::atomic<int>>();
  auto& id = shared<DomainId>();
  const pid_t child = spawn([&] {
    const Domain domain = Domain::open("rules", {.directory = "merged"});
    id = domain.id();
    if (!control()) closefrom(3);
    ready = 1;
    pause();
  });
  while (ready == 0) usleep(1000);
  bool bug = false;
  for (const char* when : {"while its process runs", "after that has ended"}) {
    try {
      const bool same = Domain::open("rules", {.directory = "merged", .create = false}).id() == id;
      std::printf("%s: opened with %s id\n", when, same ? "the same" : "a new");
      bug |= !same;
    } catch (const Error& error) {
      std::printf("%s: %s\n", when, error.what());
      bug = true;
    }
    if (ready.exchange(0) != 0) end_all({child});
  }
  finish(bug);
}
