// The calls of the host library, one behaviour at a time.
#include <malloc.h>

#include <cstring>
#include <optional>

#include "host/segment/layout.hpp"
#include "host/support.hpp"

namespace gracetree::test {
namespace {

class Api : public ::testing::Test {
 protected:
  Options observed() {
    Options options = small_domain();
    options.retired_limit = 1 << 20;
    options.hold_limit = 20ms;
    options.on_free = [this](const Free& free) {
      last_note = free.note[0];
      ++frees;
    };
    return options;
  }

  std::atomic<int> frees{0};
  std::atomic<std::uint64_t> last_note{0};
  Domain domain = Domain::anonymous(observed());
  Processor self{domain, "self"};
  Slot& slot = domain.root("slot");
};

TEST_F(Api, ReplacePublishesAndALoneRetirementIsFreedWithNoFurtherCall) {
  ASSERT_EQ(self.replace(slot, self.make<int>(1)), Status::ok);
  ASSERT_EQ(self.replace(slot, self.make<int>(2), {.disposal = {.note = {7}}}), Status::ok);
  EXPECT_TRUE(eventually([&] { return frees == 1; }));
  EXPECT_EQ(last_note, 7);
  const Guard guard(self);
  EXPECT_EQ(*self.read<int>(slot), 2);
}

TEST_F(Api, AConflictChangesNothing) {
  ASSERT_EQ(self.replace(slot, self.make<int>(1)), Status::ok);
  Draft draft = self.make<int>(2);
  EXPECT_EQ(self.replace(slot, Ref{}, draft), Status::conflict);
  EXPECT_TRUE(draft);
  EXPECT_EQ(*domain.get<int>(slot.load()), 1);
}

TEST_F(Api, AnErasedSlotIsNullAndTakesAnInsert) {
  Draft first = self.make<int>(1);
  first.set_tag(0xbeef);
  ASSERT_EQ(self.replace(slot, Ref{}, first), Status::ok);
  EXPECT_EQ(slot.load().tag(), 0xbeef);
  ASSERT_EQ(self.erase(slot, slot.load()), Status::ok);
  EXPECT_FALSE(slot.load());
  EXPECT_EQ(slot.load().tag(), 0);
  Draft second = self.make<int>(2);
  EXPECT_EQ(self.replace(slot, Ref{}, second), Status::ok);
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(domain.census().live_blocks, 1);
}

TEST_F(Api, OneChangePublishesAndRetiresSeveralBlocks) {
  for (int i = 0; i < 3; ++i) {
    Draft child = self.make<int>(i);
    Draft parent = self.make<Ref>(child.ref());
    const Ref old = slot.load();
    const Ref old_child = old ? *domain.get<Ref>(old) : Ref{};
    ASSERT_EQ(self.replace(slot, old, parent,
                           {.also_publish = {&child, 1}, .also_retire = {&old_child, old ? 1U : 0U}}),
              Status::ok);
  }
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(frees, 4);
  EXPECT_EQ(domain.census().live_blocks, 2);
  EXPECT_EQ(domain.census().draft_blocks, 0);
}

TEST_F(Api, AnOpenSectionHoldsFreesAndLaterSectionsDoNot) {
  ASSERT_EQ(self.replace(slot, self.make<int>(1)), Status::ok);
  std::optional<HeldSection> before(std::in_place, domain);
  ASSERT_EQ(self.replace(slot, self.make<int>(2)), Status::ok);
  const Ticket ticket = domain.start_grace_period();
  EXPECT_EQ(domain.wait(ticket, 50ms), Status::timed_out);
  EXPECT_EQ(frees, 0);
  const HeldSection after(domain);
  before.reset();
  EXPECT_EQ(domain.wait(ticket, kPatience), Status::ok);
  EXPECT_TRUE(eventually([&] { return frees == 1; }));
}

TEST_F(Api, ABusyProcessorHoldsUntilASafePointOutsideEveryGuard) {
  self.busy();
  const Ticket ticket = domain.start_grace_period();
  {
    const Guard guard(self);
    self.quiescent();
    self.idle();
    self.busy();
    EXPECT_EQ(self.synchronize(), Status::in_section);
    EXPECT_FALSE(domain.poll(ticket));
  }
  EXPECT_FALSE(domain.poll(ticket));
  EXPECT_EQ(domain.synchronize(), Status::in_section);
  EXPECT_TRUE(eventually([&] {
    self.quiescent();
    return domain.poll(ticket);
  }));
  EXPECT_EQ(self.synchronize(), Status::ok);
  EXPECT_EQ(self.mode(), Mode::busy);
}

TEST_F(Api, GoingIdleUnderAGuardTakesEffectWhenTheGuardEnds) {
  self.busy();
  self.lock();
  self.idle();
  EXPECT_TRUE(self.in_section());
  self.unlock();
  EXPECT_FALSE(self.in_section());
}

TEST_F(Api, AnInterruptTokenWorksOnce) {
  const InterruptToken outer = self.enter_interrupt();
  const InterruptToken inner = self.enter_interrupt();
  self.exit_interrupt(inner);
  self.exit_interrupt(inner);
  self.exit_interrupt(InterruptToken::none);
  EXPECT_TRUE(self.in_section());
  self.exit_interrupt(outer);
  EXPECT_FALSE(self.in_section());
  EXPECT_EQ(domain.counters().nesting_errors, 2);
}

TEST_F(Api, ALostExitIsRepairedByATrampolineOrASafePoint) {
  {
    const Interrupt interrupt(self);
    static_cast<void>(self.enter_interrupt());
  }
  EXPECT_FALSE(self.in_section());
  static_cast<void>(self.enter_interrupt());
  {
    const Guard guard(self);
    self.quiescent();
  }
  EXPECT_TRUE(self.in_section());
  self.quiescent();
  EXPECT_FALSE(self.in_section());
  EXPECT_EQ(domain.counters().nesting_errors, 2);
}

TEST_F(Api, TheCapRefusesBeforeUnlinkingAndRecovers) {
  constexpr std::size_t kBytes = 64 << 10;
  std::optional<HeldSection> reader(std::in_place, domain);
  for (int i = 0; i < 17; ++i) ASSERT_EQ(self.replace(slot, self.allocate(kBytes)), Status::ok);
  const Ref before = slot.load();
  EXPECT_EQ(self.replace(slot, self.allocate(kBytes)), Status::over_limit);
  EXPECT_EQ(slot.load(), before);
  EXPECT_EQ(domain.counters().retired_bytes, 1 << 20);
  EXPECT_EQ(domain.counters().refused_retirements, 1);
  reader.reset();
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(self.replace(slot, self.allocate(kBytes)), Status::ok);
}

TEST_F(Api, WritersRacingForTheCapFillItExactly) {
  const HeldSection reader(domain);
  std::vector<std::jthread> writers(8);
  for (std::jthread& thread : writers) {
    thread = std::jthread([&] {
      Processor writer(domain, "writer");
      while (writer.replace(slot, writer.allocate(256)) == Status::ok) {
      }
    });
  }
  writers.clear();
  EXPECT_EQ(domain.counters().retired_bytes, 1 << 20);
}

TEST_F(Api, AGatedFreeWaitsForItsGate) {
  ASSERT_EQ(self.replace(slot, self.make<int>(1)), Status::ok);
  ASSERT_EQ(self.replace(slot, self.make<int>(2), {.disposal = {.gate = 5}}), Status::ok);
  domain.open_gate(4);
  EXPECT_EQ(self.barrier(50ms), Status::timed_out);
  EXPECT_EQ(frees, 0);
  domain.open_gate(5);
  EXPECT_TRUE(eventually([&] { return frees == 1; }));
}

TEST_F(Api, AKindWaitsForItsHandlerAndGetsItsPayload) {
  const std::string text = "payload";
  ASSERT_EQ(self.defer(std::as_bytes(std::span(text)), {.kind = domain.kind("k")}), Status::ok);
  EXPECT_EQ(self.barrier(50ms), Status::timed_out);
  std::string seen;
  domain.register_kind("k", {.run = [&](const Free& free) {
                         seen.assign(reinterpret_cast<const char*>(free.bytes.data()), free.bytes.size());
                         EXPECT_EQ(domain.synchronize(), Status::in_section);
                       }});
  ASSERT_EQ(self.barrier(kPatience), Status::ok);
  EXPECT_EQ(seen, text);
  EXPECT_EQ(domain.census().bytes, 0);
}

TEST_F(Api, SlowClosuresDelayNoOthers) {
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  std::atomic<int> ran{0};
  for (int i = 0; i < 3; ++i) ASSERT_EQ(domain.defer([released] { released.wait(); }), Status::ok);
  for (int i = 0; i < 1000; ++i) ASSERT_EQ(domain.defer([&] { ++ran; }), Status::ok);
  EXPECT_TRUE(eventually([&] { return ran == 1000; }));
  EXPECT_EQ(self.barrier(20ms), Status::timed_out);
  release.set_value();
  EXPECT_EQ(self.barrier(kPatience), Status::ok);
}

TEST_F(Api, ExpeditedRequestsAreRefusedOnlyPastTheBound) {
  Ticket ticket;
  {
    const HeldSection reader(domain);
    EXPECT_EQ(domain.expedite(ticket), Status::ok);
    for (int i = 0; i < 4096; ++i) ASSERT_EQ(domain.synchronize(0ns), Status::timed_out);
    EXPECT_EQ(domain.expedite(ticket), Status::over_limit);
    EXPECT_EQ(domain.synchronize_expedited(), Status::over_limit);
  }
  EXPECT_EQ(domain.synchronize_expedited(), Status::ok);
  EXPECT_TRUE(domain.poll(ticket));
}

TEST_F(Api, BadArgumentsAreRefused) {
  EXPECT_EQ(self.allocate(0).status(), Status::invalid);
  EXPECT_EQ(self.replace(slot, self.allocate(kMaxBlockBytes + 1)), Status::invalid);
  EXPECT_EQ(self.retire(Ref{}), Status::invalid);
  EXPECT_EQ(self.retire(Ref::from_offset(64)), Status::invalid);
  const Ref block = self.keep(self.allocate(64));
  EXPECT_EQ(self.retire(Ref::from_offset(block.offset() + 16)), Status::invalid);
  EXPECT_EQ(self.retire(block, {.kind = Kind{9}}), Status::invalid);
  EXPECT_EQ(domain.wait(Ticket{domain.counters().started.number() + 1000}), Status::invalid);
  EXPECT_THROW(Processor(domain, std::string(64, 'x')), Error);
  EXPECT_THROW(Domain::open("../escape"), Error);
}

TEST_F(Api, ABlockRetiredTwiceIsFreedOnce) {
  const Ref block = self.keep(self.allocate(64));
  {
    const Guard guard(self);
    ASSERT_EQ(self.retire(block), Status::ok);
    ASSERT_EQ(self.retire(block), Status::ok);
  }
  ASSERT_EQ(self.barrier(), Status::ok);
  EXPECT_EQ(frees, 1);
}

TEST(Tree, UnusedSeatsAreParked) {
  const Domain domain = Domain::anonymous(small_domain());
  {
    std::vector<std::unique_ptr<HeldSection>> readers(100);
    for (auto& reader : readers) reader = std::make_unique<HeldSection>(domain);
    EXPECT_EQ(domain.snapshot().nodes.front().occupied_seats, 100);
  }
  EXPECT_TRUE(eventually([&] { return domain.snapshot().nodes.front().children == 0; }));
  const HeldSection reader(domain);
  EXPECT_EQ(domain.synchronize(20ms), Status::timed_out);
}

// ThreadSanitizer cannot follow one thread that holds this many mutexes.
#if !defined(GRACETREE_SANITIZED)
TEST(Tree, SubtreesPastOneScansBudgetAreStillWaitedFor) {
  Options options = small_domain();
  options.max_processors = 1500;
  const Domain domain = Domain::anonymous(options);
  std::vector<std::unique_ptr<Processor>> readers(1400);
  for (auto& reader : readers) {
    reader = std::make_unique<Processor>(domain, "reader");
    reader->busy();
  }
  for (const std::size_t slow : {0, 700, 1399}) {
    const Ticket ticket = domain.start_grace_period();
    const auto others_pass = [&] {
      for (std::size_t i = 0; i < readers.size(); ++i) {
        if (i != slow) readers[i]->quiescent();
      }
      return domain.poll(ticket);
    };
    for (int round = 0; round < 20; ++round) {
      ASSERT_FALSE(others_pass());
      std::this_thread::sleep_for(1ms);
    }
    EXPECT_TRUE(eventually([&] {
      readers[slow]->quiescent();
      return others_pass();
    }));
  }
}

#endif

TEST(Domains, TwoMappingsShareRootsAndRegions) {
  const ScratchName name;
  const Domain first = Domain::open(name.get(), small_domain());
  const Domain second = Domain::open(name.get());
  ASSERT_NE(first.base(), second.base());
  EXPECT_TRUE(second.find_region("index").empty());
  first.region("other", 100)[0] = std::byte{1};
  first.region("index", 5 << 20).back() = std::byte{2};
  EXPECT_EQ(second.region("index", 5 << 20).back(), std::byte{2});
  EXPECT_THROW(second.region("index", 6 << 20), Error);
  EXPECT_THROW(second.region("huge", 255 << 20), Error);
  Processor writer(first, "writer");
  ASSERT_EQ(writer.replace(first.root("index"), writer.make<int>(3)), Status::ok);
  EXPECT_EQ(*second.get<int>(second.root("index").load()), 3);
  writer.busy();
  EXPECT_EQ(second.synchronize(1s), Status::in_section);
}

TEST(Domains, OnlyAnAbandonedOneIsRemovedAsSuch) {
  const ScratchName name;
  {
    const Domain domain = Domain::open(name.get(), small_domain());
    EXPECT_FALSE(Domain::remove_if_abandoned(name.get()));
  }
  EXPECT_TRUE(Domain::remove_if_abandoned(name.get()));
  EXPECT_FALSE(Domain::remove_if_abandoned(name.get()));
}

TEST(Domains, OneFromAnEarlierBootIsRefused) {
  const ScratchName name;
  const Domain domain = Domain::open(name.get(), small_domain());
  ++reinterpret_cast<host::Shape*>(domain.base())->boot[0];
  EXPECT_THROW(Domain::open(name.get()), Error);
}

TEST(Kinds, RunEvenIfNoHousekeeperRunsHeapFrees) {
  Options options = small_domain();
  options.runs_frees = false;
  const Domain domain = Domain::anonymous(options);
  Processor self(domain, "self");
  const Kind kind = domain.register_kind("kind", {.run = [](const Free&) {}});
  ASSERT_EQ(self.defer({}, {kind}), Status::ok);
  EXPECT_EQ(self.barrier(kPatience), Status::ok);
}

TEST(Kinds, EveryProcessorCanUseManyUnderASmallCap) {
  Options options = small_domain();
  options.retired_limit = 1 << 20;
  const Domain domain = Domain::anonymous(options);
  std::atomic<int> ran{0};
  std::array<Kind, 100> kinds{};
  for (std::size_t i = 0; i < kinds.size(); ++i)
    kinds[i] = domain.register_kind(std::to_string(i), {.run = [&](const Free&) { ++ran; }});
  std::array<std::optional<Processor>, 60> processors;
  for (auto& processor : processors) {
    Processor& self = processor.emplace(domain, "processor");
    for (const Kind kind : kinds) ASSERT_EQ(self.defer({}, {kind}), Status::ok);
    ASSERT_EQ(self.barrier(kPatience), Status::ok);
  }
  EXPECT_EQ(ran, 6000);
}

TEST(Closures, AFloodRunsWholeAndLeavesNoMemoryBehind) {
  constexpr int kInABurst = 50'000;
  const auto allocated = [] {
    const auto info = mallinfo2();
    return info.uordblks + info.hblkhd;
  };
  const Domain domain = Domain::anonymous(small_domain());
  const std::size_t before = allocated();
  std::atomic<int> ran{0};
  for (int burst = 0; burst < 4; ++burst) {
    const HeldSection reader(domain);
    for (int i = 0; i < kInABurst; ++i) ASSERT_EQ(domain.defer([&] { ++ran; }), Status::ok);
  }
  ASSERT_EQ(domain.barrier(kPatience), Status::ok);
  EXPECT_EQ(ran, 4 * kInABurst);
  EXPECT_TRUE(eventually([&] { return allocated() < before + (1 << 20); }));
}

TEST(Reports, NamesCannotBreakTheLogLine) {
  EXPECT_EQ(to_string(Report{.name = "a\"\nb", .evidence = "why"}), "stall \"a\\x22\\x0ab\": why");
}

}  // namespace
}  // namespace gracetree::test
