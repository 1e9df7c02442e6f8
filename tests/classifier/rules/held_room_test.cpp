// While frees are held, a host can apply every record that a coordinator passes by span_rule.hpp.
#include "member.hpp"

namespace gracetree::classifier {
namespace {

const ReplicaOptions kCompact{.threads = 1, .compact = true};

// A host that is never told to free, beside a coordinator that keeps starting anew.
class HeldFrees : public testing::Test {
 protected:
  HeldFrees() { host_.level = coordinator_.level = cluster::FeatureLevel::k0_7; }

  static Conditions conditions(TableId table, HeldRule rule = HeldRule::kOrdinary) {
    return {.room = 50 << 20, .retired_reserve = 8 << 20, .table = table, .held_rule = rule};
  }

  Rejection decide(const std::string& update) {
    restart_now_and_then(coordinator_, 7);
    const Verdict verdict = coordinator_.decide({.update = update, .reclaimed = reclaimed_});
    EXPECT_EQ(host_.decide({.update = update, .reclaimed = reclaimed_}), verdict);
    return rejection_of(verdict);
  }
  Rejection change_tables(TableOperation operation) {
    Conditions header = conditions(kMainTable);
    header.operation = operation;
    header.table_name = "t";
    return decide(encode_change(header));
  }
  Rejection put(Operation operation, const Conditions& header, std::uint32_t bytes = kMinRuleBytes) {
    const RuleEdit edit{.operation = operation, .number = 1, .match = host_match(1), .bytes = bytes};
    return decide(encode_change(header, {&edit, 1}));
  }
  void let_frees_run() {
    host_.replica->release(reclaimed_ = Position{host_.position});
    ASSERT_EQ(host_.domain.barrier(), Status::ok);
  }

  // Compiled forms may take half of the heap, since no agent limits them here.
  Member host_{Domain::anonymous({.heap_bytes = 128 << 20, .max_processors = 64, .log_reports = false})};
  AnyMember coordinator_{small_domain(), kCompact};
  Position reclaimed_{};
};

TEST_F(HeldFrees, DeletedTablesKeepTheirRoom) {
  Rejection why = Rejection::kNone;
  TableId table = kMainTable;
  while (why == Rejection::kNone) {
    change_tables(TableOperation::kDelete);
    ASSERT_EQ(change_tables(TableOperation::kCreate), Rejection::kNone);
    why = put(Operation::kInsert, conditions(++table));
  }
  EXPECT_EQ(why, Rejection::kNoRoom);
  let_frees_run();
  EXPECT_EQ(put(Operation::kInsert, conditions(table)), Rejection::kNone);
}

TEST_F(HeldFrees, EmptiedSizesKeepTheirRoomButForAnEmergency) {
  ASSERT_EQ(put(Operation::kInsert, conditions(kMainTable)), Rejection::kNone);
  std::uint32_t bytes = kMinRuleBytes;
  while (put(Operation::kReplace, conditions(kMainTable), bytes += bytes / 20) == Rejection::kNone) continue;
  EXPECT_EQ(put(Operation::kReplace, conditions(kMainTable), bytes), Rejection::kNoRoom);
  EXPECT_EQ(put(Operation::kReplace, conditions(kMainTable)), Rejection::kNone) << "a size that is held";
  EXPECT_EQ(put(Operation::kReplace, conditions(kMainTable, HeldRule::kEmergency), bytes), Rejection::kNone);
  EXPECT_EQ(put(Operation::kReplace, conditions(kMainTable, HeldRule::kIgnored), 2 * bytes), Rejection::kNone)
      << "a record of an earlier release";
  let_frees_run();
  EXPECT_EQ(put(Operation::kReplace, conditions(kMainTable), 4 * bytes), Rejection::kNone);
}

TEST_F(HeldFrees, ARuleMayGoBackAndForthBetweenTwoSizes) {
  ASSERT_EQ(put(Operation::kInsert, conditions(kMainTable)), Rejection::kNone);
  for (std::uint32_t turn = 0; turn < 100; ++turn)
    ASSERT_EQ(put(Operation::kReplace, conditions(kMainTable), 128 << turn % 2), Rejection::kNone) << turn;
}

}  // namespace
}  // namespace gracetree::classifier
