// The memory that pending frees hold, behind a long section.
#include "host/support.hpp"

namespace gracetree::test {
namespace {

constexpr int kWrites = 20'000;
constexpr std::uint64_t kAllowed = 8 << 20;  // a queue for each write would be 650 MB

class BehindALongSection : public ::testing::Test {
 protected:
  template <class Write>
  void expect_little_memory(Write write) {
    const std::uint64_t before = resident_bytes(name.get());
    {
      const HeldSection reader(domain);
      for (int i = 0; i < kWrites; ++i) ASSERT_EQ(write(i), Status::ok) << i;
      EXPECT_EQ(domain.counters().retired_bytes, kWrites * 64);
      EXPECT_LT(resident_bytes(name.get()), before + kAllowed);
    }
    domain.open_gate(kWrites);
    ASSERT_EQ(domain.barrier(kPatience), Status::ok);
    EXPECT_EQ(domain.census().bytes, 0);
    EXPECT_EQ(domain.counters().retired_bytes, 0);
  }
  static Status retire(Processor& self, const Disposal& disposal = {}) {
    return self.retire(self.keep(self.make<int>(1)), disposal);
  }

  const ScratchName name;
  const Domain domain = Domain::open(name.get(), small_domain());
};

TEST_F(BehindALongSection, ManyKindsInTurnShareQueues) {
  std::atomic<int> ran{0};
  std::vector<Kind> kinds;
  for (std::uint64_t i = 0; i < 9; ++i) {
    kinds.push_back(domain.register_kind(
        std::to_string(i), {.run = [&ran, i](const Free& free) { ran += free.note[0] == i ? 1 : 0; }}));
  }
  Processor self(domain, "self");
  expect_little_memory([&](std::uint64_t i) { return retire(self, {kinds[i % 9], {i % 9}}); });
  EXPECT_EQ(ran, kWrites);
}

TEST_F(BehindALongSection, ShortLivedProcessorsShareQueues) {
  expect_little_memory([&](int /*number*/) {
    Processor self(domain, "request");
    return retire(self);
  });
}

TEST_F(BehindALongSection, AWriterThatGoesOfflineEachTimeSharesQueues) {
  Processor self(domain, "self");
  expect_little_memory([&](std::uint64_t i) {
    self.offline();
    return retire(self, {.gate = i % 2 == 0 ? i : 0});
  });
}

TEST_F(BehindALongSection, AnotherWritersClosedGateHoldsUpNoUngatedFree) {
  for (int i = 0; i < 200; ++i) {
    Processor self(domain, "request");
    ASSERT_EQ(retire(self, {.gate = i < 100 ? 1U : 0U}), Status::ok);
  }
  EXPECT_TRUE(eventually([&] { return domain.census().live_blocks == 100; }));
}

TEST(Cap, BoundsTheQueuesOfSmallBlocks) {
  constexpr std::uint64_t kCap = 4 << 20;
  const ScratchName name;
  const Domain domain =
      Domain::open(name.get(), {.retired_limit = kCap, .max_processors = 4, .log_reports = false});
  Processor self(domain, "self");
  ASSERT_TRUE(self.make<int>(0));
  const std::uint64_t before = resident_bytes(name.get());
  const Guard guard(self);
  Status status = Status::ok;
  while (status == Status::ok) status = self.retire(self.keep(self.make<int>(1)));
  EXPECT_EQ(status, Status::over_limit);
  EXPECT_GT(domain.counters().retired_bytes, kCap * 9 / 10);
  EXPECT_LT(resident_bytes(name.get()), before + 2 * kCap);
}

}  // namespace
}  // namespace gracetree::test
