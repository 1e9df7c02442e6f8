// Changes with more edits than a writer's journal lists.
#include <csignal>
#include <thread>

#include "classifier/cluster/client/listing.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::uint32_t kRules = 30'000;

// Gives the table kRules rules with this action. A third keep their key, a third get a new match, and a third
// a new number.
std::vector<RuleEdit> change_to(std::uint32_t action) {
  std::vector<RuleEdit> edits;
  for (std::uint32_t rule = 0; rule < kRules; ++rule) {
    const std::uint32_t number = 2 * rule + 2 + (rule % 3 == 2 ? action % 2 : 0);
    Match match = host_match(rule);
    match.source_ports.high -= rule % 3 == 1 ? action % 2 : 0;
    const bool inserts = action == 1 || rule % 3 == 2;
    if (inserts && action != 1) edits.push_back({Operation::kErase, number ^ 1});
    edits.push_back({inserts ? Operation::kInsert : Operation::kReplace, number, match, action});
  }
  return edits;
}

void expect_whole(const Member& member, std::uint32_t action) {
  const auto rules = contents(member.table);
  EXPECT_EQ(rules.size(), kRules);
  EXPECT_TRUE(std::ranges::all_of(rules, [&](const auto& each) { return each.second.action == action; }));
  EXPECT_EQ(rules.begin()->second.version, action);
  member.expect_no_leak();
}

TEST(LargeChange, TheLargestIsMadeOrRefusedWholeByBothStores) {
  Member host;
  AnyMember coordinator(small_domain(), {.compact = true});
  std::vector<RuleEdit> edits;
  for (std::uint32_t rule = 1; rule < kMaxEditsInRecord; ++rule)
    edits.push_back({Operation::kInsert, 1 + rule / 1000, host_match(rule)});
  edits.push_back(edits.front());
  const auto expect_verdict = [&](const Verdict& verdict) {
    EXPECT_EQ(host.change(edits), verdict);
    EXPECT_EQ(coordinator.change(edits), verdict);
  };
  expect_verdict(rejected(Rejection::kExists, 0, kMaxEditsInRecord - 1));
  edits.back().operation = Operation::kErase;
  expect_verdict({0, 1});
  edits.push_back(edits.back());
  expect_verdict(rejected(Rejection::kMalformed, 1));
  EXPECT_EQ(host.table.summary().rules, kMaxEditsInRecord - 2);
  EXPECT_TRUE(host.snapshot() == coordinator.snapshot());
  host.expect_no_leak();
}

TEST(LargeChange, EachEditSeesTheEarlierOnesEvenIfAllNumbersHashAlike) {
  Member member;
  std::vector<RuleEdit> edits;
  for (const Operation operation : {Operation::kInsert, Operation::kErase, Operation::kInsert}) {
    // These numbers all have one place under the judge's hash.
    for (std::uint32_t rule = 1; rule <= 40; ++rule)
      edits.push_back({operation, rule * 364'789, host_match(rule)});
  }
  edits.push_back(edits.back());
  EXPECT_EQ(member.change(edits), rejected(Rejection::kExists, 0, edits.size() - 1));
  edits.pop_back();
  EXPECT_TRUE(member.change(edits).took_effect());
  EXPECT_EQ(member.table.totals().rules, 40U);
}

TEST(LargeChange, BurstsAndListingsSeeAllOfItOrNone) {
  Member member;
  ASSERT_TRUE(member.change(change_to(1)).took_effect());
  const std::jthread reader([&](const std::stop_token& stop) {
    Processor processor(member.domain, "reader");
    std::array<Packet, 32> packets{};
    for (std::uint32_t i = 0; i < packets.size(); ++i) packets[i].source = i * (kRules / packets.size());
    for (std::array<const Rule*, 32> answers{}; !stop.stop_requested();) {
      const Guard guard(processor);
      member.table.lookup(packets, answers);
      for (const Rule* answer : answers)
        ASSERT_TRUE(answer != nullptr && answer->action == answers[0]->action);
    }
  });
  const std::jthread lister([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const auto listing = list_rules(member.table, std::chrono::minutes(1));
      ASSERT_EQ(listing.rules.size(), kRules);
      ASSERT_EQ(std::ranges::count(listing.rules, listing.revision, &Rule::action), kRules);
    }
  });
  for (std::uint32_t action = 2; action <= 12; ++action) {
    ASSERT_TRUE(member.change(change_to(action)).took_effect());
    member.replica->release(Position{member.position});
  }
}

TEST(LargeChange, IsUndoneWhenTheHeapRunsOut) {
  Options options = small_options();
  options.heap_bytes = 96 << 20;
  Member member(Domain::anonymous(options));
  ASSERT_TRUE(member.change(change_to(1)).took_effect());
  std::vector<RuleEdit> edits = change_to(2);
  for (RuleEdit& edit : std::span(edits).last(200)) edit.bytes = kMaxRuleBytes;
  EXPECT_THROW(member.change(edits), Error);
  expect_whole(member, 1);
}

TEST(LargeChange, IsMadeOnceWhereverItsAgentIsKilled) {
  const std::string name = "rules-large-" + std::to_string(getpid());
  Options without_threads = small_options();
  without_threads.housekeeping = false;
  const Domain domain = Domain::open(name, without_threads);
  auto& made = *reinterpret_cast<std::atomic<std::uint32_t>*>(domain.region("made", 4).data());
  const auto make_next = [&](Member& member) {
    member.position = made;
    const std::string update = encode_change(kAmpleRoom, change_to(made + 1));
    if (member.decide({.update = update, .interrupted = true}) != Verdict{0, made + 1}) std::abort();
    member.replica->release(Position{++made});
  };
  Crowd crowd(1);
  for (int round = 0; round < 40 && !HasFailure(); ++round) {
    const std::uint32_t before = made;
    const pid_t agent = fork();
    if (agent == 0) {
      for (Member member(Domain::open(name, small_options()));;) make_next(member);
    }
    int status = 0;
    // Every other agent may be killed while it recovers.
    while (round % 2 == 0 && made == before && waitpid(agent, &status, WNOHANG) == 0)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    std::this_thread::sleep_for(std::chrono::microseconds(crowd.below(40'000)));
    ASSERT_EQ(status, 0);
    kill(agent, SIGKILL);
    waitpid(agent, &status, 0);
    EXPECT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) << "status " << status;
  }
  Member last(Domain::open(name, small_options()));
  Domain::remove(name);
  make_next(last);
  expect_whole(last, made);
}

}  // namespace
}  // namespace gracetree::classifier
