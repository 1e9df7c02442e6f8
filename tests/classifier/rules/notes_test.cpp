// Deadlines, counters and the history, in a replica that is driven by hand.
#include <fmt/format.h>

#include <latch>
#include <thread>

#include "classifier/cluster/replica/history.hpp"
#include "classifier/counters/keeper.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;

std::string reprinted(const std::string& notes) {
  return format_edit(parse_edit("replace 1 " + notes)).substr(10);
}

TEST(NotesAsText, ComeBackAsTheyWereWritten) {
  for (const char* notes :
       {"expires-in 1d2h3m4s5ms counter", "until never no-counter", "until 1970-01-01T00:00:00Z",
        "until 9999-12-31T23:59:59.999Z", "until 2028-02-29T12:00:00.050Z"})
    EXPECT_EQ(reprinted(notes), notes);
  EXPECT_EQ(reprinted("expires-in 90s"), "expires-in 1m30s");
  EXPECT_EQ(reprinted("until 2027-03-01T00:30:00.0001+01:00"), "until 2027-02-28T23:30:00.001Z");
}

TEST(NotesAsText, AreRefusedIfTheyAreUnclear) {
  for (const char* notes : {"expires-in",
                            "expires-in 10",
                            "expires-in m",
                            "expires-in 0s",
                            "expires-in -1s",
                            "expires-in 1.5h",
                            "expires-in 1M",
                            "expires-in 1s1m",
                            "expires-in 36501d",
                            "expires-in 99999999999999999999d",
                            "until 2027-03-01",
                            "until 2027-03-01T12:00:00",
                            "until 2027-02-29T12:00:00Z",
                            "until 2027-03-01T24:00:00Z",
                            "until 27-03-01T12:00:00Z",
                            "until 2027-03-01T12:00:00.Z",
                            "until 2027-03-01T12:00:000Z",
                            "until never expires-in 1s",
                            "counter no-counter",
                            "counter counter"})
    EXPECT_THROW(reprinted(notes), InputError) << notes;
}

TEST(NotesAsText, AreRefusedOrStableWhenDamaged) {
  Crowd crowd(1);
  constexpr std::string_view kLetters = "0123456789:-+.TZdhms ";
  for (int round = 0; round < 5000; ++round) {
    std::string notes = round % 2 == 0 ? "until 2027-03-01T12:00:00.5+01:00" : "expires-in 10d20h30m40s50ms";
    notes.replace(6 + crowd.below(notes.size() - 6), crowd.below(3), crowd.below(3),
                  kLetters[crowd.below(kLetters.size())]);
    try {
      notes = reprinted(notes);
    } catch (const InputError&) {
      continue;
    }
    ASSERT_EQ(reprinted(notes), notes);
  }
}

TEST(NotesWithNoCluster, AreRefusedUnlessTheyAreComments) {
  const Table table = Table::create(small_domain());
  Processor self(table.domain(), "writer");
  Writer writer(table, self);
  ASSERT_TRUE(writer.apply({.key = {1}, .details = Details(Notes{.comment = "kept"})}));
  for (const Notes& notes : {Notes{.expires_in = 1s}, Notes{.counter = true}}) {
    const Edit edit{.operation = Operation::kReplace, .key = {1}, .details = Details(notes)};
    TableBuilder next(table, 1, {.threads = 1});
    next.add(std::array{NewRule{.rule = {{1}, 0, 1}, .details = edit.details}});
    for (const Result& result :
         {writer.apply(edit), writer.apply(std::span(&edit, 1)), writer.switch_to(next)})
      EXPECT_EQ(result.status, Status::invalid);
  }
}

class Expiry : public testing::TestWithParam<bool> {
 protected:
  std::string proposal() const {
    return member_.replica->propose(member_.time).value_or(cluster::Proposal{}).update;
  }
  // Gives how many rules are left.
  std::uint64_t pass(std::chrono::milliseconds time) {
    for (member_.time += time; member_.replica->proposal_due() <= member_.time;) {
      if (const std::string update = proposal(); !update.empty()) member_.decide({.update = update});
    }
    return rules();
  }
  std::uint64_t rules() const { return list_tables(member_.domain).front().rules; }

  AnyMember member_{small_domain(), {.threads = 1, .compact = GetParam()}};
};

INSTANTIATE_TEST_SUITE_P(Compact, Expiry, testing::Bool());

TEST_P(Expiry, ComesAtTheDeadlineThatTheLastEditLeft) {
  pass(1h);
  EXPECT_EQ(member_.replica->proposal_due(), kNever);
  for (const char* edit :
       {"insert 1 dst ::1 dport 1,3 expires-in 10s", "insert 1 ipv4", "insert 2 ipv4 expires-in 10s",
        "replace 2 src 1.2.3.4", "replace 2 action 1", "insert 3 any expires-in 1s", "replace 3 until never",
        "insert 4 any expires-in 1h", "replace 4 expires-in 11s"})
    ASSERT_TRUE(member_.edit(edit).took_effect()) << edit;
  EXPECT_EQ(pass(9999ms), 5);
  EXPECT_EQ(pass(1ms), 3);
  member_.replica = make_replica(member_.domain);
  EXPECT_EQ(pass(1s), 2);
  pass(2h);
  EXPECT_EQ(member_.replica->proposal_due(), kNever);
}

TEST_P(Expiry, LosesToARenewalToANewRuleAndToAClockThatWentBack) {
  for (const char* edit :
       {"insert 1 any expires-in 1s", "insert 2 any expires-in 1s", "insert 3 any expires-in 1s"})
    member_.edit(edit);
  member_.time += 1s;
  const std::string late = proposal();
  for (const char* edit : {"replace 1 expires-in 5s", "delete 2", "insert 2 any"}) member_.edit(edit);
  member_.time -= 1ms;
  EXPECT_EQ(member_.decide({.update = late}), (Verdict{0, 6}));
  EXPECT_EQ(pass(1s), 2) << "rule 3 is proposed again";
  EXPECT_EQ(member_.decide({.update = late}), (Verdict{0, 7}));
  EXPECT_EQ(pass(5s), 1);
}

TEST_P(Expiry, OutlastsEndlessRenewals) {
  pass(1s);
  member_.edit("insert 1 any expires-in 1m");
  member_.edit("insert 2 any expires-in 1h");
  for (int round = 0; round < 5000; ++round, member_.time += 1ms) member_.edit("replace 2 expires-in 1h");
  EXPECT_EQ(pass(1h - 2ms), 1);
  EXPECT_EQ(pass(1ms), 0);
}

TEST_P(Expiry, ALoadOrARollbackLeavesOutWhatHasExpired) {
  pass(10s);
  ASSERT_TRUE(member_
                  .load(image_of(std::array{parse_rule_line("1 any until 1970-01-01T00:00:10Z"),
                                            parse_rule_line("2 any expires-in 5s"),
                                            parse_rule_line("3 any until never")}))
                  .took_effect());
  EXPECT_EQ(rules(), 2);
  const std::string image = member_.snapshot();
  EXPECT_EQ(pass(4999ms), 2);
  EXPECT_EQ(pass(1ms), 1);
  ASSERT_TRUE(member_.load(image, kAmpleRoom, true).took_effect());
  EXPECT_EQ(rules(), 1);
}

TEST_P(Expiry, ARollbackGoesByTheTimeOfItsStageAndExpiresTheRestAfterItsSwitch) {
  for (const char* edit : {"insert 1 any expires-in 1000ms", "insert 2 any expires-in 1001ms",
                           "insert 3 any expires-in 1106ms", "insert 4 any expires-in 1107ms"})
    member_.edit(edit);
  const std::string image = member_.snapshot();
  ASSERT_TRUE(member_.load(image_of({})).took_effect());
  pass(1s);
  ASSERT_EQ(member_.stage(image, kAmpleRoom, true), cluster::Readiness::kReady);
  pass(106ms);
  // A host that restarts, or is late, builds the table after the deadlines.
  member_.replica.reset();
  member_.replica = make_replica(member_.domain, {.threads = 1, .compact = GetParam()});
  std::istringstream again(image);
  ASSERT_EQ(member_.replica->stage(member_.staged, again, {}), cluster::Readiness::kReady);
  ASSERT_TRUE(member_.switch_over().took_effect());
  EXPECT_EQ(rules(), 3);
  EXPECT_EQ(pass(0ms), 1);
  EXPECT_EQ(pass(1ms), 0);
}

// The tables, the file and the waiting records each have a rule that expires before the switch is made.
TEST(ExpiryDuringASwitch, IsProposedByTheLookoutAndLosesToARenewal) {
  AnyMember root(small_domain(), {.threads = 1, .compact = true});
  root.create("ddos");
  for (const char* edit : {"insert 1 any expires-in 1s", "insert 2 dport 2 expires-in 1s", "insert 3 dport 3",
                           "insert 4 any expires-in 1s"})
    root.edit(edit, 1);
  ASSERT_FALSE(root.replica->propose(root.time));
  root.stage(image_of(std::array{parse_rule_line("1 any expires-in 1s"), parse_rule_line("2 any")}));
  std::unique_ptr<cluster::Lookout> lookout = root.replica->post_lookout(root.staged);
  std::vector<std::string> waiting;
  for (const char* edit : {"replace 2 dport 22", "replace 3 expires-in 1s", "replace 4 expires-in 1h",
                           "insert 5 dst ::1 expires-in 1s"}) {
    waiting.push_back(encode_change(in_table(1), std::array{parse_edit(edit)}));
    lookout->foresee({.update = waiting.back(), .time = root.time});
  }
  EXPECT_FALSE(lookout->propose(root.time + 999ms));
  std::vector<std::string> proposed;
  while (const auto proposal = lookout->propose(root.time + 1s)) proposed.push_back(proposal->update);
  lookout.reset();

  ASSERT_TRUE(root.switch_over().took_effect());
  for (const std::string& update : waiting) ASSERT_TRUE(root.decide({.update = update}).took_effect());
  root.time += 1s;
  for (const std::string& update : proposed) root.decide({.update = update});
  for (const TableInfo& table : list_tables(root.domain)) EXPECT_EQ(table.rules, 1) << table.name;
}

class Counting : public testing::Test {
 protected:
  explicit Counting(const Domain& domain = small_domain()) : member_(domain) {}

  void send(std::uint32_t source, std::size_t packets) const {
    Processor self(member_.domain, "forwarder");
    const Guard section(self);
    std::vector<const Rule*> answers(packets);
    member_.table.lookup(std::vector(packets, Packet{source}), answers);
    member_.table.count(answers, std::vector(packets, 100U));
  }
  std::string counts() const {
    std::string text;
    for (const auto& [key, packets, bytes] : local_counts(member_.domain, kMainTable))
      text += fmt::format("{}:{}/{} ", key.number, packets, bytes);
    return text;
  }
  CounterPlace place_of(std::uint32_t number) const {
    return CounterSet::find(member_.domain)
        ->index.find(CounterName::hash_of(kMainTable, {number, host_match(number)}));
  }
  static std::string counted_rules(std::uint32_t first, std::uint32_t count) {
    const Details counted(Notes{.counter = true});
    std::vector<RuleLine> lines;
    for (std::uint32_t number = first; number < first + count; ++number)
      lines.push_back({{number, host_match(number)}, 0, 1, counted});
    return image_of(lines);
  }

  Member member_;
};

// A host in whose heap nothing is free but what the room does not count.
class CountingInAFullHeap : public Counting {
 protected:
  CountingInAFullHeap() : Counting(Domain::anonymous({.heap_bytes = 256 << 20, .max_processors = 64})) {}

  template <typename Decide>
  void expect_to_fit(Decide decide) {
    member_.replica->release(Position{member_.position});
    ASSERT_EQ(member_.domain.barrier(), Status::ok);
    Processor other(member_.domain, "other");
    std::vector<Draft> spans;
    for (std::size_t bytes = 64 * kExtentUnitBytes; bytes >= kExtentUnitBytes; bytes /= 2) {
      while (spans.emplace_back(other.allocate_extent(bytes))) continue;
    }
    ASSERT_EQ(spans.back().status(), Status::heap_full);
    ASSERT_THROW(decide(), Error);
    ASSERT_EQ(member_.domain.barrier(), Status::ok);
    EXPECT_TRUE(decide().took_effect());
  }
  void load_compiled() {
    std::vector<RuleLine> lines;
    for (std::uint32_t number = 1; number <= 30'000; ++number) {
      const auto [match, details] = pack({.family = Family::kIpv6, .source = {{number, 0}, 64}});
      lines.push_back({{number, match}, 0, 1, details});
    }
    member_.load(image_of(lines));
  }
};

TEST_F(CountingInAFullHeap, TheCompiledFormGivesWayToACounter) {
  load_compiled();
  expect_to_fit([this] { return member_.edit("replace 1 counter"); });
}

TEST_F(CountingInAFullHeap, TheCompiledFormGivesWayToANewTable) {
  load_compiled();
  expect_to_fit([this] { return member_.create("other"); });
}

TEST_F(CountingInAFullHeap, ScatteredCountersAreGatheredAndStayExact) {
  member_.load(counted_rules(1, 1));
  const std::uint32_t last =
      std::min<std::uint32_t>(4 * CounterSet::find(member_.domain)->columns, kMaxCounters);
  member_.load(counted_rules(1, last));
  std::vector<RuleEdit> erasures;
  for (std::uint32_t number = 2; number < last; ++number)
    erasures.push_back({Operation::kErase, number, host_match(number)});
  std::uint64_t sent = 0;
  {
    const std::jthread forwarder([&](const std::stop_token& stop) {
      for (; !stop.stop_requested() || sent == 0; sent += 64) send(1, 64), send(last, 64);
    });
    ASSERT_TRUE(member_.change(erasures).took_effect());
    std::vector too_large(
        300, RuleEdit{.operation = Operation::kInsert, .match = host_match(0), .bytes = kMaxRuleBytes});
    for (std::uint32_t number = last; RuleEdit & edit : too_large) edit.number = ++number;
    EXPECT_THROW(member_.change(too_large), Error);
  }
  const auto is_held = [](const Slot& page) { return static_cast<bool>(page.load()); };
  EXPECT_EQ(std::ranges::count_if(CounterSet::find(member_.domain)->column_pages, is_held), 1);
  EXPECT_TRUE(place_of(last).is_column());
  EXPECT_EQ(counts(), fmt::format("1:{0}/{0}00 {1}:{0}/{0}00 ", sent, last));
}

TEST_F(Counting, TakesNoMemoryForACounterThatItsOwnChangeRemoves) {
  member_.change({parse_edit("insert 1 dport 1 counter"), parse_edit("replace 1 dport 2"),
                  parse_edit("replace 1 no-counter")},
                 in_table(kMainTable));
  ASSERT_EQ(member_.table.revision(), 1U);
  EXPECT_EQ(CounterSet::find(member_.domain), nullptr);
}

TEST_F(Counting, LastsAsLongAsTheRulesNumberAndMatch) {
  for (const char* edit :
       {"insert 1 src 0.0.0.1 counter", "insert 2 src 0.0.0.2 counter", "insert 3 src 0.0.0.3"})
    member_.edit(edit);
  for (const std::uint32_t source : {1, 2, 3, 4}) send(source, std::size_t{source} * 50);
  EXPECT_EQ(counts(), "1:50/5000 2:100/10000 ");
  for (const char* edit :
       {"replace 1 action 9", "replace 1 comment x", "replace 2 src 0.0.0.4", "replace 3 counter"})
    member_.edit(edit);
  member_.replica = make_replica(member_.domain);
  for (const std::uint32_t source : {1, 2, 3, 4}) send(source, 1);
  EXPECT_EQ(counts(), "1:51/5100 2:1/100 3:1/100 ");
  member_.load(counted_rules(1, 2));
  EXPECT_EQ(counts(), "1:51/5100 2:0/0 ");
  for (const char* edit : {"replace 2 no-counter", "delete 1", "insert 1 src 0.0.0.1 counter"})
    member_.edit(edit);
  EXPECT_EQ(counts(), "1:0/0 ");
}

TEST_F(Counting, EndsWithinAChangeAsItDoesBetweenChanges) {
  member_.load(counted_rules(1, 4));
  for (const std::uint32_t source : {1, 2, 3, 4}) send(source, 50);
  member_.change({parse_edit("delete 1"), parse_edit("insert 1 src 0.0.0.1 counter"),
                  parse_edit("replace 2 no-counter"), parse_edit("replace 2 counter"),
                  parse_edit("replace 3 src 0.0.0.9"), parse_edit("replace 3 src 0.0.0.3"),
                  parse_edit("replace 4 action 1"), parse_edit("replace 4 src 0.0.0.4 counter")},
                 in_table(kMainTable));
  for (const std::uint32_t source : {1, 2, 3, 4}) send(source, 1);
  EXPECT_EQ(counts(), "1:1/100 2:1/100 3:1/100 4:51/5100 ");
}

TEST_F(Counting, IsExactBesideRulesThatComeAndGo) {
  member_.edit("insert 1 src 0.0.0.1 counter");
  std::atomic<std::uint64_t> sent = 0;
  {
    std::array<std::jthread, 4> forwarders;
    for (std::jthread& forwarder : forwarders) {
      forwarder = std::jthread([&](const std::stop_token& stop) {
        Processor self(member_.domain, "forwarder");
        for (std::array<const Rule*, 2> answers; !stop.stop_requested(); ++sent) {
          const Guard section(self);
          member_.table.lookup(std::array{Packet{1}, Packet{2}}, answers);
          member_.table.count(answers, std::array{7U, 7U});
        }
      });
    }
    for (int round = 0; round < 1000; ++round) {
      for (const char* edit :
           {"insert 2 src 0.0.0.2 counter", "replace 1 action 1", "delete 2", "insert 3 src 0.0.0.3 counter"})
        member_.edit(edit);
      ASSERT_THAT(counts(), testing::EndsWith(" 3:0/0 "));
      member_.edit("delete 3");
    }
  }
  EXPECT_EQ(counts(), fmt::format("1:{}/{} ", sent.load(), 7 * sent));
}

TEST_F(Counting, GoesOnBehindAStalledReaderWhoseLatePacketsReachNoOtherRule) {
  member_.load(counted_rules(1, 1));
  std::latch has_answer(1), may_go_on(1);
  std::jthread stalled([&] {
    Processor self(member_.domain, "stalled");
    const Guard section(self);
    const Rule* const answer = member_.table.lookup(Packet{1});
    const CounterPlace place = place_of(1);
    has_answer.count_down();
    may_go_on.wait();
    ++CounterSet::find(member_.domain)->cell(member_.domain, place.number(), 0)->packets;
    member_.table.count({&answer, 1}, std::array{1U});
  });
  has_answer.wait();
  // The room allows one page. A machine with few cores needs many rounds to use it up, and the reader would
  // hold a whole table for each load, so those rounds are edits.
  const std::uint32_t columns = CounterSet::find(member_.domain)->columns;
  const std::uint32_t rules = std::min(columns, kCountersForPage);
  const std::uint32_t rounds = 2 + columns / rules;
  EXPECT_TRUE(member_.load(counted_rules(1 + rules, rules)).took_effect());
  const Details counted(Notes{.counter = true});
  for (std::uint32_t round = 2; round <= rounds; ++round) {
    std::vector<RuleEdit> edits;
    for (std::uint32_t number = 1 + round * rules; number <= (round + 1) * rules; ++number) {
      edits.push_back({Operation::kErase, number - rules});
      edits.push_back({.operation = Operation::kInsert,
                       .number = number,
                       .match = host_match(number),
                       .details = counted});
    }
    EXPECT_TRUE(member_.change(edits).took_effect());
  }
  const std::uint32_t first = 1 + rounds * rules;
  EXPECT_FALSE(place_of(first).is_column()) << "the reader holds them all";
  send(first, 3);
  may_go_on.count_down();
  stalled.join();
  ASSERT_EQ(member_.domain.synchronize(), Status::ok);
  member_.replica->release(Position{member_.position});
  EXPECT_TRUE(place_of(first).is_column());
  send(first, 4);
  const std::vector<RuleCount> counts = local_counts(member_.domain, kMainTable);
  ASSERT_EQ(counts.size(), rules);
  for (const auto& [key, packets, bytes] : counts)
    ASSERT_EQ(packets * 1000 + bytes, key.number == first ? 7700 : 0);
}

TEST_F(Counting, GivesBackItsMemoryWithItsRoom) {
  const auto bytes_held = [this] {
    // An agent releases a position once, after its grace period.
    EXPECT_EQ(member_.domain.synchronize(), Status::ok);
    member_.replica->release(Position{member_.position});
    EXPECT_EQ(member_.domain.barrier(), Status::ok);
    return member_.domain.heap_usage().block_bytes;
  };
  member_.load(counted_rules(1, 1));
  const std::uint64_t before = bytes_held();
  for (int round = 1; round <= 2; ++round) {
    ASSERT_TRUE(member_.load(counted_rules(1, kMaxCounters)).took_effect());
    for (const std::uint32_t source : {1U, std::uint32_t{kMaxCounters}}) send(source, 1);
    EXPECT_THAT(counts(), testing::EndsWith(" 65535:0/0 65536:1/100 "));
    member_.replica = make_replica(member_.domain);
    ASSERT_TRUE(member_.load(counted_rules(1, 1)).took_effect());
    EXPECT_EQ(counts(), fmt::format("1:{0}/{0}00 ", round));
    EXPECT_LT(bytes_held(), before + kExtentUnitBytes);
  }
}

TEST_F(Counting, FindsEachOfTheMostCountersAfterALoadReplacesThemAll) {
  for (const std::uint32_t first : {1U, 1 + kMaxCounters})
    ASSERT_TRUE(member_.load(counted_rules(first, kMaxCounters)).took_effect());
  Processor self(member_.domain, "forwarder");
  for (std::uint32_t number = 1 + kMaxCounters; number <= 2 * kMaxCounters; ++number) {
    const Guard section(self);
    const Rule* const rule = member_.table.lookup(Packet{number});
    member_.table.count(std::array<const Rule*, 3>{rule, nullptr, rule}, std::array{number, 1U, number});
  }
  const std::vector<RuleCount> counts = local_counts(member_.domain, kMainTable);
  ASSERT_EQ(counts.size(), kMaxCounters);
  for (const auto& [key, packets, bytes] : counts)
    ASSERT_TRUE(packets == 2 && bytes == 2ULL * key.number) << key.number;
}

TEST_F(Counting, HasOneLimitForAllTheTables) {
  member_.create("other");
  EXPECT_EQ(rejection_of(member_.load(counted_rules(1, kMaxCounters + 1))), Rejection::kTooManyCounters);
  ASSERT_TRUE(member_.load(counted_rules(1, kMaxCounters)).took_effect());
  send(kMaxCounters, 1);
  EXPECT_THAT(counts(), testing::EndsWith(" 65535:0/0 65536:1/100 "));
  AnyMember coordinator(small_domain(), {.threads = 1, .compact = true});
  coordinator.restore(member_.snapshot());
  for (AnyMember* member : {static_cast<AnyMember*>(&member_), &coordinator}) {
    EXPECT_EQ(rejection_of(member->edit("insert 1 any counter", 1)), Rejection::kTooManyCounters);
    member->edit("delete 5");
    EXPECT_TRUE(member->edit("insert 1 any counter", 1).took_effect());
  }
}

TEST(HistoryRing, GivesWholeEntriesInOrderAndSkipsWhatItHasLost) {
  const Domain domain = small_domain();
  History writer(domain);
  History reader(domain);
  const auto record_of = [](std::uint64_t revision) {
    return std::string(mix(revision) % 3000, static_cast<char>(revision));
  };
  Crowd crowd(2);
  std::uint64_t written = 0, cursor = 0, gaps = 0;
  for (int round = 0; round < 40; ++round) {
    std::uint64_t last = written;
    for (std::uint32_t more = round % 8 == 7 ? 5000 : crowd.below(1000); more > 0; --more) {
      writer.draft(record_of(++written));
      writer.publish({.revision = written});
    }
    std::string record;
    for (History::Head head; reader.read(cursor, head, record); last = head.revision) {
      ASSERT_GT(head.revision, last);
      ASSERT_EQ(record, record_of(head.revision));
      gaps += head.revision != last + 1 ? 1 : 0;
    }
    ASSERT_EQ(last, written);
  }
  EXPECT_EQ(gaps, 5);
}

}  // namespace
}  // namespace gracetree::classifier
