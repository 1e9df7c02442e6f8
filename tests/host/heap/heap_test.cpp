// The heap: sizes, reuse and exhaustion.
#include <cmath>
#include <cstring>
#include <random>

#include "host/heap/size_classes.hpp"
#include "host/support.hpp"

namespace gracetree::test {
namespace {

Options heap_of(std::uint64_t bytes) {
  Options options = small_domain();
  options.heap_bytes = bytes;
  return options;
}

std::vector<Ref> fill(Processor& self, std::size_t bytes) {
  std::vector<Ref> blocks;
  while (Draft draft = self.allocate(bytes)) blocks.push_back(self.keep(std::move(draft)));
  return blocks;
}

TEST(Heap, EverySizeFitsItsClassWithLittleWaste) {
  for (std::size_t bytes = 1; bytes <= kMaxBlockBytes; ++bytes) {
    const std::size_t rounded = Domain::rounded_bytes(bytes);
    ASSERT_GE(rounded, bytes);
    ASSERT_LT(rounded, bytes + std::max<std::size_t>(16, bytes / 8 + 1));
    ASSERT_EQ(rounded % (bytes % 64 == 0 ? 64 : 16), 0) << bytes;
  }
}

TEST(Heap, EveryOffsetInASpanFindsItsBlock) {
  for (const host::SizeClass& sizes : host::kClasses) {
    for (std::uint32_t index = 0; index < sizes.blocks; ++index) {
      ASSERT_EQ(sizes.index_at(index * sizes.bytes), index);
      ASSERT_EQ(sizes.index_at((index + 1) * sizes.bytes - 1), index);
    }
  }
}

TEST(Heap, AFullHeapSaysSoAndThenServesAnyOtherSize) {
  constexpr std::size_t kHeap = 16 << 20;
  const Domain domain = Domain::anonymous(heap_of(kHeap));
  Processor self(domain, "self");
  for (const std::size_t bytes : {256, 1 << 20, 64, 65536, 256}) {
    const std::vector<Ref> blocks = fill(self, bytes);
    EXPECT_EQ(blocks.size(), kHeap / bytes);
    EXPECT_EQ(self.allocate(bytes).status(), Status::heap_full);
    for (const Ref block : blocks) ASSERT_EQ(self.retire(block), Status::ok);
    ASSERT_EQ(self.barrier(), Status::ok);
  }
}

TEST(Heap, ReservingChangesNoContents) {
  const Domain domain = Domain::anonymous(heap_of(16 << 20));
  Processor self(domain, "self");
  const Ref block = self.keep(self.make<int>(7));
  domain.reserve(1 << 30);
  EXPECT_EQ(*domain.get<int>(block), 7);
  EXPECT_EQ(fill(self, 1 << 20).size(), 14);
}

TEST(Heap, SteadyReplacementDoesNotGrowIt) {
  const Domain domain = Domain::anonymous(heap_of(1 << 30));
  Processor self(domain, "self");
  std::vector<Slot> slots(50'000);
  std::mt19937 random(1);
  for (int i = 0; i < 500'000; ++i) {
    ASSERT_EQ(self.replace(slots[random() % slots.size()], self.allocate(random() % 2 == 0 ? 256 : 64)),
              Status::ok);
    if (i % 1000 == 0) {
      ASSERT_EQ(self.barrier(), Status::ok);
    }
  }
  EXPECT_LE(domain.counters().heap_used_bytes, 12 << 20);  // 8 MB are live
}

// Few spans and changing sizes, so that spans change class while others allocate from them.
TEST(Heap, ConcurrentBlocksNeverOverlap) {
  const Domain domain = Domain::anonymous(heap_of(12 << 20));
  std::vector<std::jthread> threads;
  std::atomic<int> allocated{0};
  for (int id = 1; id <= 4; ++id) {
    threads.emplace_back([&, id] {
      Processor self(domain, "self");
      std::mt19937 random(id);
      for (int i = 0; i < 3000; ++i) {
        const std::size_t bytes = 2048U << random() % 8;
        const Draft draft = self.allocate(bytes);
        if (!draft) continue;
        ++allocated;
        std::memset(draft.data(), id, bytes);
        std::this_thread::yield();
        for (std::size_t at = 0; at < bytes; at += 512)
          ASSERT_EQ(draft.data()[at], static_cast<std::byte>(id));
      }
    });
  }
  threads.clear();
  EXPECT_GT(allocated, 6000);
  EXPECT_EQ(domain.census().bytes, 0);
}

}  // namespace
}  // namespace gracetree::test
