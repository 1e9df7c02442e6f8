// A host that goes to a checkpoint ends where one that replays the log does.
#include <fmt/format.h>

#include <random>
#include <set>

#include "classifier/counters/layout.hpp"
#include "classifier/counters/tallies.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::uint32_t kNumbers = 4;

AnyMember new_coordinator() { return {small_domain(), {.threads = 1, .compact = true}}; }

// Gives bytes one at a time, and calls a function before each.
class Trickle : public std::streambuf {
 public:
  Trickle(std::string bytes, std::function<void()> call) : bytes_(std::move(bytes)), call_(std::move(call)) {}

 protected:
  int_type underflow() override {
    if (next_ == bytes_.size()) return traits_type::eof();
    call_();
    char* const byte = &bytes_[next_++];
    setg(byte, byte, byte + 1);
    return traits_type::to_int_type(*byte);
  }

 private:
  std::string bytes_;
  std::function<void()> call_;
  std::size_t next_ = 0;
};

// A checkpoint's own position has no record.
void advance(
    AnyMember& host, const AnyMember& writer, const std::function<void()>& look = [] {}) {
  Trickle buffer(writer.snapshot(), look);
  std::istream in(&buffer);
  host.replica->release(Position{std::exchange(host.position, writer.position)});
  host.replica->advance_to(in, Position{writer.position + 1});
}

// One packet for each rule of each table.
void forward(const Domain& domain) {
  Processor self(domain, "forwarder");
  for (const TableInfo& info : list_tables(domain)) {
    const std::optional<Table> table = Table::open(domain, info.name);
    const Guard section(self);
    for (std::uint32_t source = 1; table && source <= kNumbers; ++source) {
      const Rule* const answer = table->lookup(Packet{source});
      table->count({&answer, 1}, {&source, 1});
    }
  }
}

std::string counts_of(const Domain& domain) {
  std::string text;
  for (const TableInfo& table : list_tables(domain)) {
    for (const RuleCount& count : local_counts(domain, table.id))
      text += fmt::format("{}/{}:{} ", table.name, count.key.number, count.packets);
  }
  return text;
}

std::string rules_in(const Domain& domain, std::string_view name) {
  const std::optional<Table> table = Table::open(domain, name);
  return table ? std::to_string(table->totals().rules) : "none";
}

std::string image_with(std::uint32_t rules, std::uint32_t bytes = kMinRuleBytes) {
  std::vector<RuleLine> lines;
  for (std::uint32_t number = 1; number <= rules; ++number) lines.push_back({{number, host_match(number)}});
  return image_of(lines, bytes);
}

void remake(AnyMember& member, std::string_view name, const std::string& image) {
  member.change_tables(TableOperation::kDelete, name);
  member.create(name);
  const TableId id = std::ranges::max(list_tables(member.domain), {}, &TableInfo::id).id;
  ASSERT_TRUE(member.load(image, in_table(id)).took_effect());
}

std::function<Verdict(AnyMember&)> draw_record(std::mt19937& dice, const std::vector<TableInfo>& tables) {
  const TableId table = tables[dice() % tables.size()].id;
  const std::string name(1, static_cast<char>('a' + dice() % 2));
  switch (dice() % 16) {
    case 0:
      return [=](AnyMember& member) { return member.create(name); };
    case 1:
      return [=](AnyMember& member) { return member.change_tables(TableOperation::kDelete, name); };
    case 2: {
      std::vector<RuleLine> lines;
      for (std::uint32_t number = 1 + dice() % 2; number <= kNumbers; number += 1 + dice() % 2) {
        lines.push_back(
            parse_rule_line(fmt::format("{0} src 0.0.0.{0} {1}", number, dice() % 4 != 0 ? "counter" : "")));
      }
      return [=](AnyMember& member) { return member.load(image_of(lines), in_table(table)); };
    }
    default:
      break;
  }
  constexpr std::array kEdits = {"insert {0} src 0.0.0.{0} counter",
                                 "insert {0} src 0.0.0.{0} counter expires-in 1h",
                                 "replace {0} action 3",
                                 "replace {0} comment x",
                                 "replace {0} counter",
                                 "replace {0} no-counter",
                                 "delete {0}"};
  std::vector<RuleEdit> edits(1 + dice() % 2);
  const std::uint32_t number = 1 + dice() % kNumbers;
  for (RuleEdit& edit : edits)
    edit = parse_edit(fmt::format(fmt::runtime(kEdits[dice() % kEdits.size()]), number));
  return [=](AnyMember& member) { return member.change(edits, in_table(table)); };
}

TEST(CatchingUp, ByACheckpointEndsWhereTheLogDoes) {
  std::mt19937 dice(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  AnyMember coordinator = new_coordinator();
  Member follower, absentee;
  for (int absence = 0; absence < 40; ++absence) {
    forward(follower.domain);
    forward(absentee.domain);
    for (auto left = dice() % 30; left > 0; --left) {
      const auto record = draw_record(dice, list_tables(coordinator.domain));
      ASSERT_EQ(record(coordinator), record(follower));
      follower.replica->release(Position{follower.position});
    }
    if (absence % 8 == 7) {
      AnyMember successor = new_coordinator();
      successor.restore(coordinator.snapshot());
      successor.position = coordinator.position;
      coordinator = std::move(successor);
    }
    advance(absentee, coordinator);
    ASSERT_EQ(counts_of(absentee.domain), counts_of(follower.domain)) << absence;
    ASSERT_EQ(absentee.snapshot(), follower.snapshot()) << absence;
  }
}

TEST(CatchingUp, ShowsANewTableOnlyWhole) {
  AnyMember coordinator = new_coordinator();
  Member host;
  remake(coordinator, "old", image_with(2));
  advance(host, coordinator);
  coordinator.load(image_with(4));
  remake(coordinator, "old", image_with(3));
  remake(coordinator, "new", image_with(1));
  std::set<std::string> seen;
  const auto look = [&] {
    for (const std::string name : {"old", "new"}) seen.insert(name + ":" + rules_in(host.domain, name));
    for (const TableInfo& table : list_tables(host.domain))
      seen.insert(fmt::format("{}:{}", table.name, table.rules));
  };
  advance(host, coordinator, look);
  look();
  EXPECT_THAT(seen, testing::ElementsAre("main:0", "main:4", "new:1", "new:none", "old:2", "old:3"));
}

TEST(CatchingUp, ReplacesOneOfTheMostTables) {
  AnyMember coordinator = new_coordinator();
  Member host;
  for (std::size_t table = 0; table < kMaxNamedTables; ++table) coordinator.create(std::to_string(table));
  advance(host, coordinator);
  for (const char* name : {"0", "1"}) remake(coordinator, name, image_with(3));
  advance(host, coordinator);
  EXPECT_EQ(host.snapshot(), coordinator.snapshot());
}

class CatchingUpInASmallHeap : public testing::Test {
 protected:
  const std::string over_half_ = image_with(1100, 64 << 10);
  AnyMember coordinator_ = new_coordinator();
  Member host_{Domain::anonymous({.heap_bytes = 128 << 20, .max_processors = 64, .log_reports = false})};
};

TEST_F(CatchingUpInASmallHeap, DeletesATableOnlyIfThatLetsItsSuccessorIn) {
  remake(coordinator_, "block", over_half_);
  advance(host_, coordinator_);
  remake(coordinator_, "block", over_half_);
  coordinator_.edit("delete 1", 2);
  coordinator_.load(over_half_);
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_THROW(advance(host_, coordinator_), OutOfRoom);
    EXPECT_EQ(rules_in(host_.domain, "block"), "1100");
  }
  coordinator_.load(image_with(3));
  for (const char* rules : {"1100", "none"}) {
    EXPECT_THROW(advance(host_, coordinator_), OutOfRoom);
    EXPECT_EQ(rules_in(host_.domain, "block"), rules);
  }
  advance(host_, coordinator_);
  EXPECT_EQ(host_.snapshot(), coordinator_.snapshot());
}

TEST_F(CatchingUpInASmallHeap, GivesATableTheRoomThatALaterOneHasLeft) {
  remake(coordinator_, "block", over_half_);
  advance(host_, coordinator_);
  coordinator_.load(image_with(3), in_table(1));
  coordinator_.load(over_half_);
  EXPECT_THROW(advance(host_, coordinator_), OutOfRoom);
  advance(host_, coordinator_);
  EXPECT_EQ(host_.snapshot(), coordinator_.snapshot());
}

TEST(Tallies, LeaveOutAnEarlierCounterOfTheSameRule) {
  Member behind, current;
  for (Member* host : {&behind, &current}) {
    for (const char* edit : {"insert 1 src 0.0.0.1 counter", "insert 2 src 0.0.0.2 counter"})
      host->edit(edit);
  }
  for (const char* edit : {"delete 1", "insert 1 src 0.0.0.1 counter"}) current.edit(edit);
  forward(behind.domain);
  const auto counts = counts_in(behind.replica->tallies(kMainTable), current.domain, kMainTable);
  EXPECT_THAT(counts, testing::ElementsAre(testing::Field(&RuleCount::packets, 0),
                                           testing::Field(&RuleCount::packets, 1)));
}

TEST(CountersOfRelease06, KeepTheirCountsUntilTheyEnd) {
  AnyMember coordinator = new_coordinator();
  Member host;
  for (AnyMember* member : std::array<AnyMember*, 2>{&coordinator, &host}) {
    for (const char* edit : {"insert 1 src 0.0.0.1 counter", "insert 2 src 0.0.0.2 counter"})
      member->edit(edit);
  }
  // That release's hosts knew no first revisions, and its coordinators had no counters.
  CounterSet::find(host.domain)->for_each_home(host.domain, [](CounterHome& home, std::uint32_t /*number*/) {
    home.stamp = CounterStamp().raised();
  });
  Slot& set = coordinator.domain.root(CounterSet::kRoot);
  ASSERT_EQ(Processor(coordinator.domain, "downgrade").erase(set, set.load()), Status::ok);
  coordinator.replica = make_replica(coordinator.domain, {.compact = true});

  forward(host.domain);
  for (const char* edit : {"replace 1 action 2", "replace 2 no-counter", "replace 2 counter"})
    coordinator.edit(edit);
  advance(host, coordinator);
  EXPECT_EQ(counts_of(host.domain), "main/1:1 main/2:0 ");
}

}  // namespace
}  // namespace gracetree::classifier
