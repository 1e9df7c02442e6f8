// Writers and replicas in processes of their own, killed and paused at random moments.
#include <csignal>
#include <thread>

#include "classifier/replica.hpp"
#include "support.hpp"

namespace gracetree::classifier {
namespace {

// A forked process. It is killed with its owner.
class Child {
 public:
  template <typename Work>
  explicit Child(Work work) : pid_(fork()) {
    if (pid_ != 0) return;
    work();
    _exit(0);
  }
  ~Child() {
    kill(pid_, SIGKILL);
    int status = 0;
    waitpid(pid_, &status, 0);
    EXPECT_TRUE(status == 0 || (WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL)) << "status " << status;
  }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;

  void pause() const {
    kill(pid_, SIGSTOP);
    waitpid(pid_, nullptr, WUNTRACED);
  }

 private:
  pid_t pid_;
};

// The parent starts no thread until its last fork.
class Crash : public testing::Test {
 protected:
  ~Crash() override { Domain::remove(name_); }

  Domain open(bool housekeeping) const {
    Options options = small_options();
    options.housekeeping = housekeeping;
    return Domain::open(name_, options);
  }

  void wait_for_progress() {
    const std::uint64_t before = progress_;
    while (progress_ == before) std::this_thread::yield();
    std::this_thread::sleep_for(std::chrono::microseconds(crowd_.below(300)));
  }

  void expect_no_leak(const Table& table) const {
    const Domain domain = open(true);
    ASSERT_EQ(domain.barrier(), Status::ok);
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(10);
    while (domain.census().live_blocks != table.summary().blocks &&
           std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    EXPECT_EQ(domain.census().live_blocks, table.summary().blocks);
  }

  const std::string name_ = "classifier-crash-" + std::to_string(getpid());
  const Domain domain_ = open(false);
  std::atomic<std::uint64_t>& progress_ =
      *reinterpret_cast<std::atomic<std::uint64_t>*>(domain_.region("progress", 8).data());
  Crowd crowd_{1};
};

TEST_F(Crash, AKilledAgentsSuccessorMakesEachEditOnce) {
  const ReplicaOptions options{.base = GeneratorSpec{1, 60}, .headroom = 100'000};
  const Generator generator(*options.base);
  make_replica(domain_, options);
  const Table table = Table::create(domain_, 0);
  Model model{contents(table)};
  // Repeating or skipping any of these changes the table for good.
  const auto edits_at = [&](std::uint64_t position) {
    const RuleKey own{100 + static_cast<std::uint32_t>(position),
                      {.source = static_cast<std::uint32_t>(mix(position)), .source_length = 32}};
    const Edit reissue = generator.replacement(position % generator.size(), 0);
    std::vector<Edit> edits = {
        reissue, {Operation::kInsert, own}, reissue, {Operation::kErase, own}, reissue};
    if (position % 64 == 0)
      edits.insert(edits.end(), {{Operation::kInsert, own}, {Operation::kReplace, own}});
    return edits;
  };
  const auto serve = [&](const Domain& domain, std::uint64_t last) {
    const auto replica = make_replica(domain, options);
    for (bool interrupted = true; progress_ < last; interrupted = false) {
      const cluster::Position position{progress_ + 1};
      replica->apply({position, encode_edits(edits_at(progress_ + 1)), interrupted});
      ++progress_;
      replica->release(position);
    }
  };
  for (int round = 0; round < 200; ++round) {
    const Child agent([&] { serve(open(true), UINT64_MAX); });
    wait_for_progress();
  }
  serve(domain_, progress_ + 1);
  for (std::uint64_t position = 1; position <= progress_; ++position) {
    for (const Edit& edit : edits_at(position)) model.apply(edit);
    ASSERT_FALSE(rejection_at(domain_, cluster::Position{position}));
  }
  EXPECT_TRUE(contents(table) == model.rules);
  EXPECT_EQ(table.totals().rules, model.rules.size());
  expect_no_leak(table);
}

}  // namespace
}  // namespace gracetree::classifier
