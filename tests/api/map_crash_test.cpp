// The concurrent map, with writers in other processes that are killed or paused.
#include <sys/wait.h>

#include <csignal>
#include <random>

#include "gracetree/map.hpp"
#include "host/os/steps.hpp"
#include "host/support.hpp"

namespace gracetree::test {
namespace {

using Numbers = Map<std::uint64_t, std::uint64_t>;

class MapCrash : public ::testing::Test {
 protected:
  Domain open(bool housekeeping) const {
    return Domain::open(name_.get(),
                        {.max_processors = 16, .housekeeping = housekeeping, .log_reports = false});
  }
  // A child that runs the body with a processor and a handle of its own.
  pid_t spawn(const std::function<void(const Numbers&, Processor&)>& body) const {
    const pid_t child = fork();
    if (child != 0) return child;
    {
      Processor self(open(false), "writer");
      body(Numbers(self.domain(), "map"), self);
    }
    _exit(HasFailure() ? 1 : 0);
  }
  static void end(pid_t child) {
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
  }
  void expect_nothing_left() {
    map_.for_each(self_,
                  [&](std::uint64_t key, std::uint64_t) { ASSERT_EQ(map_.erase(self_, key), Status::ok); });
    EXPECT_TRUE(eventually([&] { return self_.barrier(10ms) == Status::ok && domain_.census().bytes == 0; }));
  }

  const ScratchName name_;
  const Domain domain_ = open(true);
  const Numbers map_{domain_, "map"};
  Processor self_{domain_, "auditor"};
  std::atomic<std::uint64_t>* const done_ =
      reinterpret_cast<std::atomic<std::uint64_t>*>(domain_.region("done", 64).data());
};

// The victim fills one part until a leaf splits, and empties it until the leaves merge. At each of its marked
// steps in turn it stops, a rival changes the same part, and the victim is killed.
TEST_F(MapCrash, AWriterThatStopsAtAnyStepHoldsUpNobodyAndLeaksNothing) {
  constexpr std::size_t kOwn = 16;
  std::vector<std::uint64_t> keys;
  for (std::uint64_t key = 0; keys.size() <= kOwn; ++key) {
    ASSERT_EQ(map_.put(self_, key, 0), Status::ok);
    map_.for_each(
        self_, [&](std::uint64_t, std::uint64_t) { keys.push_back(key); }, 0, 1);
    ASSERT_EQ(map_.erase(self_, key), Status::ok);
  }
  static int steps_left;
  for (int stop_at = 1;; ++stop_at) {
    SCOPED_TRACE(stop_at);
    *done_ = 0;
    steps_left = stop_at;
    const pid_t victim = spawn([&](const Numbers& map, Processor& self) {
      host::step_hook = [](const char* step) {
        if (std::string_view(step).starts_with("replace.") && --steps_left == 0) raise(SIGSTOP);
      };
      for (; *done_ < kOwn; ++*done_) ASSERT_EQ(map.put(self, keys[*done_], *done_), Status::ok);
      for (; *done_ < 2 * kOwn; ++*done_) ASSERT_EQ(map.erase(self, keys[*done_ - kOwn]), Status::ok);
    });
    int status = 0;
    ASSERT_EQ(waitpid(victim, &status, WUNTRACED), victim);
    if (!WIFSTOPPED(status)) {
      EXPECT_EQ(status, 0);
      EXPECT_GT(stop_at, 6 * 2 * static_cast<int>(kOwn));
      return;
    }
    const bool has_rival = stop_at % 7 < 4;  // which meets each of a swap's six steps both ways
    if (has_rival) {
      ASSERT_EQ(map_.put(self_, keys[kOwn], 1), Status::ok);
    }
    end(victim);
    for (std::size_t i = 0; i < kOwn; ++i) {
      if (i == *done_ % kOwn) continue;  // may have been changed or not
      ASSERT_EQ(map_.get(self_, keys[i]), i < *done_ && i + kOwn >= *done_ ? std::optional(i) : std::nullopt);
    }
    ASSERT_EQ(map_.get(self_, keys[kOwn]).has_value(), has_rival);
    expect_nothing_left();
    if (HasFailure()) return;
  }
}

TEST_F(MapCrash, WritersThatAreKilledAtRandomLoseNoKeyAndLeakNothing) {
  constexpr std::uint64_t kWriters = 3;
  const auto start = [&](std::uint64_t writer) {
    return spawn([&](const Numbers& map, Processor& self) {
      for (;; ++done_[writer]) {
        const std::uint64_t key = done_[writer] * kWriters + writer;
        ASSERT_EQ(map.put(self, key, key + 1), Status::ok);
        if (key % 5 == 0) {
          ASSERT_EQ(map.erase(self, key), Status::ok);
        }
      }
    });
  };
  std::array<pid_t, kWriters> writers{start(0), start(1), start(2)};
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  // Leaves begin to split at about 200,000 keys.
  for (int kills = 0; kills < 100 || done_[0] + done_[1] + done_[2] < 400'000; ++kills) {
    std::this_thread::sleep_for(random() % 8000 * 1us + kills * 20us);
    const std::uint64_t writer = random() % kWriters;
    ASSERT_EQ(waitpid(writers[writer], nullptr, WNOHANG), 0);
    end(writers[writer]);
    writers[writer] = start(writer);
  }
  for (const pid_t writer : writers) end(writer);
  for (std::uint64_t writer = 0; writer < kWriters; ++writer) {
    for (std::uint64_t key = writer; key < done_[writer] * kWriters; key += kWriters)
      ASSERT_EQ(map_.get(self_, key), key % 5 == 0 ? std::nullopt : std::optional(key + 1));
  }
  expect_nothing_left();
}

}  // namespace
}  // namespace gracetree::test
