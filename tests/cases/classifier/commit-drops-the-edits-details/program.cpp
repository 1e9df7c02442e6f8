// Writer::prepare() and commit() must do what Writer::apply() does. CONTROL=1 uses apply().
#include <cstdio>
#include <cstdlib>
#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

// Replaces rule 1 by `text`. With `beside`, another rule is inserted between the two steps.
bool replaces(const char* text, bool beside) {
  const Domain domain = Domain::anonymous({.heap_bytes = 64 << 20});
  const Table table = Table::create(domain);
  Processor self(domain, "writer");
  Writer writer(table, self), other(table, self);
  const RuleLine old = parse_rule_line("1 src 10.0.0.1 comment \"old\""), next = parse_rule_line(text);
  if (!writer.apply({.key = old.key, .action = 1, .details = old.details})) std::exit(2);

  const Edit edit{.operation = Operation::kReplace,
                  .key = next.key,
                  .action = *next.action,
                  .target = Target::kNumberWithNewMatch,
                  .details = next.details};
  const Guard guard(self);
  Status status = Status::conflict;
  while (status == Status::conflict) {
    Replacement replacement = writer.prepare(edit);
    if (!replacement.plan()) std::exit(2);
    if (std::exchange(beside, false) && !other.apply({.key = {2, parse_match("src 10.9.9.9")}})) std::exit(2);
    status = getenv("CONTROL") ? writer.apply(edit).status : writer.commit(replacement);
  }
  std::vector<const Rule*> found;
  table.find_numbered(1, found);
  const bool right = line_of(*found.at(0)) == next;
  std::printf("%s: asked for `%s`, got %s, and the table has `%s`\n", right ? "right" : "WRONG", text,
              std::string(to_string(status)).c_str(), format_rule_line(line_of(*found[0])).c_str());
  return right;
}

int main() {
  bool right = replaces("1 src 10.0.0.1 action 2 version 2 comment \"new\"", false);
  right &= replaces("1 src 10.0.0.1 action 2 version 2 comment \"new\"", true);
  right &= replaces("1 src 10.0.0.2 action 2 version 2 comment \"new\"", false);
  right &= replaces("1 src 2001:db8::1 action 2 version 2 comment \"old\"", false);
  return right ? 0 : 1;
}
