// Quotas and the reserve for emergencies, on a host and on a coordinator that keeps starting anew.
#include "member.hpp"

namespace gracetree::classifier {
namespace {

const ReplicaOptions kCompact{.threads = 1, .compact = true};
constexpr std::uint64_t kRule = kMinRuleBytes + kIndexBytesOfRule;
constexpr std::uint64_t kMiB = 1 << 20;

class Quotas : public testing::Test {
 protected:
  static Conditions conditions(TableId table, HeldRule rule = HeldRule::kOrdinary) {
    return {.room = 80 * kMiB, .retired_reserve = 64 * kMiB, .table = table, .held_rule = rule};
  }

  Rejection decide(const std::string& update) {
    restart_now_and_then(coordinator_, 5);
    const cluster::Record record{
        .update = update, .reclaimed = Position{host_.position}, .feature_level = level_};
    host_.replica->release(record.reclaimed);
    const Verdict verdict = coordinator_.decide(record);
    EXPECT_EQ(host_.decide(record), verdict);
    return rejection_of(verdict);
  }
  Rejection change_tables(TableOperation operation, std::string_view name,
                          std::optional<std::uint64_t> quota = {}) {
    Conditions header = conditions(kMainTable);
    header.operation = operation;
    header.table_name = name;
    header.quota = quota;
    return decide(encode_change(header));
  }
  Rejection edit(const Conditions& header, const RuleEdit& edit) {
    return decide(encode_change(header, {&edit, 1}));
  }
  Rejection insert(const Conditions& header, std::uint32_t bytes = kMinRuleBytes) {
    ++last_number_;
    return edit(header, {Operation::kInsert, last_number_, host_match(last_number_), {}, {}, bytes});
  }
  // With ever smaller rules, until not even a plain one fits.
  void fill(const Conditions& header) {
    for (std::uint32_t bytes = kMiB; bytes >= kMinRuleBytes; bytes /= 4) {
      Rejection why = Rejection::kNone;
      while (why == Rejection::kNone) why = insert(header, bytes);
      EXPECT_EQ(why, Rejection::kNoRoom);
    }
  }
  Rejection load(TableId table, std::uint32_t rules) {
    std::vector<RuleLine> lines;
    for (std::uint32_t number = 1; number <= rules; ++number) lines.push_back({{number, host_match(number)}});
    const Verdict verdict = coordinator_.load(image_of(lines), conditions(table));
    EXPECT_EQ(host_.load(image_of(lines), conditions(table)), verdict);
    return rejection_of(verdict);
  }
  TableInfo info(TableId table) const {
    const std::vector<TableInfo> tables = list_tables(host_.domain);
    return *std::ranges::find(tables, table, &TableInfo::id);
  }

  Member host_;
  AnyMember coordinator_{small_domain(), kCompact};
  cluster::FeatureLevel level_ = cluster::FeatureLevel::k0_8;
  std::uint32_t last_number_ = 0;
};

TEST_F(Quotas, ATableHoldsExactlyWhatItsQuotaAllows) {
  ASSERT_EQ(change_tables(TableOperation::kCreate, "t", 10 * kRule), Rejection::kNone);
  for (int rule = 0; rule < 10; ++rule) ASSERT_EQ(insert(conditions(1)), Rejection::kNone);
  EXPECT_EQ(info(1).size_bytes, info(1).quota_bytes);
  EXPECT_EQ(insert(conditions(1)), Rejection::kOverQuota);
  EXPECT_EQ(insert(conditions(1, HeldRule::kEmergency)), Rejection::kOverQuota);
  EXPECT_EQ(edit(conditions(1), parse_edit("replace 1 comment larger")), Rejection::kOverQuota);
  EXPECT_EQ(edit(conditions(1), parse_edit("replace 1 action 3")), Rejection::kNone);
  EXPECT_EQ(insert(conditions(kMainTable)), Rejection::kNone);
  ASSERT_EQ(edit(conditions(1), parse_edit("delete 1")), Rejection::kNone);
  EXPECT_EQ(insert(conditions(1)), Rejection::kNone);
  EXPECT_EQ(load(1, 11), Rejection::kOverQuota);
  EXPECT_EQ(load(1, 10), Rejection::kNone) << "the old rules do not count";
  EXPECT_EQ(insert(conditions(1)), Rejection::kOverQuota) << "a load keeps the quota";
}

TEST_F(Quotas, AQuotaCanBeChangedButNotToBelowTheTablesSize) {
  for (int rule = 0; rule < 3; ++rule) ASSERT_EQ(insert(conditions(kMainTable)), Rejection::kNone);
  EXPECT_EQ(change_tables(TableOperation::kSet, "main", 3 * kRule - 1), Rejection::kOverQuota);
  EXPECT_EQ(change_tables(TableOperation::kSet, "absent", kRule), Rejection::kNoTable);
  ASSERT_EQ(change_tables(TableOperation::kSet, "main", 3 * kRule), Rejection::kNone);
  EXPECT_EQ(info(kMainTable).revision, 3);
  for (int tries = 0; tries < 5; ++tries) EXPECT_EQ(insert(conditions(kMainTable)), Rejection::kOverQuota);
  ASSERT_EQ(change_tables(TableOperation::kSet, "main", kNoQuota), Rejection::kNone);
  EXPECT_EQ(info(kMainTable).quota_bytes, std::nullopt);
  EXPECT_EQ(insert(conditions(kMainTable)), Rejection::kNone);
}

TEST_F(Quotas, ALaterTableOfTheNameDoesNotInheritOne) {
  ASSERT_EQ(change_tables(TableOperation::kCreate, "t", 0), Rejection::kNone);
  for (int tries = 0; tries < 5; ++tries) EXPECT_EQ(insert(conditions(1)), Rejection::kOverQuota);
  ASSERT_EQ(change_tables(TableOperation::kDelete, "t"), Rejection::kNone);
  ASSERT_EQ(change_tables(TableOperation::kCreate, "t"), Rejection::kNone);
  EXPECT_EQ(insert(conditions(2)), Rejection::kNone);
}

TEST_F(Quotas, CountersCountTowardOne) {
  ASSERT_EQ(change_tables(TableOperation::kCreate, "t", kBytesOfCounter + kRule), Rejection::kNone);
  ASSERT_EQ(insert(conditions(1)), Rejection::kNone);
  EXPECT_EQ(edit(conditions(1), parse_edit("replace 1 counter")), Rejection::kOverQuota);
  ASSERT_EQ(change_tables(TableOperation::kSet, "t", 2 * kBytesOfCounter), Rejection::kNone);
  EXPECT_EQ(edit(conditions(1), parse_edit("replace 1 counter")), Rejection::kNone);
  EXPECT_GT(info(1).size_bytes, kBytesOfCounter + kRule);
}

TEST_F(Quotas, NoTablesCanBlockAnothersEmergencyRule) {
  constexpr TableId kHogs = 14, kVictim = kHogs + 1;
  for (TableId table = 1; table <= kVictim; ++table)
    ASSERT_EQ(change_tables(TableOperation::kCreate, std::to_string(table)), Rejection::kNone);
  for (TableId table = 2; table <= kVictim; ++table)
    ASSERT_EQ(insert(conditions(table), 2 * kOwnRoom), Rejection::kNone);
  fill(conditions(1));
  const std::uint64_t within_room = info(1).used_bytes;
  fill(conditions(1, HeldRule::kEmergency));
  EXPECT_NEAR(info(1).used_bytes, within_room + 16 * kMiB, kRule);
  ASSERT_EQ(edit(conditions(1), {Operation::kErase, kVictim}), Rejection::kNone);
  fill(conditions(1, HeldRule::kEmergency));
  EXPECT_NEAR(info(1).used_bytes, within_room + 16 * kMiB, kRule) << "a deletion gave it a new share";
  for (TableId table = 2; table <= kHogs; ++table) fill(conditions(table, HeldRule::kEmergency));
  EXPECT_NEAR(info(2).used_bytes, 2 * kOwnRoom + 8 * kMiB, 4 * kRule) << "half of what the first has left";
  EXPECT_NEAR(info(kHogs).used_bytes, 3 * kOwnRoom, 2 * kRule) << "the reserve has an end";

  const RuleEdit mitigation =
      parse_edit("insert 99999 dst 2001:db8::9 proto udp sport 53 expires-in 10m counter");
  EXPECT_EQ(edit(conditions(kVictim), mitigation), Rejection::kNoRoom);
  EXPECT_EQ(edit(conditions(kVictim, HeldRule::kEmergency), mitigation), Rejection::kNone);
}

TEST_F(Quotas, AnEmergencyOfTheEarlierLevelKeepsItsVerdict) {
  level_ = cluster::FeatureLevel::k0_7;
  ASSERT_EQ(change_tables(TableOperation::kCreate, "ddos"), Rejection::kNone);
  fill(conditions(kMainTable));
  EXPECT_EQ(insert(conditions(1, HeldRule::kEmergency)), Rejection::kNoRoom);
  EXPECT_EQ(host_.snapshot().front(), 65) << "the format of release 0.7";
  level_ = cluster::FeatureLevel::k0_8;
  EXPECT_EQ(insert(conditions(1, HeldRule::kEmergency)), Rejection::kNone);
}

}  // namespace
}  // namespace gracetree::classifier
