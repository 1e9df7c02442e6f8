// How often the library's threads wake when there is nothing to do. A busy machine only lowers the counts.
#include <fcntl.h>

#include <deque>
#include <filesystem>
#include <fstream>

#include "host/recovery/housekeeper.hpp"
#include "host/support.hpp"

namespace gracetree::test {
namespace {

long sleeps_of_library_threads() {
  long total = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::ifstream status(task.path() / "status");
    std::string name;
    long sleeps = 0;
    for (std::string word; status >> word;) {
      if (word == "Name:") status >> name;
      if (word == "voluntary_ctxt_switches:") status >> sleeps;
    }
    total += name.starts_with("gracetree-") ? sleeps : 0;
  }
  return total;
}

double wakeups_a_second() {
  const auto begin = std::chrono::steady_clock::now();
  const long before = sleeps_of_library_threads();
  std::this_thread::sleep_for(2s);
  const auto count = static_cast<double>(sleeps_of_library_threads() - before);
  return count / std::chrono::duration<double>(std::chrono::steady_clock::now() - begin).count();
}

TEST(Night, TheLargestDomainWakesFiveTimesASecond) {
  const Domain domain = Domain::anonymous({.max_processors = kMaxProcessors});
  const Processor idle(domain, "idle");
  EXPECT_TRUE(eventually([] { return wakeups_a_second() <= 5; }));
}

TEST(Night, EachFurtherHandleAddsTwo) {
  const ScratchName name;
  std::vector<Domain> handles;
  while (handles.size() < 21) handles.push_back(Domain::open(name.get(), small_domain()));
  EXPECT_TRUE(eventually([] { return wakeups_a_second() <= 5 + 2 * 20; }));
}

TEST(Night, UndoneWorkWakesFewOfManyHousekeepers) {
  constexpr long kHousekeepers = 100;
  constexpr long kPatrols = 100;
  host::Tracker tracker({}, small_domain());
  std::deque<host::Housekeeper> housekeepers;
  while (housekeepers.size() < kHousekeepers) housekeepers.emplace_back(tracker, [] { return 0U; });
  const host::Instant begin = host::now();
  const long before = sleeps_of_library_threads();
  for (long patrol = 0; patrol < kPatrols; ++patrol) {
    host::Housekeeper::wake_if_needed(tracker, host::now() + 1h);  // by when the roll call is overdue
    std::this_thread::sleep_for(5ms);
  }
  const long wakeups = sleeps_of_library_threads() - before;
  const long by_own_timers = kHousekeepers * ((host::now() - begin) / 1s);
  EXPECT_LT(wakeups, kPatrols * kHousekeepers / 5 + by_own_timers);
}

// Each new sentinel has to close a copy of those, at a cost that grows with the file's locks.
TEST(Night, ManyHandlesLeaveTheFirstDescriptorsAlone) {
  const auto count_first_descriptors = [] {
    int count = 0;
    for (int descriptor = 0; descriptor < 64; ++descriptor) count += fcntl(descriptor, F_GETFD) >= 0 ? 1 : 0;
    return count;
  };
  const ScratchName name;
  Options options = small_domain();
  options.housekeeping = false;
  std::vector handles{Domain::open(name.get(), options)};
  const int before = count_first_descriptors();
  while (handles.size() < 30) handles.push_back(Domain::open(name.get(), options));
  EXPECT_LE(count_first_descriptors(), before + 3);
}

TEST(Night, AClosureWaitsQuietlyBehindALongReader) {
  const Domain domain = Domain::anonymous(small_domain());
  std::atomic<bool> ran{false};
  {
    const HeldSection held(domain);
    ASSERT_EQ(domain.defer([&] { ran = true; }, 1), Status::ok);
    EXPECT_TRUE(eventually([] { return wakeups_a_second() <= 30; }));
    EXPECT_FALSE(ran);
  }
  EXPECT_TRUE(eventually([&] { return ran.load(); }));
}

}  // namespace
}  // namespace gracetree::test
