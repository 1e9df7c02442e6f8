// A writer replaces a rule with keep_old, and frees the old block later, as writer.hpp tells it to.
// Meanwhile another process loads the table twice.
#include "case.hpp"

#include <gracetree/classifier.hpp>
using namespace gracetree;
using namespace gracetree::classifier;

constexpr unsigned kRules = 100;
RuleKey key_of(unsigned n) { return {n, {.source = n << 8, .source_length = 24}}; }
void load() {
  const pid_t loader = spawn([] {
    const Domain domain = Domain::open("t");
    Processor self(domain, "loader");
    const Table table = Table::create_own(domain);
    std::vector<NewRule> rules;
    for (unsigned n = 1; n <= kRules; ++n) rules.push_back({{key_of(n), n, 1}});
    TableBuilder builder(table, kRules);
    builder.add(rules);
    if (!Writer(table, self).switch_to(builder) || self.barrier() != Status::ok) set_up_failed("load");
  });
  int status;
  if (waitpid(loader, &status, 0) < 0 || status != 0) set_up_failed("loader");
}
int main() {
  load();
  const Domain domain = Domain::open("t");
  Processor self(domain, "writer");
  const Table table = *Table::open_own(domain);
  Writer writer(table, self);
  std::vector<Ref> kept;
  for (unsigned n = 1; n <= kRules; ++n) {
    const Result result = writer.apply({Operation::kReplace, key_of(n), 1000 + n}, {.keep_old = true});
    if (!result) set_up_failed("replace");
    kept.push_back(result.old_block);
  }
  const auto free_kept = [&] {
    self.synchronize();
    unsigned freed = 0;
    for (const Ref block : kept) freed += domain.free_now(block) == Status::ok;
    std::printf("free_now accepted %u of the caller's %u blocks\n", freed, kRules);
    return freed;
  };
  unsigned freed = control() ? free_kept() : 0;
  load(), load();
  if (!control()) freed = free_kept();
  // Ordinary insertions, which match none of the packets below.
  for (unsigned n = 5000; n < 45000; ++n) {
    if (!writer.apply({Operation::kInsert, key_of(n), 0})) set_up_failed("insert");
  }
  const Guard guard(self);
  unsigned wrong = 0;
  for (unsigned n = 1; n <= kRules; ++n) {
    const Rule* rule = table.lookup(key_of(n).match.first_packet());
    wrong += rule == nullptr || rule->key.number != n || rule->action != n;
  }
  std::printf("%u of the %u loaded rules no longer answer\n", wrong, kRules);
  finish(wrong != 0 || freed != kRules);
}
