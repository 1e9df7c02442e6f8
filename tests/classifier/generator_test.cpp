#include <cmath>
#include <numeric>
#include <set>

#include "support.hpp"

namespace gracetree::classifier {
namespace {

std::vector<Match> matches_of(const Generator& generator) {
  std::vector<Match> matches(generator.size());
  for (std::uint32_t index = 0; index < generator.size(); ++index)
    matches[index] = generator.key(index).match;
  return matches;
}

TEST(Generator, EachPacketsAnswerAgreesWithALinearScan) {
  for (const std::uint32_t rules : {60, 90, 2970}) {
    const Generator generator({rules, rules});
    const std::vector<Match> matches = matches_of(generator);
    for (std::uint32_t index = 0; index < rules; ++index) {
      ASSERT_EQ(first_match(matches, generator.packet(index)), Generator::number(index));
    }
  }
}

TEST(Generator, EachRuleOfAPolicyWinsItsPacketWithAnyMatch) {
  const Generator generator({7, 3000, {}, Style::kPolicy});
  std::vector<Match> matches = matches_of(generator);
  for (std::uint64_t round = 0; round < 3; ++round) {
    for (std::uint32_t index = 0; index < generator.size(); ++index) {
      ASSERT_EQ(first_match(matches, generator.packet(index)), Generator::number(index));
      matches[index] = generator.rematch(index, round).key.match;
      ASSERT_TRUE(matches[index].valid());
    }
  }
}

TEST(Generator, TheLargestTableKeepsItsAnswersAtEveryMembersEdge) {
  const Generator generator({1, Table::kMaxCapacity / 30 * 30});
  const std::uint32_t families = generator.size() / 30;
  for (const std::uint32_t family : {0U, 1U, families - 1}) {
    std::vector<Match> matches(30);
    for (std::uint32_t member = 0; member < 30; ++member)
      matches[member] = generator.key(member * families + family).match;
    for (std::uint32_t member = 0; member < 30; ++member) {
      EXPECT_EQ(first_match(matches, generator.packet(member * families + family)), member + 1);
    }
  }
}

TEST(Generator, ATenthOfTheRulesAreWideAndOverlapOthers) {
  const Generator generator({3, 600});
  const std::vector<Match> matches = matches_of(generator);
  std::size_t wide = 0;
  for (std::uint32_t index = 0; index < generator.size(); ++index) {
    if (Tuple::of(matches[index]).bits() == 104) continue;
    ++wide;
    std::size_t overlapped = 0;
    for (std::uint32_t other = 0; other < generator.size(); ++other) {
      overlapped += other != index && matches[index].contains(generator.packet(other)) ? 1 : 0;
    }
    EXPECT_GT(overlapped, 0);
  }
  EXPECT_EQ(wide, 60);
}

TEST(Generator, AParallelFillHasFourTuplesTheAskedSizeAndEveryAnswer) {
  constexpr double kBytes = 80e6;
  const Generator generator(spec_for_size(static_cast<std::uint64_t>(kBytes), {64, 2048}, 5));
  const Domain domain = small_domain();
  std::uint64_t shown = 0;
  const Table table =
      fill(domain, generator, {.threads = 3, .progress = [&](auto done, auto) { shown = done; }});
  EXPECT_EQ(shown, generator.size());
  EXPECT_EQ(table.summary().tuples, 4);
  EXPECT_EQ(table.summary().rules, generator.size());
  std::uint64_t bytes = IndexShape::for_rules(generator.size()).bytes();
  table.for_each([&](const Rule&, Ref block) { bytes += domain.block_bytes(block); });
  EXPECT_NEAR(static_cast<double>(bytes) / kBytes, 1, 0.02);

  std::vector<std::uint32_t> indexes(generator.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::vector<Packet> packets(indexes.size());
  std::vector<const Rule*> answers(indexes.size());
  generator.packets(indexes, packets);
  table.lookup(packets, answers);
  for (const std::uint32_t index : indexes) {
    ASSERT_EQ(packets[index], generator.packet(index));
    ASSERT_TRUE(is_sealed_answer(answers[index], Generator::number(index)));
  }
}

TEST(Generator, ImpossibleSizesAreRefused) {
  EXPECT_THROW(spec_for_size(1000, {256, 256}, 0), std::invalid_argument);
  EXPECT_THROW(spec_for_size(1ULL << 50, {256, 256}, 0), std::invalid_argument);
  EXPECT_THROW(spec_for_size(1 << 30, {512, 256}, 0), std::invalid_argument);
  EXPECT_THROW(fill(Domain::anonymous({.heap_bytes = 64 << 20}), Generator({0, 300, {1 << 20, 1 << 20}})),
               Error);
}

TEST(RuleBytes, AreLogUniform) {
  const RuleBytes bytes{64, 1 << 20};
  int below_middle = 0;
  for (int draw = 0; draw < 20'000; ++draw) {
    ASSERT_THAT(bytes.at(draw), testing::AllOf(testing::Ge(bytes.min), testing::Le(bytes.max)));
    below_middle += bytes.at(draw) < 8192 ? 1 : 0;
  }
  EXPECT_NEAR(below_middle, 10'000, 300);
}

TEST(Popularity, RanksAreAPermutation) {
  for (const std::uint32_t items : {1, 2, 60, 4096, 30'030}) {
    const Popularity popularity(items, 1, items);
    std::set<std::uint32_t> indexes;
    for (std::uint32_t rank = 0; rank < items; ++rank) indexes.insert(popularity.index_of_rank(rank));
    EXPECT_EQ(indexes.size(), items);
    EXPECT_EQ(*indexes.rbegin(), items - 1);
  }
  const Popularity large(Table::kMaxCapacity, 0, 1);
  EXPECT_LT(large.draw(UINT64_MAX), Table::kMaxCapacity);
}

TEST(Popularity, DrawsFollowZipfsLawInEveryDecade) {
  constexpr std::uint32_t kItems = 100'000;
  for (const double skew : {0.0, 0.5, 0.99, 1.0, 2.0}) {
    const Popularity popularity(kItems, skew, 3);
    std::vector<std::uint32_t> draws(1'000'003);
    Random random(4);
    popularity.draw(random, draws);
    std::vector<int> counts(kItems);
    for (const std::uint32_t index : draws) ++counts.at(index);

    double total = 0;
    for (std::uint32_t rank = 1; rank <= kItems; ++rank) total += std::pow(rank, -skew);
    for (std::uint32_t first = 0, end = 1; end <= kItems; first = end, end *= 10) {
      double expected = 0;
      double seen = 0;
      for (std::uint32_t rank = first; rank < end; ++rank) {
        expected += std::pow(rank + 1, -skew) / total * static_cast<double>(draws.size());
        seen += counts[popularity.index_of_rank(rank)];
      }
      EXPECT_NEAR(seen, expected, 0.01 * expected + 5 * std::sqrt(expected))
          << "skew " << skew << ", ranks to " << end;
    }
  }
}

}  // namespace
}  // namespace gracetree::classifier
