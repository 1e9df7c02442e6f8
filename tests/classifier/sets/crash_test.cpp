// A replica with sets in a process of its own, killed at random moments.
#include "../rules/killed_agents.hpp"
#include "classifier/sets/layout.hpp"
#include "support.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::uint64_t kPeriod = 300;

Prefixes prefixes_at(std::uint64_t position) {
  PlainSet unused;
  Prefixes prefixes = Clusters(position).change(unused, 0, position % 50 == 0 ? 500 : 3).added;
  put_in_order(prefixes);
  return prefixes;
}

// The log is a function of the position. Repeating or skipping any record changes the verdicts.
std::string record_at(std::uint64_t position) {
  if (position % kPeriod == 1) return set_record({SetOperation::kCreate, "a"});
  if (position % kPeriod == 0 && position % (4 * kPeriod) == 0)
    return set_record({SetOperation::kDelete, "a"});
  if (position % 70 == 0) return set_record({SetOperation::kReplace, "a"}, {.added = prefixes_at(position)});
  if (position % 3 == 0) return set_record({.name = "a"}, {prefixes_at(position - 1)});
  return set_record({.name = "a"}, {.added = prefixes_at(position)});
}

void serve_sets(const Domain& domain, Progress& progress, std::uint64_t last) {
  Member member(domain);
  for (bool interrupted = true; progress.position < last; interrupted = false) {
    member.position = progress.position;
    const std::uint64_t position = member.position + 1;
    const Verdict verdict = member.decide({.update = record_at(position), .interrupted = interrupted});
    progress.verdicts[position % 2] = digest(progress.verdicts[(position - 1) % 2], verdict);
    progress.position = position;
    member.replica->release(Position{position});
  }
}

TEST(SetCrash, AKilledAgentsSuccessorMakesEachChangeOnceAndLosesNoBlock) {
  const Domain tended = kill_agents(serve_sets);
  const Progress& progress = progress_in(tended);
  Member unharmed, last(tended);
  std::uint64_t verdicts = 0;
  while (unharmed.position < progress.position)
    verdicts = digest(verdicts, unharmed.decide({.update = record_at(unharmed.position + 1)}));
  EXPECT_EQ(progress.verdicts[progress.position % 2], verdicts);
  EXPECT_EQ(last.snapshot(), unharmed.snapshot());
  EXPECT_EQ(list_sets(tended), list_sets(unharmed.domain));
  last.position = progress.position;
  delete_set(last, "a");
  for (int round = 0; round < 3; ++round) {
    last.replica->release(Position{last.position});
    ASSERT_EQ(tended.synchronize(), Status::ok);
  }
  // The root's, and a spare one.
  const auto is_there = [](const Slot& slot) { return static_cast<bool>(slot.load()); };
  EXPECT_LE(std::ranges::count_if(sets::SetStore::find(tended)->chunks, is_there), 2);
}

}  // namespace
}  // namespace gracetree::classifier
