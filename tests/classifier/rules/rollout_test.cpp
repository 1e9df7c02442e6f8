// Labels, selectors and rollouts, on replicas that are driven by hand.
#include <thread>

#include "classifier/cluster/client/layout_client.hpp"
#include "classifier/counters/tallies.hpp"
#include "layout_support.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;

ReplicaOptions host_named(const std::string& name) { return {.threads = 1, .host = name}; }

std::vector<RuleLine> lines_in(std::initializer_list<std::string_view> texts) {
  std::vector<RuleLine> lines;
  for (const std::string_view text : texts) lines.push_back(parse_rule_line(text));
  return lines;
}

TEST(Selector, HasOneFormAndRefusesMistakes) {
  EXPECT_EQ(Selector::parse("site=b,ring=a,12.50%").text(), "ring=a,site=b,12.5%");
  EXPECT_EQ(Selector::parse("100%").text(), "all");
  EXPECT_EQ(Selector::parse("0.01%").text(), "0.01%");
  for (const char* wrong : {"", "canary", "a=", "=b", "a=b,", ",a=b", "a=b,a=c", "0%", "101%", "1.234%",
                            "-5%", "5%,a=b", "%", "1.%", ".5%", "a=b c", "all,a=b", "a==b", "1e1%"})
    EXPECT_THROW(Selector::parse(wrong), InputError) << wrong;
  for (const char* wrong : {"", "-", "ring", "name=x", "site-", "a=b,c=d", "a=\n"})
    EXPECT_THROW(LabelChange::parse(wrong), InputError) << wrong;
}

TEST(Selector, ALargerShareOnlyAddsHostsAndIsAboutThatLarge) {
  const Selector few = Selector::parse("1%"), more = Selector::parse("10%");
  int in_few = 0, in_more = 0;
  for (int number = 0; number < 10'000; ++number) {
    const HostProfile host{"host" + std::to_string(number)};
    EXPECT_TRUE(!few.selects(host) || more.selects(host));
    in_few += few.selects(host) ? 1 : 0;
    in_more += more.selects(host) ? 1 : 0;
  }
  EXPECT_NEAR(in_few, 100, 30);
  EXPECT_NEAR(in_more, 1000, 100);
}

TEST(LayoutCodec, DamagedBytesAreRefusedOrMeanWhatTheyEncodeTo) {
  const Layout layout{{{"a", {{"ring", "canary"}, {"rack", "7"}}}, {"b", {{"ring", "canary"}}}},
                      {{0, {3, 9, {Selector::parse("ring=canary,5%"), Selector::parse("name=a")}}}}};
  const LayoutChange label{LayoutKind::kLabel, "a", {LabelChange::parse("x=y"), LabelChange::parse("z-")}};
  const LayoutChange widen{LayoutKind::kWiden, {}, {}, Selector::parse("a=b,2.5%"), 77};
  EXPECT_EQ(Layout::decode(layout.encode()).encode(), layout.encode());
  Crowd dice(1);
  for (int round = 0; round < 60'000; ++round) {
    std::string bytes = round % 3 == 0 ? layout.encode() : (round % 3 == 1 ? label : widen).encode();
    bytes[dice.below(bytes.size())] = static_cast<char>(dice.below(round % 2 == 0 ? 256 : 64));
    if (dice.below(4) == 0) bytes.resize(dice.below(bytes.size()));
    if (const auto change = LayoutChange::decode(bytes)) {
      ASSERT_EQ(LayoutChange::decode(change->encode()).value_or(LayoutChange{}).encode(), change->encode());
    }
    try {
      const std::string again = Layout::decode(bytes).encode();
      ASSERT_EQ(Layout::decode(again).encode(), again);
    } catch (const FormatError&) {  // NOLINT(bugprone-empty-catch): most are refused
    }
  }
}

// Host a keeps getting new agents, b starts from snapshots, and c is moved to them under its readers.
void follow_model(std::uint64_t seed, TableId id) {
  AnyMember coordinator(small_domain(), {.threads = 1, .compact = true});
  std::map<std::string, std::unique_ptr<AnyMember>> hosts;
  for (const char* name : {"a", "b", "c"})
    hosts[name] = std::make_unique<AnyMember>(small_domain(), host_named(name));
  if (id != kMainTable) {
    coordinator.create("t");
    for (const auto& [name, host] : hosts) host->create("t");
  }
  RolloutModel model(seed, id);
  for (int round = 0; round < 600; ++round) {
    restart_now_and_then(coordinator, 7);
    if (round % 5 == 0) hosts["a"]->replica = make_replica(hosts["a"]->domain, host_named("a"));
    const auto [logged, verdict] = model.next();
    ASSERT_EQ(logged.apply_to(coordinator), verdict) << round;
    const std::string snapshot = coordinator.snapshot();
    for (auto& [name, host] : hosts) {
      std::istringstream in(snapshot);
      if (name == "b" && round % 13 == 0) {
        if (round % 2 == 0) host = std::make_unique<AnyMember>(small_domain(), host_named(name));
        host->replica->restore(in);
      } else if (name == "c" && round % 20 < 10) {
        if (round % 20 < 9) continue;
        host->replica->advance_to(in, Position{coordinator.position});
      } else {
        ASSERT_EQ(logged.apply_to(*host), verdict) << name << round;
      }
      host->position = coordinator.position;
      host->replica->release(Position{host->position});
      const Table table = Table::open(host->domain, id == kMainTable ? "main" : "t").value();
      ASSERT_EQ(table.revision(), model.policy_of(name).revision) << name << round;
      ASSERT_TRUE(contents(table) == model.policy_of(name).rules) << name << round;
      ASSERT_TRUE(host->snapshot() == snapshot) << name << round;
      ASSERT_EQ(list_tables(host->domain).back().staged_on.empty(), !model.in_rollout());
    }
  }
}

TEST(RolloutModel, EveryHostServesItsSideOfMain) { follow_model(1, kMainTable); }
TEST(RolloutModel, EveryHostServesItsSideOfANamedTable) { follow_model(2, 1); }

// The host is on the staged side of any rollout.
class Rollouts : public testing::Test {
 protected:
  Verdict decide(const Logged& logged) {
    const Verdict verdict = logged.apply_to(coordinator_);
    EXPECT_EQ(logged.apply_to(host_), verdict);
    EXPECT_TRUE(host_.snapshot() == coordinator_.snapshot());
    host_.replica->release(Position{host_.position});
    return verdict;
  }
  Rejection load(std::span<const RuleLine> lines) {
    return rejection_of(decide({encode_change(conditions_), image_of(lines), conditions_.table}));
  }
  Rejection stage(std::span<const RuleLine> lines) {
    const Verdict verdict =
        decide({layout_record({LayoutKind::kStage}, conditions_), image_of(lines), conditions_.table});
    staged_at_ = verdict.value;
    return rejection_of(verdict);
  }
  Rejection step(LayoutKind kind) {
    return rejection_of(decide({layout_record({.kind = kind, .staged_at = staged_at_}, conditions_)}));
  }
  Verdict edit(std::string_view text) { return decide({encode_change(conditions_, {{parse_edit(text)}})}); }
  Rejection change_tables(TableOperation operation, std::string_view name,
                          std::optional<std::uint64_t> quota) {
    Conditions conditions = conditions_;
    conditions.operation = operation;
    conditions.table_name = name;
    conditions.quota = quota;
    return rejection_of(decide({encode_change(conditions)}));
  }
  std::vector<std::uint32_t> numbers(Side side) {
    std::vector<std::uint32_t> all;
    for (const Rule& rule : list_side(host_.table, side, 10s).rules) all.push_back(rule.key.number);
    return all;
  }
  void count(std::uint32_t source) {
    Processor reader(host_.domain, "reader");
    const Guard section(reader);
    host_.table.count({{host_.table.lookup({.source = source})}}, {{100}});
  }

  Conditions conditions_{.room = 100 << 20, .retired_reserve = 8 << 20, .held_rule = HeldRule::kOrdinary};
  Member host_{small_domain(), host_named("a")};
  AnyMember coordinator_{small_domain(), {.threads = 1, .compact = true}};
  std::uint64_t staged_at_ = 0;
};

TEST_F(Rollouts, EachSideLosesItsOwnExpiredRules) {
  load(lines_in({"1 src 0.0.0.1 expires-in 1s", "2 src 0.0.0.2 expires-in 9s", "3 any"}));
  stage(lines_in({"1 src 0.0.0.1", "2 src 0.0.0.2 expires-in 2s", "3 any"}));
  for (const auto time : {1s, 2s}) {
    coordinator_.time = host_.time = LogTime(time);
    while (const auto proposal = coordinator_.replica->propose(LogTime(time)))
      EXPECT_TRUE(decide({proposal->update}).took_effect());
  }
  EXPECT_EQ(numbers(Side::kStable), (std::vector{2U, 3U}));
  EXPECT_EQ(numbers(Side::kStaged), (std::vector{1U, 3U}));
  EXPECT_EQ(host_.table.revision(), 4);
}

TEST_F(Rollouts, ARuleKeepsItsCountAndASideCountsFromItsStart) {
  load(lines_in({"1 src 0.0.0.1 counter", "2 src 0.0.0.2 counter"}));
  count(1);
  count(2);
  stage(lines_in({"1 src 0.0.0.1 counter", "3 src 0.0.0.3 counter"}));
  for (const std::uint32_t source : {1, 3, 3}) count(source);
  const auto packets = [](const std::vector<RuleCount>& counts) {
    std::map<std::uint32_t, std::uint64_t> by_number;
    for (const RuleCount& each : counts) by_number[each.key.number] = each.packets;
    return by_number;
  };
  using Packets = decltype(packets({}));
  const std::vector<cluster::Tally> answer = host_.replica->tallies(1);
  EXPECT_EQ(side_of_host(answer, "a"), Side::kStaged);
  EXPECT_EQ(side_of_host(answer, "b"), std::nullopt);
  EXPECT_EQ(packets(counts_in(tallies_of_side(answer, Side::kStaged), host_.domain, kMainTable)),
            (Packets{{1, 1}, {2, 0}, {3, 2}}));
  EXPECT_TRUE(tallies_of_side(answer, Side::kStable).empty());
  ASSERT_EQ(step(LayoutKind::kAbort), Rejection::kNone);
  EXPECT_EQ(packets(local_counts(host_.domain, kMainTable)), (Packets{{1, 2}, {2, 1}}));
}

TEST_F(Rollouts, BothSidesMustFitTheRoomAndTheQuota) {
  constexpr std::uint64_t kRule = kMinRuleBytes + kIndexBytesOfRule;
  load(lines_in({"1 src 0.0.0.1"}));
  std::vector<RuleLine> staged;
  for (std::uint32_t number = 1; number <= 5734; ++number) staged.push_back({{number, host_match(number)}});
  conditions_.room = 1 << 20;  // Beside the hidden table's own part, that holds as many rules.
  EXPECT_EQ(stage(staged), Rejection::kNoRoom);
  staged.resize(5732);
  ASSERT_EQ(stage(staged), Rejection::kNone);
  EXPECT_EQ(edit("insert 9999 src 0.0.0.9"), on_side(rejected(Rejection::kNoRoom, 2), Side::kStaged))
      << "a new rule takes room on each side";
  conditions_.room = 2 << 20;
  EXPECT_EQ(change_tables(TableOperation::kSet, "main", 5731 * kRule), Rejection::kOverQuota);
  ASSERT_EQ(change_tables(TableOperation::kSet, "main", 5732 * kRule), Rejection::kNone);
  EXPECT_EQ(edit("insert 9999 src 0.0.0.9"), on_side(rejected(Rejection::kOverQuota, 2), Side::kStaged));
  EXPECT_EQ(numbers(Side::kStable), (std::vector{1U}));
}

TEST_F(Rollouts, TheEndOfOneFailsAConditionFromBeforeIt) {
  load(lines_in({"1 src 0.0.0.1"}));
  stage(lines_in({"1 src 0.0.0.2"}));
  EXPECT_EQ(rejection_of(edit("replace 1 action 1 if-unchanged-since 1")), Rejection::kChanged);
  ASSERT_EQ(step(LayoutKind::kWiden), Rejection::kNone);
  EXPECT_EQ(edit("replace 1 action 1 if-unchanged-since 2"), (Verdict{0, 4}));
  ASSERT_EQ(step(LayoutKind::kPromote), Rejection::kNone);
  EXPECT_EQ(rejection_of(edit("replace 1 action 2 if-unchanged-since 4")), Rejection::kChanged);
  EXPECT_EQ(edit("replace 1 action 2 if-unchanged-since 5"), (Verdict{0, 6}));
}

TEST_F(Rollouts, ARollbackUndoesAPromotionButNotAnAbort) {
  const auto roll_back = [&] {
    const std::string image = image_of(lines_in({"1 any"})), header = encode_change(conditions_);
    const cluster::StagedFile file{cluster::LoadId{host_.position + 1}, image.size(), header, true};
    std::istringstream in(image);
    host_.replica->stage(file, in, {});
    return host_.decide({.update = header, .staged = &file});
  };
  stage(lines_in({"2 any"}));
  step(LayoutKind::kAbort);
  EXPECT_EQ(rejection_of(roll_back()), Rejection::kAborted);
  ++coordinator_.position;
  stage(lines_in({"3 any"}));
  edit("insert 4 src 0.0.0.4");
  step(LayoutKind::kWiden);
  step(LayoutKind::kPromote);
  const Verdict verdict = roll_back();
  ASSERT_TRUE(verdict.took_effect());
  EXPECT_EQ(RollbackValue::unpack(verdict.value).discarded, 1);
}

TEST_F(Rollouts, TheHiddenSideTakesNoRecordAndGoesWithItsTable) {
  ASSERT_EQ(change_tables(TableOperation::kCreate, "t", std::nullopt), Rejection::kNone);
  conditions_.table = 1;
  ASSERT_EQ(stage(lines_in({"1 any counter"})), Rejection::kNone);
  EXPECT_EQ(list_tables(host_.domain).size(), 2);
  EXPECT_FALSE(Table::open(host_.domain, "~1"));
  conditions_.table = 2;
  EXPECT_EQ(rejection_of(edit("insert 2 any")), Rejection::kNoTable);
  EXPECT_EQ(load(lines_in({"1 any"})), Rejection::kNoTable);
  conditions_.table = kMainTable;
  ASSERT_EQ(change_tables(TableOperation::kDelete, "t", std::nullopt), Rejection::kNone);
  std::istringstream snapshot(host_.snapshot());
  const TableList list = TableList::read(snapshot);
  EXPECT_TRUE(list.names.empty() && list.counters.empty() && list.layout.value().rollouts.empty());
}

// The sides have different numbers, and both are edited all the time, so their epochs differ too.
TEST_F(Rollouts, EveryBurstIsOfOneSideWhileAHostKeepsChangingSides) {
  constexpr std::uint32_t kRules = 3000;
  std::vector<RuleLine> stable, staged;
  for (std::uint32_t number = 1; number <= kRules; ++number) {
    stable.push_back({{number, host_match(number)}});
    staged.push_back({{kRules + number, host_match(number)}});
  }
  load(stable);
  const LayoutChange staging{.kind = LayoutKind::kStage, .selector = Selector::parse("ring=canary")};
  ASSERT_TRUE(decide({layout_record(staging, conditions_), image_of(staged)}).took_effect());
  std::array<std::atomic<unsigned>, 2> bursts{};
  const std::jthread reader([&](const std::stop_token& stop) {
    Processor processor(host_.domain, "reader");
    std::array<Packet, 64> packets;
    std::array<const Rule*, 64> answers;
    for (Crowd dice(1); !stop.stop_requested();) {
      for (Packet& packet : packets) packet = {.source = 1 + dice.below(kRules)};
      const Guard section(processor);
      host_.table.lookup(packets, answers);
      const bool is_staged = answers[0] != nullptr && answers[0]->key.number > kRules;
      for (std::size_t i = 0; i < packets.size(); ++i)
        ASSERT_EQ(answers[i] != nullptr ? answers[i]->key.number : 0, packets[i].source + is_staged * kRules);
      ++bursts[is_staged ? 1 : 0];
    }
  });
  for (unsigned round = 0; !HasFailure() && (round < 2000 || bursts[0] == 0 || bursts[1] == 0); ++round) {
    const LayoutChange label{
        LayoutKind::kLabel, "a", {LabelChange::parse(round % 2 == 0 ? "ring=canary" : "ring-")}};
    ASSERT_TRUE(Logged{layout_record(label, conditions_)}.apply_to(host_).took_effect());
    ASSERT_TRUE(host_
                    .edit(round % 3 == 0   ? "insert 9000 any"
                          : round % 3 == 1 ? "replace 9000 action 1"
                                           : "delete 9000")
                    .took_effect());
    host_.replica->release(Position{host_.position});
  }
}

}  // namespace
}  // namespace gracetree::classifier
