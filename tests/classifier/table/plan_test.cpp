#include "classifier/forest/plan.hpp"

#include <gtest/gtest.h>

#include <random>

namespace gracetree::classifier {
namespace {

// The roots and the bytes of the trees.
std::pair<std::vector<std::uint64_t>, std::vector<std::byte>> forest_of(
    std::span<const Entry<kIpv4Words>> entries, unsigned threads) {
  const auto plans = plan_trees(
      entries, [] { return true; }, threads);
  EXPECT_GT(plans.front().bough_bytes.size(), 3U);
  std::uint64_t measured = 64, used = 64;
  for (const auto& plan : plans) plan.lay_out(entries, nullptr, measured);
  std::vector<Leaf<kIpv4Words>> memory(measured / sizeof(Leaf<kIpv4Words>) + 1);
  auto* const block = reinterpret_cast<std::byte*>(memory.data());
  std::vector<std::uint64_t> roots;
  roots.reserve(plans.size());
  for (const auto& plan : plans)
    roots.push_back(std::bit_cast<std::uint64_t>(plan.lay_out(entries, block, used, threads)));
  EXPECT_EQ(used, measured);
  return {roots, {block, block + used}};
}

TEST(Plan, GivesTheSameTreesOnAnyNumberOfThreads) {
  std::mt19937_64 random(1);
  std::vector<Entry<kIpv4Words>> entries(70'000);
  Score score = 0;
  for (auto& entry : entries) {
    const auto length = [&] { return static_cast<std::uint8_t>(random() % 16 == 0 ? 8 : 24); };
    const std::uint64_t source = prefix_mask(length()), destination = prefix_mask(length());
    entry.score = score++;
    entry.fixed.mask[0] = source | destination << 32;
    entry.fixed.value[0] = random() & entry.fixed.mask[0];
  }
  EXPECT_TRUE(forest_of(entries, 1) == forest_of(entries, 4));
}

}  // namespace
}  // namespace gracetree::classifier
