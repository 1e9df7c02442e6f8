// A replica in a process of its own, killed at random moments.
#include "classifier/cluster/replica/history.hpp"
#include "classifier/counters/keeper.hpp"
#include "killed_agents.hpp"
#include "layout_support.hpp"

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

void serve_changes(const Domain& domain, Progress& progress, std::uint64_t last) {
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
  const Domain tended = kill_agents(serve_changes);
  const Progress& progress = progress_in(tended);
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

// The log is drawn before the first fork, so that every agent has it.
void kill_agents_during_rollouts(const ReplicaOptions& options) {
  RolloutModel model(3, kMainTable);
  std::vector<std::pair<Logged, Verdict>> log(100'000);
  std::ranges::generate(log, [&] { return model.next(); });
  const Domain tended = kill_agents([&](const Domain& domain, Progress& progress, std::uint64_t last) {
    AnyMember member(domain, options);
    for (bool interrupted = true; progress.position < last; interrupted = false) {
      const auto& [logged, verdict] = log.at(member.position = progress.position);
      if (logged.apply_to(member, interrupted) != verdict) std::abort();
      progress.position = member.position;
      member.replica->release(Position{member.position});
    }
  });
  AnyMember killed(tended, options), unharmed(small_domain(), options);
  while (unharmed.position < progress_in(tended).position) {
    log.at(unharmed.position).first.apply_to(unharmed);
    unharmed.replica->release(Position{unharmed.position});
  }
  EXPECT_TRUE(killed.snapshot() == unharmed.snapshot());
  if (!options.compact) {
    EXPECT_TRUE(contents(TableAccess::create(tended)) == contents(TableAccess::create(unharmed.domain)));
  }
  // A side that was lost on the way would keep its blocks.
  const auto blocks = [](const Domain& domain) {
    EXPECT_EQ(domain.barrier(), Status::ok);
    return domain.census().live_blocks;
  };
  // No barrier waits for the adoption of the killed agents, whose drafts include the roots of their builds.
  for (const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(20);
       tended.census().draft_blocks != 0 && std::chrono::steady_clock::now() < deadline;)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  EXPECT_LE(blocks(tended), blocks(unharmed.domain) + 6) << "compiled forms and spare indexes may differ";
}

TEST(Crash, AKilledHostComesThroughRolloutsOnTheRightSide) {
  kill_agents_during_rollouts({.threads = 1, .host = "a"});
}
TEST(Crash, AKilledCoordinatorComesThroughRolloutsWithBothSides) {
  kill_agents_during_rollouts({.threads = 1, .compact = true});
}

// The table keeps leaving the host and coming back, from snapshots that the log has beside its records.
TEST(Crash, AKilledHostHasAllOfAPlacedTableOrNone) {
  struct Entry {
    Logged logged;
    Verdict verdict = {};
    std::string snapshot = {};
  };
  const auto place = [](std::string_view selector) {
    return LayoutChange{.kind = LayoutKind::kPlace, .selector = Selector::parse(selector)}.in_record(
        in_table(1));
  };
  std::vector<Entry> log{
      {{encode_change({.room = 200 << 20,
                       .retired_reserve = 8 << 20,
                       .operation = TableOperation::kCreate,
                       .table_name = "t"})}},
      {{place("all")}},
      {{LayoutChange{.kind = LayoutKind::kAllot, .least = {100 << 20, 1000, true}}.in_record(in_table(1))}}};
  for (RolloutModel model(4, 1); log.size() < 8000;)
    log.push_back({log.size() % 10 == 0 ? Logged{place(log.size() % 30 == 0 ? "name=b" : "name=a")}
                                        : model.next().first});
  AnyMember coordinator(small_domain(), {.threads = 1, .compact = true});
  for (Entry& entry : log) {
    entry.verdict = entry.logged.apply_to(coordinator);
    coordinator.replica->release(Position{coordinator.position});
    if (coordinator.position % 3 == 0) entry.snapshot = coordinator.snapshot();
  }
  const ReplicaOptions options{.threads = 1, .host = "a"};
  const auto serve = [&](const Domain& domain, Progress& progress, std::uint64_t last) {
    AnyMember member(domain, options);
    for (bool interrupted = true; progress.position < last; interrupted = false) {
      const auto& [logged, verdict, snapshot] = log.at(member.position = progress.position);
      const Verdict own = logged.apply_to(member, interrupted);
      if (own != verdict && (rejection_of(own) != Rejection::kNotHeld || open_if_held(domain, "t")))
        std::abort();
      progress.position = member.position;
      member.replica->release(Position{member.position});
      if (snapshot.empty()) continue;
      gain(
          member, [&at = snapshot] { return at; }, [] {});
      if (open_if_held(domain, "t") && member.snapshot() != snapshot) std::abort();
    }
  };
  const Domain tended = kill_agents(serve), unharmed = small_domain();
  const std::uint64_t end = progress_in(tended).position / 30 * 30 + 35;  // The table has just left.
  for (const Domain& domain : {tended, unharmed}) {
    serve(domain, progress_in(domain), end);
    ASSERT_EQ(domain.barrier(), Status::ok);
  }
  // The housekeeper takes a moment to find what the last agent that was killed had been building.
  const std::uint64_t expected = unharmed.census().live_blocks;
  for (int tries = 0; tries < 3000 && tended.census().live_blocks != expected; ++tries)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  EXPECT_EQ(tended.census().live_blocks, expected) << "nothing of the table is left";
}

// Each rule is new and lasts for one change, so the pages of remembered edits keep filling. Every third
// change asks about a revision near the horizon, or about a rule near its last change.
std::vector<RuleEdit> churn_at(std::uint64_t position) {
  constexpr std::uint32_t kRules = 3000;
  const auto first = static_cast<std::uint32_t>(position * kRules);
  if (position % 3 == 0) {
    const std::uint64_t revision = position / 3 * 2, back = std::min(revision, mix(position) % 80);
    const std::uint32_t number =
        first -
        static_cast<std::uint32_t>(mix(position + 1) % std::min<std::uint64_t>(position, 100)) * kRules;
    return {{Operation::kInsert, number, Match{}, {}, {}, {}, {}, revision - back}, {Operation::kErase, 1}};
  }
  std::vector<RuleEdit> edits;
  for (std::uint32_t number = first; number < first + kRules; ++number) {
    edits.push_back({Operation::kInsert, number, host_match(number)});
    edits.push_back({Operation::kErase, number});
  }
  return edits;
}

void serve_churn(const Domain& domain, Progress& progress, std::uint64_t last) {
  AnyMember member(domain, {.threads = 1, .compact = true});
  for (bool interrupted = true; progress.position < last; interrupted = false) {
    member.position = progress.position;
    const std::uint64_t position = member.position + 1;
    const Verdict verdict =
        member.decide({.update = encode_change(kAmpleRoom, churn_at(position)), .interrupted = interrupted});
    progress.verdicts[position % 2] = digest(progress.verdicts[(position - 1) % 2], verdict);
    progress.position = position;
  }
}

TEST(Crash, AKilledAgentsSuccessorRemembersTheSameEdits) {
  const Domain tended = kill_agents(serve_churn), calm = small_domain();
  const Progress& progress = progress_in(tended);
  serve_churn(calm, progress_in(calm), progress.position);
  EXPECT_EQ(progress.verdicts[progress.position % 2], progress_in(calm).verdicts[progress.position % 2]);
  EXPECT_TRUE(AnyMember(tended, {}).snapshot() == AnyMember(calm, {}).snapshot());
  EXPECT_NE(SharedState::of(tended).last_edits.horizon, 0) << "no page was replaced";
}

// Mostly replacements, of so few rules that one batch replaces and moves each several times. Now and then a
// number gets a second rule, which makes its replacements ambiguous, or a rule gets another size.
RuleEdit single_edit_at(std::uint64_t position) {
  const std::uint64_t dice = mix(position);
  RuleEdit edit{.number = static_cast<std::uint32_t>(dice % 23 + 1), .action = position};
  const std::uint64_t kind = dice >> 32 & 63;
  if (position <= 20) return {Operation::kInsert, static_cast<std::uint32_t>(position), host_match(position)};
  if (kind < 2) return {kind == 0 ? Operation::kInsert : Operation::kErase, edit.number % 4 + 1, Match{}};
  if (kind == 2) edit.bytes = kMinRuleBytes << position % 4;
  if (kind >= 40) edit.match = host_match(position % 7);
  return edit;
}

void serve_batches(const Domain& domain, Progress& progress, std::uint64_t last) {
  Member member(domain);
  for (bool interrupted = true; progress.position < last;) {
    std::vector<std::string> updates(std::min<std::uint64_t>(150, last - progress.position));
    std::vector<cluster::Record> records;
    for (std::uint64_t position = progress.position; std::string & update : updates) {
      update = encode_change(kAmpleRoom, std::array{single_edit_at(++position)});
      records.push_back({Position{position}, update, std::exchange(interrupted, false)});
    }
    member.replica->begin_batch(records);
    for (const cluster::Record& record : records) {
      const std::uint64_t position = progress.position + 1;
      progress.verdicts[position % 2] =
          digest(progress.verdicts[(position - 1) % 2], member.replica->decide(record));
      progress.position = position;
    }
    member.replica->end_batch();
    member.replica->release(Position{progress.position.load()});
  }
}

TEST(Crash, AKillAmongPreparedReplacementsRepeatsAndLeaksNothing) {
  const Domain tended = kill_agents(serve_batches);
  const Progress& progress = progress_in(tended);
  Policy policy;
  std::uint64_t verdicts = 0;
  for (std::uint64_t position = 1; position <= progress.position; ++position)
    verdicts = digest(verdicts, policy.change({single_edit_at(position)}));
  Member last(tended);
  last.position = progress.position;
  EXPECT_EQ(progress.verdicts[progress.position % 2], verdicts);
  EXPECT_TRUE(contents(last.table) == policy.rules);
  last.expect_no_leak();
}

// Each round creates a table, gives it rules with notes, lets one expire, and deletes the table before it.
std::string tables_record_at(std::uint64_t position) {
  const auto id = static_cast<TableId>((position + 5) / 6);
  Conditions conditions = in_table(id, 42 * kRoomUnit);
  const std::uint64_t step = (position - 1) % 6;
  const std::string name = std::to_string(step == 0 ? id : id - 1);
  if (step == 0 || step == 5) {
    conditions.operation = step == 0 ? TableOperation::kCreate : TableOperation::kDelete;
    conditions.table_name = name;
    return encode_change(conditions);
  }
  if (step == 4) return encode_expiry(id, std::array{RuleKey{1, host_match(1)}});
  constexpr std::array kEdits = {"insert 1 src 0.0.0.1 counter expires-in 2ms",
                                 "insert 2 src 0.0.0.2 counter", "replace 2 src 0.0.0.3"};
  return encode_change(conditions, std::array{parse_edit(kEdits.at(step - 1))});
}

void expect_tables_to_outlast_kills(bool compact) {
  const auto serve = [compact](const Domain& domain, Progress& progress, std::uint64_t last) {
    AnyMember member(domain, {.threads = 1, .compact = compact});
    for (bool interrupted = true; (member.position = progress.position) < last; interrupted = false) {
      const std::uint64_t position = member.position + 1;
      member.time = LogTime(std::chrono::milliseconds(position));
      const Verdict verdict =
          member.decide({.update = tables_record_at(position), .interrupted = interrupted});
      progress.verdicts[position % 2] = digest(progress.verdicts[(position - 1) % 2], verdict);
      progress.position = position;
      member.replica->release(Position{position});
      if (position % 120 == 0) std::ignore = domain.barrier();
    }
  };
  const AnyMember killed(kill_agents(serve), {});
  const Progress& progress = progress_in(killed.domain);
  const Domain calm = small_domain();
  serve(calm, progress_in(calm), progress.position);
  EXPECT_EQ(progress.verdicts[progress.position % 2], progress_in(calm).verdicts[progress.position % 2]);
  EXPECT_EQ(killed.snapshot(), AnyMember(calm, {}).snapshot());
  const auto last = static_cast<TableId>(progress.position / 6 + 1);
  for (TableId id = 1; id <= last; ++id)
    ASSERT_EQ(local_counts(killed.domain, id).size(), local_counts(calm, id).size());
  History history(killed.domain);
  std::map<TableId, std::uint64_t> revisions;
  std::string record;
  std::uint64_t cursor = 0;
  for (History::Head head; history.read(cursor, head, record); revisions[head.table] = head.revision)
    ASSERT_LE(head.revision,
              revisions.try_emplace(head.table, revisions.empty() ? head.revision : 0).first->second + 1);
  EXPECT_EQ(revisions[last - 1], compact ? 0 : 4);
}

TEST(Crash, TablesCountersAndHistoryOutlastKillsOnAHost) { expect_tables_to_outlast_kills(false); }
TEST(Crash, TablesOutlastKillsOnACoordinator) { expect_tables_to_outlast_kills(true); }

// Rules with counters, in a domain whose agents are other processes.
class CountedRules {
 public:
  explicit CountedRules(std::uint32_t rules) {
    await_exit(start_agent([rules](const Domain& own) {
      Member member(own);
      for (std::uint32_t number = 1; number <= rules; ++number)
        member.edit("insert " + std::to_string(number) + " src 0.0.0." + std::to_string(number) + " counter");
    }));
  }
  ~CountedRules() { Domain::remove(name_); }

  pid_t start_agent(const std::function<void(const Domain&)>& work) const {
    const pid_t agent = fork();
    if (agent != 0) return agent;
    work(Domain::open(name_, small_options()));
    _exit(0);
  }
  static void await_exit(pid_t agent) { EXPECT_EQ(status_of(agent, 0), 0); }
  static bool has_stopped(pid_t agent) { return WIFSTOPPED(status_of(agent, WUNTRACED)); }
  static void kill_agent(pid_t agent) {
    kill(agent, SIGKILL);
    const int status = status_of(agent, 0);
    EXPECT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) << "status " << status;
  }

  const Domain& domain() const { return domain_; }
  CounterPlace place_of_first() const {
    return CounterSet::find(domain_)->index.find(CounterName::hash_of(kMainTable, {1, host_match(1)}));
  }

 private:
  static int status_of(pid_t agent, int options) {
    int status = 0;
    waitpid(agent, &status, options);
    return status;
  }
  static Options without_threads() {
    Options options = small_options();
    options.housekeeping = false;
    return options;
  }

  const std::string name_ = "counters-crash-" + std::to_string(getpid());
  const Domain domain_ = Domain::open(name_, without_threads());
};

// Counts a packet for each rule, while the agent moves their counters to and fro and is killed.
TEST(Crash, CountersStayExactThroughKillsWhileTheyMove) {
  constexpr std::uint32_t kRules = 64, kKills = 30;
  const CountedRules rules(kRules);
  const Table table = Table::create_own(rules.domain());
  Processor self(rules.domain(), "forwarder");
  std::uint64_t sent = 0;
  for (std::uint32_t kills = 0; kills < kKills; ++kills) {
    const pid_t agent = rules.start_agent([](const Domain& own) {
      CounterKeeper keeper(own);
      raise(SIGSTOP);
      for (std::uint32_t round = 0;; ++round, (void)own.synchronize())
        keeper.allow(round % 3 == 0 ? kRules : 0);
    });
    ASSERT_TRUE(CountedRules::has_stopped(agent));
    const CounterPlace first_place = rules.place_of_first();
    kill(agent, SIGCONT);
    const auto end = std::chrono::steady_clock::now() + std::chrono::microseconds(10'000 + 137 * kills);
    for (bool moved = false; !moved || std::chrono::steady_clock::now() < end; ++sent) {
      const Guard section(self);
      moved = moved || rules.place_of_first() != first_place;
      for (std::uint32_t number = 1; number <= kRules; ++number) {
        const Rule* const rule = table.lookup(Packet{number});
        table.count({&rule, 1}, std::array{number});
      }
    }
    CountedRules::kill_agent(agent);
    const std::vector<RuleCount> counts = local_counts(rules.domain(), kMainTable);
    EXPECT_EQ(counts.size(), kRules);
    for (const auto& [key, packets, bytes] : counts)
      EXPECT_EQ(std::pair(packets, bytes), std::pair(sent, sent * key.number));
  }
}

// A forwarder has found a column, and adds to it only once two agents have moved the counter and been killed.
TEST(Crash, APacketThatIsCountedAfterAMoveAndAKillIsKept) {
  const CountedRules rules(1);
  const Domain& domain = rules.domain();
  const CounterSet& set = *CounterSet::find(domain);
  {
    Processor self(domain, "forwarder");
    const Guard section(self);
    ASSERT_TRUE(rules.place_of_first().is_column());
    CounterCell& cell = *set.cell(domain, rules.place_of_first().number(), 0);
    for (int agents = 0; agents < 2; ++agents) {
      const pid_t agent = rules.start_agent([](const Domain& own) {
        CounterKeeper(own).allow(0);
        raise(SIGSTOP);
      });
      ASSERT_TRUE(CountedRules::has_stopped(agent));
      CountedRules::kill_agent(agent);
      EXPECT_FALSE(rules.place_of_first().is_column());
    }
    ++cell.packets;
  }
  EXPECT_EQ(local_counts(domain, kMainTable).at(0).packets, 1U);
  CountedRules::await_exit(rules.start_agent([&set](const Domain& own) {
    CounterKeeper successor(own);
    for (successor.allow(0); set.column_pages[0].load();) successor.pack();
  }));
  EXPECT_EQ(local_counts(domain, kMainTable).at(0).packets, 1U);
}

}  // namespace
}  // namespace gracetree::classifier
