// Building a second table and switching to it.
#include <sched.h>

#include <thread>

#include "classifier/table/view.hpp"
#include "fixture.hpp"

namespace gracetree::classifier {
namespace {

using Builds = TableFixture;

TEST_F(Builds, ASwitchReplacesEveryRuleAndFreesTheOldOnes) {
  Crowd crowd(1);
  for (int round = 0; round < 5; ++round) {
    Model next;
    while (next.rules.size() < 700U * round) next.apply(next.random_edit(crowd, 500, true));
    TableBuilder builder(table_, next.rules.size());
    for (const auto& [key, rule] : next.rules) builder.add(std::array{NewRule{rule, 128}});
    for (int i = 0; i < 300; ++i) {
      const Edit edit = model_.random_edit(crowd, 500, true);
      ASSERT_EQ(writer_.apply(edit).outcome, model_.apply(edit));
    }
    const std::uint64_t revision = table_.revision();
    EXPECT_EQ(writer_.switch_to(builder, {.if_revision = revision + 1}).outcome, Outcome::kOtherRevision);
    ASSERT_NO_FATAL_FAILURE(expect_model(crowd));
    ASSERT_TRUE(writer_.switch_to(builder, {.if_revision = revision}));
    EXPECT_EQ(writer_.switch_to(builder).status, Status::invalid);
    model_ = next;
    ASSERT_NO_FATAL_FAILURE(expect_model(crowd));
    EXPECT_EQ(table_.totals(), (Totals{revision + 1, next.rules.size(), next.rules.size() * 128}));
  }
  expect_no_leak();
}

TEST_F(Builds, ThreadsThatAddOneKeyAgreeOnWhichStays) {
  const Generator generator({1, 90'000, kSmallRules});
  TableBuilder builder(table_, 3 * generator.size(), {.threads = 4});
  {
    std::vector<std::jthread> adders;
    for (std::uint32_t adder = 0; adder < 3; ++adder) {
      adders.emplace_back([&, adder] {
        std::vector<NewRule> rules;
        for (std::uint32_t index = 0; index < generator.size(); ++index)
          rules.push_back({sealed_rule(generator.key(index), 1 + (index + adder) % 3)});
        builder.add(rules);
      });
    }
  }
  EXPECT_EQ(builder.finish().rules, generator.size());
  ASSERT_TRUE(writer_.switch_to(builder));
  const std::vector<const Rule*> rules = table_.in_order(3);
  ASSERT_EQ(rules.size(), generator.size());
  for (std::uint32_t index = 0; index < generator.size(); ++index) {
    ASSERT_EQ(*rules[index], sealed_rule(generator.key(index), 3));
    ASSERT_EQ(table_.lookup(generator.packet(index)), rules[index]);
  }
  expect_no_leak();
}

// A member has few places beyond its readers', and the rest of a load needs some of them.
TEST_F(Builds, AMachineWithManyCoresKeepsPlacesForOtherProcessors) {
  const std::vector<unsigned> many_cores(256, static_cast<unsigned>(sched_getcpu()));
  const Domain domain = Domain::anonymous({.heap_bytes = 256 << 20, .housekeeping_cores = many_cores});
  const Table table = Table::create(domain);
  const TableBuilder builder(table, 2'400'000);
  std::this_thread::sleep_for(std::chrono::milliseconds(100));  // for its threads to take their places
  EXPECT_LE(domain.snapshot().processors.size(), 32);
}

TEST_F(Builds, ALargeTableGivesEachCommonShapeATuple) {
  for (const std::uint32_t rules : {65'550, 66'030, 400'020}) {
    const Table table = fill(small_domain(), Generator({rules, rules, kSmallRules}), {.threads = 4});
    EXPECT_EQ(table.summary().tuples, 4);
    EXPECT_EQ(Tuple::unpack(table.index().header->tuples[0].packed), Generator::tuples()[0]);
  }
}

// The ring would give a lookup in the old table the versions that the new one has lost.
TEST_F(Builds, ALookupThatOverlapsASwitchStartsAgain) {
  ASSERT_TRUE(writer_.apply({Operation::kInsert, {1}}));
  TableBuilder builder(table_, 1);
  builder.add(std::array{NewRule{{{2}, 0, 1}}});
  const Guard guard(processor_);
  View view(TableAccess::header(table_), domain_.base());
  ASSERT_TRUE(writer_.switch_to(builder));
  ASSERT_TRUE(writer_.apply({Operation::kErase, {2}}));
  EXPECT_FALSE(view.complete([](const StoredRule&) {}));
}

TEST_F(Builds, ActionsMayChangeBeforeTheSwitch) {
  TableBuilder builder(table_, 3);
  const Match web{.destination_ports = {80, 80}};
  builder.add(std::array{NewRule{{{9, web}, 0, 1}}, NewRule{{{4, web}, 0, 1}}, NewRule{{{20}, 0, 1}}});
  builder.finish();
  std::vector<Rule*> found;
  builder.find_matching(web, found);
  ASSERT_EQ(found.size(), 2);
  found[0]->action = 77;
  ASSERT_TRUE(writer_.switch_to(builder));
  EXPECT_EQ(*table_.lookup(web.first_packet()), (Rule{{4, web}, 77, 1}));
}

TEST_F(Builds, ABuilderThatFailsOrIsDroppedLeavesNothing) {
  const auto build = [&](std::uint64_t most, std::uint32_t count, const NewRule& last) {
    TableBuilder builder(table_, most);
    for (std::uint32_t number = 2; number <= count; ++number)
      builder.add(std::array{NewRule{{{number}, 0, 1}}});
    builder.add({&last, 1});
    builder.finish();
  };
  build(100, 100, {{{1}, 0, 1}});
  EXPECT_THROW(build(99, 100, {{{1}, 0, 1}}), Error);
  EXPECT_THROW(build(100, 100, {{{0}, 0, 1}}), Error);
  EXPECT_THROW(build(100, 100, {{{1}, 0, 0}}), Error);
  EXPECT_THROW(build(100'000'000, 1, {{{1}, 0, 1}}), OutOfRoom);
  EXPECT_THROW(build(Table::kMaxCapacity + 1, 1, {{{1}, 0, 1}}), Error);
  EXPECT_EQ(table_.totals(), Totals{});
  expect_no_leak();
}

}  // namespace
}  // namespace gracetree::classifier
