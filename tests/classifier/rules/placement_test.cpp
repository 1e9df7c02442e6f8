// Placed tables, on replicas that are driven by hand.
#include "classifier/cluster/records/placed_sections.hpp"
#include "classifier/cluster/replica/shared_state.hpp"
#include "cluster/agent/submit/unknown_verdict.hpp"
#include "cluster/files/block_stream.hpp"
#include "layout_support.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMiB = 1 << 20;
constexpr Conditions kRoomy{
    .room = 200 * kMiB, .retired_reserve = 32 * kMiB, .held_rule = HeldRule::kOrdinary};

ReplicaOptions host_named(const std::string& name) { return {.threads = 1, .host = name}; }

Conditions for_table(TableId id, Conditions conditions = kRoomy) {
  conditions.table = id;
  return conditions;
}

LayoutChange placing(std::string_view selector) {
  return {.kind = LayoutKind::kPlace, .selector = Selector::parse(selector)};
}

Logged creation(std::string_view name, std::string_view selector) {
  const std::string placement = placing(selector).encode();
  Conditions conditions = kRoomy;
  conditions.operation = TableOperation::kCreate;
  conditions.table_name = name;
  conditions.layout = placement;
  return {encode_change(conditions)};
}

std::optional<Table> held_by(const AnyMember& host, std::string_view name) try {
  return Table::open(host.domain, name).value();
} catch (const NotHeld&) {
  return std::nullopt;
}

// The model's table is moved about by labels and selectors. Host a keeps getting new agents, b starts from
// snapshots, and c is moved to them under its readers. The other table is only ever on c.
class PlacementModel : public testing::TestWithParam<std::uint64_t> {
 protected:
  PlacementModel() {
    for (const char* name : {"a", "b", "c"})
      hosts_[name] = std::make_unique<AnyMember>(small_domain(), host_named(name));
  }

  bool is_selected(const std::string& host) const {
    return selector_ == "all" || selector_ == "name=" + host ||
           (selector_ == "holds=t" && labelled_.contains(host));
  }

  // A host that lacks the table gives the same verdict for what `is_for_all`.
  void apply(const Logged& logged, const Verdict& verdict, bool is_for_all) {
    const Verdict of_coordinator = logged.apply_to(coordinator_);
    ASSERT_EQ(of_coordinator.cause, verdict.cause);
    if (!is_for_all) {
      ASSERT_EQ(of_coordinator, verdict);
    }
    for (auto& [name, host] : hosts_) {
      if (name == "c" && is_c_away_) continue;
      const bool knows = is_for_all || held_by(*host, "t");
      ASSERT_EQ(logged.apply_to(*host), knows ? of_coordinator : Verdict{cluster::kUnknownCause}) << name;
      host->replica->release(Position{host->position});
    }
  }

  void step() {
    const std::uint32_t luck = dice_.below(30);
    const std::string host(1, static_cast<char>('a' + dice_.below(3)));
    if (luck == 0) {
      selector_ = std::array<std::string, 4>{"all", "name=" + host, "holds=t", "holds=t"}[dice_.below(4)];
      apply({placing(selector_).in_record(for_table(1))}, {}, true);
    } else if (luck < 3) {
      const bool holds = labelled_.insert(host).second || labelled_.erase(host) == 0;
      const LayoutChange label{LayoutKind::kLabel, host, {LabelChange::parse(holds ? "holds=t" : "holds-")}};
      apply({label.in_record(kRoomy)}, {}, true);
    } else {
      const auto [logged, verdict] = model_.next();
      std::vector<RuleEdit> edits;
      const auto change =
          LayoutChange::decode(decode_change(logged.update, edits).value_or(Conditions{}).layout);
      apply(logged, verdict, change && change->kind == LayoutKind::kLabel);
    }
    check();
  }

  void check() {
    for (const auto& [name, host] : hosts_) {
      if (name == "c" && is_c_away_) continue;
      ASSERT_EQ(held_by(*host, "other").has_value(), name == "c");
      ASSERT_EQ(SharedState::of(host->domain).named_bytes, SharedState::of(coordinator_.domain).named_bytes)
          << name;
      const std::optional<Table> table = held_by(*host, "t");
      if (!table) continue;
      ++times_held_;
      ASSERT_TRUE(is_selected(name)) << name;
      ASSERT_EQ(table->revision(), model_.policy_of(name).revision) << name;
      ASSERT_TRUE(contents(*table) == model_.policy_of(name).rules) << name;
      if (name == "c") {
        ASSERT_TRUE(host->snapshot() == coordinator_.snapshot());
      }
    }
  }

  void restore(const std::string& name, bool has_readers) {
    AnyMember& host = *hosts_.at(name);
    const std::string snapshot = coordinator_.snapshot();
    std::istringstream seekable(snapshot);
    cluster::BlockInput in_order([rest = snapshot]() mutable { return std::exchange(rest, {}); });
    std::istream& in = dice_.below(2) == 0 ? static_cast<std::istream&>(seekable) : in_order;
    has_readers ? host.replica->advance_to(in, Position{coordinator_.position}) : host.replica->restore(in);
    host.position = coordinator_.position;
    host.replica->release(Position{host.position});
    ASSERT_EQ(held_by(host, "t").has_value(), is_selected(name));
  }

  AnyMember coordinator_{small_domain(), {.threads = 1, .compact = true}};
  std::map<std::string, std::unique_ptr<AnyMember>> hosts_;
  RolloutModel model_{GetParam(), 1};
  Crowd dice_{GetParam()};
  std::string selector_ = "name=a";
  std::set<std::string> labelled_;
  bool is_c_away_ = false;
  int times_held_ = 0;
};

TEST_P(PlacementModel, AHostHasAllOfATableOrNone) {
  apply(creation("t", selector_), {}, true);
  apply(creation("other", "name=c"), {}, true);
  apply({LayoutChange{.kind = LayoutKind::kAllot, .least = {120 * kMiB, 1000, true}}.in_record(for_table(1))},
        {}, true);
  int gained = 0;
  for (int round = 0; round < 700 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    restart_now_and_then(coordinator_, 7);
    if (round % 5 == 0) hosts_["a"]->replica = make_replica(hosts_["a"]->domain, host_named("a"));
    if (round % 62 == 0) hosts_["b"] = std::make_unique<AnyMember>(small_domain(), host_named("b"));
    if (round % 31 == 0) restore("b", false);
    if (is_c_away_ && round % 40 == 19) restore("c", true);
    is_c_away_ = round % 40 < 19;
    step();
    const std::string name(1, static_cast<char>('a' + dice_.below(is_c_away_ ? 2 : 3)));
    const bool had_it = held_by(*hosts_[name], "t").has_value();
    gain(
        *hosts_[name], [&] { return coordinator_.snapshot(); },
        [&] {
          while (dice_.below(3) == 0) step();
        });
    gained += !had_it && held_by(*hosts_[name], "t") ? 1 : 0;
    check();
  }
  EXPECT_GT(gained, 5);
  EXPECT_GT(times_held_, 500);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PlacementModel, testing::Values(1, 2, 3));

// Tables are placed on the holder.
class Placements : public testing::Test {
 protected:
  Rejection decide(const Logged& logged) {
    const Verdict verdict = logged.apply_to(coordinator_), of_other = logged.apply_to(other_);
    EXPECT_EQ(logged.apply_to(holder_), verdict);
    EXPECT_TRUE(of_other == verdict || rejection_of(of_other) == Rejection::kNotHeld);
    EXPECT_TRUE(holder_.snapshot() == coordinator_.snapshot());
    return rejection_of(verdict);
  }
  Rejection arrange(TableId id, const LayoutChange& change, const Conditions& conditions = kRoomy) {
    return decide({change.in_record(for_table(id, conditions))});
  }
  Rejection edit(TableId id, std::string_view text) {
    return decide({encode_change(for_table(id), {{parse_edit(text)}})});
  }
  Rejection change_tables(TableOperation operation, std::string_view name) {
    Conditions conditions = kRoomy;
    conditions.operation = operation;
    conditions.table_name = name;
    return decide({encode_change(conditions)});
  }
  std::uint64_t allotted() { return list_tables(other_.domain).back().used_bytes / kMiB; }

  AnyMember coordinator_{small_domain(), {.threads = 1, .compact = true}};
  AnyMember holder_{small_domain(), host_named("holder")};
  AnyMember other_{small_domain(), host_named("other")};
};

TEST_F(Placements, ATableGrowsOnlyWithinItsAllotmentAndOthersOnlyBesideIt) {
  decide(creation("t", "name=holder"));
  const auto insert_large = [this](TableId id, std::uint32_t number) {
    const RuleEdit large{Operation::kInsert, number, host_match(number), {}, {}, kOwnRoom};
    return decide({encode_change(for_table(id), {&large, 1})});
  };
  EXPECT_EQ(insert_large(1, 1), Rejection::kNoRoom);
  EXPECT_EQ(arrange(1, {.kind = LayoutKind::kAllot, .least = {200 * kMiB}}), Rejection::kNoRoom);
  ASSERT_EQ(arrange(1, {.kind = LayoutKind::kAllot, .wanted = {999 * kMiB}}), Rejection::kNone);
  EXPECT_LT(allotted(), 200);
  EXPECT_EQ(insert_large(1, 1), Rejection::kNone);
  EXPECT_EQ(edit(1, "insert 2 any counter"), Rejection::kTooManyCounters);
  EXPECT_EQ(insert_large(kMainTable, 1), Rejection::kNoRoom);
  ASSERT_EQ(arrange(1, {.kind = LayoutKind::kLimit}), Rejection::kNone);
  const std::uint64_t limit = coordinator_.position;
  EXPECT_EQ(edit(1, "insert 2 any comment larger"), Rejection::kNoRoom);
  EXPECT_EQ(arrange(1, {.kind = LayoutKind::kRelease, .staged_at = limit - 1}), Rejection::kOtherRevision);
  ASSERT_EQ(arrange(1, {.kind = LayoutKind::kRelease, .staged_at = limit, .least = {12 * kMiB}}),
            Rejection::kNone);
  EXPECT_EQ(allotted(), 12);
}

TEST_F(Placements, EmergenciesOfOneTableTakeHalfOfTheReserve) {
  decide(creation("t", "name=holder"));
  arrange(1, {.kind = LayoutKind::kAllot, .wanted = {999 * kMiB}});
  const std::uint64_t full = allotted();
  Conditions urgent = kRoomy;
  urgent.held_rule = HeldRule::kEmergency;
  EXPECT_EQ(arrange(1, {.kind = LayoutKind::kAllot, .wanted = {999 * kMiB}}, urgent), Rejection::kNone);
  EXPECT_EQ(arrange(1, {.kind = LayoutKind::kAllot, .wanted = {999 * kMiB}}, urgent), Rejection::kNoRoom);
  EXPECT_EQ(allotted() - full, most_borrowed(kRoomy, 0) / kMiB);
}

TEST_F(Placements, ATableThatWasEverywhereLeavesAndComesBackToItsOldHandle) {
  change_tables(TableOperation::kCreate, "t");
  edit(1, "insert 1 any counter");
  const Table handle = Table::open(other_.domain, "t").value();
  const std::uint64_t before = SharedState::of(other_.domain).named_bytes;
  EXPECT_EQ(arrange(kMainTable, placing("all")), Rejection::kMalformed);
  ASSERT_EQ(arrange(1, placing("name=holder")), Rejection::kNone);
  EXPECT_EQ(SharedState::of(other_.domain).named_bytes, before);
  EXPECT_FALSE(handle.exists());
  EXPECT_THROW(Table::open(other_.domain, "t"), NotHeld);
  EXPECT_EQ(change_tables(TableOperation::kCreate, "t"), Rejection::kTableExists);
  arrange(1, placing("all"));
  EXPECT_THROW(Table::open(other_.domain, "t"), NotHeld);
  int turn = 0;
  gain(
      other_, [&] { return coordinator_.snapshot(); },
      [&] {
        EXPECT_FALSE(handle.exists());
        edit(1, "replace 1 action " + std::to_string(++turn));
      });
  ASSERT_TRUE(handle.exists());
  EXPECT_EQ(handle.revision(), 1 + turn);
  EXPECT_TRUE(other_.snapshot() == coordinator_.snapshot());
  EXPECT_EQ(local_counts(other_.domain, 1).size(), 1);
}

TEST_F(Placements, ANewAgentFreesWhatTheLastWasBuilding) {
  decide(creation("t", "name=holder"));
  arrange(1, {.kind = LayoutKind::kAllot, .least = {20 * kMiB}});
  for (std::uint32_t number = 1; number <= 100; ++number)
    edit(1, "insert " + std::to_string(number) + " any");
  arrange(1, placing("all"));
  int turn = 0;
  const auto end_before_revealing = [&] {
    if (++turn == 5) throw std::logic_error("the agent has ended");
  };
  EXPECT_THROW(gain(
                   other_, [&] { return coordinator_.snapshot(); }, end_before_revealing),
               std::logic_error);
  const std::uint64_t blocks = other_.domain.census().live_blocks;
  other_.replica = make_replica(other_.domain, host_named("other"));
  arrange(1, {.kind = LayoutKind::kAllot, .least = {30 * kMiB}});
  EXPECT_TRUE(other_.replica->partial()->begin_gaining());
  other_.replica->release(Position{other_.position});
  ASSERT_EQ(other_.domain.barrier(), Status::ok);
  EXPECT_LT(other_.domain.census().live_blocks, blocks - 90);
}

TEST_F(Placements, ATableMayBeDeletedWhileItArrives) {
  decide(creation("t", "name=holder"));
  arrange(1, {.kind = LayoutKind::kAllot, .least = {20 * kMiB}});
  edit(1, "insert 1 any");
  arrange(1, placing("all"));
  int turn = 0;
  gain(
      other_, [&] { return coordinator_.snapshot(); },
      [&] {
        if (++turn != 4) return;
        EXPECT_EQ(change_tables(TableOperation::kDelete, "t"), Rejection::kNone);
        EXPECT_EQ(decide(creation("t", "all")), Rejection::kNone);
      });
  EXPECT_EQ(Table::open(other_.domain, "t").value().id(), 2);
  EXPECT_EQ(edit(1, "insert 2 any"), Rejection::kNoTable);
  EXPECT_TRUE(other_.snapshot() == coordinator_.snapshot());
}

TEST(PlacementCodec, DamagedBytesAreRefusedOrMeanWhatTheyEncodeTo) {
  const Layout layout{
      {}, {}, {{3, {"t", {Selector::parse("a=b"), Selector::parse("5%")}, {9, 8, true}, {7}, 4}}}};
  const LayoutChange allot{
      .kind = LayoutKind::kAllot, .least = {5, 6, true}, .wanted = {1 << 30}, .added = 7};
  const std::string record = encode_change(for_table(300), {{parse_edit("insert 1 any")}});
  std::ostringstream sections;
  const auto section = [](std::ostream& out) {
    TableList{.last_id = 3, .peak = 1, .names = {{3, "t"}}, .layout = Layout{}}.write(out);
    write_image(out, {}, {}, 1);
  };
  write_sections(sections, {{3, section}});
  const std::array samples{
      layout.encode(), allot.encode(), placing("a=b").encode(), record, creation("t", "a=b").update,
      sections.str()};
  Crowd dice(1);
  for (std::size_t round = 0; round < 30'000; ++round) {
    std::string bytes = samples[round % samples.size()];
    bytes[dice.below(bytes.size())] = static_cast<char>(dice.below(dice.below(2) == 0 ? 256 : 8));
    if (dice.below(4) == 0) bytes.resize(dice.below(bytes.size()));
    if (const auto change = LayoutChange::decode(bytes)) {
      ASSERT_EQ(LayoutChange::decode(change->encode()).value_or(LayoutChange{}).encode(), change->encode());
    }
    std::vector<RuleEdit> edits;
    if (const auto table = table_of_edits(bytes); table && decode_change(bytes, edits)) {
      const Conditions conditions = decode_change(bytes, edits).value_or(Conditions{});
      ASSERT_TRUE(conditions.table == table && !conditions.changes_tables() && !conditions.ends_session);
    }
    try {
      std::istringstream in(bytes);
      if (round % samples.size() == 5)
        read_sections(
            in, [](TableId) { return true; }, [](TableId, TableList&) {});
      const std::string again = Layout::decode(bytes).encode();
      ASSERT_EQ(Layout::decode(again).encode(), again);
    } catch (const FormatError&) {  // NOLINT(bugprone-empty-catch): most are refused
    }
  }
  EXPECT_EQ(table_of_edits(record), 300);
}

}  // namespace
}  // namespace gracetree::classifier
