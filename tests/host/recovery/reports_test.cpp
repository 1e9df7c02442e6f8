// Reports get through, whatever else the program and its threads are doing.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/resource.h>

#include <cstring>
#include <deque>
#include <fstream>
#include <set>

#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

using Reporting = DomainTest;

cpu_set_t cores_of(pid_t thread) {
  cpu_set_t set;
  sched_getaffinity(thread, sizeof set, &set);
  return set;
}

std::vector<pid_t> library_threads() {
  std::vector<pid_t> threads;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    if (name.starts_with("gracetree-")) threads.push_back(std::stoi(task.path().filename()));
  }
  return threads;
}

void crash(const Domain& domain, std::deque<std::optional<Processor>>& remains, const std::string& name) {
  std::thread([&] { remains.emplace_back().emplace(domain, name); }).join();
}

TEST_F(Reporting, LibraryThreadsTakeNeitherTheCoreNorThePolicyOfAPinnedOpener) {
  cpu_set_t usual = cores_of(0);
  std::thread([&] {
    cpu_set_t one;
    CPU_ZERO(&one);
    CPU_SET(sched_getcpu(), &one);
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    const sched_param lowest{.sched_priority = 1};
    if (sched_setscheduler(0, SCHED_FIFO, &lowest) == 0 && CPU_COUNT(&usual) > 1)  // where the user may
      CPU_XOR(&usual, &usual, &one);
    Processor self(open(), "real-time");
    const Guard guard(self);
    for (const auto end = Clock::now() + kNamingLimit; Clock::now() < end && reports_.all().empty();) {
    }
    EXPECT_EQ(reports_.all().size(), 1);
    EXPECT_GE(library_threads().size(), 2);
    for (const pid_t thread : library_threads()) {
      const cpu_set_t cores = cores_of(thread);
      EXPECT_TRUE(CPU_EQUAL(&cores, &usual));
      EXPECT_EQ(sched_getscheduler(thread), SCHED_OTHER);
    }
  }).join();
}

// The first thread pins itself, and opens a domain. Gives the number of cores that a closure may then run on.
int cores_of_a_closure(bool housekeeping, bool moves_every_thread) {
  const cpu_set_t usual = cores_of(0);
  cpu_set_t one;
  CPU_ZERO(&one);
  CPU_SET(sched_getcpu(), &one);
  EXPECT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
  const Domain domain = Domain::anonymous({.housekeeping = housekeeping});
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    if (moves_every_thread) sched_setaffinity(std::stoi(task.path().filename()), sizeof one, &one);
  }
  cpu_set_t cores{};
  EXPECT_EQ(domain.defer([&] { cores = cores_of(0); }), Status::ok);
  EXPECT_EQ(domain.barrier(), Status::ok);
  sched_setaffinity(0, sizeof usual, &usual);
  return CPU_COUNT(&cores);
}

TEST_F(Reporting, LateThreadsDoNotFollowAFirstThreadThatPinsItself) {
  const cpu_set_t usual = cores_of(0);
  EXPECT_EQ(cores_of_a_closure(false, false), CPU_COUNT(&usual));
  EXPECT_EQ(cores_of_a_closure(true, false), CPU_COUNT(&usual));
}

TEST_F(Reporting, LateThreadsFollowAMoveOfTheProcess) { EXPECT_EQ(cores_of_a_closure(true, true), 1); }

TEST_F(Reporting, HousekeepingCoresThatTheKernelWouldLeaveOutAreRefused) {
  cpu_set_t granted;
  std::thread([&] {
    std::memset(&granted, 0xff, sizeof granted);
    sched_setaffinity(0, sizeof granted, &granted);
    granted = cores_of(0);
  }).join();
  unsigned outside = 0;
  while (CPU_ISSET(outside, &granted)) ++outside;
  const auto inside = static_cast<unsigned>(sched_getcpu());
  EXPECT_THAT(([&] {
                open({.housekeeping_cores = {inside, outside}});
              }),
              ::testing::ThrowsMessage<Error>(::testing::HasSubstr("core " + std::to_string(outside))));
}

TEST_F(Reporting, ABlockedStandardErrorHoldsUpNeitherReportsNorTheClose) {
  Child program([&](const auto& ready) {
    ready();
    alarm(20);
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe2(ends.data(), O_NONBLOCK), 0);
    dup2(ends[1], STDERR_FILENO);
    while (write(STDERR_FILENO, "x", 1) == 1) {
    }
    fcntl(STDERR_FILENO, F_SETFL, 0);
    const Domain domain =
        Domain::anonymous({.on_report = [&](const Report& report) { reports_.add(report); }});
    std::deque<std::optional<Processor>> remains;
    crash(domain, remains, "first");
    ASSERT_TRUE(reports_.await(ReportKind::crash, "first", Clock::now() + kNamingLimit));
    Processor self(domain, "second");
    const Guard guard(self);
    EXPECT_TRUE(reports_.await(ReportKind::stall, "second", Clock::now() + kNamingLimit));
  });
  EXPECT_EQ(program.wait(), 0);
}

TEST_F(Reporting, AStormOfMiscountsHidesNeitherACrashNorAnotherMiscount) {
  const Domain domain = open({.max_processors = 16});
  const std::jthread storm([&](const std::stop_token& stop) {
    Processor self(domain, "storm");
    while (!stop.stop_requested()) self.exit_interrupt(InterruptToken::none);
  });
  ASSERT_TRUE(reports_.await(ReportKind::nesting, "storm", Clock::now() + kNamingLimit));
  std::deque<std::optional<Processor>> remains;
  const auto deadline = Clock::now() + kNamingLimit;
  crash(domain, remains, "crashed");
  Processor(domain, "once").exit_interrupt(InterruptToken::none);
  EXPECT_TRUE(reports_.await(ReportKind::crash, "crashed", deadline));
  EXPECT_TRUE(reports_.await(ReportKind::nesting, "once", deadline));
  EXPECT_LT(reports_.all().size(), 100);
}

TEST_F(Reporting, EachCrashIsNamedOnceThoughItsAdoptersAreKilled) {
  constexpr std::size_t kDead = 2000;
  const Options quiet{.directory = directory_, .housekeeping = false, .log_reports = false};
  const Domain observer = Domain::open(kName, quiet);
  {
    const Child victims([&](const auto& ready) {
      const Domain own = open_as_guest();
      std::deque<Processor> all;
      for (std::size_t i = 0; i < kDead; ++i) all.emplace_back(own, std::to_string(i));
      ready();
      Child::sleep_forever();
    });
  }
  for (std::uint64_t found = 0; found < kDead; found = observer.counters().crashes) {
    const Child adopter([&](const auto& ready) {
      ready();
      const Domain own = Domain::open(kName, {.directory = directory_, .log_reports = false});
      while (own.counters().crashes < std::min(found + 10, kDead)) {
      }
      _exit(0);
    });
    ASSERT_TRUE(eventually([&] { return observer.counters().crashes > found; }));
  }
  const Domain domain = open();  // nobody has been told yet
  ASSERT_TRUE(eventually([&] { return reports_.all().size() >= kDead; }, 5s));
  std::set<std::string> names;
  for (const Report& report : reports_.all()) EXPECT_TRUE(names.insert(report.name).second) << report.name;
  EXPECT_EQ(domain.counters().crashes, kDead);
}

TEST_F(Reporting, AMiscountJustBeforeTheCloseIsNamed) {
  Processor(open(), "brief").exit_interrupt(InterruptToken::none);
  EXPECT_TRUE(reports_.await(ReportKind::nesting, "brief", Clock::now()));
}

}  // namespace
}  // namespace gracetree::scenario
