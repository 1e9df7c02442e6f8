#include "fixture.hpp"

namespace gracetree::classifier {
namespace {

class TotalsWithNoSection : public TableFixture {};

// A reader that is paused while it copies the journal can get the slot of one swap, in an index that has been
// freed since, and the null block of a later table's first switch.
TEST_F(TotalsWithNoSection, FollowNothingThatAFreedSlotHolds) {
  ASSERT_TRUE(writer_.apply({.operation = Operation::kInsert, .key = {.number = 1}}));
  const Totals before = table_.totals();
  const std::span reused = domain_.region("reused", sizeof(Slot));
  std::ranges::fill(reused, std::byte{0xF0});
  Workspace& workspace = TableAccess::header(table_).workspaces.front();
  workspace.journal.swap.store({static_cast<std::uint64_t>(reused.data() - domain_.base()), {}});
  workspace.journal.totals = workspace.totals_in_use + 1;
  workspace.journal.kind = Journal::Kind::kSwap;
  EXPECT_EQ(table_.totals(), before);
}

}  // namespace
}  // namespace gracetree::classifier
