// Three writer processes of one table, of which two are paused at chosen instructions and then go on.
// A pause is made by single-stepping until the writer is about to compare-and-swap from a given value.
#include "case.hpp"

#include <ucontext.h>

#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

struct Actor {
  std::atomic<int> orders, done, paused, go;
};
struct Shared {
  Actor replacer, inserter;
  std::atomic<std::uint64_t> block;  // the Ref of the rule's first version
  std::atomic<unsigned> confirmed;
};
Shared& all = shared<Shared>();
Actor* me;
constexpr greg_t kTrapFlag = 0x100;
std::atomic<int> steps_left;

RuleKey key_of(unsigned n) { return {n, {.source = n << 8, .source_length = 24}}; }
template <class Ready>
void await(Ready ready, const char* what) {
  for (const long begin = now_us(); !ready(); usleep(200)) {
    if (now_us() - begin > 30'000'000) set_up_failed(what);
  }
}
void pause_before_swap_from_block() {
  struct sigaction action {};
  action.sa_flags = SA_SIGINFO;
  action.sa_sigaction = [](int, siginfo_t* info, void* context) {
    auto& registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
    const auto* code = reinterpret_cast<const unsigned char*>(registers[REG_RIP]);
    registers[REG_EFL] |= kTrapFlag;
    if (--steps_left == 0) registers[REG_EFL] &= ~kTrapFlag;
    if (code[0] != 0xF0 || code[2] != 0x0F || code[3] != 0xB1 ||
        std::uint64_t(registers[REG_RAX]) != all.block)
      return;
    registers[REG_EFL] &= ~kTrapFlag;
    const int number = ++me->paused;
    while (me->go < number) usleep(200);
  };
  sigaction(SIGTRAP, &action, nullptr);
  steps_left = 300'000;
  raise(SIGTRAP);
}
template <class Work>
pid_t start(Actor& actor, const char* name, Work work) {
  return spawn([&] {
    me = &actor;
    const Domain domain = Domain::open("t", {.log_reports = false});
    Processor self(domain, name);
    const Table table = Table::create_own(domain);
    Writer writer(table, self);
    for (;; ++me->done) {
      while (me->orders == me->done) usleep(200);
      work(writer, me->done);
    }
  });
}
int main() {
  Actor &replacer = all.replacer, &inserter = all.inserter;
  const pid_t first = start(replacer, "replacer", [](Writer& writer, int order) {
    pause_before_swap_from_block();
    const Result result = writer.apply({Operation::kReplace, key_of(1), 1000U + order});
    if (result) all.confirmed = result.after.action;
  });
  const pid_t second = start(inserter, "inserter", [](Writer& writer, int) {
    std::vector<Edit> edits;  // enough to make the index grow
    for (unsigned n = 100; n < 1100; ++n) edits.push_back({Operation::kInsert, key_of(n), n});
    pause_before_swap_from_block();
    if (!writer.apply(edits)) set_up_failed("insert");
  });
  const Domain domain = Domain::open("t", {.log_reports = false});
  Processor self(domain, "third");
  const Table table = Table::create_own(domain);
  Writer writer(table, self);
  if (!writer.apply({Operation::kInsert, key_of(1), 1})) set_up_failed("first rule");
  const auto block_now = [&] {
    const Guard guard(self);
    return writer.prepare({Operation::kReplace, key_of(1), 0}).plan().old_block.bits();
  };
  all.block = block_now();

  // The replacer is paused before its swap, and the third writer replaces that version first.
  ++replacer.orders;
  await([&] { return replacer.paused == 1; }, "first pause of the replacer");
  if (!writer.apply({Operation::kReplace, key_of(1), 2})) set_up_failed("second version");
  usleep(100'000);
  // The inserter passes the replacer, and is paused if it is about to clear the replacer's lane.
  ++inserter.orders;
  await([&] { return inserter.paused == 1 || inserter.done == 1; }, "the inserter");
  replacer.go = 1;
  await([&] { return replacer.done == 1; }, "first replacement");
  // Ordinary replacements, until the heap gives the rule its first block again.
  for (int tries = 0; inserter.paused == 1 && block_now() != all.block; ++tries) {
    if (tries == 200'000 || !writer.apply({Operation::kReplace, key_of(1), 3}))
      set_up_failed("reuse of the block");
    self.collect();
  }
  if (control() || inserter.paused == 0) {
    inserter.go = 100;
    await([&] { return inserter.done == 1; }, "insertions");
    all.block = block_now();
  }
  ++replacer.orders;
  await([&] { return replacer.paused == 2; }, "second pause of the replacer");
  inserter.go = 100;
  await([&] { return inserter.done == 1; }, "insertions");
  replacer.go = 100;
  await([&] { return replacer.done == 2; }, "second replacement");

  const auto answer = [&] {
    const Guard guard(self);
    const Rule* rule = table.lookup(key_of(1).match.first_packet());
    return rule != nullptr ? long{rule->action} : -1;
  };
  const long at_once = answer();
  self.barrier();
  for (unsigned n = 5000; n < 75000; ++n)
    writer.apply({Operation::kInsert, key_of(n), n});  // other packets' rules
  const long later = answer();
  std::printf("confirmed action %u; lookup gives %ld, and after unrelated insertions %ld (-1: no rule)\n",
              all.confirmed.load(), at_once, later);
  end_all({first, second});
  const bool bug = at_once != all.confirmed || later != all.confirmed;
  if (bug) std::puts("BUG");
  finish(bug);
}
