// Edits with RuleEdit::if_unchanged_since get exact verdicts, alike from both stores and after restores.
#include <future>
#include <latch>
#include <list>
#include <thread>

#include "member.hpp"

namespace gracetree::classifier {
namespace {

const ReplicaOptions kCompact{.threads = 1, .compact = true};
constexpr std::uint32_t kPage = EditedRules::kNumbersInPage;

// A host and a coordinator, which get the same records.
class IfUnchanged : public testing::Test {
 protected:
  Verdict decide(const std::string& update) {
    host_.time = coordinator_.time = time_;
    const Verdict verdict = host_.decide({.update = update, .feature_level = level_});
    EXPECT_EQ(coordinator_.decide({.update = update, .feature_level = level_}), verdict);
    host_.replica->release(Position{host_.position});
    return verdict;
  }
  Verdict change(std::span<const RuleEdit> edits) {
    return decide(encode_change(in_table(kMainTable), edits));
  }
  Rejection edit(std::string_view text) { return rejection_of(change(std::array{parse_edit(text)})); }
  Rejection probe(std::uint32_t number, std::uint64_t since) {
    // The second edit fails, so that the table stays as it is.
    const Verdict verdict =
        change(std::array{RuleEdit{Operation::kInsert, number, host_match(0), {}, {}, {}, {}, since},
                          RuleEdit{Operation::kErase, kMaxRuleNumber}});
    return failed_edit_of(verdict) == 1 ? Rejection::kNone : rejection_of(verdict);
  }
  void load(std::span<const RuleLine> lines, bool is_rollback = false) {
    const Verdict verdict = host_.load(image_of(lines), in_table(kMainTable), is_rollback);
    ASSERT_TRUE(verdict.took_effect());
    ASSERT_EQ(coordinator_.load(image_of(lines), in_table(kMainTable), is_rollback), verdict);
  }
  // Gives the revision.
  std::uint64_t edit_range(Operation operation, std::uint32_t first, std::uint32_t count) {
    std::vector<RuleEdit> edits;
    for (std::uint32_t number = first; number < first + count; ++number)
      edits.push_back({operation, number, host_match(number)});
    const Verdict verdict = change(edits);
    EXPECT_TRUE(verdict.took_effect());
    return verdict.value;
  }

  // Each takes the other's snapshot, the coordinator in a new domain.
  void restore_both() {
    const std::string snapshot = coordinator_.snapshot();
    ASSERT_TRUE(host_.snapshot() == snapshot);
    host_.restore(snapshot);
    AnyMember successor(small_domain(), kCompact);
    successor.restore(host_.snapshot());
    successor.position = coordinator_.position;
    successor.loads = coordinator_.loads;
    coordinator_ = std::move(successor);
  }

  Member host_;
  AnyMember coordinator_{small_domain(), kCompact};
  LogTime time_{};
  cluster::FeatureLevel level_ = cluster::FeatureLevel::k0_8;
};

TEST_F(IfUnchanged, AVersionThatComesBackIsStillAChange) {
  ASSERT_EQ(edit("insert 1 any action 5 if-unchanged-since 0"), Rejection::kNone);
  ASSERT_EQ(edit("insert 2 any"), Rejection::kNone);
  ASSERT_EQ(edit("delete 1 if-unchanged-since 1"), Rejection::kNone);
  EXPECT_EQ(edit("insert 1 any if-unchanged-since 2"), Rejection::kChanged) << "a deleted rule stays deleted";
  ASSERT_EQ(edit("insert 1 any action 5"), Rejection::kNone);
  EXPECT_EQ(edit("replace 1 action 6 if-unchanged-since 1"), Rejection::kChanged);
  EXPECT_EQ(edit("replace 2 action 6 if-unchanged-since 2"), Rejection::kNone);
  EXPECT_EQ(edit("replace 2 version next if-unchanged-since 6"), Rejection::kOtherRevision)
      << "one that is yet to come";
}

TEST_F(IfUnchanged, AnExpiryIsAChange) {
  ASSERT_EQ(edit("insert 1 any expires-in 1s"), Rejection::kNone);
  ASSERT_EQ(edit("insert 2 any expires-in 1h"), Rejection::kNone);
  time_ += std::chrono::seconds(2);
  const std::array keys{RuleKey{1, parse_rule_line("any").key.match},
                        RuleKey{2, parse_rule_line("any").key.match}};
  ASSERT_EQ(decide(encode_expiry(kMainTable, keys)), (Verdict{0, 3}));
  EXPECT_EQ(probe(1, 2), Rejection::kChanged);
  EXPECT_EQ(probe(2, 2), Rejection::kNone) << "it was not due";
}

TEST_F(IfUnchanged, AgreesWithAModelOfEveryRulesLastChange) {
  Wishes wishes(3);
  Crowd crowd(4);
  Policy policy;
  std::map<std::uint32_t, std::uint64_t> last_change;
  std::uint64_t last_switch = 0;
  std::map<Rejection, int> seen;
  for (int round = 1; round <= 3000 && !HasFailure(); ++round) {
    if (round % 170 == 0) restore_both();
    if (round % 61 == 0) coordinator_.replica = make_replica(coordinator_.domain, kCompact);
    if (round % 400 == 0) {
      const std::vector<RuleLine> lines = wishes.file();
      load(lines, round % 800 == 0);
      last_switch = policy.load(lines).value;
    }
    std::vector<RuleEdit> edits = wishes.change();
    std::optional<Verdict> expected;
    for (std::uint32_t index = 0; index < edits.size(); ++index) {
      if (crowd.below(2) == 0) continue;
      const std::uint64_t since = policy.revision - std::min<std::uint64_t>(policy.revision, crowd.below(40));
      edits[index].if_unchanged_since = since;
      if (!expected && std::max(last_switch, last_change[edits[index].number]) > since)
        expected = rejected(Rejection::kChanged, policy.revision, index);
    }
    if (!expected) expected = policy.change(edits);
    ASSERT_EQ(change(edits), expected) << "round " << round;
    for (const RuleEdit& made : edits)
      last_change[made.number] = expected->took_effect() ? policy.revision : last_change[made.number];
    ++seen[rejection_of(*expected)];
  }
  EXPECT_GT(std::min(seen[Rejection::kNone], seen[Rejection::kChanged]), 300);
}

TEST_F(IfUnchanged, ASmallTablesPageIsSmallAndKeepsItsEntriesWhenItGrows) {
  Options with_slack = small_options();
  with_slack.membership = {Membership::State::joining};
  coordinator_ = AnyMember(Domain::anonymous(with_slack), kCompact);
  const LastEdits pages(coordinator_.domain, SharedState::of(coordinator_.domain).last_edits);
  for (std::uint32_t number = 1; number <= 1000; ++number) {
    EXPECT_EQ(edit_range(Operation::kInsert, number, 1), number);
    if (number == 90) {
      EXPECT_EQ(pages.bytes(), LastEdits::kSmallPageBytes);
    }
  }
  EXPECT_EQ(pages.bytes(), 16 * LastEdits::kSmallPageBytes);
  edit_range(Operation::kInsert, 2000, 30'000);
  EXPECT_EQ(pages.bytes(), LastEdits::kPageBytes);
  for (std::uint32_t number = 1; number <= 1000; ++number) {
    ASSERT_EQ(probe(number, number - 1), Rejection::kChanged);
    ASSERT_EQ(probe(number, number), Rejection::kNone);
  }
  host_.expect_no_leak();
}

TEST_F(IfUnchanged, RememberingNeedsNoProcessorBeyondTheReplicasOwn) {
  load(std::array{RuleLine{{1, host_match(1)}}});
  // ThreadSanitizer follows at most 64 processors on a thread, so many threads take the places.
  std::latch edited(1);
  const auto hold_places = [&](std::promise<bool> is_full) {
    std::list<Processor> readers;
    try {
      while (readers.size() < 32) readers.emplace_back(host_.domain, "reader");
      is_full.set_value(false);
    } catch (const Error&) {
      is_full.set_value(true);
    }
    edited.wait();
  };
  std::vector<std::jthread> threads;
  for (bool is_full = false; !is_full;) {
    std::promise<bool> answer;
    std::future<bool> answered = answer.get_future();
    threads.emplace_back(hold_places, std::move(answer));
    is_full = answered.get();
  }
  EXPECT_NO_THROW(EXPECT_EQ(edit("replace 1 action 2"), Rejection::kNone));
  edited.count_down();
}

TEST_F(IfUnchanged, EditingTheSameRulesAgainForgetsNothing) {
  edit_range(Operation::kInsert, 1, 1);
  for (const Operation operation :
       {Operation::kInsert, Operation::kReplace, Operation::kReplace, Operation::kReplace})
    edit_range(operation, 2, kPage - 1);
  EXPECT_EQ(probe(1, 0), Rejection::kChanged);
  EXPECT_EQ(probe(1, 1), Rejection::kNone);
}

TEST_F(IfUnchanged, ARevisionBeforeTheHorizonIsRefusedAndNeverGuessed) {
  const std::uint64_t first = edit_range(Operation::kInsert, 1, 1);
  std::array<std::uint64_t, 3> deleted{};
  for (std::uint32_t round = 0; round < deleted.size(); ++round) {
    EXPECT_EQ(probe(1, first), Rejection::kNone);
    edit_range(Operation::kInsert, (round + 1) * kPage, kPage - 2);
    deleted[round] = edit_range(Operation::kErase, (round + 1) * kPage, kPage - 2);
  }
  for (int restores = 0; restores < 2; ++restores, restore_both()) {
    EXPECT_EQ(probe(1, first), Rejection::kTooOld);
    EXPECT_EQ(probe(kPage, deleted[0] - 1), Rejection::kTooOld);
    EXPECT_EQ(probe(kPage, deleted[0]), Rejection::kNone);
    EXPECT_EQ(probe(2 * kPage, deleted[1] - 1), Rejection::kChanged);
    EXPECT_EQ(probe(2 * kPage, deleted[1]), Rejection::kNone);
  }
}

TEST_F(IfUnchanged, ALargeTableRemembersAnEditOfEachRule) {
  for (std::uint32_t page = 0; page < 4; ++page) edit_range(Operation::kInsert, 1 + page * kPage, kPage);
  EXPECT_EQ(probe(1, 0), Rejection::kChanged);
  EXPECT_EQ(probe(1, 1), Rejection::kNone);
}

TEST_F(IfUnchanged, NothingIsRememberedOrStoredBeforeTheUpgradeIsFinished) {
  level_ = cluster::FeatureLevel::k0_7;
  edit_range(Operation::kInsert, 1, 1);
  const std::uint64_t before = edit_range(Operation::kInsert, 2, 1);
  std::istringstream snapshot(host_.snapshot());
  EXPECT_EQ(ImageReader(snapshot).totals().revision, before) << "the snapshot is a bare image";
  level_ = cluster::FeatureLevel::k0_8;
  for (std::uint32_t number = 3; number < 5; ++number) {
    EXPECT_EQ(probe(2, before - 1), Rejection::kTooOld);
    EXPECT_EQ(probe(2, before), Rejection::kNone);
    edit_range(Operation::kInsert, number, 1);
  }
}

TEST_F(IfUnchanged, ATableOfTheSameNameStartsAnewAndTheOldOnesPagesAreFreed) {
  const auto make_and_delete = [&] {
    ASSERT_TRUE(host_.create("t").took_effect());
    const TableId id = list_tables(host_.domain).back().id;
    EXPECT_TRUE(host_.edit("insert 1 any if-unchanged-since 0", id).took_effect());
    ASSERT_TRUE(host_.change_tables(TableOperation::kDelete, "t").took_effect());
    host_.replica->release(Position{host_.position});
    ASSERT_EQ(host_.domain.barrier(), Status::ok);
  };
  make_and_delete();
  const std::uint64_t blocks = host_.domain.census().live_blocks;
  make_and_delete();
  EXPECT_EQ(host_.domain.census().live_blocks, blocks);
}

TEST(IfUnchangedText, IsReadAndWrittenOnlyWithAnEdit) {
  for (const std::string text :
       {"insert 1 dst 2001:db8::/48 sport 53,123 action 0 if-unchanged-since 0",
        "replace 1 @1.0.0.0/8 0.0.0.0/0 0 : 65535 0 : 65535 0x06/0xFF if-unchanged-since 7",
        "replace 1 version next if-unchanged-since 18446744073709551615",
        "delete 1 if-unchanged-since 5000000000"}) {
    const RuleEdit edit = parse_edit(text);
    EXPECT_EQ(format_edit(edit), text);
    std::vector<RuleEdit> decoded;
    ASSERT_TRUE(decode_change(encode_change({}, {&edit, 1}), decoded));
    EXPECT_EQ(decoded, std::vector{edit});
  }
  for (const char* wrong :
       {"if-unchanged-since", "if-unchanged-since -1", "if-unchanged-since 1x",
        "if-unchanged-since 18446744073709551616", "if-unchanged-since 1 if-unchanged-since 1"})
    EXPECT_THROW(parse_edit(std::string("delete 1 ") + wrong), InputError) << wrong;
  EXPECT_THROW(parse_edit("replace 1 if-unchanged-since 1"), InputError) << "it changes nothing";
  EXPECT_THROW(parse_rule_line("1 any if-unchanged-since 1"), InputError);
  EXPECT_THROW(parse_wide_packet("dst 10.0.0.1 if-unchanged-since 1"), InputError);
}

}  // namespace
}  // namespace gracetree::classifier
