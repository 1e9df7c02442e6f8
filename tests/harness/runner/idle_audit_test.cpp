#include "harness/runner/idle_audit.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "harness/runner/busy_assigner.hpp"
#include "harness/runner/kernel_counts.hpp"

namespace gracetree::workload {
namespace {

using namespace std::chrono_literals;

Plan plan_for(std::uint32_t processors) {
  Plan plan;
  plan.host = "host0";
  plan.processors = processors;
  plan.reader_processes = 1;
  plan.phases = 1;
  plan.reader_cores = std::array{0, 1, 2};
  return plan;
}

// One idle processor, which sleeps as the runner's do.
class IdleAuditTest : public testing::Test {
 protected:
  IdleAuditTest() {
    board_.processes()[0].ready = getpid();
    settle();
    audit_.open_stretches(false);
  }
  ~IdleAuditTest() override {
    sleeper_.request_stop();
    slot_.wake();
  }

  void settle() const {
    do {
      std::this_thread::sleep_for(20ms);
    } while (slot_.thread == 0 || !thread_status(getpid(), slot_.thread).value_or(ThreadStatus{}).sleeping);
  }

  Board board_{plan_for(1), {}};
  ProcessorSlot& slot_ = board_.processors()[0];
  IdleAudit audit_{board_};
  std::jthread sleeper_{[this](const std::stop_token& stop) {
    slot_.thread = gettid();
    for (std::uint32_t orders = slot_.orders; !stop.stop_requested(); orders = slot_.orders) {
      slot_.orders_done = orders;
      wait_on(slot_.orders, orders);
    }
  }};
};

TEST_F(IdleAuditTest, CatchesAPlantedWakeup) {
  wake_all(slot_.orders);
  settle();
  audit_.sample(0, 1);
  EXPECT_GE(audit_.wakeups(), 1U);
  EXPECT_EQ(audit_.woken(), std::vector<std::string>{"host0/reader0/cpu0"});
}

TEST_F(IdleAuditTest, CountsNeitherSleepNorTheLaunchersOwnWakes) {
  settle();
  audit_.sample(0, 1);
  slot_.wake();
  settle();
  audit_.sample(0, 1);
  EXPECT_EQ(audit_.wakeups(), 0U);
  EXPECT_GT(audit_.watched_seconds(), 0.01);
}

TEST(BusyAssigner, ChurnKeepsCoresEvenAndSparesATenthOfTheIdle) {
  Plan plan = plan_for(100);
  plan.loads[0].busy = 9;
  const Board board(plan, {});
  BusyAssigner roster(board);
  roster.enter_phase(0);
  for (int swap = 0; swap < 10'000; ++swap) ASSERT_TRUE(roster.swap_one());
  std::array<int, 3> busy_on{};
  int untouched = 0;
  for (const ProcessorSlot& slot : board.processors()) {
    if (slot.busy) ++busy_on.at(slot.core);
    EXPECT_EQ(slot.spared, slot.orders == 0);
    untouched += static_cast<int>(slot.orders == 0);
  }
  EXPECT_EQ(busy_on, (std::array{3, 3, 3}));
  EXPECT_EQ(untouched, 10);
}

}  // namespace
}  // namespace gracetree::workload
