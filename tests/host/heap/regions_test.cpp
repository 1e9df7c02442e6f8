// Regions in a heap that has been full.
#include <algorithm>
#include <cstring>

#include "host/support.hpp"

namespace gracetree::test {
namespace {

constexpr std::size_t kBlockBytes = 64 << 10;

Domain small_heap() { return Domain::anonymous({.heap_bytes = 32 << 20, .max_processors = 8}); }

bool holds_only(std::span<const std::byte> bytes, int value) {
  return std::ranges::all_of(bytes, [&](std::byte byte) { return std::to_integer<int>(byte) == value; });
}

std::vector<Ref> fill(Processor& self, int value) {
  std::vector<Ref> blocks;
  while (Draft draft = self.allocate(kBlockBytes)) {
    std::memset(draft.data(), value, kBlockBytes);
    blocks.push_back(self.keep(std::move(draft)));
  }
  return blocks;
}

void check_and_free(const Domain& domain, std::span<const Ref> blocks, int value) {
  for (const Ref block : blocks) {
    ASSERT_TRUE(holds_only({domain.get<std::byte>(block), kBlockBytes}, value));
    ASSERT_EQ(domain.free_now(block), Status::ok);
  }
}

TEST(Regions, TakeTheRoomOfEmptySpansAndOfNoOthers) {
  const Domain domain = small_heap();
  Processor self(domain, "writer");
  std::vector<Ref> blocks = fill(self, 1);
  std::ranges::sort(blocks, std::greater{}, &Ref::offset);
  check_and_free(domain, std::span(blocks).subspan(1), 1);
  EXPECT_THROW(domain.region("late", 5 << 20), Error);
  check_and_free(domain, std::span(blocks).first(1), 1);

  const std::span<std::byte> region = domain.region("late", 5 << 20);
  blocks = fill(self, 2);
  EXPECT_EQ(blocks.size() * kBlockBytes, 26 << 20);
  EXPECT_TRUE(holds_only(region, 0));
  EXPECT_TRUE(holds_only(domain.region("in the rest of that span", 1 << 20), 0));
  EXPECT_EQ(domain.census().live_blocks, blocks.size());
}

TEST(Regions, ShareNoByteWithBlocksThatComeAndGo) {
  const Domain domain = small_heap();
  const auto make_regions = [&](int value) {
    std::vector<std::span<std::byte>> regions;
    const auto made = [&] {
      try {
        regions.push_back(
            domain.region(std::to_string(value) + "." + std::to_string(regions.size()), 1 << 20));
      } catch (const Error&) {
        return false;
      }
      EXPECT_TRUE(holds_only(regions.back(), 0));
      std::ranges::fill(regions.back(), static_cast<std::byte>(value));
      return regions.size() == 10;
    };
    EXPECT_TRUE(eventually(made));
    return regions;
  };
  std::jthread writer([&](const std::stop_token& stop) {
    Processor self(domain, "writer");
    for (; !stop.stop_requested(); std::this_thread::sleep_for(3ms)) check_and_free(domain, fill(self, 1), 1);
  });
  ASSERT_TRUE(eventually([&] { return domain.counters().heap_used_bytes == domain.counters().heap_bytes; }));
  auto rival = std::async(std::launch::async, make_regions, 2);
  const auto own = make_regions(3);
  const auto others = rival.get();
  writer = {};
  for (const auto region : own) EXPECT_TRUE(holds_only(region, 3));
  for (const auto region : others) EXPECT_TRUE(holds_only(region, 2));
}

}  // namespace
}  // namespace gracetree::test
