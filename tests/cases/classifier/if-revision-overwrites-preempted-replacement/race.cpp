// Two processes share one table. One makes single replacements of rule 1, on a core that it shares with a
// busy neighbour. The other reads the revision, then the rule, and replaces it with if_revision: if that
// takes effect, it must have replaced the version that it read. Nobody is killed or stopped. With CONTROL,
// the first process makes its replacements as changes of one edit, which take the writer lock.
#include <sched.h>
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <gracetree/classifier.hpp>
#include <thread>

using namespace gracetree;
using namespace gracetree::classifier;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

void spin(Clock::duration time) {
  for (const auto end = Clock::now() + time; Clock::now() < end;) {
  }
}

void take_core(int place) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  for (int core = CPU_SETSIZE; core-- > 0;) {
    if (CPU_ISSET(core, &cores) && place-- != 0) CPU_CLR(core, &cores);
  }
  if (sched_setaffinity(0, sizeof cores, &cores) != 0) std::exit(2);
}

int main() {
  const bool control = std::getenv("CONTROL") != nullptr;
  const auto end = Clock::now() + (control ? 20s : 90s);
  const pid_t neighbour = fork();
  if (neighbour == 0) {
    for (take_core(0); Clock::now() < end; spin(400us)) std::this_thread::sleep_for(600us);
    _exit(0);
  }
  const pid_t rival = fork();
  const Domain domain = Domain::open("race");
  take_core(rival == 0 ? 0 : 1);
  const Table table = Table::create_own(domain);
  Processor self(domain, rival == 0 ? "replacer" : "careful");
  Writer writer(table, self);
  const RuleKey key{1, {}};
  (void)writer.apply(Edit{Operation::kInsert, key, 0});
  const Edit edit{Operation::kReplace, key, 1};
  if (rival == 0) {
    for (; Clock::now() < end; spin(2us))
      (void)(control ? writer.apply(std::span(&edit, 1)) : writer.apply(edit));
    _exit(0);
  }
  long applied = 0, wrong = 0;
  while (Clock::now() < end && wrong < 3) {
    const std::uint64_t revision = table.revision();
    std::uint32_t version = 0;
    {
      const Guard guard(self);
      version = table.find(key)->version;
    }
    spin(2us);  // it decides what to write
    const Result result = writer.apply(std::span(&edit, 1), {.if_revision = revision});
    if (!result) continue;
    ++applied;
    if (result.before.version == version) continue;
    ++wrong;
    std::printf("read revision %lu and version %u; if_revision %lu then overwrote version %u\n", revision,
                version, revision, result.before.version);
  }
  for (const pid_t child : {rival, neighbour}) {
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
  }
  std::printf("%s: %ld of %ld conditional changes overwrote a replacement that they had not seen\n",
              wrong ? "BUG" : "right", wrong, applied);
  return wrong != 0;
}
