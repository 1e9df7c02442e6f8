// Result::revision is "the table's, after the change or at its refusal". A reader stalls until a change is
// refused at the cap. CONTROL=1 has no stall, and the change is refused for a missing rule.
#include <cstdio>
#include <cstdlib>
#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

int main() {
  const Domain domain =
      Domain::anonymous({.heap_bytes = 64 << 20, .retired_limit = 64 << 10, .log_reports = false});
  const Table table = Table::create(domain);
  Processor self(domain, "writer"), reader(domain, "reader");
  Writer writer(table, self);
  if (!writer.apply({.key = {1}})) return 2;
  if (!getenv("CONTROL")) reader.busy();
  const std::array edits{Edit{Operation::kReplace, {getenv("CONTROL") ? 2U : 1U}}};
  Result result;
  while ((result = writer.apply(edits))) continue;
  reader.idle();
  const bool right = result.revision == table.revision();
  std::printf("%s: \"%s\" at revision %lu, and the table is at %lu\n", right ? "right" : "BUG",
              std::string(describe(result)).c_str(), result.revision, table.revision());
  return !right;
}
