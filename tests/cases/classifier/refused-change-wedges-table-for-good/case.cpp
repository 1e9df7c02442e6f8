// One bad change, and then a good one from a new process.
#include "case.hpp"

#include <gracetree/classifier.hpp>
using namespace gracetree;
using namespace gracetree::classifier;

RuleKey key_of(unsigned n) { return {n, {.source = n << 8, .source_length = 24}}; }
template <class Body>
bool as_writer(const char* name, Body body) {
  const pid_t child = spawn([&] {
    const Domain domain = Domain::open(name, {.retired_limit = 512 << 10});
    Processor self(domain, "writer");
    const Table table = Table::create_own(domain);
    Writer writer(table, self);
    const bool done = body(table, writer);
    std::fflush(stdout), _exit(done ? 0 : 1);
  });
  int status;
  waitpid(child, &status, 0);
  return status == 0;
}
bool say(const char* what, const Result& result) {
  std::printf("  %s: %s\n", what, std::string(describe(result)).c_str());
  return static_cast<bool>(result);
}
bool wedged(const char* name, std::vector<Edit> edits, Terms terms) {
  std::printf("%s\n", name);
  as_writer(name, [&](const Table&, Writer& writer) {
    writer.apply({Operation::kInsert, key_of(1), 1});
    return say("the bad change", writer.apply(edits, terms));
  });
  return !as_writer(name, [](const Table& table, Writer& writer) {
    TableBuilder empty(table, 1);
    return say("a small insertion", writer.apply({Operation::kInsert, key_of(9), 1})) |
           say("a switch to another table", writer.switch_to(empty));
  });
}
int main() {
  // The second edit's rule exists, so the change is rejected.
  bool bug = wedged(
      "large-rule",
      {{Operation::kInsert, key_of(2), 1, control() ? 64U : 1U << 20}, {Operation::kInsert, key_of(1), 1}},
      {});
  bug |= wedged("unknown-kind", {{Operation::kErase, key_of(1)}},
                {.disposal = {.kind = control() ? Kind::heap : Kind{1}}});
  finish(bug);
}
