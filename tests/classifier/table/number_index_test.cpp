// No numbering makes a search of the index by number read many entries.
#include "classifier/index/search.hpp"
#include "classifier/table/fixture.hpp"
#include "classifier/write/writer_lock.hpp"

namespace gracetree::classifier {
namespace {

class Numbering : public TableFixture {
 protected:
  static constexpr std::uint32_t kRules = 20'000;

  static RuleKey key_of(std::uint32_t number, std::uint32_t i) {
    return {number, {.source = i, .source_length = 32}};
  }

  void load(const std::function<std::uint32_t(std::uint32_t)>& number_of) {
    std::vector<NewRule> rules;
    for (std::uint32_t i = 0; i < kRules; ++i) rules.push_back({sealed_rule(key_of(number_of(i), i))});
    TableBuilder builder(table_, kRules, {.threads = 2});
    builder.add(rules);
    ASSERT_TRUE(writer_.switch_to(builder));
  }

  unsigned entries_read_for(std::uint32_t number) const {
    unsigned entries = 0;
    table_.index().numbers().any_for_number(number, [&](SlotPosition) { return ++entries == 0; });
    return entries;
  }

  // Every hundredth rule has a number of its own.
  void expect_short_searches(const std::function<std::uint32_t(std::uint32_t)>& number_of) {
    load(number_of);
    unsigned entries = 0;
    for (std::uint32_t i = 0; i < kRules; i += 100) {
      entries += entries_read_for(number_of(i));
      ASSERT_TRUE(writer_.apply(
          {.operation = Operation::kReissue, .key = {number_of(i)}, .target = Target::kNumber}));
    }
    EXPECT_LT(entries, 2 * kRules / 100);
  }
};

TEST(NumberIndexAlone, RemovalsLowerOnlyTheCountsThatTheirEntriesRaised) {
  constexpr std::uint32_t kNamesakes = 50;
  for (std::uint32_t seed = 0; seed < 2000; ++seed) {
    std::array<NumberBucket, 7> buckets{};
    NumberCosts costs{};
    std::atomic<std::uint32_t> doomed_fork = 0;
    const NumberIndex index(buckets.data(), buckets.size(), seed, costs, doomed_fork);
    const auto key_of = [](std::uint32_t i) { return RuleKey{1, {.source = i, .source_length = 32}}; };
    for (std::uint32_t i = 0; i < kNamesakes; ++i) index.add(key_of(i), Index::position_of(i, 0));
    for (std::uint32_t i = 0; i < kNamesakes; ++i) index.remove(key_of(i), Index::position_of(i, 0));
    for (std::uint32_t i = 0; i < kNamesakes; ++i)
      index.prune(
          key_of(i), [](SlotPosition) { return nullptr; }, [] { return true; });
    ASSERT_EQ(costs.forks, 0);
    for (const NumberBucket& bucket : buckets) {
      for (const OverflowCount& count : bucket.overflows) ASSERT_EQ(int{count}, 0) << "seed " << seed;
    }
  }
}

TEST_F(Numbering, BlocksOfAnySpacingAreFoundAtOnce) {
  const std::uint32_t buckets = IndexShape::for_rules(kRules).number_buckets;
  for (const std::uint32_t spacing : {buckets, 3 * buckets + 1, 1U << 16, 100'000U})
    expect_short_searches([=](std::uint32_t i) { return i / 200 * spacing + i % 200 + 1; });
  for (const std::uint32_t step : {buckets, 64U, 1U << 16})
    expect_short_searches([=](std::uint32_t i) { return i * step + 1; });
}

TEST_F(Numbering, SharedNumbersSlowNoOther) {
  for (const std::uint32_t numbers : {1, 30, 3000}) {
    const auto number_of = [=](std::uint32_t i) { return i % 100 == 0 ? 10'000 + i : i / 7 % numbers + 1; };
    expect_short_searches(number_of);
    const Guard guard(processor_);
    std::size_t total = kRules / 100;
    std::vector<const Rule*> found;
    for (std::uint32_t number = 1; number <= numbers; ++number, total += found.size())
      table_.find_numbered(number, found);
    EXPECT_EQ(total, kRules);
    for (std::uint32_t i = 0; i < kRules; ++i) ASSERT_NE(table_.find(key_of(number_of(i), i)), nullptr);
  }
}

// These numbers need no fork.
TEST(NumberIndex, RemovalsTakeBackTheirOverflowCounts) {
  std::array<NumberBucket, 61> buckets{};
  NumberCosts costs{};
  std::atomic<std::uint32_t> doomed_fork = 0;
  const NumberIndex index(buckets.data(), buckets.size(), 1, costs, doomed_fork);
  const auto overflows = [&] {
    int sum = 0;
    for (const NumberBucket& bucket : buckets) {
      for (const auto& count : bucket.overflows) sum += count;
    }
    return sum;
  };
  for (std::uint32_t round = 0; round < 10; ++round) {
    const auto key_of = [&](std::uint32_t i) { return RuleKey{(i / 3 + 1) * 1000 + round, {.source = i}}; };
    for (std::uint32_t i = 0; i < 600; ++i) index.add(key_of(i), Index::position_of(i, 0));
    EXPECT_GT(overflows(), 0);
    for (std::uint32_t i = 0; i < 600; ++i) index.remove(key_of(i), Index::position_of(i, 0));
    ASSERT_EQ(costs.forks, 0U);
    EXPECT_EQ(overflows(), 0);
  }
}

// The pruner is paused after its last check, and another writer adds below the fork.
TEST(NumberIndex, ALatePruningHidesNoRule) {
  std::array<NumberBucket, 61> buckets{};
  NumberCosts costs{};
  std::atomic<std::uint32_t> doomed_fork = 0;
  const NumberIndex index(buckets.data(), buckets.size(), 1, costs, doomed_fork);
  const auto key_of = [](std::uint32_t i) { return RuleKey{5, {.source = i}}; };
  std::uint32_t last = 0;
  for (; index.add(key_of(last), Index::position_of(last, 0)), costs.forks == 0;) ++last;
  ASSERT_TRUE(index.remove(key_of(last), Index::position_of(last, 0)));
  int checks = 0;
  index.prune(
      key_of(last), [](SlotPosition) { return nullptr; },
      [&] {
        if (checks++ == 0) index.add(key_of(99), Index::position_of(99, 0));
        return checks == 1;
      });
  EXPECT_EQ(checks, 2);
  EXPECT_TRUE(index.any_for_number(5, [](SlotPosition found) { return found == Index::position_of(99, 0); }));
}

TEST_F(Numbering, ErasuresTakeBackTheForksOfASharedNumber) {
  constexpr std::uint32_t kCrowd = kRules / 10;
  load([](std::uint32_t i) { return i < kCrowd ? 1 : i; });
  for (std::uint32_t i = 0; i < kCrowd; ++i) {
    if (i % 100 == 99) {
      const Guard guard(processor_);
      std::vector<const Rule*> found;
      table_.find_numbered(1, found);
      ASSERT_EQ(found.size(), kCrowd - i);
    }
    ASSERT_TRUE(writer_.apply({Operation::kErase, key_of(1, i * 7 % kCrowd)}));
  }
  EXPECT_LT(table_.index().header->number_costs.forks,
            40U);  // of about 300; tags that collide may keep a few
}

TEST_F(Numbering, ANumberThatHasLostItsCrowdBecomesQuickAgain) {
  constexpr std::uint32_t kCrowd = kRules / 10;
  load([](std::uint32_t i) { return i < kCrowd ? 1 : i; });
  const Held paused_pruner(TableAccess::locks(table_).pruning, processor_);
  for (std::uint32_t i = 1; i < kCrowd; ++i) ASSERT_TRUE(writer_.apply({Operation::kErase, key_of(1, i)}));
  const Edit edit{.operation = Operation::kReissue, .key = {1}, .target = Target::kNumber};
  for (int i = 0; i < 50; ++i) ASSERT_TRUE(writer_.apply({&edit, 1}));
  EXPECT_EQ(table_.index().header->number_costs.forks, 0U);
}

}  // namespace
}  // namespace gracetree::classifier
