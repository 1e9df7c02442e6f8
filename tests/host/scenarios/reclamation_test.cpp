// Faults that users of other libraries reported in deferring and running frees. Each test names its source.
#include <algorithm>
#include <csignal>
#include <future>

#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

// Runs a test both with closures and with frees of a registered kind.
class Callbacks : public DomainTest, public ::testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    domain_ = open();
    kind_ = domain_->register_kind("callback", {.run = [this](const Free& free) { run(free.note[0] != 0); },
                                                .already_ran = [](const Free&) { return false; }});
  }
  void TearDown() override {
    released_ = true;
    EXPECT_EQ(domain_->barrier(kPatience), Status::ok);
    domain_.reset();
  }

  Status queue(Processor& owner, bool slow) {
    if (GetParam()) return domain_->defer([this, slow] { run(slow); });
    return owner.defer(std::array<std::byte, 1>{}, {.kind = kind_, .note = {slow ? 1U : 0U, 0}});
  }

  void run(bool slow) {
    if (slow) {
      slow_started_ = true;
      eventually([this] { return released_.load(); }, 10 * kPatience);
    }
    ++finished_;
  }

  std::atomic<bool> slow_started_{false};
  std::atomic<bool> released_{false};
  std::atomic<int> finished_{0};
  Kind kind_{};
  std::optional<Domain> domain_;
};

INSTANTIATE_TEST_SUITE_P(Reported, Callbacks, ::testing::Bool(),
                         [](const auto& test) { return test.param ? "Closure" : "Kind"; });

// Open vSwitch, ovs-issues 345: a reclamation thread that was busy for seconds blocked everything else.
TEST_P(Callbacks, OneSlowAmongAMillionDelaysNothingElse) {
  constexpr int kCallbacks = 1'000'000;
  Processor owner(*domain_, "owner");
  for (int i = 0; i < kCallbacks; ++i) ASSERT_EQ(queue(owner, i == 1000), Status::ok);
  ASSERT_TRUE(eventually([&] { return slow_started_.load(); }));
  const auto slow_until = Clock::now() + 3s;

  EXPECT_EQ(domain_->synchronize(kPatience), Status::ok);
  EXPECT_TRUE(eventually([&] { return finished_ == kCallbacks - 1; }, 4 * kPatience)) << finished_ << " ran";
  Actor reader(*domain_, "stalled");
  reader.lock();
  EXPECT_TRUE(reports_.await(ReportKind::stall, "stalled", Clock::now() + kNamingLimit));
  reader.unlock();

  std::this_thread::sleep_until(slow_until);
  released_ = true;
  EXPECT_EQ(domain_->barrier(kPatience), Status::ok);
  EXPECT_EQ(finished_, kCallbacks);
}

// folly, issue 2292: waiting for readers was taken to mean that deleters had run.
TEST_P(Callbacks, SynchronizeIgnoresARunningCallbackAndBarrierWaitsForIt) {
  Processor owner(*domain_, "owner");
  ASSERT_EQ(queue(owner, true), Status::ok);
  ASSERT_TRUE(eventually([&] { return slow_started_.load(); }));

  EXPECT_EQ(owner.synchronize(kPatience), Status::ok);
  EXPECT_EQ(owner.barrier(kLongEnough), Status::timed_out);
  released_ = true;
  EXPECT_EQ(owner.barrier(kPatience), Status::ok);
  EXPECT_EQ(finished_, 1);
}

using Backlog = DomainTest;

// None of the closures is slow, so only the backlog can bring in a second thread.
TEST_F(Backlog, ClosuresOfTwoCallersRunSideBySideAndEachOnce) {
  constexpr int kTurns = 10;
  constexpr int kInATurn = 4000;
  const Domain domain = open();
  std::atomic<int> running{0};
  std::atomic<bool> overlapped{false};
  std::vector<std::atomic<int>> runs(std::size_t{2} * kTurns * kInATurn);
  std::size_t deferred = 0;
  const auto defer_some = [&](Processor&) {
    for (int i = 0; i < kInATurn; ++i) {
      const auto closure = [&, own = deferred++] {
        if (++running > 1) overlapped = true;
        if (!overlapped) std::this_thread::sleep_for(100us);
        ++runs[own];
        --running;
      };
      ASSERT_EQ(domain.defer(closure), Status::ok);
    }
  };
  Actor reader(domain, "reader");
  Actor first(domain, "first");
  Actor second(domain, "second");
  reader.lock();
  for (int turn = 0; turn < kTurns; ++turn) {
    first.run(defer_some);
    second.run(defer_some);
  }
  EXPECT_EQ(std::count(runs.begin(), runs.end(), 0), std::ssize(runs));
  reader.unlock();
  ASSERT_EQ(domain.barrier(), Status::ok);
  EXPECT_EQ(std::count(runs.begin(), runs.end(), 1), std::ssize(runs));
  EXPECT_TRUE(overlapped);
}

using Reported = DomainTest;

// Open vSwitch, fix 5042815d8fe5: a full batch started its grace period before the pointer was replaced.
TEST_F(Reported, NoBatchBoundaryFreesWhatAReaderHolds) {
  const Domain domain = open();
  Slot& slot = domain.root("slot");
  Processor writer(domain, "writer");
  ASSERT_EQ(publish(writer, slot), Status::ok);
  Actor reader(domain, "reader");

  // Each round queues one more than the last behind a reader, so the count crosses every batch size.
  for (int round = 1; round <= 520; ++round) {
    const Version* held = nullptr;
    reader.run([&](Processor& self) {
      self.lock();
      held = self.read<Version>(slot);
    });
    const std::uint64_t first = held->number;
    for (int i = 0; i < round; ++i) ASSERT_EQ(publish(writer, slot), Status::ok);
    writer.collect();
    ASSERT_TRUE(is_live(held));
    for (auto number = first; number <= published(); ++number) ASSERT_EQ(times_freed(number), 0);
    reader.unlock();
  }
  expect_all_old_versions_freed(domain);
}

// The same report. Signals pause the writer at arbitrary instructions, while grace periods go on.
TEST_F(Reported, AWriterPausedAnywhereFreesNothingEarly) {
  const Domain domain = open();
  Slot& slot = domain.root("slot");
  Actor writer(domain, "writer");
  writer.run([&](Processor& self) { ASSERT_EQ(publish(self, slot), Status::ok); });
  static std::atomic<int> pauses;
  pauses = 0;
  std::signal(SIGUSR1, [](int) {
    const timespec length{0, 100'000};
    nanosleep(&length, nullptr);
    ++pauses;
  });
  {
    const std::jthread pauser([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        pthread_kill(writer.handle(), SIGUSR1);
        domain.synchronize_expedited();
        std::this_thread::sleep_for(150us);
      }
    });
    const std::jthread reader([&](const std::stop_token& stop) {
      Processor self(domain, "reader");
      while (!stop.stop_requested()) {
        const Guard guard(self);
        const auto* held = self.read<Version>(slot);
        const std::uint64_t number = held->number;
        std::this_thread::sleep_for(100us);
        ASSERT_TRUE(is_live(held) && held->number == number);
      }
    });
    writer.run([&](Processor& self) {
      while (pauses < 2000 && published() + 1 < kMaxVersions) {
        ASSERT_EQ(publish(self, slot), Status::ok);
        self.collect();
      }
    });
  }
  EXPECT_GT(pauses, 0);
  expect_all_old_versions_freed(domain);
}

TEST_F(Reported, TheReadersCheckCatchesAPlantedRetireBeforeUnlink) {
  const Domain domain = open();
  Slot& slot = domain.root("slot");
  Processor writer(domain, "writer");
  ASSERT_EQ(publish(writer, slot), Status::ok);

  ASSERT_EQ(writer.retire(slot.load()), Status::ok);  // the planted bug: it is still published
  ASSERT_EQ(writer.barrier(kPatience), Status::ok);   // the writer pauses before unlinking

  Actor(domain, "reader").run([&](Processor& self) {
    const Guard guard(self);
    EXPECT_FALSE(is_live(self.read<Version>(slot)));
  });
}

// folly, issue 1211: retiring in a section waited for a lock whose holder waited for that section.
TEST_F(Reported, RetiringInASectionAtTheCapIsRefusedWhileAnotherThreadSynchronizes) {
  // If the writer were held as an idle one is, this test would take an hour.
  const Domain domain = open({.retired_limit = 1 << 20, .hold_limit = 1h});
  Slot& slot = domain.root("slot");
  Processor writer(domain, "writer");
  std::future<Status> synchronized;
  {
    const Guard guard(writer);
    synchronized = std::async(std::launch::async, [&] { return domain.synchronize(kPatience); });
    Status status = Status::ok;
    while (status == Status::ok) status = publish(writer, slot, 4096);
    EXPECT_EQ(status, Status::over_limit);
    EXPECT_EQ(synchronized.wait_for(kLongEnough), std::future_status::timeout);
    EXPECT_EQ(publish(writer, slot, 4096), Status::over_limit);
    EXPECT_EQ(writer.synchronize(), Status::in_section);
    EXPECT_EQ(domain.barrier(), Status::in_section);
  }
  EXPECT_EQ(synchronized.get(), Status::ok);
  expect_all_old_versions_freed(domain);
}

class Flood : public DomainTest, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Reported, Flood, ::testing::Bool(),
                         [](const auto& test) { return test.param ? "PausedReader" : "NoReader"; });

// crossbeam-epoch, issue 566: a flood of deferred frees exhausted memory.
TEST_P(Flood, StaysUnderTheCapAndAccountsForEveryRetirement) {
  constexpr std::uint64_t kCap = 4 << 20;
  constexpr std::size_t kBytes = 1024;
  constexpr std::uint64_t kAttempts = 200'000;
  const Domain domain = open({.retired_limit = kCap, .hold_limit = 0s});
  Slot& slot = domain.root("slot");
  Processor writer(domain, "writer");
  Actor reader(domain, "reader");
  if (GetParam()) reader.lock();

  std::uint64_t refused = 0;
  for (std::uint64_t attempt = 0; attempt < kAttempts; ++attempt) {
    const Status status = publish(writer, slot, kBytes);
    ASSERT_TRUE(status == Status::ok || status == Status::over_limit) << to_string(status);
    refused += status == Status::over_limit ? 1 : 0;
    if (attempt % 64 == 0) {
      ASSERT_LE(domain.counters().retired_bytes, kCap);
    }
  }
  if (GetParam()) {
    EXPECT_LE((published() - 1) * kBytes, kCap);
    EXPECT_GE(published() * kBytes, kCap / 2);
    reader.unlock();
  }
  EXPECT_EQ(domain.counters().refused_retirements, refused);
  EXPECT_LE(domain.counters().heap_used_bytes, 4 * kCap);
  expect_all_old_versions_freed(domain);
}

// crossbeam, pull request 42: garbage tagged with its thread's outdated epoch was freed under a newer reader.
TEST_F(Reported, AWriterThatMissedAGracePeriodStillWaitsForNewerReaders) {
  const Domain domain = open();
  Slot& slot = domain.root("slot");
  Actor writer(domain, "writer");
  Actor reader(domain, "reader");
  writer.run([&](Processor& self) {
    self.busy();
    ASSERT_EQ(publish(self, slot), Status::ok);
  });

  const Ticket missed = domain.start_grace_period();
  const Version* held = nullptr;
  reader.run([&](Processor& self) {
    self.busy();
    self.quiescent();
    held = self.read<Version>(slot);
  });
  writer.run([&](Processor& self) {
    ASSERT_EQ(publish(self, slot), Status::ok);
    self.idle();
  });

  EXPECT_EQ(domain.wait(missed, kPatience), Status::ok);
  writer.run([](Processor& self) { EXPECT_EQ(self.collect(), 1); });
  EXPECT_EQ(domain.barrier(kLongEnough), Status::timed_out);
  EXPECT_TRUE(is_live(held));
  reader.run(&Processor::idle);
  expect_all_old_versions_freed(domain);
}

}  // namespace
}  // namespace gracetree::scenario
