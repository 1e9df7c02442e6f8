// Building, editing and retiring whole structures.
#include <cstring>
#include <set>

#include "host/heap/tidying.hpp"
#include "host/segment/attachment.hpp"
#include "host/support.hpp"
#include "host/write/shared_spans.hpp"

namespace gracetree::test {
namespace {

struct Root {
  Structure structure;
  std::array<Slot, 8> slots;
};

class Structures : public ::testing::Test {
 protected:
  Draft begin() {
    Draft root = self.make<Root>();
    EXPECT_EQ(host::SharedSpans::begin_structure(self, root, root.as<Root>()->structure), Status::ok);
    return root;
  }
  // Publishes a structure with a block in each slot, and `extra` more.
  Root& publish(int extra, const Change& change = {}) {
    Draft draft = begin();
    Root& root = *draft.as<Root>();
    Builder builder(self, root.structure);
    for (Slot& own : root.slots) new (&own) Slot(builder.add(64).ref);
    for (int i = 0; i < extra; ++i) EXPECT_TRUE(builder.add(256));
    EXPECT_EQ(self.replace(slot, std::move(draft), change), Status::ok);
    return root;
  }
  std::uint64_t live() const { return domain.census().live_blocks; }

  const Domain domain = Domain::anonymous(
      {.heap_bytes = 128 << 20, .retired_limit = 1 << 20, .max_processors = 16, .log_reports = false});
  Processor self{domain, "self"};
  Slot& slot = domain.root("structure");
};

TEST_F(Structures, SeveralThreadsBuildOneAndDroppingItsRootFreesIt) {
  Draft root = begin();
  std::array<std::vector<Ref>, 4> added;
  std::vector<std::jthread> threads;
  threads.reserve(added.size());
  for (std::vector<Ref>& own : added) {
    threads.emplace_back([&] {
      Processor helper(domain, "helper");
      Builder builder(helper, root.as<Root>()->structure);
      for (std::size_t i = 0; i < 20'000; ++i) own.push_back(builder.add(16 << i % 5).ref);
      own.push_back(builder.add_extent(3 << 20).ref);
    });
  }
  threads.clear();
  std::set<std::uint64_t> distinct;
  for (const std::vector<Ref>& own : added) {
    for (const Ref ref : own) distinct.insert(ref.bits());
  }
  EXPECT_EQ(distinct.size(), 80'004);
  const Ref stranger = self.keep(self.allocate(256));
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(live(), 80'005);
  root = {};
  EXPECT_TRUE(eventually([&] { return live() == 1; }));
  EXPECT_EQ(domain.free_now(stranger), Status::ok);
}

TEST_F(Structures, TheOldOneIsApartFromTheCapAndWaitsForReaders) {
  publish(100'000);
  {
    const HeldSection reader(domain);
    publish(10);
    EXPECT_LT(domain.counters().retired_bytes, 1000);
    EXPECT_EQ(self.barrier(600ms), Status::timed_out);
    EXPECT_EQ(live(), 100'009 + 19);
  }
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(live(), 19);
}

TEST_F(Structures, TheirRoomIsReusedForEver) {
  for (int i = 0; i < 12; ++i) {
    publish(160'000);  // a third of the heap
    ASSERT_EQ(self.synchronize(), Status::ok);
    self.collect();
  }
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(live(), 160'009);
}

TEST_F(Structures, APendingSingleFreeRunsItsHandlerOnAnIntactBlockFirst) {
  std::atomic<int> ran{0};
  const Kind kind = domain.register_kind(
      "single", {.run = [&](const Free& free) { ran += free.bytes[0] == std::byte{7} ? 1 : 100; }});
  Root& root = publish(100);
  for (const std::uint64_t gate : {0, 5}) {
    Draft draft = self.allocate(64, root.structure);
    *draft.data() = std::byte{7};
    ASSERT_EQ(self.replace(root.slots[0], std::move(draft), {{gate != 0 ? kind : Kind::heap, {}, gate}}),
              Status::ok);
  }
  ASSERT_EQ(self.erase(slot, slot.load()), Status::ok);
  ASSERT_TRUE(eventually([&] { return live() <= 109; }));
  std::this_thread::sleep_for(600ms);
  EXPECT_EQ(live(), 109);
  domain.open_gate(5);
  EXPECT_TRUE(eventually([&] { return domain.census().bytes == 0; }));
  EXPECT_EQ(ran, 1);
}

TEST_F(Structures, ARootsHandlerCanStillReadTheStructure) {
  std::atomic<std::uint64_t> seen{0};
  const Kind kind = domain.register_kind("root", {.run = [&](const Free& /*free*/) {
                                           std::this_thread::sleep_for(600ms);
                                           seen = live();
                                         }});
  publish(100);
  ASSERT_EQ(self.erase(slot, slot.load(), {{kind}}), Status::ok);
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(seen, 108);
  EXPECT_EQ(live(), 0);
}

TEST_F(Structures, ThousandsShareSpansAndEachTakesOnlyItsOwnBlocksWithIt) {
  constexpr std::size_t kCount = 3 * kMaxStructures;
  host::SharedSpans::allow(domain);
  std::vector<Ref> roots;
  for (std::size_t index = 0; index < kCount; ++index) roots.push_back(self.keep(begin()));
  for (std::size_t place = 0; place < 8; ++place) {
    for (const Ref root : roots) {
      const Ref block = self.keep(self.allocate(64 << place % 2, domain.get<Root>(root)->structure));
      *domain.get<Ref>(block) = root;
      new (&domain.get<Root>(root)->slots[place]) Slot(block);
    }
  }
  EXPECT_LT(host::Tidying::occupied_bytes(host::Attachment::of(domain).tracker.heap), 10 << 20);
  for (std::size_t index = 0; index < kCount; index += 3) ASSERT_EQ(self.retire(roots[index]), Status::ok);
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(live(), kCount / 3 * 2 * 9);
  // A successor takes the first record and the free blocks, and ends too.
  {
    const Draft root = begin();
    Builder builder(self, root.as<Root>()->structure);
    for (std::size_t i = 0; i < 4 * kCount; ++i) std::memset(builder.add(64 << i % 2).data, 0, 64);
  }
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(live(), kCount / 3 * 2 * 9);
  for (std::size_t index = 0; index < kCount; ++index) {
    if (index % 3 == 0) continue;
    for (const Slot& own : domain.get<Root>(roots[index])->slots)
      ASSERT_EQ(*domain.get<Ref>(own.load()), roots[index]);
  }
}

TEST_F(Structures, OneThatSharesSpansKeepsABlockWhoseOwnFreeIsGated) {
  host::SharedSpans::allow(domain);
  Root& root = publish(40'000);  // It has spans of its own too.
  ASSERT_EQ(self.erase(root.slots[0], root.slots[0].load(), {.disposal = {.gate = 5}}), Status::ok);
  ASSERT_EQ(self.erase(slot, slot.load()), Status::ok);
  EXPECT_EQ(self.barrier(std::chrono::milliseconds(100)), Status::timed_out);
  EXPECT_GE(live(), 40'008);
  self.open_gate(5);
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(live(), 0);
}

TEST_F(Structures, AClosedSpanTakesNoBlockAndStaysInItsPoolForEarlierReleases) {
  const Structure structure = publish(0).structure;
  const Ref sparse = self.keep(self.allocate(1 << 20, structure));
  const std::array full{self.keep(self.allocate(1 << 20, structure)),
                        self.keep(self.allocate(1 << 20, structure))};
  ASSERT_EQ(domain.free_now(full[0]), Status::ok);
  host::Tracker& tracker = host::Attachment::of(domain).tracker;
  const host::Tidying plan(tracker, {&structure, 1}, host::Tidying::Aim::kFewestSpans);
  ASSERT_NE(plan.is_closed(sparse), plan.is_closed(full[1]));
  for (const Ref block : {sparse, full[1]}) {
    const std::uint64_t word = tracker.heap.span_word(tracker.heap.locate(block)->span()).bits();
    EXPECT_EQ(static_cast<host::Pool>(word >> 46), host::Structures::pool_of(structure));
  }
  for (int i = 0; i < 4; ++i) EXPECT_FALSE(plan.is_closed(self.keep(self.allocate(1 << 20, structure))));
  ASSERT_EQ(self.erase(slot, slot.load()), Status::ok);
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(live(), 0);
}

TEST(SharedSpans, LoseTheBlocksOfAStructureThatAnEarlierReleaseHasSwept) {
  const Domain domain =
      Domain::anonymous({.heap_bytes = 64 << 20, .max_processors = 4, .housekeeping = false});
  Processor self(domain, "self");
  host::Structures& structures = host::Attachment::of(domain).tracker.structures;
  Structure ended{}, successor{};
  Draft root = self.allocate(64);
  ASSERT_EQ(self.begin_structure(root, ended), Status::ok);
  host::SharedSpans::allow(domain);
  structures.choose_spans(ended, host::class_of(256), host::Spans::shared);
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(self.keep(self.allocate(256, ended)));
  root = {};
  structures.vacate(ended);  // as release 0.7.0 does, which finds no block in the structure's own spans
  EXPECT_EQ(domain.census().live_blocks, 100);

  root = self.allocate(64);
  ASSERT_EQ(self.begin_structure(root, successor), Status::ok);
  ASSERT_TRUE(self.keep(self.allocate(256, successor)));
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(domain.census().live_blocks, 1);
  const Draft third = self.allocate(64);
  ASSERT_EQ(self.begin_structure(third, successor), Status::ok);
  EXPECT_EQ(host::Structures::pool_of(successor), host::Structures::pool_of(ended));
}

TEST(SpanFormats, AnExtentThatAnEarlierReleaseMadeOfAClosedSpanIsLikeAnyOther) {
  using host::Format;
  for (const Format format : {Format{}, Format::tail_of(7), Format{host::kExtentHead, host::Pool::ceded}})
    EXPECT_EQ(Format{format.bits() | Format::kClosed}, format);
}

TEST(BlockStates, KeepTheirOwnerWhenTheirCountComesRound) {
  const host::BlockState last{(std::uint64_t{1} << 49) - (std::uint64_t{2} << 19)};
  host::BlockState state = last.then(host::Use::draft, host::ActorId{3}).owned_by(1234);
  EXPECT_EQ(state.use(), host::Use::draft);
  for (int change = 0; change < 1000; ++change) state = state.then(host::Use::freeing);
  EXPECT_EQ(state.owner(), 1234);
}

TEST_F(Structures, ABuilderAndADraftOutlastTheRoot) {
  Draft root = begin();
  const Structure structure = root.as<Root>()->structure;
  Draft draft = self.allocate(64, structure);
  {
    Builder builder(self, structure);
    ASSERT_TRUE(builder.add(64));
    EXPECT_EQ(Builder(self, structure).add(64).status, Status::invalid);
    root = {};
    ASSERT_EQ(self.barrier(), Status::ok);
    EXPECT_EQ(live(), 1);
    EXPECT_EQ(builder.add(64).status, Status::conflict);
  }
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(domain.census().bytes, 64);
  self.keep(std::move(draft));
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(domain.census().bytes, 0);
  root = begin();  // takes the same record
  EXPECT_EQ(self.allocate(64, structure).status(), Status::conflict);
  EXPECT_EQ(Builder(self, structure).add(64).status, Status::conflict);
  EXPECT_EQ(self.allocate(64, Structure{~std::uint64_t{0}}).status(), Status::conflict);
}

TEST_F(Structures, OneMayHoldTheRootOfAnother) {
  Draft outer = begin();
  Draft inner = self.allocate(64, outer.as<Root>()->structure);
  Structure structure{};
  ASSERT_EQ(self.begin_structure(inner, structure), Status::ok);
  self.keep(std::move(inner));
  self.keep(self.allocate(64, structure));
  outer = {};
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(domain.census().bytes, 0);
}

TEST_F(Structures, TheLimitIsRefusedAndComesFreeAgain) {
  std::vector<Ref> roots(kMaxStructures);
  for (Ref& root : roots) root = self.keep(begin());
  const Draft root = self.make<Root>();
  Structure structure{};
  EXPECT_EQ(self.begin_structure(root, structure), Status::over_limit);
  ASSERT_EQ(domain.free_now(roots[500]), Status::ok);
  EXPECT_EQ(self.begin_structure(root, structure), Status::ok);
  EXPECT_EQ(self.begin_structure(Draft{}, structure), Status::invalid);
}

}  // namespace
}  // namespace gracetree::test
