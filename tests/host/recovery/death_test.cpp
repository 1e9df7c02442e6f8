// Every death is proved, nothing else is taken for one, and the dead never lock the living out.
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>

#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

using Deaths = DomainTest;

// The kernel marks only the newest 2,048 of a dead thread's robust mutexes.
void bury_mutexes() {
  pthread_mutexattr_t robust;
  pthread_mutexattr_init(&robust);
  pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
  static std::array<pthread_mutex_t, 2048> mutexes;
  for (pthread_mutex_t& mutex : mutexes) {
    pthread_mutex_init(&mutex, &robust);
    pthread_mutex_lock(&mutex);
  }
}

TEST_F(Deaths, AThreadOfThousandsOfProcessorsIsAdoptedBeforeItIsReaped) {
  constexpr std::uint64_t kProcessors = 3000;
  const Domain domain = open();
  const Child carrier([&](const auto& ready) {
    const Domain own = open_as_guest();
    std::deque<Processor> all;
    for (std::uint64_t i = 0; i < kProcessors; ++i) all.emplace_back(own, "carried");
    all.front().busy();
    ready();
    Child::sleep_forever();
  });
  kill(carrier.pid(), SIGKILL);
  EXPECT_EQ(domain.synchronize(5s), Status::ok);
  EXPECT_TRUE(eventually([&] { return reports_.all().size() == kProcessors; }, 5s));
  EXPECT_EQ(domain.counters().crashes, kProcessors);
}

TEST_F(Deaths, AReaderThatExecsBehindTheProgramsOwnMutexesIsAdoptedThoughItsForkLivesOn) {
  const Domain domain = open();
  const Child reader([&](const auto& ready) {
    Processor self(open_as_guest(), "execs");
    self.busy();
    bury_mutexes();
    ready();
    const Child fork([](const auto& started) {
      started();
      Child::sleep_forever();
    });
    execlp("sleep", "sleep", "100", nullptr);
  });
  EXPECT_EQ(domain.synchronize(5s), Status::ok);
}

TEST_F(Deaths, AReaderThatClosesEveryDescriptorIsNotTakenForDead) {
  const Domain domain = open();
  const Child reader([&](const auto&) {
    Processor self(open_as_guest(), "tidy");
    self.busy();
    closefrom(STDERR_FILENO + 1);  // which also says that it is ready
    Child::sleep_forever();
  });
  EXPECT_EQ(domain.synchronize(1s), Status::timed_out);
  EXPECT_EQ(domain.counters().crashes, 0);
}

TEST_F(Deaths, ADomainWhoseEveryPlaceIsDeadOpensAndRunsItsFrees) {
  constexpr int kFrees = 250;
  const Options options{.max_processors = 1, .directory = directory_, .log_reports = false};
  {
    // Handlers that block take places with a claimed free in each, and housekeepers take the rest.
    const Child crowd([&](const auto& ready) {
      std::deque<Domain> handles{Domain::open(kName, options)};
      std::atomic<int> blocked{0};
      const Kind kind = handles[0].register_kind("row", {[&](const Free&) {
                                                   ++blocked;
                                                   Child::sleep_forever();
                                                 }});
      Processor self(handles[0], "writer");
      for (int i = 0; i < kFrees; ++i) ASSERT_EQ(self.defer({}, {.kind = kind}), Status::ok);
      ASSERT_TRUE(eventually([&] { return blocked == kFrees; }));
      EXPECT_THROW(for (;;) handles.push_back(Domain::open(kName, options)), Error);
      ready();
      Child::sleep_forever();
    });
  }
  const Domain domain = Domain::open(kName, options);
  std::atomic<int> ran{0};
  domain.register_kind("row", {[&](const Free&) { ++ran; }});
  EXPECT_TRUE(eventually([&] { return ran == kFrees; }));
  EXPECT_NO_THROW(Processor(domain, "next"));
}

}  // namespace
}  // namespace gracetree::scenario
