#include "classifier/table/huge_pages.hpp"

#include <gtest/gtest.h>

namespace gracetree::classifier {
namespace {

constexpr std::uint64_t kMebibyte = 1 << 20;

TEST(HugePages, AreDueBeforeALoadedTableHasGrownByOneSpan) {
  constexpr std::uint64_t kLoaded = 12'000 * kMebibyte;
  const Domain domain = Domain::anonymous({.heap_bytes = 64 * kMebibyte, .housekeeping = false});
  HugePages pages{};
  pages.note_loaded(kLoaded);
  EXPECT_FALSE(pages.are_due(kLoaded + 4096));
  EXPECT_TRUE(pages.are_due(kLoaded + kMebibyte));

  pages.reserve_if_due(domain, kLoaded + kMebibyte);
  EXPECT_FALSE(pages.are_due(kLoaded + 2 * kMebibyte));
  EXPECT_TRUE(pages.are_due(kLoaded + 8 * kMebibyte)) << "half of the reserve is about to be used";
}

}  // namespace
}  // namespace gracetree::classifier
