// Blocks larger than a span, and memory that goes back to the system.
#include <algorithm>
#include <cstring>
#include <random>

#include "host/support.hpp"

namespace gracetree::test {
namespace {

constexpr std::size_t kMiB = 1 << 20;

bool filled_with(const Draft& draft, std::size_t bytes, int value) {
  for (std::size_t at = 0; at < bytes; at += 4093) {
    if (draft.data()[at] != static_cast<std::byte>(value)) return false;
  }
  return true;
}

TEST(Extents, AreZeroedRoundedAndReusedByEverySize) {
  const Domain domain = Domain::anonymous({.heap_bytes = 16 * kMiB, .max_processors = 4});
  Processor self(domain, "self");
  for (const std::size_t bytes : {16 * kMiB, std::size_t{1}, 5 * kMiB, 16 * kMiB}) {
    {
      const Draft extent = self.allocate_extent(bytes);
      ASSERT_TRUE(extent) << bytes;
      EXPECT_EQ(domain.block_bytes(extent.ref()), (bytes + 2 * kMiB - 1) / (2 * kMiB) * 2 * kMiB);
      EXPECT_EQ(domain.census().bytes, domain.block_bytes(extent.ref()));
      EXPECT_TRUE(filled_with(extent, bytes, 0));
      std::memset(extent.data(), 1, bytes);
    }
    std::array<Draft, 16> blocks;
    for (Draft& block : blocks) {
      ASSERT_TRUE(block = self.allocate(kMiB));
      std::memset(block.data(), 2, kMiB);
    }
    EXPECT_EQ(self.allocate_extent(1).status(), Status::heap_full);
  }
  EXPECT_EQ(self.allocate_extent(0).status(), Status::invalid);
  EXPECT_EQ(self.allocate_extent(SIZE_MAX).status(), Status::heap_full);
}

TEST(Extents, OneLargerThanTheCapIsRetiredAndWaitsForReaders) {
  const Domain domain =
      Domain::anonymous({.heap_bytes = 32 * kMiB, .retired_limit = kMiB, .max_processors = 4});
  Processor self(domain, "self");
  Slot& slot = domain.root("index");
  ASSERT_EQ(self.replace(slot, self.allocate_extent(12 * kMiB)), Status::ok);
  const Ref first = slot.load();
  EXPECT_EQ(self.retire(Ref::from_offset(first.offset() + 2 * kMiB)), Status::invalid);
  {
    const HeldSection reader(domain);
    ASSERT_EQ(self.replace(slot, self.allocate_extent(12 * kMiB)), Status::ok);
    EXPECT_EQ(self.allocate_extent(12 * kMiB).status(), Status::heap_full);
  }
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(self.allocate_extent(12 * kMiB).ref(), first);
}

TEST(Extents, TakeTheirMemoryLaterIfAsked) {
  const ScratchName name;
  const Domain domain = Domain::open(name.get(), small_domain());
  Processor self(domain, "self");
  const std::uint64_t before = resident_bytes(name.get());
  const Draft extent = self.allocate_extent(64 * kMiB, Structure::none, Backing::later);
  EXPECT_LT(resident_bytes(name.get()), before + kMiB);
  ASSERT_EQ(domain.back({extent.data() + 8 * kMiB, 4 * kMiB}), Status::ok);
  EXPECT_EQ((resident_bytes(name.get()) - before) / kMiB, 4);
  std::array<std::byte, 8> outside{};
  EXPECT_EQ(domain.back(outside), Status::invalid);
}

TEST(Extents, NeverOverlapEachOtherOrBlocks) {
  const Domain domain = Domain::anonymous({.heap_bytes = 20 * kMiB, .max_processors = 4});
  std::atomic<int> extents{0};
  std::vector<std::jthread> threads;
  for (int id = 1; id <= 4; ++id) {
    threads.emplace_back([&, id] {
      Processor self(domain, "self");
      std::mt19937 random(id);
      for (int i = 0; i < 300; ++i) {
        const bool large = random() % 2 == 0;
        const std::size_t bytes = large ? (1 + random() % 3) * 2 * kMiB : 16384U << random() % 6;
        const Draft draft =
            large ? self.allocate_extent(bytes, Structure::none, Backing::later) : self.allocate(bytes);
        if (!draft) continue;
        extents += large ? 1 : 0;
        for (std::size_t at = 0; at < bytes; at += 65536) draft.data()[at] = static_cast<std::byte>(id);
        std::this_thread::yield();
        for (std::size_t at = 0; at < bytes; at += 65536)
          ASSERT_EQ(draft.data()[at], static_cast<std::byte>(id));
      }
    });
  }
  threads.clear();
  EXPECT_GT(extents, 100);
  EXPECT_EQ(domain.census().bytes, 0);
}

TEST(Heap, GivesEmptySpansBackAndReportsWhatIsFragmented) {
  const ScratchName name;
  const Domain domain = Domain::open(name.get(), small_domain());
  Processor self(domain, "self");
  const std::uint64_t before = resident_bytes(name.get());
  std::vector<Ref> blocks(128 * kMiB / 65536);
  for (Ref& block : blocks) block = self.keep(self.allocate(65536));
  std::memset(domain.get<char>(blocks.back()), 7, 65536);
  for (const Ref block : std::span(blocks).first(blocks.size() - 1))
    ASSERT_EQ(domain.free_now(block), Status::ok);
  EXPECT_EQ(domain.heap_usage().fragmented_bytes, 2 * kMiB - 65536);
  EXPECT_TRUE(eventually([&] { return resident_bytes(name.get()) < before + 24 * kMiB; }));
  EXPECT_LE(domain.heap_usage().spare_bytes, 24 * kMiB);
  EXPECT_EQ(domain.get<char>(blocks.back())[65535], 7);
  for (std::size_t i = 1; i < blocks.size(); ++i) ASSERT_TRUE(self.keep(self.allocate(65536)));
  EXPECT_LE(domain.counters().heap_used_bytes, 130 * kMiB);
}

}  // namespace
}  // namespace gracetree::test
