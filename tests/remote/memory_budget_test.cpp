#include "remote/memory_budget.hpp"

#include <gtest/gtest.h>

#include <future>

namespace gracetree::remote {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kLimit = 100 * MemoryBudget::kFreeBytes;

class ServersMemory : public testing::Test {
 protected:
  MemoryBudget budget{kLimit};
  MemoryBudget::Share first{budget}, second{budget}, third{budget};
};

TEST_F(ServersMemory, OnlyOneShareMayPassTheLimit) {
  ASSERT_TRUE(first.hold(10 * kLimit));
  EXPECT_FALSE(second.hold(kLimit + 1));
  ASSERT_TRUE(second.hold(kLimit));
  EXPECT_TRUE(first.hold(20 * kLimit));
  EXPECT_FALSE(third.hold(MemoryBudget::kFreeBytes + 1));
  EXPECT_TRUE(third.hold(MemoryBudget::kFreeBytes));
  ASSERT_TRUE(first.hold(0));
  EXPECT_TRUE(second.hold(10 * kLimit));
  EXPECT_TRUE(third.hold(kLimit));
}

TEST_F(ServersMemory, AWaitEndsWithAStopOrWithRoom) {
  ASSERT_TRUE(first.hold(kLimit) && second.hold(kLimit));
  std::stop_source stop;
  auto stopped = std::async(std::launch::async, [&] { return third.hold(kLimit, 1h, stop.get_token()); });
  stop.request_stop();
  EXPECT_FALSE(stopped.get());
  auto waiting = std::async(std::launch::async, [&] { return third.hold(kLimit, 1h); });
  EXPECT_TRUE(first.hold(0));
  EXPECT_TRUE(waiting.get());
}

}  // namespace
}  // namespace gracetree::remote
