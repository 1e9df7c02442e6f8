// Starts writers one after another, each in a process of its own and making ordinary changes of 200 edits,
// and stops each with SIGSTOP. After each, this process makes one change, which must pass those that are
// stopped. With CONTROL the writers are killed instead.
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
  const Table table = Table::create_own(domain, 10'000);
  Processor self(domain, argc > 1 ? argv[1] : "main");
  Writer writer(table, self);
  const auto rules = [](Operation operation) {
    std::vector<Edit> edits;
    for (std::uint32_t i = 1; i <= 200; ++i)
      edits.push_back({operation, {i, {.source = i, .source_length = 32}}});
    return edits;
  };
  const std::vector<Edit> replacements = rules(Operation::kReplace);
  if (argc > 1) {
    for (;;) (void)writer.apply(replacements);
  }
  if (!writer.apply(rules(Operation::kInsert))) return 2;
  std::vector<pid_t> children;
  int code = 0;
  while (children.size() < 20 && code == 0) {
    const std::string name = "writer" + std::to_string(children.size());
    const std::uint64_t revision = table.revision();
    const pid_t child = children.emplace_back(fork());
    if (child == 0) _exit(execl(argv[0], argv[0], name.c_str(), nullptr));
    while (table.revision() < revision + 20) std::this_thread::sleep_for(1ms);
    kill(child, std::getenv("CONTROL") != nullptr ? SIGKILL : SIGSTOP);
    waitpid(child, nullptr, WUNTRACED);
    const auto before = std::chrono::steady_clock::now();
    const Result result = writer.apply(replacements);
    if (result) continue;
    std::printf("BUG: with %zu writers stopped, a change waited %ld ms and was refused: %s\n",
                children.size(), long((std::chrono::steady_clock::now() - before) / 1ms),
                std::string(describe(result)).c_str());
    code = result.status == Status::timed_out ? 1 : 2;
  }
  if (code == 0) std::puts("right: a change passed each of 20 writers");
  for (const pid_t child : children) {
    if (std::getenv("CONTROL") == nullptr) kill(child, SIGKILL);
  }
  return code;
}
