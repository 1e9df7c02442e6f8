// Rival and killed operators on a running cluster of two hosts, with readers on both.
#include <fmt/format.h>

#include <csignal>
#include <deque>
#include <future>
#include <thread>

#include "cluster/io/child.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;

class Rivals : public testing::Test {
 protected:
  void SetUp() override {
    const Ran up = run_gracetree(folder_, "up --hosts 2 --heap 512MiB --cluster " + file_);
    ASSERT_EQ(up.code, 0) << up.err;
    config_ = cluster::Config::load(file_);
    connect({.timeout = 60s});
  }
  void TearDown() override {
    clients_.clear();
    run_gracetree(folder_, "down --erase --cluster " + file_);
  }

  void connect(const cluster::ClientOptions& options) {
    clients_.clear();
    for (const char* host : {"host0", "host1"})
      clients_.emplace_back(config_, config_.index_of(host), options);
  }

  // Equal on both hosts.
  std::vector<Rule> settled_rules() {
    for (RuleClient& client : clients_) EXPECT_TRUE(client.catch_up());
    std::vector<Rule> rules = clients_[0].list().rules;
    EXPECT_TRUE(rules == clients_[1].list().rules);
    return rules;
  }

  const Folder folder_;
  const std::string file_ = folder_ / "cluster.toml";
  cluster::Config config_;
  std::deque<RuleClient> clients_;
};

TEST_F(Rivals, ReplacementsTakeEffectInSomeOrder) {
  const std::array<RuleEdit, 3> others = {
      {{.number = 1, .match = host_match(3)}, {.number = 1, .action = 7}, {Operation::kErase, 1}}};
  for (std::size_t round = 0; round < 12; ++round) {
    const std::vector<RuleLine> start = {{{1, host_match(1)}, 0, 1}};
    ASSERT_TRUE(clients_[0].load(start));
    const std::array<RuleEdit, 2> edits = {RuleEdit{.number = 1, .match = host_match(2)},
                                           others[round % others.size()]};
    auto rival = std::async([&] { return clients_[1].submit(edits[1]); });
    const std::array<ChangeReceipt, 2> receipts = {clients_[0].submit(edits[0]), rival.get()};

    Policy policy;
    policy.load(start);
    const bool swapped = receipts[1].position < receipts[0].position;
    for (const std::size_t which : {std::size_t{swapped}, std::size_t{!swapped}}) {
      EXPECT_NE(receipts[which].effect, Effect::kUnknown);
      EXPECT_EQ(receipts[which].rejection, rejection_of(policy.change({edits[which]})));
    }
    EXPECT_TRUE(std::ranges::equal(settled_rules(), policy.rules, {}, {},
                                   [](const auto& entry) { return entry.second; }));
  }
}

TEST_F(Rivals, AClientOutlastsARestartOfTheCluster) {
  const std::vector<RuleLine> lines = {{{1, host_match(1)}}};
  ASSERT_TRUE(clients_[0].load(lines));
  run_gracetree(folder_, "down --cluster " + file_);
  ASSERT_EQ(run_gracetree(folder_, "up --cluster " + file_).code, 0);
  EXPECT_EQ(clients_[0].submit(RuleEdit{.number = 1, .action = 7}).revision, 2);
  EXPECT_EQ(clients_[0].load(lines, {.if_revision = 2}).revision, 3);
  EXPECT_EQ(clients_[0].roll_back().revision, 4);
  EXPECT_EQ(settled_rules().at(0).action, 7);
}

TEST_F(Rivals, AClientThatOutlastsALoweredHeapKeepsToTheNewRoom) {
  run_gracetree(folder_, "down --cluster " + file_);
  config_.heap_bytes = 64 << 20;
  config_.retired_limit_bytes = config_.heap_bytes / 4;
  config_.save(file_);
  ASSERT_EQ(run_gracetree(folder_, "up --cluster " + file_).code, 0);
  ChangeReceipt receipt;
  for (std::uint32_t number = 1; number <= 64; ++number) {
    receipt = clients_[0].submit({Operation::kInsert, number, host_match(number), 0, {}, kMaxRuleBytes});
    ASSERT_TRUE(clients_[0].cluster().synchronize());
  }
  EXPECT_EQ(receipt.rejection, Rejection::kNoRoom);
}

TEST_F(Rivals, AClientThatOutlastsItsHostsDomainKeepsToTheNewRoom) {
  run_gracetree(folder_, "down --cluster " + file_);
  ASSERT_TRUE(Domain::remove(config_.members[config_.index_of("host0")].domain));
  config_.heap_bytes = 64 << 20;
  config_.retired_limit_bytes = config_.heap_bytes / 4;
  config_.save(file_);
  const Ran up = run_gracetree(folder_, "up --cluster " + file_);
  ASSERT_EQ(up.code, 0) << up.err;
  std::vector<RuleLine> lines;
  for (std::uint32_t number = 1; number <= 64; ++number) lines.push_back({{number, host_match(number)}});
  const ChangeReceipt loaded = clients_[0].load(lines, {.rule_bytes = kMaxRuleBytes});
  EXPECT_EQ(loaded.rejection, Rejection::kNoRoom) << loaded.reason;
  std::vector<RuleEdit> edits = {{Operation::kInsert, 1, host_match(1)}};
  const std::string record = clients_[0].encode(edits).update;
  EXPECT_LT(decode_change(record, edits).value_or(kAmpleRoom).room, config_.heap_bytes);
}

// So many blocks of the largest size would take most of the cap, so the change is counted rule by rule.
TEST_F(Rivals, ALargeChangeCountsTheBlocksThatItsClientHasJustSent) {
  std::vector<RuleEdit> insertions, replacements;
  for (std::uint32_t number = 1; number <= 100; ++number) {
    insertions.push_back({Operation::kInsert, number, host_match(number)});
    replacements.push_back({.number = number, .action = 1});
  }
  ASSERT_TRUE(clients_[0].submit(insertions));
  const RuleEdit large{.number = 50, .bytes = kMaxRuleBytes};
  clients_[0].submit({&large, 1}, [](const ChangeReceipt& receipt) { EXPECT_TRUE(receipt); });
  const ChangeReceipt receipt = clients_[0].submit(replacements);
  EXPECT_TRUE(receipt) << receipt.reason;
}

TEST_F(Rivals, AClientThatOutlastsItsHostsDomainLearnsOfLargerBlocks) {
  std::vector<RuleEdit> insertions, replacements;
  for (std::uint32_t number = 1; number <= 100; ++number) {
    insertions.push_back({Operation::kInsert, number, host_match(number)});
    replacements.push_back({.number = number, .action = 1});
  }
  ASSERT_TRUE(clients_[0].submit(insertions));
  run_gracetree(folder_, "down --cluster " + file_);
  const cluster::MemberIndex host = config_.index_of("host0");
  ASSERT_TRUE(Domain::remove(config_.members[host].domain));
  ASSERT_EQ(run_gracetree(folder_, "up --cluster " + file_).code, 0);
  const ChangeReceipt enlarged = RuleClient(config_, host).submit({.number = 50, .bytes = kMaxRuleBytes});
  ASSERT_TRUE(enlarged) << enlarged.reason;
  // The client may have heard of the new domain by now.
  const ChangeReceipt first = clients_[0].submit(replacements);
  ASSERT_TRUE(first || first.rejection == Rejection::kOutgrown) << first.reason;
  const ChangeReceipt receipt = clients_[0].submit(replacements);
  EXPECT_TRUE(receipt) << receipt.reason;
}

TEST_F(Rivals, AChangeNeedsNoCallback) {
  const RuleEdit insertion{Operation::kInsert, 1, host_match(1)};
  clients_[0].submit({&insertion, 1}, RuleClient::Done());
  EXPECT_EQ(settled_rules().size(), 1);
}

TEST_F(Rivals, AChangeCountsTheBlocksThatItsEarlierEditsEnlarge) {
  std::string ports = "dport 2";
  for (int port = 4; port <= 100; port += 2) ports += fmt::format(",{}", port);
  ASSERT_TRUE(
      clients_[0].submit(parse_edit(fmt::format("insert 1 ipv4 comment {:x<{}}", "", kMaxCommentBytes))));
  const ChangeReceipt receipt =
      clients_[0].submit(std::vector{parse_edit("replace 1 " + ports), parse_edit("replace 1 action 2")});
  EXPECT_TRUE(receipt) << receipt.reason;
}

// The parameter says whether the rule gets its comment first. No table is loaded, since the judge is lenient
// after a load.
class OwnJoin : public Rivals, public testing::WithParamInterface<bool> {
 protected:
  // Gives an edit that joins a match and a comment into a larger block than the table has or the edit gives.
  std::vector<RuleEdit> prepare_join() {
    std::vector<RuleEdit> insertions;
    for (std::uint32_t number = 1; number <= 100; ++number) {
      insertions.push_back({Operation::kInsert, number, host_match(number)});
      replacements_.push_back({.number = number, .action = 2});
    }
    EXPECT_TRUE(clients_[0].submit(insertions));
    std::string ports = "dport 2";
    for (int port = 4; port <= 100; port += 2) ports += fmt::format(",{}", port);
    const std::string comment = fmt::format("comment {:x<{}}", "", kMaxCommentBytes);
    EXPECT_TRUE(clients_[0].submit(parse_edit("replace 1 " + (GetParam() ? comment : ports))));
    return {parse_edit("replace 1 " + (GetParam() ? ports : comment))};
  }

  void expect_replacements_behind(std::span<const RuleEdit> join) {
    clients_[0].submit(join, [](const ChangeReceipt& receipt) { EXPECT_TRUE(receipt); });
    const ChangeReceipt receipt = clients_[0].submit(replacements_);
    EXPECT_TRUE(receipt) << receipt.reason;
  }

  std::vector<RuleEdit> replacements_;
};

TEST_P(OwnJoin, CountsWhileItIsOnItsWay) { expect_replacements_behind(prepare_join()); }

TEST_P(OwnJoin, CountsInAChangeThatIsCountedRuleByRule) {
  const std::vector<RuleEdit> join = prepare_join();
  ASSERT_TRUE(clients_[0].submit({.number = 50, .bytes = kMaxRuleBytes}));
  expect_replacements_behind(join);
}

TEST_P(OwnJoin, CountsOnceItIsEncoded) {
  RuleClient& client = clients_[0];
  const RuleClient::Encoded first = client.encode(prepare_join());
  for (const RuleClient::Encoded& change : {first, client.encode(replacements_)})
    EXPECT_TRUE(RuleClient::interpret(client.cluster().submit({change.update, change.retired_bytes})));
}

TEST_P(OwnJoin, CountsRuleByRuleOnceItIsEncoded) {
  RuleClient& client = clients_[0];
  const std::vector<RuleEdit> join = prepare_join();
  ASSERT_TRUE(client.submit({.number = 50, .bytes = kMaxRuleBytes}));
  const RuleClient::Encoded first = client.encode(join);
  for (const RuleClient::Encoded& change : {first, client.encode(replacements_)})
    EXPECT_TRUE(RuleClient::interpret(client.cluster().submit({change.update, change.retired_bytes})));
}

TEST_P(OwnJoin, CostsOtherRulesNothing) {
  RuleClient& client = clients_[0];
  const std::vector<RuleEdit> join = prepare_join();
  ASSERT_TRUE(client.submit({.number = 50, .bytes = kMaxRuleBytes}));
  const auto others = std::span(replacements_).subspan(1);
  const std::uint32_t price = client.encode(others).retired_bytes;
  (void)client.encode(join);
  EXPECT_EQ(client.encode(others).retired_bytes, price);
}

INSTANTIATE_TEST_SUITE_P(Rivals, OwnJoin, testing::Bool());

// Rules 1 and 2 are counters. Every policy has them with no action, and each edit sets both to the next
// count. The other probes have the policy's id as their action, under numbers that differ between policies.
constexpr std::uint32_t kProbes = 64;
constexpr std::uint32_t kPolicyRules = 20'000;

std::vector<RuleLine> policy_lines(std::uint32_t id) {
  std::vector<RuleLine> lines = {{{1, host_match(0)}}, {{2, host_match(1)}}};
  for (std::uint32_t address = 2; address < kPolicyRules + id; ++address)
    lines.push_back({{address + id, host_match(address)}, id});
  return lines;
}

// Says what is wrong with one lookup's answers, if anything.
std::string flaw_in(std::span<const Rule* const> answers, std::uint32_t& count) {
  if (std::ranges::count(answers, nullptr) != 0) return "a probe has no rule";
  if (answers[0]->action != answers[1]->action) return "half of a change";
  if (answers[0]->action < std::exchange(count, answers[0]->action)) return "a lost edit";
  const std::uint32_t id = answers[2]->action;
  const auto of_policy = [id](const Rule* rule) {
    return rule->action == id && rule->key.number == rule->key.match.source + id;
  };
  return std::ranges::all_of(answers.subspan(2), of_policy) ? "" : "a mixture of policies";
}

TEST(RivalsCheck, FindsEachFlaw) {
  const Rule one{{1}, 1}, two{{2}, 2}, first{{3, host_match(2)}, 1}, second{{5, host_match(3)}, 2};
  std::uint32_t count = 0;
  EXPECT_EQ(flaw_in(std::array{&two, &two, &first, &first}, count), "");
  EXPECT_EQ(flaw_in(std::array{&two, &two, &first, &second}, count), "a mixture of policies");
  EXPECT_EQ(flaw_in(std::array{&two, &one, &first}, count), "half of a change");
  EXPECT_EQ(flaw_in(std::array{&one, &one, &first}, count), "a lost edit");
}

void read_until(const std::stop_token& stop, const Table& table) {
  std::array<Packet, kProbes> probes;
  for (std::uint32_t i = 0; i < kProbes; ++i) probes[i].source = i < 2 ? i : i * (kPolicyRules / kProbes);
  std::array<const Rule*, kProbes> answers{};
  Processor processor(table.domain(), "reader");
  for (std::uint32_t count = 0, round = 0; !stop.stop_requested(); ++round) {
    if (round % 32 == 0) std::this_thread::sleep_for(50us);
    const Guard guard(processor);
    table.lookup(probes, answers);
    ASSERT_EQ(flaw_in(answers, count), "");
  }
}

TEST_F(Rivals, EachLookupSeesOneWholeTableAndNoEditIsLost) {
#ifdef GRACETREE_SANITIZED
  // Sanitized agents may fall behind the editor, and are then right to refuse what does not wait.
  connect({.timeout = 60s, .max_in_flight = 1 << 20, .wait_for_room = true});
#endif
  ASSERT_TRUE(clients_[0].load(policy_lines(1)));
  settled_rules();
  std::vector<std::jthread> readers;
  for (const RuleClient& client : clients_) readers.emplace_back(read_until, client.table());

  std::atomic<std::uint32_t> last_count = 0;
  std::atomic<std::uint32_t> unanswered = 0;
  std::jthread editor([&](const std::stop_token& stop) {
    for (std::uint32_t count = 1; !stop.stop_requested(); ++count) {
      const std::array<RuleEdit, 2> both = {{{.number = 1, .action = count}, {.number = 2, .action = count}}};
      ++unanswered;
      clients_[1].submit(both, [&, count](const ChangeReceipt& receipt) {
        EXPECT_TRUE(receipt) << receipt.reason;
        last_count = count;
        --unanswered;
      });
      std::this_thread::sleep_for(200us);
    }
  });
  std::jthread patient([&](const std::stop_token& stop) {
    for (std::uint32_t load = 0; load < 3 || !stop.stop_requested(); ++load) {
      const ChangeReceipt receipt = clients_[0].load(policy_lines(2 + load % 2));
      ASSERT_TRUE(receipt) << receipt.reason;
    }
  });
  std::string text;
  for (const RuleLine& line : policy_lines(4)) append_rule_line(text, line);
  const std::string policy = folder_.write("policy", text);
  const std::string program = GRACETREE_BINARY_DIR "/gracetree";
  for (auto life = 5ms; life < 1s; life = life * 3 / 2) {
    const cluster::Child doomed({program, "rules", "load", policy, "--host", "host1", "--cluster", file_},
                                folder_ / "doomed.log", cluster::Child::Lifetime::kBound);
    std::this_thread::sleep_for(life);
    kill(doomed.pid(), SIGKILL);
  }
  patient = {};
  // Nothing that the killed loaders left stands in its way, or comes after it.
  const ChangeReceipt last = clients_[1].load(policy_lines(5));
  EXPECT_TRUE(last) << last.reason;
  editor = {};
  // The other host catches up only with edits that were accepted by then. Each ends within its timeout.
  while (unanswered > 0) std::this_thread::sleep_for(1ms);

  const std::vector<Rule> rules = settled_rules();
  ASSERT_EQ(rules.size(), kPolicyRules + 5);
  EXPECT_EQ(rules.front().action, last_count);
  EXPECT_EQ(rules.front().version, last_count + 1);
  EXPECT_EQ(rules.back().action, 5);
  readers.clear();
  for (const RuleClient& client : clients_) {
    const Table& table = client.table();
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    const auto leaks = [&] { return table.domain().census().live_blocks != table.summary().blocks; };
    while (leaks() && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(20ms);
    EXPECT_FALSE(leaks());
  }
}

TEST_F(Rivals, TwoLoadsThatEachFitAloneStopNoAgent) {
  const auto load = [&](std::uint32_t host) {
    return clients_[host].load(policy_lines(host + 1), {.rule_bytes = 12 * 1024});
  };
  auto rival = std::async(load, 1);
  const std::array<ChangeReceipt, 2> receipts = {load(0), rival.get()};
  const std::uint32_t winner = receipts[1] ? 1 : 0;
  EXPECT_TRUE(receipts[winner]) << receipts[winner].reason;
  EXPECT_EQ(receipts[1 - winner].rejection, Rejection::kNoRoom) << receipts[1 - winner].reason;
  EXPECT_EQ(settled_rules().back().action, winner + 1);

  std::vector<RuleEdit> large;
  for (std::uint32_t number = 1; number <= 200; ++number)
    large.push_back({.number = number + 10, .bytes = kMaxRuleBytes});
  EXPECT_EQ(clients_[0].submit(large).effect, Effect::kRefused);
  EXPECT_TRUE(clients_[0].submit(large.front()));
}

}  // namespace
}  // namespace gracetree::classifier
