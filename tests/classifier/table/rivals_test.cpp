// Writers in processes of their own, killed and paused at random moments, and writers that take each other's
// locks. No ThreadSanitizer: it cannot follow a killed process, nor a mutex that is given up by dying.
#include <csignal>
#include <set>
#include <thread>

#include "classifier/support.hpp"
#include "classifier/write/writer_lock.hpp"
#include "gracetree/classifier/compiler.hpp"
#include "policies.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A forked process. It is killed with its owner.
class Child {
 public:
  template <typename Work>
  explicit Child(Work work) : pid_(fork()) {
    if (pid_ != 0) return;
    work();
    _exit(1);
  }
  ~Child() {
    kill(pid_, SIGKILL);
    int status = 0;
    waitpid(pid_, &status, 0);
    EXPECT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) << "status " << status;
  }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;

  void pause() const {
    kill(pid_, SIGSTOP);
    siginfo_t info{};
    waitid(P_PID, static_cast<id_t>(pid_), &info, WSTOPPED | WEXITED | WNOWAIT);
  }
  void resume() const { kill(pid_, SIGCONT); }

 private:
  pid_t pid_;
};

// The parent starts no thread until its last fork.
class Rivals : public testing::Test {
 protected:
  ~Rivals() override {
    Domain::remove(name_);
    paused_after = usual_;
  }

  Domain open(bool housekeeping) const {
    Options options = small_options();
    options.housekeeping = housekeeping;
    return Domain::open(name_, options);
  }

  // Runs `step(table, writer, crowd)` for ever, in a child, and counts the steps that return true.
  template <typename Step>
  std::unique_ptr<Child> writer_that(Step step, bool alone = false) {
    const std::uint64_t seed = ++children_;
    return std::make_unique<Child>([&] {
      const Domain domain = open(true);
      const Table table = Table::create_own(domain);
      Processor processor(domain, "writer");
      Writer writer = alone ? TableAccess::sole_writer(table, processor) : Writer(table, processor);
      for (Crowd crowd(seed);; processor.collect()) progress_ += step(table, writer, crowd) ? 1 : 0;
    });
  }

  // The limit is below the time after which a writer gives up on the lock.
  void wait_for_progress() {
    const std::uint64_t before = progress_;
    for (const auto limit = Clock::now() + 8s; progress_ == before; std::this_thread::yield())
      ASSERT_LT(Clock::now(), limit) << "a writer is held up";
    std::this_thread::sleep_for(std::chrono::microseconds(crowd_.below(300)));
  }

  void expect_no_leak(const Table& table) const {
    const Domain domain = open(true);
    Processor processor(domain, "survivor");
    ASSERT_EQ(Writer(table, processor).settle(), Status::ok);
    ASSERT_EQ(processor.barrier(), Status::ok);
    const auto blocks = [&] { return domain.census().live_blocks + domain.census().draft_blocks; };
    for (const auto limit = Clock::now() + 10s; blocks() != table.summary().blocks && Clock::now() < limit;)
      std::this_thread::sleep_for(10ms);
    const TableSummary summary = table.summary();
    EXPECT_EQ(blocks(), summary.blocks);
    EXPECT_EQ(summary.blocks, summary.rules + TableAccess::other_blocks(table));
    EXPECT_EQ(table.totals().rules, summary.rules);
  }

  const std::chrono::nanoseconds usual_ = paused_after;
  const std::string name_ = "classifier-rivals-" + std::to_string(getpid());
  const Domain domain_ = open(false);
  std::atomic<std::uint64_t>& progress_ =
      *reinterpret_cast<std::atomic<std::uint64_t>*>(domain_.region("progress", 8).data());
  Crowd crowd_{1};
  std::uint64_t children_ = 0;
};

TEST_F(Rivals, WritersThatAreKilledOrPausedHoldNobodyUp) {
  constexpr std::uint32_t kKeys = 10;
  const Generator generator({1, 300, {64, 2048}});
  const auto churned = [](std::uint32_t key) { return RuleKey{1000 + key}; };
  const Table table = fill(domain_, generator, {.threads = 1});
  const auto step = [&](const Table&, Writer& writer, Crowd& crowd) {
    const Result replaced =
        writer.apply(generator.replacement(crowd.below(generator.size()), crowd.below(1000)));
    const Result other = writer.apply(
        {crowd.below(2) == 0 ? Operation::kInsert : Operation::kErase, churned(crowd.below(kKeys))});
    return replaced && other;
  };
  for (int round = 0; round < 100 && !HasFailure(); ++round) {
    const auto paused = writer_that(step);
    wait_for_progress();
    paused->pause();
    const auto killed = writer_that(step);
    wait_for_progress();
    Processor processor(domain_, "reader");
    const Guard guard(processor);
    for (std::uint32_t index = 0; index < generator.size(); ++index)
      ASSERT_TRUE(is_sealed_answer(table.lookup(generator.packet(index)), Generator::number(index)));
  }
  contents(table);  // fails on a repeated key
  {
    Processor processor(domain_, "survivor");
    Writer writer(table, processor);
    for (std::uint32_t key = 0; key < kKeys; ++key) {
      writer.apply({Operation::kErase, churned(key)});
      EXPECT_TRUE(writer.apply({Operation::kInsert, churned(key)}));
    }
  }
  EXPECT_EQ(table.summary().rules, generator.size() + kKeys);
  expect_no_leak(table);
}

class StoppedInAPolicy : public Rivals, public testing::WithParamInterface<Policy::Kind> {
 protected:
  ~StoppedInAPolicy() override { most_rules_undivided = undivided_; }

  const std::uint64_t undivided_ = std::exchange(
      most_rules_undivided,
      GetParam() == Policy::Kind::kFlows || GetParam() == Policy::Kind::kPrefixes ? 100 : 10'000);
};

INSTANTIATE_TEST_SUITE_P(, StoppedInAPolicy,
                         testing::Values(Policy::Kind::kFirewall, Policy::Kind::kNested, Policy::Kind::kFlows,
                                         Policy::Kind::kIpv6, Policy::Kind::kWide, Policy::Kind::kPrefixes),
                         [](const auto& test) { return std::to_string(test.index); });

// The writers stop anywhere: in the index, in a tree, with the forest's lock, or while they compile.
TEST_P(StoppedInAPolicy, WritersLeaveTheAnswersOfAScan) {
  constexpr std::uint32_t kNumbers = 1000;
  Policy policy(GetParam(), 1);
  const Table table = Table::create_own(domain_);
  {
    Processor processor(domain_, "first");
    while (table.totals().rules < 400) Writer(table, processor).apply(policy.insertion(kNumbers));
    ASSERT_EQ(compile(table, processor), Status::ok);
  }
  const auto start_writer = [&] {
    return std::make_unique<Child>([&, seed = ++children_] {
      const Table own = Table::create_own(open(true));
      Processor processor(own.domain(), "writer");
      Writer writer(own, processor);
      for (Policy drawn(GetParam(), 1 + seed);; processor.collect(), ++progress_) {
        if (drawn.below(200) == 0) (void)compile(own, processor);
        const Guard guard(processor);
        if (own.totals().rules < 400 + 8 * seed) writer.apply(drawn.insertion(kNumbers));
        writer.apply(drawn.change(own, kNumbers));
      }
    });
  };
  int served = 0;
  const auto expect_scan = [&] {
    Processor processor(domain_, "reader");
    const Guard guard(processor);
    served += serving_forest(table) != nullptr ? 1 : 0;
    policy.expect_answers_of_a_scan(table, 100);
  };
  expect_scan();
  for (int round = 0; round < 30 && !HasFailure(); ++round) {
    const auto first = start_writer();
    wait_for_progress();
    first->pause();
    const auto second = start_writer();
    for (const Child* running : {second.get(), first.get(), second.get()}) {
      running->resume();
      wait_for_progress();
      running->pause();
      expect_scan();
    }
  }
  std::printf("a forest served in %d checks\n", served);
  EXPECT_GT(served, 0);
  expect_scan();
  expect_no_leak(table);
}

// Rules come in pairs, and each change gives both rules of a pair the same new ports.
class Pairs : public Rivals {
 protected:
  static constexpr std::uint32_t kPairs = 12;

  static RuleKey key_of(std::uint32_t index, std::uint16_t last_port) {
    return {index + 1, {.source = index, .destination_ports = {0, last_port}, .source_length = 32}};
  }
  static Edit move(std::uint32_t index, std::uint16_t last_port) {
    return {Operation::kReissue, key_of(index, last_port), 0, kMinRuleBytes, 0, Target::kNumberWithNewMatch};
  }
  static bool change(const Table&, Writer& writer, Crowd& crowd) {
    const std::uint32_t first = 2 * crowd.below(kPairs);
    const auto port = static_cast<std::uint16_t>(crowd.below(4));
    Edit alone = move(first, 0);
    alone.target = Target::kNumber;
    const std::array edits{move(first, port), move(first + 1, port),
                           Edit{Operation::kErase, {kMaxRuleNumber}}};
    const std::uint32_t kind = crowd.below(8);
    const Result result =
        kind < 3 ? writer.apply(alone) : writer.apply(std::span(edits).first(kind == 3 ? 3 : 2));
    if (result.outcome != (kind == 3 ? Outcome::kAbsent : Outcome::kDone) &&
        result.status != Status::over_limit) {
      std::fprintf(stderr, "a change gave: %s\n", std::string(describe(result)).c_str());
      std::abort();
    }
    return static_cast<bool>(result);
  }

  Pairs() {
    Processor processor(domain_, "first");
    for (std::uint32_t index = 0; index < 2 * kPairs; ++index)
      Writer(table_, processor).apply({Operation::kInsert, key_of(index, 0), seal(index + 1, 1)});
  }

  void expect_whole_pairs() {
    std::array<Packet, 2 * kPairs> packets;
    for (std::uint32_t index = 0; index < packets.size(); ++index) packets[index] = {.source = index};
    std::array<const Rule*, 2 * kPairs> answers{};
    std::vector<const Rule*> found;
    Processor processor(domain_, "reader");
    for (int round = 0; round < 50; ++round) {
      const Guard guard(processor);
      table_.lookup(packets, answers);
      for (std::uint32_t index = 0; index < packets.size(); ++index) {
        ASSERT_TRUE(is_sealed_answer(answers[index], index + 1));
        ASSERT_GE(answers[index]->version, std::exchange(versions_[index], answers[index]->version));
        ASSERT_EQ(answers[index]->key.match.destination_ports,
                  answers[index / 2 * 2]->key.match.destination_ports);
        table_.find_numbered(index + 1, found);
        ASSERT_EQ(found.size(), 1);
      }
    }
  }

  const Table table_ = Table::create_own(domain_);
  std::array<std::uint32_t, 2 * kPairs> versions_{};
};

// With so little patience, writers take the lock from rivals that are still running, at every point of a
// change.
TEST_F(Pairs, AWriterThatLosesItsLockDoesNoHarm) {
  paused_after = 1us;
  const char* const given = std::getenv("GRACETREE_RIVALS_SECONDS");  // NOLINT(concurrency-mt-unsafe)
  const auto end = Clock::now() + std::chrono::seconds(given != nullptr ? std::stoi(given) : 3);
  std::set<unsigned> handovers;
  {
    std::array<std::unique_ptr<Child>, 3> writers;
    for (auto& writer : writers) writer = writer_that(change);
    while (Clock::now() < end && !HasFailure()) {
      auto& victim = writers[crowd_.below(writers.size())];
      victim->pause();
      wait_for_progress();
      expect_whole_pairs();
      if (crowd_.below(5) == 0) victim.reset(), victim = writer_that(change);
      victim->resume();
      expect_whole_pairs();
      handovers.insert(TableAccess::header(table_).load_phase().handovers());
    }
  }
  EXPECT_GT(handovers.size(), 5);
  expect_no_leak(table_);
  EXPECT_EQ(table_.summary().rules, 2 * kPairs);
}

// The paused writers keep more workspaces than the table has, and all go on at once. Some are paused in a
// switch.
TEST_F(Pairs, AnyNumberOfPausedWritersArePassed) {
  paused_after = 1us;
  // An old table stays while a writer is paused, so only so many fit.
  auto& switches_left = *reinterpret_cast<std::atomic<int>*>(domain_.region("switches", sizeof(int)).data());
  const auto step = [](const Table& table, Writer& writer, Crowd& crowd) {
    const auto may_switch = [&] {
      return --*reinterpret_cast<std::atomic<int>*>(table.domain().find_region("switches").data()) >= 0;
    };
    if (crowd.below(200) != 0 || !may_switch()) return change(table, writer, crowd);
    const std::uint64_t revision = table.revision();
    TableBuilder builder(table, 2 * kPairs);
    std::vector<NewRule> rules;
    {
      Processor processor(table.domain(), "copier");
      const Guard guard(processor);
      std::vector<const Rule*> found;
      for (std::uint32_t number = 1; number <= 2 * kPairs; ++number) {
        table.find_numbered(number, found);
        rules.push_back({*found.at(0)});
      }
    }
    builder.add(rules);
    return !!writer.switch_to(builder, {.if_revision = revision});
  };
  {
    std::array<std::unique_ptr<Child>, 14> writers;
    for (auto& writer : writers) writer = writer_that(step);
    for (const auto end = Clock::now() + 3s; Clock::now() < end && !HasFailure();) {
      ASSERT_EQ(domain_.barrier(), Status::ok);
      switches_left = 20;
      for (const auto& writer : std::span(writers).subspan(1)) writer->pause(), wait_for_progress();
      expect_whole_pairs();
      for (const auto& writer : writers) writer->resume();
      expect_whole_pairs();
    }
  }
  expect_no_leak(table_);
  EXPECT_EQ(table_.summary().rules, 2 * kPairs);
}

// Each change raises the versions by as much as it says in the mark.
TEST_F(Pairs, TheTotalsOfAnOnlyWriterAreExactWhereverItIsKilled) {
  const auto step = [](const Table& table, Writer& writer, Crowd& crowd) {
    writer.settle();
    const Totals totals = table.totals();
    const std::uint32_t first = 2 * crowd.below(kPairs);
    const auto port = static_cast<std::uint16_t>(crowd.below(4));
    std::vector edits{move(first, port), move(first + 1, port)};
    if (crowd.below(2) == 0)
      edits.pop_back(), edits[0].target = Target::kNumber, edits[0].bytes += crowd.below(500);
    if (crowd.below(500) != 0) return !!writer.apply(edits, {.mark = totals.mark + edits.size()});
    TableBuilder builder(table, totals.rules);
    for (const Rule* rule : table.in_order()) builder.add(std::array{NewRule{*rule}});
    return !!writer.switch_to(builder);
  };
  for (int round = 0; round < 300 && !HasFailure(); ++round) {
    {
      const auto killed = writer_that(step, round % 2 == 0);
      wait_for_progress();
    }
    expect_whole_pairs();
    Processor processor(domain_, "successor");
    ASSERT_EQ(Writer(table_, processor).settle(), Status::ok);
    Totals counted{table_.revision()};
    table_.for_each([&](const Rule& rule, Ref) {
      ++counted.rules;
      counted.bytes += table_.bytes_of(rule);
      counted.mark += rule.version - 1;
    });
    ASSERT_EQ(table_.totals(), counted);
  }
  expect_no_leak(table_);
}

TEST_F(Rivals, ABuilderThatIsKilledLeavesNothing) {
  const Generator generator({1, 30'000, kSmallRules});
  const Table table = Table::create_own(domain_);
  for (int round = 0; round < 10; ++round) {
    const auto killed = writer_that([&](const Table& own, Writer& writer, Crowd&) {
      TableBuilder builder(own, generator.size(), {.threads = 2, .bytes = 64 << 20});
      for (std::uint32_t index = 0; index < generator.size(); ++index) {
        builder.add(std::array{NewRule{sealed_rule(generator.key(index))}});
        if (index == 3300U * round) ++progress_;
      }
      writer.switch_to(builder);
      return false;
    });
    wait_for_progress();
  }
  EXPECT_THAT(table.summary().rules, testing::AnyOf(0, generator.size()));
  expect_no_leak(table);
}

}  // namespace
}  // namespace gracetree::classifier
