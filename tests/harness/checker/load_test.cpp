// The checker under real concurrency, over a toy epoch tracker in processes that are paused and killed.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>
#include <random>
#include <thread>

#include "harness/runner/check_stream.hpp"

namespace gracetree::check {
namespace {

constexpr std::uint32_t kRules = 1000;
constexpr std::uint32_t kBurst = 32;
constexpr int kReaders = 3;
constexpr std::uint64_t kOutside = ~std::uint64_t{0};

std::uint32_t answer_of(Tag tag) { return static_cast<std::uint32_t>(tag); }

struct Toy {
  struct alignas(128) Reader {
    std::atomic<std::uint64_t> epoch{kOutside};
    std::atomic<std::uint64_t> sections{0};
  };
  std::atomic<std::uint64_t> epoch{0};
  std::atomic<bool> stop{false};
  std::array<Reader, kReaders> readers;
  std::array<std::atomic<Tag>, kRules> table;
};

class Load : public testing::Test {
 protected:
  Load() {
    for (std::uint32_t rule = 0; rule < kRules; ++rule) toy_.table[rule] = original_tag(rule);
    for (int reader = 0; reader < kReaders; ++reader) start(reader);
  }
  ~Load() override { munmap(&toy_, sizeof(Toy)); }

  void start(int reader) {
    if (const pid_t child = fork(); child != 0) {
      children_[reader] = child;
      return;
    }
    Stream stream = session_.channel().attach(reader);
    std::minstd_rand random(getpid());
    Toy::Reader& self = toy_.readers[reader];
    while (!toy_.stop) {
      stream.wait_for_room(kBurst);
      self.epoch = toy_.epoch.load();
      stream.begin_section(kBurst);
      for (std::uint32_t i = 0; i < kBurst; ++i) {
        const std::uint32_t rule = random() % kRules;
        const Tag tag = toy_.table[rule];
        stream.read(rule, tag, answer_of(tag));
      }
      if (random() % 1024 == 0) usleep(100);
      stream.end_section();
      self.epoch = kOutside;
      ++self.sections;
    }
    _exit(0);
  }

  // Replaces 64 rules and frees them after a grace period that ignores reader `skipped`.
  void replace_batch(int skipped) {
    std::array<Tag, 64> retired{};
    for (Tag& old : retired) {
      const std::uint32_t rule = random_() % kRules;
      const Tag tag = session_.channel().new_tag();
      writer_.replace_begins(rule, tag, answer_of(tag));
      old = toy_.table[rule].exchange(tag);
      writer_.replace_done(old);
    }
    const std::uint64_t epoch = ++toy_.epoch;
    for (int reader = 0; reader < kReaders; ++reader) {
      while (reader != skipped && toy_.readers[reader].epoch < epoch) usleep(20);
    }
    for (const Tag old : retired) writer_.freed(old);
    replaced_ += retired.size();
  }

  std::uint64_t sections() const {
    std::uint64_t sum = 0;
    for (const Toy::Reader& reader : toy_.readers) sum += reader.sections;
    return sum;
  }
  Verdict finish() {
    toy_.stop = true;
    for (const pid_t child : children_) waitpid(child, nullptr, 0);
    return session_.finish();
  }

  Session session_{{.rules = kRules}};
  Stream writer_ = session_.channel().attach();
  Toy& toy_ =
      *new (mmap(nullptr, sizeof(Toy), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Toy;
  std::array<pid_t, kReaders> children_{};
  std::minstd_rand random_{1};
  std::uint64_t replaced_ = 0;
};

TEST_F(Load, ASoundTrackerPassesAndNoRecordIsDropped) {
  while (replaced_ < 150'000 || sections() < 100'000) replace_batch(-1);
  const Verdict verdict = finish();
  EXPECT_TRUE(verdict.ok()) << testing::PrintToString(verdict.findings);
  EXPECT_EQ(verdict.reads, sections() * kBurst);
  EXPECT_EQ(verdict.ran_once, replaced_);
}

TEST_F(Load, SkippingOneReaderIsCaught) {
  while (replaced_ < 20'000 || toy_.readers[1].sections < 50'000) replace_batch(1);
  const Verdict verdict = finish();
  EXPECT_GT(verdict.violations, 0);
  for (const std::string& finding : verdict.findings) EXPECT_NE(finding.find("reader 1 "), std::string::npos);
}

TEST_F(Load, KilledReadersRaiseNoAlarm) {
  for (int round = 0; round < 300; ++round) {
    const int victim = round % kReaders;
    replace_batch(-1);
    session_.process_dying(children_[victim]);
    kill(children_[victim], SIGKILL);
    waitpid(children_[victim], nullptr, 0);
    toy_.readers[victim].epoch = kOutside;
    replace_batch(-1);
    session_.process_dead(children_[victim]);
    start(victim);
  }
  const Verdict verdict = finish();
  EXPECT_TRUE(verdict.ok()) << testing::PrintToString(verdict.findings);
  EXPECT_GE(verdict.reads, sections() * kBurst);
}

TEST_F(Load, AProducerPausedAnywhereInTheLogBlocksNobody) {
  const pid_t logger = fork();
  if (logger == 0) {
    Stream stream = session_.channel().attach();
    for (;;) stream.still_live(original_tag(kRules - 1));
  }
  for (int round = 0; round < 100; ++round) {
    usleep(random_() % 500);
    kill(logger, SIGSTOP);
    waitpid(logger, nullptr, WUNTRACED);
    for (int i = 0; i < 3000; ++i) writer_.applying(1);  // more than a stream holds
    kill(logger, SIGCONT);
  }
  kill(logger, SIGKILL);
  waitpid(logger, nullptr, 0);
  session_.process_dead(logger);
  EXPECT_TRUE(finish().ok());
}

}  // namespace
}  // namespace gracetree::check
