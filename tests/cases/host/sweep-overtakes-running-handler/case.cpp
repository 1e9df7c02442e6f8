// A rule of a structure is retired singly with a kind, and then the whole table is replaced.
// The rule's handler follows the rule's pointer to its action, another block of the same structure.
// Modes: slow (the handler takes 0.6 s), killed (its process dies in it, and another runs it again).
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <gracetree/gracetree.hpp>
#include <string>
#include <thread>

using namespace gracetree;
using namespace std::chrono_literals;

struct Action {
  std::uint64_t table;
  char rest[56];
};
struct Rule {
  Ref action;
};
struct Table {
  Structure structure;
  Slot rule;
};
struct Shared {
  std::atomic<int> entered, finished;
  std::atomic<std::uint64_t> seen;
};

static void load_table(Processor& self, Slot& slot, std::uint64_t number) {
  Draft root = self.make<Table>();
  Table& table = *root.as<Table>();
  if (self.begin_structure(root, table.structure) != Status::ok) exit(2);
  {
    Builder builder(self, table.structure);
    Block first;
    for (int i = 0; i < 100000; ++i) {
      const Block action = builder.add(sizeof(Action));
      if (!action) exit(2);
      action.as<Action>()->table = number;
      if (i == 0) first = action;
    }
    const Block rule = builder.add(sizeof(Rule));
    rule.as<Rule>()->action = first.ref;
    new (&table.rule) Slot(rule.ref);
  }
  if (self.replace(slot, std::move(root)) != Status::ok) exit(2);
}

static Shared& shared_of(const Domain& domain) {
  return *reinterpret_cast<Shared*>(domain.region("shared", sizeof(Shared)).data());
}

static pid_t start_handler(std::chrono::milliseconds takes) {
  const pid_t child = fork();
  if (child != 0) return child;
  execl("/proc/self/exe", "case", "handler", std::to_string(takes.count()).c_str(), nullptr);
  _exit(2);
}

int main(int, char** argv) {
  const std::string mode = argv[1];
  const Domain domain = Domain::open("rules", {.log_reports = false});
  Shared& shared = shared_of(domain);
  if (mode == "handler") {
    domain.register_kind(
        "close", {.run = [&](const Free& free) {
          shared.entered = 1;
          std::this_thread::sleep_for(std::chrono::milliseconds(atoi(argv[2])));
          shared.seen = domain.get<Action>(reinterpret_cast<const Rule*>(free.bytes.data())->action)->table;
          shared.finished = 1;
        }});
    for (;;) pause();
  }
  const bool control = getenv("CONTROL") != nullptr && strcmp(getenv("CONTROL"), "1") == 0;
  Processor self(domain, "writer");
  Slot& slot = domain.root("table");
  load_table(self, slot, 1);
  pid_t handler = start_handler(mode == "slow" ? 600ms : 60000ms);
  {
    const Guard guard(self);
    Table& table = *domain.get<Table>(slot.load());
    if (self.erase(table.rule, table.rule.load(), {.disposal = {.kind = domain.kind("close")}}) != Status::ok)
      return 2;
  }
  for (int i = 0; i < 1000 && !shared.entered; ++i) std::this_thread::sleep_for(5ms);
  if (!shared.entered) return 2;
  const auto reload = [&] {
    load_table(self, slot, 2);  // retires table 1
    std::this_thread::sleep_for(300ms);
    load_table(self, slot, 3);
  };
  if (!control) reload();
  if (mode == "killed") {
    kill(handler, SIGKILL);
    waitpid(handler, nullptr, 0);
    handler = start_handler(0ms);
  }
  for (int i = 0; i < 2000 && !shared.finished; ++i) std::this_thread::sleep_for(5ms);
  if (control) reload();
  kill(handler, SIGKILL);
  waitpid(handler, nullptr, 0);
  Domain::remove("rules");
  if (!shared.finished) return 2;
  printf("%s: the handler of table 1's rule found an action of table %llu\n", mode.c_str(),
         (unsigned long long)shared.seen);
  return shared.seen == 1 ? 0 : 1;
}
