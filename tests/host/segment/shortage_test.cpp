// Processes that are short of threads, descriptors or other limits, or that lock their memory or cancel
// threads.
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <future>

#include "gracetree/rcu.hpp"
#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class Limit {
 public:
  Limit(int resource, rlim_t value) : resource_(resource) {
    getrlimit(resource, &before_);
    const rlimit tight{value, before_.rlim_max};
    setrlimit(resource, &tight);
  }
  ~Limit() { setrlimit(resource_, &before_); }

 private:
  int resource_;
  rlimit before_{};
};

class Shortage : public DomainTest {
 protected:
  static void in_child(const std::function<void()>& body) {
    EXPECT_EQ(Child([&](const auto&) { body(); }).wait(), 0);
  }
  // The limit on threads does not bind root.
  static void as_ordinary_user(const std::function<void()>& body) {
    in_child([&] {
      ASSERT_TRUE(getuid() != 0 || setuid(54321) == 0);
      body();
    });
  }
  static void expect_regions_and_deleters_work(int resource, rlim_t value) {
    std::atomic<bool> ran{false};
    {
      const Limit limit(resource, value);
      const std::scoped_lock region(rcu_default_domain());
      rcu_retire(&ran, [](std::atomic<bool>* flag) { *flag = true; });
      std::this_thread::sleep_for(20ms);
      EXPECT_FALSE(ran);
    }
    rcu_barrier();
    EXPECT_TRUE(ran);
  }
};

TEST_F(Shortage, TheFirstRegionNeedsNoThread) {
  as_ordinary_user([] { expect_regions_and_deleters_work(RLIMIT_NPROC, 1); });
}

#ifndef GRACETREE_SANITIZED  // the sanitizers need descriptors, and make mlockall() do nothing

TEST_F(Shortage, TheFirstRegionNeedsNoDescriptorOrFile) {
  in_child([] { expect_regions_and_deleters_work(RLIMIT_NOFILE, 3); });
  in_child([] { expect_regions_and_deleters_work(RLIMIT_FSIZE, 4096); });
}

TEST_F(Shortage, NoNumberOfDescriptorsMakesADomainStaleOrUnusable) {
  in_child([&] {
    for (rlim_t most = 3; most < 16; ++most) {
      for (const char* attempt : {"creating", "opening"}) {
        try {
          const Limit limit(RLIMIT_NOFILE, most);
          Domain::open(kName, {.max_processors = 8, .directory = directory_});
        } catch (const Error& error) {
          EXPECT_THAT(error.what(), HasSubstr("Too many open files")) << attempt;
        }
        EXPECT_EQ(Domain::open(kName, {.max_processors = 8, .directory = directory_}).synchronize(),
                  Status::ok);
      }
      Domain::remove(kName, directory_);
    }
  });
}

TEST_F(Shortage, LockingFutureMemoryDoesNotFillTheSegment) {
  in_child([&] {
    if (geteuid() != 0 || mlockall(MCL_FUTURE) != 0) return;
    const Domain domain = open({.heap_bytes = 1 << 30, .max_processors = 8});
    EXPECT_LT(Domain::list(directory_).at(0).resident_bytes, 16 << 20);
  });
}

TEST_F(Shortage, TheDefaultDomainTakesLittleAddressSpace) {
  in_child([] { expect_regions_and_deleters_work(RLIMIT_AS, 400 << 20); });
}

#endif

TEST_F(Shortage, AKindThatCouldNotBeRegisteredCanBeLater) {
  as_ordinary_user([] {
    const Domain domain = Domain::anonymous();
    std::atomic<int> ran{0};
    const KindHandler handler{.run = [&](const Free&) { ++ran; }};
    {
      const Limit limit(RLIMIT_NPROC, 1);
      EXPECT_THROW(domain.register_kind("kind", handler), Error);
      EXPECT_THROW(Domain::anonymous(), Error);
    }
    Processor self(domain, "self");
    ASSERT_EQ(self.defer({}, {domain.register_kind("kind", handler)}), Status::ok);
    EXPECT_EQ(self.barrier(kPatience), Status::ok);
    EXPECT_EQ(ran, 1);
  });
}

TEST_F(Shortage, AClosureMayOutliveTheLastHandleWithNoThreadToBeHad) {
  as_ordinary_user([] {
    std::promise<void> go;
    ASSERT_EQ(Domain::anonymous().defer([gone = go.get_future().share()] { gone.wait(); }), Status::ok);
    std::this_thread::sleep_for(50ms);
    const Limit limit(RLIMIT_NPROC, 1);
    go.set_value();
    std::this_thread::sleep_for(kLongEnough);
  });
}

TEST_F(Shortage, ALimitOnFileSizesIsAnErrorThatNamesIt) {
  in_child([&] {
    const Limit limit(RLIMIT_FSIZE, 1 << 20);
    EXPECT_THAT([&] { open(); }, ThrowsMessage<Error>(HasSubstr("ulimit -f")));
  });
}

TEST_F(Shortage, ACancelledThreadFinishesItsCallsFirst) {
  in_child([&] {
    Actor reader(open(), "reader");
    reader.lock();
    std::atomic<bool> finished{false};
    std::thread writer([&] {
      pthread_cancel(pthread_self());
      const Domain domain = open_as_guest();
      finished = domain.synchronize() == Status::ok && Domain::anonymous().barrier() == Status::ok;
    });
    std::this_thread::sleep_for(50ms);
    reader.unlock();
    writer.join();
    EXPECT_TRUE(finished);
  });
}

TEST_F(Shortage, AStuckClosureIsNamedAndDelaysNoOther) {
  const Domain domain = open();
  std::promise<void> go;
  std::atomic<int> thread{0};
  std::atomic<bool> other_ran{false};
  const auto begin = Clock::now();
  domain.defer([&] {
    thread = gettid();
    go.get_future().wait();
  });
  domain.defer([&] { other_ran = true; });
  const std::optional<Report> report =
      reports_.await(ReportKind::stuck_free, "closure", begin + kNamingLimit);
  EXPECT_EQ(report.value_or(Report{}).thread, thread);
  EXPECT_TRUE(other_ran);
  go.set_value();
  EXPECT_EQ(domain.barrier(kPatience), Status::ok);
}

TEST_F(Shortage, AClosureBehindALongSectionSeldomWakes) {
  const Domain domain = Domain::anonymous({.housekeeping = false});
  Actor reader(domain, "reader");
  reader.lock();
  domain.defer([] {});
  const auto wakeups = [] {
    std::this_thread::sleep_for(500ms);
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_nvcsw;
  };
  const long before = wakeups();
  EXPECT_LT(wakeups() - before, 150);
  reader.unlock();
  EXPECT_EQ(domain.barrier(kPatience), Status::ok);
}

}  // namespace
}  // namespace gracetree::scenario
