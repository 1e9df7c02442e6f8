// Kills or pauses a process at each marked step, while others work on the same slots.
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "host/os/steps.hpp"
#include "host/rig.hpp"
#include "host/support.hpp"

namespace gracetree::test {
namespace {

constexpr std::array kSteps = {
#include "marked_steps.inc"
};

// In a child: the step at which it strikes itself, after passing it a number of times.
const char* trap_step = nullptr;
std::atomic<int> trap_skips{0};
int trap_signal = 0;

void set_trap(const char* step, int skips, int signal) {
  trap_step = step;
  trap_skips = skips;
  trap_signal = signal;
  host::step_hook = [](const char* reached) {
    if (std::strcmp(reached, trap_step) == 0 && trap_skips-- == 0) raise(trap_signal);
  };
}

class Child {
 public:
  template <class Body>
  explicit Child(Body body) : pid_(fork()) {
    if (pid_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    body();
    _exit(0);
  }
  Child(const Child&) = delete;
  ~Child() {
    if (!ended_) {
      kill(pid_, SIGKILL);
      waitpid(pid_, nullptr, 0);
    }
  }

  void signal(int number) const { kill(pid_, number); }
  // The wait status, if it has ended or stopped since the last call.
  std::optional<int> changed() {
    int status = 0;
    if (waitpid(pid_, &status, WNOHANG | WUNTRACED) != pid_) return std::nullopt;
    ended_ = !WIFSTOPPED(status);
    return status;
  }
  bool exits_cleanly() {
    std::optional<int> status;
    return eventually([&] { return (status = changed()).has_value(); }) && *status == 0;
  }

 private:
  pid_t pid_;
  bool ended_ = false;
};

Options role(bool housekeeping) {
  Options options = small_domain();
  options.fanout = 2;
  options.heap_bytes = 128 << 20;
  options.housekeeping = housekeeping;
  return options;
}

void work(const std::string& name, bool housekeeping, bool churn, unsigned seed) {
  Rig rig(name, role(housekeeping));
  std::mt19937 random(seed);
  Processor self(rig.domain(), "worker");
  while (!rig.stopped()) {
    if (churn) rig.churn(self, random);
    for (int i = 0; i < 40; ++i) {
      rig.write(self, random);
      rig.read(self, random);
    }
    std::this_thread::sleep_for(churn ? 1ms : 3ms);
  }
}

enum class Blow { kill, pause, pause_then_kill };

class AtEachStep : public ::testing::TestWithParam<std::tuple<const char*, Blow>> {
 protected:
  // The victim is the only housekeeper until it is struck, so that it reaches the housekeeper's steps.
  static void strike(const char* step, Blow blow, int skips) {
    const ScratchName name;
    Rig rig(name.get(), role(false));
    Child neighbour([&] { work(name.get(), false, false, 1); });
    Child victim([&] {
      set_trap(step, skips, blow == Blow::kill ? SIGKILL : SIGSTOP);
      if (std::string_view(step).starts_with("survey.")) {
        const Domain own = Domain::open(name.get(), role(false));
        const Processor seen(own, "surveyor");
        for (int i = 0; i <= skips; ++i) EXPECT_FALSE(own.snapshot().processors.empty());
      }
      work(name.get(), true, true, 2);
    });
    const bool adopting = std::strncmp(step, "adopt.", 6) == 0 || std::strncmp(step, "death.", 6) == 0;
    std::optional<int> status;
    unsigned baits = 0;
    ASSERT_TRUE(eventually([&] {
      if (adopting) leave_a_body(name.get(), ++baits);
      return (status = victim.changed()).has_value();
    })) << "the step was never reached";
    ASSERT_TRUE(blow == Blow::kill ? WIFSIGNALED(*status) && WTERMSIG(*status) == SIGKILL
                                   : WIFSTOPPED(*status));

    const Child rescuer([&] {
      const Rig keeper(name.get(), role(true));
      for (;;) pause();
    });
    const std::uint64_t writes = rig.writes();
    EXPECT_TRUE(eventually([&] { return rig.writes() > writes + 400; })) << "the victim blocks writers";
    // Frees go on too, unless the victim stopped in a section, which must never be skipped.
    EXPECT_TRUE(eventually([&] {
      const Snapshot snapshot = rig.domain().snapshot();
      const bool held =
          std::any_of(snapshot.processors.begin(), snapshot.processors.end(),
                      [](const ProcessorInfo& info) { return info.state == ThreadState::stopped; });
      return held || rig.domain().synchronize(10ms) == Status::ok;
    })) << "the victim blocks grace periods from outside a section";

    if (blow != Blow::kill) victim.signal(blow == Blow::pause ? SIGCONT : SIGKILL);
    rig.stop();
    EXPECT_TRUE(neighbour.exits_cleanly());
    EXPECT_TRUE(blow != Blow::pause || victim.exits_cleanly());
    EXPECT_EQ(rig.audit(blow != Blow::pause || adopting), "");
    EXPECT_TRUE(eventually([&] { return rig.domain().synchronize(10ms) == Status::ok; }));
  }

  // A process that dies in the middle of a write, for the victim to adopt.
  static void leave_a_body(const std::string& name, unsigned seed) {
    constexpr std::array kDeaths = {"replace.swapped", "replace.prepared", "replace.kept", "free.claimed"};
    Child bait([&] {
      set_trap(kDeaths[seed % kDeaths.size()], 2, SIGKILL);
      work(name, false, false, 100 + seed);
    });
    for (int i = 0; i < 100 && !bait.changed(); ++i) std::this_thread::sleep_for(1ms);
    std::this_thread::sleep_for(10ms);
  }
};

TEST_P(AtEachStep, NothingIsLostRepeatedLeakedOrBlocked) {
  for (const int skips : {0, 3}) {
    SCOPED_TRACE(skips);
    strike(std::get<0>(GetParam()), std::get<1>(GetParam()), skips);
  }
}

std::string case_name(const ::testing::TestParamInfo<AtEachStep::ParamType>& info) {
  constexpr std::array kBlows = {"_kill", "_pause", "_pause_then_kill"};
  std::string name = std::get<0>(info.param);
  std::replace(name.begin(), name.end(), '.', '_');
  return name + kBlows[static_cast<std::size_t>(std::get<1>(info.param))];
}

INSTANTIATE_TEST_SUITE_P(Crash, AtEachStep,
                         ::testing::Combine(::testing::ValuesIn(kSteps),
                                            ::testing::Values(Blow::kill, Blow::pause,
                                                              Blow::pause_then_kill)),
                         case_name);

TEST(Turnstile, TheOnlyPlaceComesFreeWhereverItsTakerIsKilled) {
  for (const char* step :
       {"turnstile.taken", "turnstile.passed", "join.locked", "leave.vacant", "turnstile.opening"}) {
    SCOPED_TRACE(step);
    const ScratchName name;
    Options options = role(false);
    options.max_processors = 1;
    const Domain domain = Domain::open(name.get(), options);
    Child victim([&] {
      const Domain own = Domain::open(name.get(), options);
      set_trap(step, 0, SIGKILL);
      const Processor self(own, "victim");
    });
    std::optional<int> status;
    ASSERT_TRUE(eventually([&] { return (status = victim.changed()).has_value(); }));
    ASSERT_TRUE(WIFSIGNALED(*status));
    EXPECT_NO_THROW(Processor(domain, "successor"));
  }
}

// The slot alone cannot tell an adopter whether the swap happened, since another writer has changed it again.
class Overwritten : public ::testing::TestWithParam<std::tuple<const char*, bool>> {};

TEST_P(Overwritten, EachBlockThatWasPublishedIsFreedOnce) {
  const char* step = std::get<0>(GetParam());
  const bool erases = std::get<1>(GetParam());
  const ScratchName name;
  Options options = role(false);
  const Domain domain = Domain::open(name.get(), options);
  Slot& slot = domain.root("slot");
  Processor self(domain, "survivor");
  ASSERT_EQ(self.replace(slot, self.make<int>(1)), Status::ok);
  {
    Child victim([&] {
      Processor own(Domain::open(name.get(), options), "victim");
      Slot& same = own.domain().root("slot");
      set_trap(step, 0, SIGSTOP);
      static_cast<void>(erases ? own.erase(same, same.load()) : own.replace(same, own.make<int>(2)));
    });
    ASSERT_TRUE(eventually([&] { return victim.changed().has_value(); }));
    ASSERT_EQ(self.replace(slot, self.make<int>(3)), Status::ok);
  }
  std::vector<int> freed;
  options = role(true);
  options.on_free = [&](const Free& free) { freed.push_back(*domain.get<int>(free.block)); };
  const Domain keeper = Domain::open(name.get(), options);
  EXPECT_TRUE(eventually([&] { return domain.census().bytes == 16; }));
  ASSERT_EQ(self.barrier(kPatience), Status::ok);
  std::sort(freed.begin(), freed.end());
  const bool published = !erases && std::strcmp(step, "replace.swapped") == 0;
  EXPECT_EQ(freed, published ? std::vector({1, 2}) : std::vector({1}));
}

INSTANTIATE_TEST_SUITE_P(Crash, Overwritten,
                         ::testing::Combine(::testing::Values("replace.prepared", "replace.swapped"),
                                            ::testing::Bool()),
                         [](const auto& test) { return std::to_string(test.index); });

// The writer is killed in the third swap of five. The parameter says whether that one has happened.
class InABatch : public ::testing::TestWithParam<std::pair<const char*, bool>> {};

TEST_P(InABatch, TheSwapsMadeStayMadeAndTheOtherDraftsGoBack) {
  constexpr int kSwaps = 5;
  const ScratchName name;
  Options options = role(false);
  const auto replace_all = [&] {
    Processor self(Domain::open(name.get(), options), "writer");
    auto* slots = reinterpret_cast<Slot*>(self.domain().region("slots", kSwaps * sizeof(Slot)).data());
    std::array<Swap, kSwaps> swaps;
    for (int i = 0; i < kSwaps; ++i) swaps[i] = {&slots[i], self.make<int>(slots[i].load() ? -1 : i)};
    EXPECT_EQ(self.replace(swaps).done, kSwaps);
  };
  replace_all();
  Child victim([&] {
    set_trap(GetParam().first, 2, SIGKILL);
    replace_all();
  });
  ASSERT_TRUE(eventually([&] { return victim.changed().has_value(); }));
  std::vector<int> freed;
  options = role(true);
  options.on_free = [&](const Free& free) { freed.push_back(*reinterpret_cast<int*>(free.bytes.data())); };
  const Domain keeper = Domain::open(name.get(), options);
  EXPECT_TRUE(eventually([&] { return keeper.census().bytes == std::uint64_t{kSwaps} * 16; }));
  ASSERT_EQ(keeper.barrier(kPatience), Status::ok);
  std::sort(freed.begin(), freed.end());
  EXPECT_EQ(freed, GetParam().second ? std::vector({0, 1, 2}) : std::vector({0, 1}));
  EXPECT_EQ(keeper.census().live_blocks, kSwaps);
}

INSTANTIATE_TEST_SUITE_P(Crash, InABatch,
                         ::testing::Values(std::pair("replace.admitted", false),
                                           std::pair("replace.prepared", false),
                                           std::pair("replace.swapped", true),
                                           std::pair("replace.kept", true), std::pair("queue.written", true),
                                           std::pair("replace.queued", true)),
                         [](const auto& test) { return std::to_string(test.index); });

// The adopter cannot read a slot in memory that programs share by their own means, but readers can.
TEST(Crash, ABlockPublishedOutsideTheSegmentIsNotFreed) {
  const ScratchName name;
  const Domain domain = Domain::open(name.get(), role(false));
  Slot& slot =
      *new (mmap(nullptr, sizeof(Slot), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Slot;
  Child victim([&] {
    Processor self(Domain::open(name.get(), role(false)), "victim");
    const Draft unpublished = self.make<int>(0);
    set_trap("replace.swapped", 0, SIGKILL);
    static_cast<void>(self.replace(slot, self.make<int>(1)));
  });
  ASSERT_TRUE(eventually([&] { return victim.changed().has_value(); }));
  const Domain keeper = Domain::open(name.get(), role(true));
  ASSERT_TRUE(eventually([&] { return domain.census().draft_blocks == 0; }));
  EXPECT_EQ(domain.census().live_blocks, 1);
  Processor self(domain, "survivor");
  EXPECT_TRUE(slot.load());
  EXPECT_EQ(self.replace(slot, self.make<int>(2)), Status::ok);
}

TEST(Crash, CleaningUpAfterADeadThreadSparesItsSuccessorsDraft) {
  Options options = role(false);
  options.max_processors = 1;
  const Domain domain = Domain::anonymous(options);
  std::optional<Processor> dead;
  Draft left;
  std::thread([&] { left = dead.emplace(domain, "dead").make<int>(1); }).join();
  Processor successor(domain, "successor");
  const Draft first = successor.make<int>(2);
  left = {};
  dead.reset();
  EXPECT_EQ(domain.census().draft_blocks, 1);
}

// Standard streams are closed, as a daemon's may be, and something is printed all the same.
TEST(Crash, OutputToAClosedStreamDoesNotReachTheSegment) {
  const ScratchName name;
  for (const std::string& domain_name : {std::string(), name.get(), name.get()}) {  // private, new, existing
    Child daemon([&] {
      for (int stream = 0; stream <= STDERR_FILENO; ++stream) close(stream);
      const Domain domain =
          domain_name.empty() ? Domain::anonymous(role(false)) : Domain::open(domain_name, role(false));
      const std::string line(200, 'x');
      for (int stream = 0; stream <= STDERR_FILENO; ++stream)
        std::ignore = write(stream, line.data(), line.size());
      if (domain.counters().retired_limit != role(false).retired_limit) _exit(1);
    });
    EXPECT_TRUE(daemon.exits_cleanly());
  }
  EXPECT_NO_THROW(Domain::open(name.get(), role(false)));
}

// A container that was restored from a checkpoint has a time namespace of its own.
TEST(Crash, AHousekeeperWhoseClockIsADayAheadIsReplaced) {
  constexpr int kNoNamespace = 77;
  const ScratchName name;
  const Domain domain = Domain::open(name.get(), role(false));
  Processor self(domain, "writer");
  ASSERT_EQ(self.retire(self.keep(self.make<int>(1))), Status::ok);
  self.offline();
  Child container([&] {
    if (unshare(CLONE_NEWUSER | CLONE_NEWTIME) != 0 ||
        !(std::ofstream("/proc/self/timens_offsets") << "monotonic 86400 0" << std::endl))
      _exit(kNoNamespace);
    Child ahead([&] {
      Options options = role(true);
      options.on_free = [](const Free&) { raise(SIGKILL); };
      const Domain own = Domain::open(name.get(), options);
      for (;;) pause();
    });
    if (!eventually([&] { return ahead.changed().has_value(); })) _exit(1);
  });
  std::optional<int> status;
  ASSERT_TRUE(eventually([&] { return (status = container.changed()).has_value(); }));
  if (WEXITSTATUS(*status) == kNoNamespace) GTEST_SKIP() << "this user cannot make a time namespace";
  ASSERT_EQ(*status, 0);
  const Domain keeper = Domain::open(name.get(), role(true));
  ASSERT_EQ(self.retire(self.keep(self.make<int>(2))), Status::ok);
  self.offline();
  EXPECT_EQ(keeper.barrier(10s), Status::ok);
  EXPECT_EQ(domain.census().bytes, 0);
}

// Each writer dies with 1.5 MiB of free blocks that only it knows of.
TEST(Crash, TheBlocksThatDeadWritersHadCachedAreUsedAgain) {
  const ScratchName name;
  Options options = role(false);
  options.max_processors = 1;  // so each writer adopts the one before it
  const Domain domain = Domain::open(name.get(), options);
  for (int death = 1; death <= 8; ++death) {
    Child writer([&] {
      Processor self(Domain::open(name.get(), role(false)), "writer");
      std::vector<Ref> blocks(384);
      for (Ref& block : blocks) block = self.keep(self.allocate(4096));
      for (const Ref block : blocks) static_cast<void>(self.retire(block));
      while (self.collect() != 0) std::this_thread::yield();
      _exit(0);
    });
    ASSERT_TRUE(writer.exits_cleanly());
  }
  EXPECT_LE(domain.counters().heap_used_bytes, 2 << 20);
}

// The kernel does not mark this thread's mutex.
TEST(Crash, AThreadThatExecsInASectionIsAdoptedAndItsPlaceReused) {
  const ScratchName name;
  Options options = role(false);
  options.max_processors = 1;
  const Domain domain = Domain::open(name.get(), options);
  const Child execs([&] {
    std::thread([&] {
      Processor self(Domain::open(name.get(), options), "execs");
      const Draft draft = self.allocate(64);
      self.busy();
      execlp("sleep", "sleep", "100", nullptr);
    }).join();
  });
  const Domain keeper = Domain::open(name.get(), role(true));
  ASSERT_TRUE(eventually([&] { return domain.counters().crashes == 1; }));
  EXPECT_EQ(domain.synchronize(kPatience), Status::ok);
  EXPECT_TRUE(eventually([&] { return domain.census().bytes == 0; }));
  EXPECT_NO_THROW(Processor(domain, "next"));
}

// Blows land between the marked steps too, and on adopters of adopters.
TEST(Crash, RandomKillsAndPauses) {
  const ScratchName name;
  Rig rig(name.get(), role(false));
  std::array<std::optional<Child>, 4> workers;
  std::mt19937 random(::testing::UnitTest::GetInstance()->random_seed() * GTEST_FLAG_GET(shuffle));
  for (unsigned blow = 0; blow < 600; ++blow) {
    std::optional<Child>& worker = workers[random() % workers.size()];
    if (worker && random() % 3 == 0) {
      worker->signal(random() % 2 == 0 ? SIGSTOP : SIGCONT);
    } else {
      worker.emplace([&] {
        Rig own(name.get(), role(true));
        std::mt19937 choices(blow);
        Processor self(own.domain(), "worker");
        for (unsigned i = 0;; ++i) {
          if (i % 16 == 0) own.write(self, choices);
          own.read(self, choices);
        }
      });
    }
    std::this_thread::sleep_for(random() % 8000 * 1us);
  }
  for (auto& worker : workers) worker.reset();
  const Child rescuer([&] {
    const Rig keeper(name.get(), role(true));
    for (;;) pause();
  });
  EXPECT_GT(rig.domain().counters().crashes, 0);
  EXPECT_EQ(rig.audit(true), "");
}

}  // namespace
}  // namespace gracetree::test
