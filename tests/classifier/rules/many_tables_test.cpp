// Tables with small slots, which share their rings, and the records by which a restore fills them.
#include <random>
#include <thread>

#include "classifier/cluster/client/listing.hpp"
#include "classifier/cluster/records/inline_load.hpp"
#include "classifier/cluster/replica/stored_layout.hpp"
#include "classifier/table/long_view.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;

std::vector<RuleEdit> edits_of(Operation operation, std::uint32_t rules, std::uint32_t action) {
  std::vector<RuleEdit> edits;
  for (std::uint32_t number = 1; number <= rules; ++number)
    edits.push_back(
        {.operation = operation, .number = number, .match = host_match(number), .action = action});
  return edits;
}

class SmallSlots : public testing::Test {
 protected:
  static constexpr std::uint32_t kRules = 300;  // more than a journal or a short ring holds

  SmallSlots() {
    for (const TableId id : {1, 2}) {
      host_.create(std::to_string(id));
      host_.change(edits_of(Operation::kInsert, kRules, id), in_table(id));
    }
  }
  Table table(TableId id) const {
    return Table::open(host_.domain, std::to_string(id)).value_or(host_.table);
  }
  void replace_all(TableId id, std::uint32_t action) {
    ASSERT_TRUE(host_.change(edits_of(Operation::kReplace, kRules, action), in_table(id)).took_effect());
  }

  Member host_;
};

TEST_F(SmallSlots, ALongViewFollowsOnlyItsOwnTablesVersions) {
  const TableHeader& header = TableAccess::header(table(1));
  ASSERT_TRUE(header.has_small_slot());
  LongView view(header, host_.domain.base(), *header.unlink_log_in(host_.domain.base()));
  replace_all(2, 12);
  replace_all(1, 11);
  std::vector<std::uint32_t> actions;
  view.follow([&](const StoredRule& version) { actions.push_back(version.rule.action); });
  EXPECT_TRUE(view.holds());
  EXPECT_EQ(actions, std::vector<std::uint32_t>(kRules, 1));
}

TEST_F(SmallSlots, AnotherTablesEditsAndLoadsAreNotAmongATablesRecentEdits) {
  const RecentEdits edits = SharedState::recent_edits(table(1));
  const std::uint64_t first = edits.ended();
  host_.edit("replace 7 action 1", 2);
  host_.load(image_of(std::array{parse_rule_line("1 any")}), in_table(2));
  host_.edit("replace 9 action 1", 1);
  ASSERT_EQ(edits.begun(), first + 2);
  EXPECT_EQ(edits.number_at(first), std::nullopt);
  EXPECT_EQ(edits.number_at(first + 1), 9);
  host_.load(image_of(std::array{parse_rule_line("1 any")}), in_table(1));
  EXPECT_GE(edits.begun() - first, RecentEdits::kSize);
}

TEST_F(SmallSlots, AListingIsOfOneRevisionWhileBothTablesChange) {
  std::atomic<bool> is_done = false;
  const std::jthread lister([&, listed = table(1)] {
    for (int round = 0; round < 50; ++round) {
      const RuleClient::Listing listing = list_rules(listed, 60s);
      EXPECT_EQ(std::ranges::count(listing.rules, listing.revision, &Rule::action), kRules);
    }
    is_done = true;
  });
  for (std::uint32_t revision = 2; !is_done; ++revision) {
    replace_all(1, revision);
    replace_all(2, 0);
    host_.replica->release(Position{host_.position});
    std::this_thread::sleep_for(1ms);
  }
}

TEST(InlineLoads, FillOnlyATableThatHasHadNoChangeAndMayBeRepeated) {
  const std::string image = image_of(std::array{parse_rule_line("1 any"), parse_rule_line("2 ipv4")});
  Conditions header = in_table(1);
  const std::string unconditional = InlineLoad::encode(header, image);
  header.revision = 0;
  const std::string record = InlineLoad::encode(header, image);
  for (const bool compact : {false, true}) {
    AnyMember member(small_domain(), {.threads = 1, .compact = compact});
    EXPECT_EQ(rejection_of(member.decide({.update = record})), Rejection::kNoTable);
    member.create("a");
    EXPECT_EQ(rejection_of(member.decide({.update = unconditional})), Rejection::kMalformed);
    for (std::size_t bytes = 1; bytes < record.size(); ++bytes) {
      const std::string cut = record.substr(0, bytes);
      EXPECT_EQ(rejection_of(member.decide({.update = cut})), Rejection::kMalformed);
    }
    for (std::size_t bytes = 0; bytes < image.size(); ++bytes) {
      const std::string cut = InlineLoad::encode(header, image.substr(0, bytes));
      EXPECT_EQ(rejection_of(member.decide({.update = cut})), Rejection::kMalformed);
    }
    EXPECT_EQ(member.decide({.update = record}), (Verdict{0, 1}));
    --member.position;
    member.replica = make_replica(member.domain, {.threads = 1, .compact = compact});
    EXPECT_EQ(member.decide({.update = record, .interrupted = true}), (Verdict{0, 1}));
    EXPECT_EQ(rejection_of(member.decide({.update = record})), Rejection::kOtherRevision);
    EXPECT_EQ(list_tables(member.domain).back().rules, 2);
  }
}

TEST(InlineLoads, ThatAreDamagedAtRandomAreJudgedAlikeByBothStores) {
  const std::string image =
      image_of(std::array{parse_rule_line("1 any"), parse_rule_line("2 ipv4 counter comment two")});
  AnyMember host(small_domain(), {.threads = 1}),
      coordinator(small_domain(), {.threads = 1, .compact = true});
  std::mt19937 dice(1);
  TableId table = 0;
  bool is_empty = false;
  for (int round = 0; round < 2000; ++round) {
    if (!is_empty) {
      const std::string name = std::to_string(++table);
      for (AnyMember* member : {&host, &coordinator}) ASSERT_TRUE(member->create(name).took_effect());
    }
    Conditions header = in_table(table);
    header.revision = 0;
    std::string record = InlineLoad::encode(header, image);
    for (unsigned left = 1 + dice() % 4; left != 0; --left)
      record[1 + dice() % (record.size() - 1)] = static_cast<char>(dice());
    const Verdict verdict = host.decide({.update = record});
    ASSERT_EQ(coordinator.decide({.update = record}), verdict) << round;
    is_empty = !verdict.took_effect();
    if (table == 100) break;
  }
  EXPECT_GT(table, 1) << "some damage leaves a sound record";
  EXPECT_TRUE(host.snapshot() == coordinator.snapshot());
}

// There are enough entries for the list to be written anew many times.
TEST(StoredLayouts, AreReadAsTheyWereLastSet) {
  const Domain domain = small_domain();
  TableDirectory::make(domain).may_have_placements = true;
  std::optional<StoredLayout> stored(domain);
  Layout model;
  std::mt19937 dice(1);
  for (std::uint64_t step = 1; step <= 30'000; ++step) {
    const TableId id = 1 + dice() % 500;
    const std::string name = std::to_string(id);
    const LayoutDecision decision{Position{step}};
    if (dice() % 8 == 0) {
      model.labels[name] = {{"step", std::to_string(step)}};
      stored->set_labels(name, model.labels[name], decision);
    } else if (dice() % 4 == 0 && model.placements.erase(id) != 0) {
      stored->set_placement(id, std::nullopt, decision);
    } else {
      stored->set_placement(id, model.placements[id] = {name, {Selector::parse("a=b")}, {.bytes = step}},
                            decision);
    }
    if (step % 997 != 0) continue;
    if (step % 2 == 0) stored.emplace(domain);
    ASSERT_EQ(StoredLayout::read(domain).encode(), model.encode());
    ASSERT_EQ(stored->last_decision(), decision);
    ASSERT_EQ(stored->allotted().tables, model.placements.size());
    ASSERT_EQ(StoredLayout::read_placed(domain, name).placements.size(), model.placements.count(id));
  }
  EXPECT_LT(domain.census().bytes, 1'000'000);
}

}  // namespace
}  // namespace gracetree::classifier
