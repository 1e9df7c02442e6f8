// Regions in a heap that has been full.
#include <algorithm>
#include <cstring>

#include "gracetree/structure.hpp"
#include "host/segment/attachment.hpp"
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

// Leaves 10 spans below the regions and 4 between them, of which a later region then takes one.
class AnnexedRegion : public testing::Test {
 protected:
  static constexpr std::size_t kUsable = 26 << 20;

  void SetUp() override {
    const std::span<std::byte> above = domain.region("above", 1 << 20);
    std::ranges::fill(domain.region("forgotten", 2 << 20), std::byte{9});
    std::ranges::fill(domain.region("annexed", 8 << 20), std::byte{9});
    host::Directory& directory = host::Attachment::of(domain).tracker.directory;
    for (int round = 0; round < 2; ++round) {
      directory.annex_region("annexed");
      directory.forget_region("forgotten");
      check_and_free(domain, fill(self, 1), 1);
    }
    EXPECT_TRUE(domain.find_region("forgotten").empty());
    others = {above, domain.region("below", 3 << 20)};
  }
  void TearDown() override {
    for (const auto region : others) EXPECT_TRUE(holds_only(region, 0));
  }

  const Domain domain = small_heap();
  Processor self{domain, "writer"};
  std::vector<std::span<std::byte>> others;
};

TEST_F(AnnexedRegion, HoldsBlocksThatAreCountedAndReused) {
  const std::vector<Ref> blocks = fill(self, 2);
  EXPECT_EQ(blocks.size() * kBlockBytes, kUsable);
  EXPECT_EQ(domain.census().live_blocks, blocks.size());
  const HeapUsage usage = domain.heap_usage();
  EXPECT_EQ(usage.region_bytes + usage.block_bytes + usage.fragmented_bytes, usage.capacity_bytes);
  check_and_free(domain, blocks, 2);
  std::size_t bytes = 0;
  while (Draft draft = self.allocate(kMaxBlockBytes))
    bytes += domain.block_bytes(self.keep(std::move(draft)));
  EXPECT_EQ(bytes, kUsable);
}

TEST_F(AnnexedRegion, HoldsExtents) {
  const Draft low = self.allocate_extent(18 << 20);
  EXPECT_EQ(self.allocate_extent(10 << 20).status(), Status::heap_full);
  const Draft high = self.allocate_extent(8 << 20);
  ASSERT_TRUE(low && high);
  EXPECT_TRUE(holds_only({static_cast<const std::byte*>(high.data()), 8 << 20}, 0));
  EXPECT_EQ(self.allocate(kBlockBytes).status(), Status::heap_full);
}

TEST_F(AnnexedRegion, IsSweptWithAStructure) {
  Draft root = self.allocate(kBlockBytes);
  Structure structure{};
  ASSERT_EQ(self.begin_structure(root, structure), Status::ok);
  for (Builder builder(self, structure); builder.add(kBlockBytes);) {
  }
  ASSERT_GT(domain.census().bytes, 20 << 20);
  root = {};
  EXPECT_TRUE(eventually([&] { return domain.census().live_blocks == 0; }));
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
