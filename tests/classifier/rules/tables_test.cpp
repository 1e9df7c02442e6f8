// Named tables, in both kinds of store.
#include <future>
#include <thread>

#include "classifier/cluster/replica/shared_state.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

class Tables : public testing::TestWithParam<bool> {
 protected:
  static AnyMember another() { return {small_domain(), {.threads = 1, .compact = GetParam()}}; }
  static std::string summary(const AnyMember& member) {
    std::string text;
    for (const TableInfo& table : list_tables(member.domain))
      text += table.name + ":" + std::to_string(table.rules) + "@" + std::to_string(table.revision) + " ";
    return text;
  }
  Verdict erase(std::string_view name) { return member_.change_tables(TableOperation::kDelete, name); }

  AnyMember member_ = another();
  const std::string two_rules_ = image_of(std::array{parse_rule_line("1 any"), parse_rule_line("2 ipv4")});
};

INSTANTIATE_TEST_SUITE_P(Compact, Tables, testing::Bool());

TEST_P(Tables, EachHasItsOwnRulesRevisionLoadAndRollback) {
  ASSERT_TRUE(member_.create("ddos").took_effect());
  EXPECT_EQ(member_.edit("insert 5 any", 1), (Verdict{0, 1}));
  EXPECT_EQ(member_.load(two_rules_), (Verdict{0, 1}));
  EXPECT_EQ(summary(member_), "main:2@1 ddos:1@1 ");
  std::ostringstream before;
  member_.replica->snapshot_part(1, before);
  EXPECT_EQ(member_.load(two_rules_, in_table(1)), (Verdict{0, 2}));
  member_.edit("insert 9 any");
  EXPECT_TRUE(member_.load(before.str(), in_table(1), true).took_effect());
  EXPECT_EQ(summary(member_), "main:3@2 ddos:1@3 ");
}

TEST_P(Tables, ABatchMayMixTablesAndTheirCreation) {
  const auto insertion = [](TableId table) {
    return encode_change(in_table(table), std::array{parse_edit("insert 1 ipv4")});
  };
  const auto replacement = [](TableId table) {
    return encode_change({.table = table}, std::array{parse_edit("replace 1 action 2")});
  };
  const auto of_table = [](TableOperation operation) {
    return encode_change(
        {.room = kAmpleRoom.room, .retired_reserve = 0, .operation = operation, .table_name = "a"});
  };
  const std::array updates = {
      insertion(0),  insertion(1),   replacement(0), of_table(TableOperation::kCreate), replacement(0),
      insertion(1),  replacement(1), replacement(0), of_table(TableOperation::kDelete), replacement(1),
      replacement(0)};
  std::vector<cluster::Record> records;
  records.reserve(updates.size());
  for (const std::string& update : updates) records.push_back({Position{records.size() + 1}, update});
  std::vector<std::uint64_t> revisions;
  revisions.reserve(updates.size());
  member_.replica->begin_batch(records);
  for (const cluster::Record& record : records) revisions.push_back(member_.replica->decide(record).value);
  member_.replica->end_batch();
  EXPECT_THAT(revisions, testing::ElementsAre(1, 0, 2, 0, 3, 1, 2, 4, 0, 0, 5));
}

void insert_in_one_batch(AnyMember& member, std::array<TableId, 2> tables) {
  std::array<std::string, 2> updates;
  std::array<cluster::Record, 2> records;
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const std::array edits{parse_edit("insert " + std::to_string(++member.position) + " ipv4")};
    updates[index] = encode_change(in_table(tables[index]), edits);
    records[index] = {Position{member.position}, updates[index]};
  }
  member.replica->begin_batch(records);
  for (const cluster::Record& record : records) EXPECT_TRUE(member.replica->decide(record).took_effect());
  member.replica->end_batch();
}

// ThreadSanitizer judges the order of the tables' locks.
TEST_P(Tables, BatchesTakeThemInEitherOrder) {
  member_.create("a");
  insert_in_one_batch(member_, {0, 1});
  insert_in_one_batch(member_, {1, 0});
  EXPECT_EQ(summary(member_), "main:2@2 a:2@2 ");
}

TEST(TablesOfAHost, TheNextAgentFreesTheFillersOfOneThatIsNotEdited) {
  Member member;
  member.create("a");
  const Ref filler = [&] {
    Processor packer(member.domain, "packer");
    return packer.keep(packer.make<std::uint64_t>());
  }();
  std::atomic<std::uint64_t>& last =
      SharedState::of(Table::open(member.domain, "a").value_or(member.table)).last_filler();
  last = filler.bits();
  member.replica.reset();
  member.replica = make_replica(member.domain);
  EXPECT_TRUE(member.edit("insert 1 any").took_effect());
  EXPECT_EQ(last, 0);
}

// Calls a function at a snapshot's first block of rules, while the snapshot has the table's lock.
class AtFirstBlock : public std::streambuf {
 public:
  explicit AtFirstBlock(std::function<void()> call) : call_(std::move(call)) {}

 protected:
  std::streamsize xsputn(const char* /*bytes*/, std::streamsize count) override {
    constexpr std::streamsize kLongerThanAHeader = 256;
    if (count >= kLongerThanAHeader && call_) std::exchange(call_, nullptr)();
    return count;
  }

 private:
  std::function<void()> call_;
};

// A snapshot stands in for the packing of a table before a load, which takes the same lock.
TEST(LockedTable, IsAwaitedOutsideTheSectionOfAnotherTablesBatch) {
  Member member;
  member.create("a");
  std::vector<RuleLine> lines;
  for (std::uint32_t number = 1; number <= 20'000; ++number) lines.push_back({{number, host_match(number)}});
  ASSERT_TRUE(member.load(image_of(lines), in_table(1)).took_effect());
  std::promise<void> locked;
  const std::jthread holder([&] {
    AtFirstBlock buffer([&] {
      locked.set_value();
      while (member.table.totals().revision == 0) std::this_thread::yield();
      EXPECT_EQ(member.domain.synchronize(std::chrono::seconds(20)), Status::ok);
    });
    std::ostream out(&buffer);
    member.replica->snapshot_part(1, out);
  });
  locked.get_future().wait();
  insert_in_one_batch(member, {0, 1});
}

TEST_P(Tables, NothingForADeletedTableReachesALaterOneOfItsName) {
  member_.create("a");
  member_.edit("insert 1 ipv4 counter", 1);
  const std::optional<Table> old = Table::open(member_.domain, "a");
  ASSERT_EQ(member_.stage(two_rules_, in_table(1)), cluster::Readiness::kReady);
  ASSERT_TRUE(erase("a").took_effect());
  member_.create("a");
  EXPECT_EQ(rejection_of(member_.switch_over()), Rejection::kNoTable);
  EXPECT_EQ(rejection_of(member_.edit("insert 2 ipv4", 1)), Rejection::kNoTable);
  EXPECT_EQ(member_.edit("insert 3 ipv4", 2), (Verdict{0, 1}));
  EXPECT_EQ(summary(member_), "main:0@0 a:1@1 ");
  EXPECT_TRUE(local_counts(member_.domain, 1).empty());
  ASSERT_EQ(old.has_value(), !GetParam());
  if (!old) return;
  Processor self(member_.domain, "reader");
  const Guard section(self);
  EXPECT_FALSE(old->exists());
  EXPECT_EQ(old->lookup(Packet{}), nullptr);
  EXPECT_EQ(Table::open(member_.domain, "a").value_or(*old).lookup(Packet{})->key.number, 3);
}

TEST(DeletedTable, IsFreedOnlyOnceItsDeletionIsInForce) {
  Member member;
  member.create("a");
  const std::uint64_t empty = member.domain.census().live_blocks;
  member.edit("insert 1 any", 1);
  member.change_tables(TableOperation::kDelete, "a");
  member.replica->release(Position{member.position - 1});
  EXPECT_NE(member.domain.barrier(std::chrono::milliseconds(50)), Status::ok);
  EXPECT_GT(member.domain.census().live_blocks, empty);
  member.replica->release(Position{member.position});
  ASSERT_EQ(member.domain.barrier(), Status::ok);
  EXPECT_EQ(member.domain.census().live_blocks, empty);
}

TEST_P(Tables, NamesAndTheirCountAreJudged) {
  for (const std::string& name : std::vector<std::string>{"", "-a", "a b", "a/b", "é", std::string(64, 'a')})
    EXPECT_EQ(rejection_of(member_.create(name)), Rejection::kMalformed) << name;
  EXPECT_EQ(rejection_of(member_.create("main")), Rejection::kTableExists);
  EXPECT_EQ(rejection_of(erase("main")), Rejection::kMalformed);
  EXPECT_EQ(rejection_of(erase("0")), Rejection::kNoTable);
  const auto create_before_upgrade = [&](const std::string& name) {
    Conditions conditions = in_table(kMainTable);
    conditions.operation = TableOperation::kCreate;
    conditions.table_name = name;
    return member_.decide(
        {.update = encode_change(conditions), .feature_level = cluster::FeatureLevel::k0_7});
  };
  const std::uint64_t before = member_.domain.counters().heap_used_bytes;
  for (std::size_t table = 0; table < kMaxFullSlotTables; ++table)
    ASSERT_TRUE(create_before_upgrade(std::to_string(table)).took_effect());
  const std::uint64_t with_full_slots = member_.domain.counters().heap_used_bytes;
  EXPECT_LT(with_full_slots - before, kMaxFullSlotTables << 20);
  EXPECT_EQ(rejection_of(create_before_upgrade("more")), Rejection::kTooManyTables);
  for (std::size_t table = kMaxFullSlotTables; table < kMaxNamedTables; ++table)
    ASSERT_TRUE(member_.create(std::to_string(table)).took_effect());
  EXPECT_LT(member_.domain.counters().heap_used_bytes - with_full_slots, kMaxNamedTables * (24 << 10));
  EXPECT_EQ(rejection_of(member_.create("0")), Rejection::kTableExists);
  EXPECT_EQ(rejection_of(member_.create("more")), Rejection::kTooManyTables);
  // The domain has fewer processors than this.
  for (TableId table = 1; table <= 70; ++table)
    ASSERT_TRUE(member_.edit("insert 1 ipv4", table).took_effect());
  erase("7");
  EXPECT_TRUE(member_.create("more").took_effect());
}

TEST_P(Tables, ShareTheRoomByTheEarlierRule) {
  member_.level = cluster::FeatureLevel::k0_7;
  const std::vector edits = {parse_edit("insert 1 ipv4")};
  for (const char* name : {"a", "b", "c"}) member_.create(name);
  const std::uint64_t room = 20 * kRoomUnit;  // `main` takes 6, the directory 4, and a table with a rule 8
  EXPECT_TRUE(member_.change(edits, in_table(1, room)).took_effect());
  EXPECT_EQ(rejection_of(member_.change(edits, in_table(2, room))), Rejection::kNoRoom);
  EXPECT_EQ(rejection_of(member_.load(two_rules_, in_table(2, room))), Rejection::kNoRoom);
  EXPECT_TRUE(member_.change(edits, in_table(kMainTable, room)).took_effect());
  EXPECT_EQ(rejection_of(member_.change_tables(TableOperation::kCreate, "d", in_table(kMainTable, room))),
            Rejection::kNoRoom);
  erase("a");
  EXPECT_TRUE(member_.change(edits, in_table(2, room)).took_effect());
}

TEST_P(Tables, ASessionEndsOnlyForItsOwner) {
  member_.position = 5000;
  const auto end = [this](const std::string& author, std::uint64_t session) {
    ASSERT_TRUE(
        member_.change({}, {.author = author, .session = session, .ends_session = true}).took_effect());
  };
  const auto has_ended = [](AnyMember& member, const std::string& author, std::uint64_t session) {
    return rejection_of(member.change({}, {.author = author, .session = session})) ==
           Rejection::kSessionEnded;
  };
  end("quiet/ann", 20);
  for (std::uint64_t session = 10; session < 700; ++session) end("noisy", session);
  EXPECT_FALSE(has_ended(member_, "quiet", 10));
  EXPECT_TRUE(has_ended(member_, "noisy", 10));
  EXPECT_TRUE(has_ended(member_, "quiet/bob", 20));

  // The first owner gives up its row to the last of these.
  for (std::uint64_t owner = 0; owner < 127; ++owner) end(std::to_string(owner), 1000 + owner);
  AnyMember restored(small_domain(), {.threads = 1, .compact = GetParam()});
  restored.restore(member_.snapshot());
  for (AnyMember* member : {&member_, &restored}) {
    EXPECT_TRUE(has_ended(*member, "quiet", 20));
    EXPECT_FALSE(has_ended(*member, "quiet", 21));
    EXPECT_TRUE(has_ended(*member, "noisy", 699));
    EXPECT_TRUE(has_ended(*member, "126", 1126));
    EXPECT_FALSE(has_ended(*member, "126", 1125));
  }
}

TEST_P(Tables, NoEndedSessionIsEverForgotten) {
  member_.position = 2000;
  EXPECT_EQ(rejection_of(member_.change({}, {.session = 3000, .ends_session = true})), Rejection::kMalformed);
  for (std::uint64_t step = 0; step < 600; ++step)
    member_.change({}, {.session = 2 + step * 7 % 600 * 2, .ends_session = true});
  AnyMember restored = another();
  restored.restore(member_.snapshot());
  for (std::uint64_t session = 1; session < 1300; ++session) {
    const bool ended = session <= 2 * (600 - 511) || (session % 2 == 0 && session <= 1200);
    for (AnyMember* member : {&member_, &restored})
      ASSERT_EQ(rejection_of(member->change({}, {.session = session})),
                ended ? Rejection::kSessionEnded : Rejection::kNone)
          << session;
  }
}

TEST_P(Tables, ASnapshotReplacesThemAll) {
  AnyMember behind = another();
  for (AnyMember* member : {&member_, &behind}) {
    for (const char* name : {"gone", "kept"}) member->create(name);
    for (const TableId table : {0, 1, 2}) member->edit("insert 1 any counter", table);
  }
  const std::optional<Table> kept = Table::open(behind.domain, "kept");
  erase("gone");
  for (const char* name : {"empty", "gone", "last"}) member_.create(name);
  erase("last");
  member_.edit("insert 2 any until 2030-01-01T00:00:00Z", 2);
  behind.restore(member_.snapshot());
  EXPECT_EQ(summary(behind), "main:1@1 empty:0@0 gone:0@0 kept:2@2 ");
  EXPECT_TRUE(!kept || kept->revision() == 2);
  behind.position = member_.position;
  for (AnyMember* member : {&member_, &behind}) {
    member->create("new");
    EXPECT_TRUE(member->edit("insert 1 any", 6).took_effect());
    EXPECT_TRUE(member->replica->propose(kLastDeadline).has_value());
  }
  EXPECT_EQ(behind.snapshot(), member_.snapshot());
  behind.restore(another().snapshot());
  EXPECT_EQ(summary(behind), "main:0@0 ");
}

}  // namespace
}  // namespace gracetree::classifier
