// A program keeps a Compiler, or has a TableBuilder, and forks a worker. The worker opens the domain again,
// as the manual says, does a lookup, and leaves the scope as a return from main() does.
#include "case.hpp"

#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

enum class Use { compiler, builder, switching };
const RuleKey kKey{1, {.source = 1 << 8, .source_length = 24}};

bool child_hangs(Use use) {
  pid_t child;
  {
    const Domain domain = Domain::open("t");
    Processor self(domain, "parent");
    const Table table = Table::create_own(domain);
    Writer writer(table, self);
    writer.apply({Operation::kInsert, kKey, 1});
    std::optional<Compiler> compiler;
    std::optional<TableBuilder> builder;
    if (use == Use::compiler) compiler.emplace(table).notify();
    if (use != Use::compiler) builder.emplace(table, 1);
    std::this_thread::sleep_for(300ms);
    if (control()) compiler.reset(), builder.reset();
    std::fflush(stdout);
    if ((child = fork()) == 0) {
      alarm(5);
      const Domain own = Domain::open("t");
      Processor worker(own, "worker");
      const Guard guard(worker);
      if (Table::open_own(own)->lookup(kKey.match.first_packet()) == nullptr) _exit(2);
      if (compile(table, self) != Status::invalid) _exit(1);
      if (use == Use::switching && builder)
        _exit(writer.switch_to(*builder).status == Status::invalid ? 0 : 1);
    }
  }
  if (child == 0) _exit(0);
  int status;
  waitpid(child, &status, 0);
  if (WIFEXITED(status) && WEXITSTATUS(status) == 2) set_up_failed("lookup");
  return status != 0;
}
int main() {
  const bool compiler = child_hangs(Use::compiler), builder = child_hangs(Use::builder),
             switching = child_hangs(Use::switching);
  std::printf("child aborted or stuck for 5 s: in ~Compiler %d, in ~TableBuilder %d, in switch_to %d\n",
              compiler, builder, switching);
  if (compiler || builder || switching) std::puts("BUG");
  finish(compiler || builder || switching);
}
