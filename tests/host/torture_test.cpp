// Seeded torture in one process: tiny fanouts, numbers that wrap, real signals, and a delay or an
// interrupt at random marked steps.
#include <csignal>

#include "host/os/steps.hpp"
#include "host/rig.hpp"
#include "host/support.hpp"

namespace gracetree::test {
namespace {

Rig* rig = nullptr;
thread_local std::atomic<Processor*> interruptible{nullptr};
thread_local std::atomic<std::uint32_t> noise{1};
thread_local std::atomic<int> depth{0};

std::uint32_t next_noise() {
  noise.store(noise.load(std::memory_order_relaxed) * 1664525 + 1013904223, std::memory_order_relaxed);
  return noise.load(std::memory_order_relaxed) >> 8;
}

void interrupt(int /*signal*/) {
  Processor* self = interruptible;
  if (self == nullptr || depth >= 5) return;
  const int saved_errno = errno;
  ++depth;
  const std::uint32_t choice = next_noise();
  if (choice % 2 == 0) {
    const Interrupt scope(*self);
    if (choice % 8 == 0) const Guard nested(*self);
    rig->look(*self, next_noise());
  } else {
    const InterruptToken token = self->enter_interrupt();
    rig->look(*self, next_noise());
    if (choice % 101 != 0) self->exit_interrupt(token);
    if (choice % 103 == 0) self->exit_interrupt(token);
  }
  --depth;
  errno = saved_errno;
}

void disturb(const char* /*step*/) {
  const std::uint32_t choice = next_noise() % 256;
  if (choice < 32) interrupt(0);
  if (choice == 32) sched_yield();
  if (choice == 33) std::this_thread::sleep_for(50us);
}

Options tortured(unsigned fanout) {
  Options options = small_domain();
  options.fanout = fanout;
  options.first_ticket = Ticket{~std::uint64_t{0} - 300};
  options.retired_limit = 1 << 20;
  options.heap_bytes = 64 << 20;
  return options;
}

class Torture : public ::testing::TestWithParam<unsigned> {};

TEST_P(Torture, KeepsEveryPromise) {
  const ScratchName name;
  const std::uint32_t seed =
      GetParam() + ::testing::UnitTest::GetInstance()->random_seed() * GTEST_FLAG_GET(shuffle);
  Rig shared(name.get(), tortured(GetParam()));
  rig = &shared;
  host::step_hook = disturb;
  struct sigaction action {};
  action.sa_handler = interrupt;
  action.sa_flags = SA_NODEFER | SA_RESTART;
  sigaction(SIGUSR1, &action, nullptr);

  std::vector<std::jthread> threads;
  for (std::uint32_t index = 0; index < 7; ++index) {
    threads.emplace_back([&, index] {
      std::mt19937 random(seed * 100 + index);
      noise = random();
      Processor self(shared.domain(), "thread");
      interruptible = &self;
      while (!shared.stopped()) {
        if (index == 0) shared.churn(self, random);
        if (index % 2 == 1) shared.write(self, random);
        shared.read(self, random);
        self.idle();  // repairs any lost exit
        if (random() % 64 == 0) std::this_thread::sleep_for(random() % 16 * 1ms);
      }
      interruptible = nullptr;
    });
  }
  const auto end = std::chrono::steady_clock::now() + 2s;
  const auto has_wrapped = [&] { return shared.domain().counters().completed >= Ticket{100}; };
  for (std::size_t i = 0; std::chrono::steady_clock::now() < end + (has_wrapped() ? 0s : kPatience); ++i) {
    pthread_kill(threads[i % threads.size()].native_handle(), SIGUSR1);
    std::this_thread::sleep_for(20us);
  }
  shared.stop();
  threads.clear();
  host::step_hook = nullptr;
  EXPECT_TRUE(has_wrapped());
  EXPECT_GT(shared.writes(), 100);
  EXPECT_EQ(shared.audit(false), "") << "seed " << seed;
}

INSTANTIATE_TEST_SUITE_P(Fanout, Torture, ::testing::Values(2, 3, 16, 32));

TEST(RigAudit, CatchesAReaderThatLeavesItsSectionEarly) {
  const ScratchName name;
  Rig shared(name.get(), tortured(2));
  const std::jthread writer([&] {
    std::mt19937 random(1);
    Processor self(shared.domain(), "writer");
    while (!shared.stopped()) shared.write(self, random);
  });
  Processor self(shared.domain(), "reader");
  self.busy();
  EXPECT_TRUE(eventually([&] {
    shared.look(self, 0, true);
    return shared.early_frees() > 0;
  }));
  self.idle();
  shared.stop();
}

}  // namespace
}  // namespace gracetree::test
