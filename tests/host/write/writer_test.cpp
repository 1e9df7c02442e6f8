// The write side under batches, long backlogs, large blocks and the cap.
#include <algorithm>
#include <deque>
#include <numeric>

#include "host/support.hpp"
#include "host/tree/foreign_reports.hpp"
#include "host/write/call_pace.hpp"
#include "host/write/series.hpp"

namespace gracetree::test {
namespace {

constexpr std::size_t kCap = 8 << 20;

// With no housekeeper, so that each free is the writer's doing.
class Writing : public ::testing::Test {
 protected:
  Options options() {
    Options chosen = small_domain();
    chosen.retired_limit = kCap;
    chosen.hold_limit = 0ns;
    chosen.housekeeping = false;
    chosen.on_free = [this](const Free& free) {
      freed.push_back(*reinterpret_cast<int*>(free.bytes.data()));
    };
    return chosen;
  }
  // Each block holds its number, counted from 0.
  Draft numbered(std::size_t bytes = 64) {
    Draft draft = self.allocate(bytes);
    if (draft) *draft.as<int>() = made++;
    return draft;
  }
  std::vector<Swap> batch(std::size_t count, std::size_t bytes = 64) {
    std::vector<Swap> swaps(count);
    for (std::size_t i = 0; i < count; ++i) swaps[i] = {&slots[i], numbered(bytes)};
    return swaps;
  }
  BatchResult replace(std::vector<Swap> swaps, const Disposal& disposal = {}) {
    return self.replace(swaps, disposal);
  }
  void collect_all() {
    ASSERT_TRUE(eventually([&] { return self.collect() == 0; }));
  }
  static std::vector<int> first(int count) {
    std::vector<int> numbers(count);
    std::iota(numbers.begin(), numbers.end(), 0);
    return numbers;
  }

  std::vector<int> freed;
  int made = 0;
  std::array<Slot, kMaxDrafts> slots;
  Domain domain = Domain::anonymous(options());
  Processor self{domain, "self"};
};

TEST_F(Writing, EachFreeOfASeriesWaitsForItsOwnGateThoughOtherCallsComeBetween) {
  constexpr int kSwaps = 2000;  // more than a queue holds
  Slot& slot = slots[0];
  ASSERT_EQ(self.replace(slot, numbered()), Status::ok);
  {
    const Guard section(self);
    host::Series series(self);
    for (std::uint64_t gate = 1; gate <= kSwaps; ++gate) {
      Draft draft = numbered();
      ASSERT_EQ(gate % 700 == 0 ? self.replace(slot, slot.load(), draft, {.disposal = {.gate = gate}})
                                : series.replace(slot, slot.load(), draft, {.gate = gate}),
                Status::ok);
    }
  }
  EXPECT_EQ(self.domain().counters().retired_bytes, kSwaps * 64);
  for (const int gate : {1, 1000, kSwaps}) {
    ASSERT_EQ(self.synchronize(), Status::ok);
    self.open_gate(gate);
    ASSERT_TRUE(eventually([&] { return self.collect() == static_cast<std::size_t>(kSwaps - gate); }));
    EXPECT_EQ(freed, first(gate));
  }
}

TEST_F(Writing, BatchesFreeEachOldBlockOnceAndOnlyAfterItsReaders) {
  constexpr int kWidth = 63;  // so that batches straddle queues
  std::optional<HeldSection> reader(std::in_place, domain);
  for (int round = 0; round <= 100; ++round) ASSERT_EQ(replace(batch(kWidth)).done, kWidth);
  EXPECT_EQ(self.collect(), 100 * kWidth);
  EXPECT_TRUE(freed.empty());
  reader.reset();
  collect_all();
  EXPECT_EQ(freed, first(100 * kWidth));
  EXPECT_EQ(domain.census().live_blocks, kWidth);
}

TEST_F(Writing, ABatchStopsAtAConflictAndLeavesTheRestToItsCaller) {
  ASSERT_EQ(replace(batch(4)).status, Status::ok);
  std::vector<Swap> swaps = batch(4);
  swaps[1].expected = slots[1].load();
  swaps[2].expected = slots[0].load();
  const BatchResult result = self.replace(swaps);
  EXPECT_EQ(result.done, 2);
  EXPECT_EQ(result.status, Status::conflict);
  EXPECT_TRUE(!swaps[1].draft && swaps[2].draft && swaps[3].draft);
  collect_all();
  EXPECT_EQ(freed, first(2));
  EXPECT_EQ(self.replace(swaps).status, Status::invalid);  // the first draft is spent
  swaps[2].expected.reset();
  EXPECT_EQ(self.replace(std::span(swaps).subspan(2)).done, 2);
  EXPECT_EQ(*domain.get<int>(slots[3].load()), 7);
  EXPECT_EQ(replace({}).status, Status::ok);
}

TEST_F(Writing, ABatchMayNameOneSlotTwice) {
  std::vector<Swap> swaps = batch(3);
  for (Swap& swap : swaps) swap.slot = slots.data();
  ASSERT_EQ(self.replace(swaps).done, 3);
  collect_all();
  EXPECT_EQ(freed, first(2));
}

TEST_F(Writing, BatchesOfAnySizeOfBlockFillTheCapExactlyAndRecover) {
  for (const std::size_t bytes : {std::size_t{4096}, std::size_t{65536}, kMaxBlockBytes}) {
    for (std::size_t width = 1; width <= 12; ++width) {
      SCOPED_TRACE(testing::Message() << width << " of " << bytes);
      ASSERT_EQ(replace(batch(width, bytes)).done, width);
      collect_all();
      self.offline();  // gives up its share of the cap
      {
        const HeldSection reader(domain);
        std::size_t accepted = 0;
        BatchResult result;
        while (result.status == Status::ok) accepted += (result = replace(batch(width, bytes))).done;
        EXPECT_EQ(result.status, Status::over_limit);
        EXPECT_EQ(accepted, kCap / bytes);
        EXPECT_EQ(domain.counters().retired_bytes, kCap);
      }
      for (Slot& slot : std::span(slots).first(width)) {
        collect_all();
        ASSERT_EQ(self.erase(slot, slot.load()), Status::ok);
      }
      collect_all();
      EXPECT_EQ(domain.census().bytes, 0);
    }
  }
}

TEST_F(Writing, OpeningAGateRunsAWholeBacklogUpToItAndTheBlocksAreReused) {
  constexpr int kBacklog = 5000;
  for (int i = 0; i <= kBacklog + 10; ++i) {
    const Disposal disposal{.gate = i <= kBacklog ? 1U : 2U};
    ASSERT_EQ(self.replace(slots[0], numbered(i % 2 == 0 ? 64 : 256), {.disposal = disposal}), Status::ok);
  }
  ASSERT_EQ(self.synchronize(), Status::ok);
  EXPECT_EQ(self.collect(), kBacklog + 10);
  self.open_gate(1);
  EXPECT_EQ(freed, first(kBacklog));
  for (int i = 0; i < kBacklog; ++i) {
    Draft draft = self.allocate(i < kBacklog / 2 ? 64 : 256);
    ASSERT_EQ(*draft.as<int>() % 2, i < kBacklog / 2 ? 0 : 1);
    self.keep(std::move(draft));
  }
}

TEST_F(Writing, ABarrierRunsTheCallersOwnFreesWithinItsLimit) {
  std::optional<HeldSection> reader(std::in_place, domain);
  for (int i = 0; i <= 3; ++i) ASSERT_EQ(self.replace(slots[0], numbered()), Status::ok);
  EXPECT_EQ(self.barrier(5ms), Status::timed_out);
  EXPECT_TRUE(freed.empty());
  reader.reset();
  EXPECT_EQ(self.barrier(kPatience), Status::ok);
  EXPECT_EQ(freed, first(3));
}

TEST(Gates, OneProcessorOpensThemForAnothersFrees) {
  const Domain domain = Domain::anonymous(small_domain());
  Processor self(domain, "self");
  Processor other(domain, "other");
  ASSERT_EQ(other.retire(other.keep(other.allocate(64)), {.gate = 1}), Status::ok);
  self.open_gate(1);
  EXPECT_TRUE(eventually([&] { return domain.census().bytes == 0; }));
}

TEST(Gates, OneThatStaysClosedIsAtLastLeftToHousekeepers) {
  const Domain domain = Domain::anonymous(small_domain());
  Processor self(domain, "self");
  ASSERT_EQ(self.retire(self.keep(self.allocate(16)), {.gate = 1}), Status::ok);
  {
    const HeldSection reader(domain);
    for (int i = 0; i < 530'000; ++i) ASSERT_EQ(self.retire(self.keep(self.allocate(16))), Status::ok);
  }
  EXPECT_TRUE(eventually([&] { return self.collect() == 0; }));
  self.open_gate(1);
  EXPECT_TRUE(eventually([&] { return domain.census().bytes == 0; }));
}

// So many queues are added up only once the noted room is gone.
// Each processor holds a mutex, and ThreadSanitizer cannot follow a thread that holds over 64.
#ifndef GRACETREE_THREAD_SANITIZER
TEST_F(Writing, ManyWritersFillTheCapExactlyBesideGatedFrees) {
  constexpr std::size_t kBytes = 16 << 10;
  const HeldSection reader(domain);
  std::deque<Processor> writers;
  while (writers.size() < 100) writers.emplace_back(domain, "writer").prepare_to_retire(64);
  std::size_t retired = 0;
  for (; retired < kCap / 2; retired += kBytes)
    ASSERT_EQ(self.retire(self.keep(numbered(kBytes)), {.gate = 1}), Status::ok);
  for (std::size_t i = 0;; ++i, retired += kBytes) {
    Processor& writer = writers[i % writers.size()];
    if (writer.retire(writer.keep(writer.allocate(kBytes))) != Status::ok) break;
  }
  EXPECT_EQ(retired, kCap);
}

TEST(Queues, ThousandsOfRareWritersShareAFew) {
  const ScratchName name;
  Options options = small_domain();
  options.max_processors = 2048;
  const Domain domain = Domain::open(name.get(), options);
  std::deque<Processor> writers;
  while (writers.size() < 2000) writers.emplace_back(domain, "writer");
  const std::uint64_t before = resident_bytes(name.get());
  {
    const HeldSection reader(domain);
    for (Processor& writer : writers)
      ASSERT_EQ(writer.retire(writer.keep(writer.allocate(4096))), Status::ok);
  }
  EXPECT_LT(resident_bytes(name.get()) - before, 24 << 20);  // A queue for each would take 64 MB.
  ASSERT_EQ(domain.barrier(), Status::ok);
  EXPECT_EQ(domain.census().bytes, 0);
}
#endif

TEST(CallPace, ALargerPoolAsksForQuickerCalls) {
  const auto earns_queue = [](host::Duration gap, std::size_t queues) {
    host::CallPace pace;
    for (int call = 1; call <= 100 && !pace.earns_queue(queues); ++call)
      pace.note_shared_call(host::Instant{} + call * gap, queues);
    return pace.earns_queue(queues);
  };
  EXPECT_TRUE(earns_queue(1s, 10));
  EXPECT_FALSE(earns_queue(1s, 256));
  EXPECT_TRUE(earns_queue(5ms, 256));
  EXPECT_FALSE(earns_queue(5ms, 4096));
  EXPECT_TRUE(earns_queue(100us, 4096));
}

class IdleWriter : public Writing {
 protected:
  void SetUp() override {
    sleeper.busy();
    ASSERT_EQ(sleeper.retire(self.keep(numbered())), Status::ok);
    sleeper.idle();
  }
  void retire_and_collect() {
    ASSERT_EQ(self.retire(self.keep(numbered())), Status::ok);
    collect_all();
    std::ranges::sort(freed);
  }

  Processor sleeper{domain, "sleeper"};
};

TEST_F(IdleWriter, LeavesItsFreesToAWriterThatIsAtWork) {
  ASSERT_TRUE(freed.empty());
  retire_and_collect();
  EXPECT_EQ(freed, first(2));
}

TEST_F(IdleWriter, ItsFreesStillWaitForTheirOwnReaders) {
  ASSERT_EQ(self.retire(self.keep(numbered())), Status::ok);
  ASSERT_EQ(domain.synchronize(), Status::ok);
  {
    const HeldSection reader(domain);
    ASSERT_EQ(sleeper.retire(self.keep(numbered())), Status::ok);
    sleeper.idle();
    collect_all();
    std::ranges::sort(freed);
    EXPECT_EQ(freed, first(2));
  }
  retire_and_collect();
  EXPECT_EQ(freed, first(4));
}

TEST_F(IdleWriter, ItsFreesStillWaitForTheirGates) {
  ASSERT_EQ(sleeper.retire(self.keep(numbered()), {.gate = 1}), Status::ok);
  sleeper.idle();
  retire_and_collect();
  EXPECT_EQ(freed, (std::vector{0, 2}));
  domain.open_gate(1);
  retire_and_collect();
  EXPECT_EQ(freed, first(4));
}

TEST_F(Writing, AnyReferenceCanBePrefetched) {
  const Ref block = self.keep(numbered());
  for (const Ref ref :
       {block, Ref{}, Ref::from_offset(block.offset() + 2), Ref::from_bits(~std::uint64_t{0})})
    self.prefetch(ref);
  EXPECT_EQ(domain.census().live_blocks, 1);
}

}  // namespace
}  // namespace gracetree::test
