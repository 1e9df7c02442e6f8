// A change that replaces one rule 8,192 times costs about what one that replaces 8,192 rules does.
#include "case.hpp"

#include <ctime>
#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

int main() {
  const Table table = Table::create(Domain::anonymous());
  Processor self(table.domain(), "writer");
  Writer writer(table, self);
  const auto match_of = [](std::uint32_t i) { return Match{.source = i, .source_length = 32}; };
  for (std::uint32_t i = 1; i <= kMaxEditsInChange; ++i)
    writer.apply({Operation::kInsert, {i, match_of(i)}, 1});
  const auto processor_time = [&](bool of_one_rule, Target target, std::uint64_t gate) {
    std::vector<Edit> edits;
    for (std::uint32_t i = 1; i <= kMaxEditsInChange; ++i)
      edits.push_back(
          {Operation::kReplace, {of_one_rule ? 1 : i, match_of(~i)}, i, kMinRuleBytes, 0, target});
    const std::clock_t began = std::clock();
    if (!writer.apply(edits, {.disposal = {.gate = gate}})) set_up_failed("the change was refused");
    return std::clock() - began;
  };
  bool bug = false;
  for (const Target target : {Target::kNumber, Target::kNumberWithNewMatch}) {
    for (const std::uint64_t gate : {0, 1}) {
      const long many = processor_time(false, target, gate), one = processor_time(!control(), target, gate);
      std::printf("%ld us for one rule, and %ld us for many\n", one, many);
      bug |= one > 8 * many + 50'000;
    }
  }
  finish(bug);
}
