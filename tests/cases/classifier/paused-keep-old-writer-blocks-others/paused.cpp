// A writer that inserts and erases with keep_old is stopped again and again. Each time, this process makes
// one change, which must pass it. With CONTROL the writer does not use keep_old.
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

int main(int argc, char** argv) {
  const Domain domain = Domain::open("paused", {.log_reports = false});
  const Table table = Table::create_own(domain);
  Processor self(domain, argc > 1 ? argv[1] : "main");
  Writer writer(table, self);
  const bool keep_old = std::getenv("CONTROL") == nullptr;
  while (argc > 1) {  // NOLINT(bugprone-infinite-loop): it writes until it is killed
    (void)writer.apply(Edit{Operation::kInsert, {1}}, {.keep_old = keep_old});
    const Result erased = writer.apply(Edit{Operation::kErase, {1}}, {.keep_old = keep_old});
    if (erased && keep_old) (void)self.retire(erased.old_block);
  }
  const pid_t child = fork();
  if (child == 0) _exit(execl(argv[0], argv[0], "writer", nullptr));
  Result result;
  for (std::uint32_t number = 2; number < 50 && result; ++number, kill(child, SIGCONT)) {
    for (const std::uint64_t revision = table.revision(); table.revision() < revision + 20;)
      std::this_thread::sleep_for(1ms);
    kill(child, SIGSTOP);
    waitpid(child, nullptr, WUNTRACED);
    const Guard guard(self);
    result = writer.apply(Edit{Operation::kInsert, {number}});
  }
  kill(child, SIGKILL);
  std::printf("%s: a change beside a stopped writer gave: %s\n", result ? "right" : "BUG",
              std::string(describe(result)).c_str());
  return result ? 0 : 1;
}
