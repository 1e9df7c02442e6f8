// A replica in a process of its own, killed at random moments.
#include <csignal>
#include <thread>

#include "member.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::uint64_t kLoadPeriod = 200;

// The log is a function of the position. Repeating or skipping any record changes the versions for good.
std::vector<RuleLine> lines_at(std::uint64_t position) {
  std::vector<RuleLine> lines;
  for (std::uint32_t number = 1; number <= 50; ++number) lines.push_back({{number, host_match(number)}});
  lines.back().action = position;
  return lines;
}

std::vector<RuleEdit> edits_at(std::uint64_t position) {
  const auto number = static_cast<std::uint32_t>(position % 40 + 1);
  const RuleEdit replace{.number = number, .action = position};
  const RuleEdit insert{Operation::kInsert, 100, Match{}};
  if (position % 3 == 0) return {replace};
  return {replace,
          {.number = 45, .match = host_match(position)},
          position % 3 == 1 ? insert : RuleEdit{Operation::kErase, 100},
          replace};
}

struct Progress {
  std::atomic<std::uint64_t> position;
  std::atomic<std::uint64_t> verdicts[2];  // a digest of those up to an even position, and an odd one
};

std::uint64_t digest(std::uint64_t before, const Verdict& verdict) {
  return mix(before + verdict.cause) + verdict.value;
}

void serve(const Domain& domain, Progress& progress, std::uint64_t last) {
  Member member(domain);
  for (bool interrupted = true; progress.position < last; interrupted = false) {
    member.position = progress.position;
    const std::uint64_t position = member.position + 1;
    Verdict verdict;
    if (position % kLoadPeriod == 1) {
      member.loads = position;
      member.stage(image_of(lines_at(position)));
      verdict =
          member.decide({.update = member.header, .interrupted = interrupted, .staged = &member.staged});
    } else {
      verdict = member.decide(
          {.update = encode_change(kAmpleRoom, edits_at(position)), .interrupted = interrupted});
    }
    progress.verdicts[position % 2] = digest(progress.verdicts[(position - 1) % 2], verdict);
    progress.position = position;
    member.replica->release(Position{position});
  }
}

TEST(Crash, AKilledAgentsSuccessorMakesEachChangeOnceWithTheSameVerdict) {
  const std::string name = "rules-crash-" + std::to_string(getpid());
  Options without_threads = small_options();
  without_threads.housekeeping = false;
  const Domain domain = Domain::open(name, without_threads);
  auto& progress = *reinterpret_cast<Progress*>(domain.region("progress", sizeof(Progress)).data());
  Crowd crowd(1);
  for (int round = 0; round < 200 && !HasFailure(); ++round) {
    const std::uint64_t before = progress.position;
    const pid_t agent = fork();
    if (agent == 0) {
      serve(Domain::open(name, small_options()), progress, UINT64_MAX);
      _exit(0);
    }
    int status = 0;
    while (progress.position == before && waitpid(agent, &status, WNOHANG) == 0) std::this_thread::yield();
    std::this_thread::sleep_for(std::chrono::microseconds(crowd.below(round % 2 == 0 ? 300 : 5000)));
    ASSERT_EQ(status, 0);
    kill(agent, SIGKILL);
    waitpid(agent, &status, 0);
    EXPECT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) << "status " << status;
  }
  const Domain tended = Domain::open(name, small_options());
  Domain::remove(name);
  serve(tended, progress, progress.position + 1);

  Policy policy;
  std::uint64_t verdicts = 0;
  for (std::uint64_t position = 1; position <= progress.position; ++position) {
    verdicts = digest(verdicts, position % kLoadPeriod == 1 ? policy.load(lines_at(position))
                                                            : policy.change(edits_at(position)));
  }
  Member last(tended);
  last.position = progress.position;
  EXPECT_EQ(progress.verdicts[progress.position % 2], verdicts);
  EXPECT_TRUE(contents(last.table) == policy.rules);
  EXPECT_EQ(last.table.totals().rules, policy.rules.size());
  last.expect_no_leak();
}

}  // namespace
}  // namespace gracetree::classifier
