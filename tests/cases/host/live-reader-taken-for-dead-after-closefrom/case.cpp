// A service opens a domain, closes its inherited descriptors as daemons do, and opens a second domain.
// A reader in another process then holds a rule of the first domain under a guard, while the service replaces
// it.
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <gracetree/gracetree.hpp>
#include <thread>

using namespace gracetree;
using namespace std::chrono_literals;
struct Rule {
  std::atomic<std::uint64_t> version;
};

static std::atomic<int>& holding(const Domain& domain) {
  return *reinterpret_cast<std::atomic<int>*>(domain.region("holding", sizeof(int)).data());
}

static int read_rule() {
  const Domain rules = Domain::open("rules");
  Processor self(rules, "reader");
  const Guard guard(self);
  const Rule* rule = self.read<Rule>(rules.root("rule"));
  const std::uint64_t before = rule->version;
  holding(rules) = 1;
  std::this_thread::sleep_for(1500ms);
  const std::uint64_t after = rule->version;
  printf("under one guard, the reader's rule was version %lu and then version %lu; crashes counted: %lu\n",
         before, after, static_cast<std::uint64_t>(rules.counters().crashes));
  fflush(stdout);
  _exit(before != after);
}

int main(int count, char**) {
  if (count > 1) return read_rule();
  const char* control = getenv("CONTROL");
  closefrom(3);  // whatever started this test may have left some open
  const Domain rules = Domain::open("rules");
  if (control == nullptr || strcmp(control, "1") != 0) closefrom(3);
  const Domain statistics = Domain::open("statistics");

  Processor self(rules, "writer");
  Slot& slot = rules.root("rule");
  if (self.replace(slot, self.make<Rule>(1U)) != Status::ok) return 2;
  const pid_t reader = fork();
  if (reader == 0) _exit(execl("/proc/self/exe", "case", "reader", nullptr) != 0 ? 2 : 0);
  for (int i = 0; i < 5000 && !holding(rules); ++i) std::this_thread::sleep_for(1ms);
  if (self.replace(slot, self.make<Rule>(2U)) != Status::ok) return 2;
  self.barrier(600ms);  // must time out, since the reader holds version 1
  for (int i = 0; i < 200000; ++i) self.keep(self.make<Rule>(3U));
  int status = 0;
  waitpid(reader, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 2;
}
