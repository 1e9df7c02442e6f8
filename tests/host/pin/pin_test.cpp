#include <gmock/gmock.h>

#include <coroutine>
#include <deque>
#include <map>
#include <mutex>

#include "host/segment/attachment.hpp"
#include "host/support.hpp"

namespace gracetree::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Options with_pins() {
  Options options = small_domain();
  options.allow_pins = true;
  return options;
}

Pin pin_of(Processor& self, const Slot& slot) {
  const Guard section(self);
  return self.pin(slot.load());
}

// Each block holds a number, and the fixture counts the frees of each number.
class Pins : public testing::Test {
 protected:
  Options observed(Options options) {
    options.on_free = [this](const Free& free) {
      const std::scoped_lock lock(mutex_);
      ++frees_[*reinterpret_cast<const int*>(free.bytes.data())];
    };
    options.retired_limit = 1 << 20;
    options.hold_limit = 50ms;
    options.stall_after = 100ms;
    return options;
  }
  int frees(int number) {
    const std::scoped_lock lock(mutex_);
    return frees_[number];
  }
  Status publish(int number, std::size_t bytes = 64, const Disposal& disposal = {}) {
    Draft draft = self_.allocate(bytes);
    *draft.as<int>() = number;
    return self_.replace(slot_, std::move(draft), {.disposal = disposal});
  }
  Pin publish_and_pin(int number, std::size_t bytes = 64) {
    EXPECT_EQ(publish(number, bytes), Status::ok);
    return pin_of(self_, slot_);
  }
  bool has_parked(std::uint64_t bytes) {
    return eventually([&] { return domain_.counters().pinned_bytes == bytes; });
  }

  std::mutex mutex_;
  std::map<int, int> frees_;
  Domain domain_ = Domain::anonymous(observed(with_pins()));
  Slot& slot_ = domain_.root("slot");
  Processor self_{domain_, "taker"};
};

TEST_F(Pins, APinDelaysOnlyItsOwnBlock) {
  Pin pin = publish_and_pin(1);
  for (int number = 2; number <= 2000; ++number) ASSERT_EQ(publish(number), Status::ok);
  EXPECT_EQ(self_.synchronize(kPatience), Status::ok);
  EXPECT_TRUE(eventually([&] { return frees(2) == 1 && frees(1999) == 1; }));
  EXPECT_TRUE(has_parked(64));
  EXPECT_EQ(frees(1), 0);
  EXPECT_EQ(*pin.as<int>(), 1);
  pin.release();
  EXPECT_FALSE(pin);
  EXPECT_TRUE(eventually([&] { return frees(1) == 1; }));
  EXPECT_EQ(self_.barrier(kPatience), Status::ok);
  EXPECT_EQ(frees(1), 1);
  EXPECT_EQ(domain_.census().live_blocks, 1);
  EXPECT_EQ(domain_.counters().retirements, 1999);
}

// Freers then keep a copy of the pins, which must not be used for a later free.
TEST_F(Pins, AmongThousandsOfPinsEachHoldsItsOwnBlock) {
  std::vector<Pin> pins;
  for (int number = 1; number <= 9000; ++number) {
    Pin pin = publish_and_pin(number);
    if (number % 3 != 0) pins.push_back(std::move(pin));
    self_.collect();
  }
  ASSERT_EQ(publish(0), Status::ok);
  EXPECT_TRUE(eventually([&] { return domain_.census().live_blocks == 6001; }));
  EXPECT_TRUE(has_parked(std::uint64_t{6000} * 64));
  for (int number = 1; number <= 9000; ++number) ASSERT_EQ(frees(number), number % 3 == 0 ? 1 : 0) << number;
  pins.clear();
  EXPECT_EQ(self_.barrier(kPatience), Status::ok);
  for (int number = 1; number <= 9000; ++number) ASSERT_EQ(frees(number), 1) << number;
}

TEST_F(Pins, APinThatIsTakenAfterTheRetirementHoldsToo) {
  ASSERT_EQ(publish(1), Status::ok);
  Pin pin;
  {
    const Guard section(self_);
    const Ref seen = slot_.load();
    ASSERT_EQ(publish(2), Status::ok);
    pin = self_.pin(seen);
  }
  EXPECT_TRUE(has_parked(64));
  EXPECT_EQ(frees(1), 0);
}

TEST_F(Pins, TheLastOfSeveralPinsEndsTheWaitHoweverLate) {
  Pin first = publish_and_pin(1);
  Pin second = pin_of(self_, slot_);
  ASSERT_EQ(publish(2), Status::ok);
  first.release();
  EXPECT_EQ(self_.barrier(100ms), Status::timed_out);
  std::this_thread::sleep_for(1500ms);  // until only the roll call reviews
  EXPECT_EQ(frees(1), 0);
  second = {};
  EXPECT_TRUE(eventually([&] { return frees(1) == 1; }));
}

// A coroutine that starts at once, and that its owner resumes by hand.
struct Task {
  struct promise_type {  // NOLINT(readability-identifier-naming): the language's name
    Task get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
    static std::suspend_never initial_suspend() { return {}; }
    static std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    static void unhandled_exception() { std::abort(); }
  };
  std::coroutine_handle<> rest;
};

Task read_later(Pin pin, int& value) {
  co_await std::suspend_always{};
  value = *pin.as<int>();
}

TEST_F(Pins, APinOutlivesItsThreadAndCrossesAnAwait) {
  ASSERT_EQ(publish(1), Status::ok);
  int value = 0;
  Task task;
  std::thread([&] {
    Processor brief(domain_, "brief");
    task = read_later(pin_of(brief, slot_), value);
  }).join();
  ASSERT_EQ(publish(2), Status::ok);
  EXPECT_TRUE(has_parked(64));
  std::thread([&] { task.rest.resume(); }).join();
  EXPECT_EQ(value, 1);
  EXPECT_EQ(self_.barrier(kPatience), Status::ok);
  EXPECT_EQ(frees(1), 1);
}

TEST_F(Pins, AHandlerRunsOnceAfterTheReleaseWithItsNote) {
  std::atomic<int> runs = 0;
  const Kind kind = domain_.register_kind("close", {.run = [&](const Free& free) {
                                            EXPECT_FALSE(free.adopted);
                                            runs += static_cast<int>(free.note[1]);
                                          }});
  Pin pin = publish_and_pin(1);
  ASSERT_EQ(publish(2, 64, {.kind = kind, .note = {0, 100}}), Status::ok);
  ASSERT_EQ(publish(3, 64, {.kind = kind, .note = {0, 1}}), Status::ok);
  EXPECT_TRUE(eventually([&] { return runs == 1; }));
  EXPECT_TRUE(has_parked(64));
  pin.release();
  EXPECT_EQ(self_.barrier(kPatience), Status::ok);
  EXPECT_EQ(runs, 101);
}

TEST_F(Pins, AGatedFreeWaitsForBothItsGateAndItsPin) {
  Pin pin = publish_and_pin(1);
  ASSERT_EQ(publish(2, 64, {.gate = 5}), Status::ok);
  domain_.open_gate(~std::uint64_t{0});
  EXPECT_TRUE(has_parked(64));
  EXPECT_EQ(frees(1), 0);
  pin.release();
  EXPECT_EQ(self_.barrier(kPatience), Status::ok);
  EXPECT_EQ(frees(1), 1);
}

TEST_F(Pins, PinnedBytesFillTheCap) {
  constexpr std::size_t kBytes = 4096;
  std::vector<Pin> pins;
  // Each free is parked before the next, so the writer's own queue never holds much.
  while (publish(1, kBytes) == Status::ok) {
    ASSERT_LE(pins.size() * kBytes, 1 << 20);
    ASSERT_TRUE(has_parked(pins.size() * kBytes));
    pins.push_back(pin_of(self_, slot_));
  }
  EXPECT_GE(pins.size(), 250);
  pins.clear();
  EXPECT_TRUE(eventually([&] { return publish(2, kBytes) == Status::ok; }));
}

TEST_F(Pins, ABarrierIgnoresThePinsOfLaterFrees) {
  Pin early = publish_and_pin(1);
  ASSERT_EQ(publish(2), Status::ok);
  ASSERT_TRUE(has_parked(64));
  auto barrier = std::async(std::launch::async, [&] { return domain_.barrier(kPatience); });
  ASSERT_TRUE(eventually([&] { return host::Attachment::of(domain_).tracker.segment.barriers() != 0; }));
  std::this_thread::sleep_for(20ms);
  ASSERT_EQ(self_.synchronize(kPatience), Status::ok);
  const Pin late = pin_of(self_, slot_);
  ASSERT_EQ(publish(3), Status::ok);
  ASSERT_TRUE(has_parked(128));
  early.release();
  // Further frees keep being parked and let go meanwhile.
  for (std::deque<Pin> recent; barrier.wait_for(100us) != std::future_status::ready;) {
    recent.push_back(publish_and_pin(4));
    if (recent.size() > 30) recent.pop_front();
  }
  EXPECT_EQ(barrier.get(), Status::ok);
  EXPECT_EQ(frees(1), 1);
  EXPECT_EQ(frees(2), 0);
}

TEST_F(Pins, FreeNowRefusesAPinnedBlock) {
  Pin pin = publish_and_pin(1);
  const Ref block = pin.ref();
  ASSERT_EQ(self_.erase(slot_, block, {.keep_old = true}), Status::ok);
  ASSERT_EQ(self_.synchronize(kPatience), Status::ok);
  EXPECT_EQ(domain_.free_now(block), Status::conflict);
  pin.release();
  EXPECT_EQ(domain_.free_now(block), Status::ok);
}

TEST_F(Pins, AStructuresHeadKeepsItAllAndAnotherBlockOnlyItself) {
  Draft head = self_.make<int>(1);
  Structure structure{};
  ASSERT_EQ(self_.begin_structure(head, structure), Status::ok);
  std::vector<Ref> blocks;
  for (Builder builder(self_, structure); blocks.size() < 1000;) blocks.push_back(builder.add(64).ref);
  ASSERT_EQ(self_.replace(slot_, std::move(head)), Status::ok);
  Pin whole = pin_of(self_, slot_);
  Pin part = pin_of(self_, Slot(blocks[700]));
  ASSERT_EQ(self_.erase(slot_, slot_.load()), Status::ok);
  EXPECT_EQ(self_.barrier(100ms), Status::timed_out);
  EXPECT_EQ(domain_.census().live_blocks, 1001);
  whole.release();
  EXPECT_EQ(self_.barrier(kPatience), Status::ok);
  EXPECT_TRUE(eventually([&] { return domain_.census().live_blocks == 1; }));
  part.release();
  EXPECT_TRUE(eventually([&] { return domain_.census().live_blocks == 0; }));
}

TEST_F(Pins, ASnapshotNamesTheTakerOfAnOldPin) {
  const Pin pin = publish_and_pin(1, 256);
  ASSERT_TRUE(eventually([&] { return !domain_.snapshot().old_pins.empty(); }));
  const Snapshot snapshot = domain_.snapshot();
  EXPECT_EQ(snapshot.pins, 1);
  EXPECT_THAT(snapshot.old_pins,
              testing::ElementsAre(testing::FieldsAre("taker", getpid(), testing::Ge(100ms), 256)));
}

TEST_F(Pins, MisuseIsRefused) {
  ASSERT_EQ(publish(1), Status::ok);
  EXPECT_EQ(self_.pin(slot_.load()).status(), Status::invalid);  // outside a section
  const Guard section(self_);
  EXPECT_EQ(self_.pin({}).status(), Status::invalid);
  EXPECT_EQ(self_.pin(Ref::from_offset(slot_.load().offset() + 16)).status(), Status::invalid);
  EXPECT_EQ(self_.pin(Ref::from_offset(8)).status(), Status::invalid);
  Draft draft = self_.make<int>(7);
  const Ref unpublished = draft.ref();
  EXPECT_EQ(self_.pin(unpublished).status(), Status::invalid);
  draft = {};
  EXPECT_EQ(self_.pin(unpublished).status(), Status::invalid);
  EXPECT_EQ(domain_.snapshot().pins, 0);
}

TEST_F(Pins, TheTableFillsExactlyAndThenShrinks) {
  ASSERT_EQ(publish(1), Status::ok);
  std::vector<Pin> pins;
  while (pins.emplace_back(pin_of(self_, slot_))) ASSERT_LE(pins.size(), kMaxPins);
  EXPECT_EQ(pins.back().status(), Status::over_limit);
  EXPECT_EQ(pins.size(), kMaxPins + 1);
  pins[777'777].release();
  EXPECT_TRUE(pin_of(self_, slot_));
  pins.clear();
  // A processor that goes on pinning must not keep every freer reading the whole table.
  const host::Pins& table = host::Attachment::of(domain_).tracker.pins;
  Pin latest;
  EXPECT_TRUE(eventually([&] {
    latest = pin_of(self_, slot_);
    return table.extent().groups() <= 2;
  }));
}

TEST(PinsAmongThreads, NoPinnedBlockIsReused) {
  const Domain domain = Domain::anonymous(with_pins());
  Slot& slot = domain.root("slot");
  std::mutex mutex;
  std::deque<std::pair<Pin, int>> handed_on;
  std::atomic<int> versions = 0;
  const auto work = [&] {
    Processor self(domain, "worker");
    for (int round = 0; round < 20'000; ++round) {
      ASSERT_EQ(self.replace(slot, self.make<int>(++versions)), Status::ok);
      Pin pin = pin_of(self, slot);
      const int version = *pin.as<int>();
      const std::scoped_lock lock(mutex);
      if (round % 3 == 0) handed_on.emplace_back(std::move(pin), version);
      if (handed_on.size() < 500) continue;
      ASSERT_EQ(*handed_on.front().first.as<int>(), handed_on.front().second);
      handed_on.pop_front();
    }
  };
  { const std::array threads = {std::jthread(work), std::jthread(work), std::jthread(work)}; }
  handed_on.clear();
  EXPECT_EQ(domain.barrier(kPatience), Status::ok);
  EXPECT_EQ(domain.census().live_blocks, 1);
}

TEST(PinsAndDomains, OnlyADomainThatAllowsPinsGivesThem) {
  const ScratchName name;
  const Domain plain = Domain::open(name.get(), small_domain());
  Processor self(plain, "self");
  ASSERT_EQ(self.replace(plain.root("slot"), self.make<int>(1)), Status::ok);
  EXPECT_EQ(pin_of(self, plain.root("slot")).status(), Status::invalid);
  EXPECT_THAT([&] { Domain::open(name.get(), with_pins()); }, ThrowsMessage<Error>(HasSubstr("allow_pins")));
}

TEST(PinsAndDomains, AClustersMemberGivesNone) {
  Options member = with_pins();
  member.membership = {Membership::State::joining};
  EXPECT_THAT([&] { Domain::anonymous(member); }, ThrowsMessage<Error>(HasSubstr("cluster")));

  // A program may create the domain before its agent does.
  const Domain domain = Domain::anonymous(with_pins());
  Processor self(domain, "self");
  ASSERT_EQ(self.replace(domain.root("slot"), self.make<int>(1)), Status::ok);
  ASSERT_TRUE(domain.change_membership(domain.membership(), {Membership::State::joined}));
  EXPECT_EQ(pin_of(self, domain.root("slot")).status(), Status::invalid);
}

}  // namespace
}  // namespace gracetree::test
