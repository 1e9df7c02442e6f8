// Changes of several edits, their conditions and totals, and the ways to find a rule.
#include <set>

#include "classifier/write/editor.hpp"
#include "fixture.hpp"

namespace gracetree::classifier {
namespace {

using Changes = TableFixture;

TEST_F(Changes, AChangeIsMadeWholeOrNotAtAll) {
  Crowd crowd(1);
  std::uint64_t revision = 0;
  for (int round = 0; round < 1500; ++round) {
    Model after = model_;
    std::vector<Edit> edits;
    Outcome outcome = Outcome::kDone;
    for (std::uint32_t left = crowd.below(12); left-- > 0 && outcome == Outcome::kDone;) {
      edits.push_back(after.random_edit(crowd, 30, true));
      outcome = after.apply(edits.back());
      if (outcome != Outcome::kDone && crowd.below(4) != 0) edits.pop_back(), outcome = Outcome::kDone;
    }
    const Result result = writer_.apply(edits);
    ASSERT_EQ(result.outcome, outcome);
    if (result) model_ = after, ++revision;
    ASSERT_TRUE(result || result.edit == edits.size() - 1);
    ASSERT_EQ(result.revision, revision);
    if (round % 50 == 0) {
      ASSERT_NO_FATAL_FAILURE(expect_model(crowd));
    }
  }
  std::uint64_t bytes = 0;
  table_.for_each([&](const Rule& rule, Ref) { bytes += table_.bytes_of(rule); });
  EXPECT_EQ(table_.totals(), (Totals{revision, model_.rules.size(), bytes}));
  expect_no_leak();
}

TEST_F(Changes, TermsSetAndCheckTheRevision) {
  const std::array edits{Edit{Operation::kInsert, {1}}};
  EXPECT_EQ(writer_.apply(edits, {.if_revision = 1}).outcome, Outcome::kOtherRevision);
  EXPECT_EQ(writer_.apply(edits, {.if_revision = 0, .revision = 40, .mark = 7}).revision, 40);
  ASSERT_TRUE(writer_.apply({Operation::kReplace, {1}, 5, 128}));
  EXPECT_EQ(table_.totals(), (Totals{41, 1, 128, 7}));
  EXPECT_TRUE(writer_.apply(std::span<const Edit>{}, {.if_revision = 41, .revision = 41, .mark = 8}));
  EXPECT_EQ(table_.totals(), (Totals{41, 1, 128, 8}));
}

TEST_F(Changes, TheLargestChangeFitsAnEmptyTableAndALargerOneIsRefused) {
  std::vector<Edit> edits;
  for (std::uint32_t i = 0; i <= kMaxEditsInChange; ++i)
    edits.push_back({Operation::kInsert, {i + 1, {.source = i, .source_length = 32}}});
  EXPECT_EQ(writer_.apply(edits).status, Status::invalid);
  edits.pop_back();
  ASSERT_TRUE(writer_.apply(edits));
  for (Edit& edit : edits) edit.operation = Operation::kReplace;
  ASSERT_TRUE(writer_.apply(edits));
  EXPECT_EQ(table_.summary().rules, kMaxEditsInChange);
  expect_no_leak();
}

TEST_F(Changes, ANumberNamesItsOnlyRule) {
  const Match web{.destination_ports = {80, 80}}, mail{.destination_ports = {25, 25}};
  ASSERT_TRUE(writer_.apply({Operation::kInsert, {7, web}, 1}));
  const auto by = [](Target target, Operation operation, const Match& match) {
    return Edit{.operation = operation, .key = {7, match}, .action = 2, .target = target};
  };
  EXPECT_EQ(writer_.apply(by(Target::kNumber, Operation::kReplace, {})).after, (Rule{{7, web}, 2, 2}));
  EXPECT_EQ(writer_.apply(by(Target::kNumberWithNewMatch, Operation::kReplace, mail)).after,
            (Rule{{7, mail}, 2, 3}));
  ASSERT_TRUE(writer_.apply({Operation::kInsert, {7, web}}));
  EXPECT_EQ(writer_.apply(by(Target::kNumber, Operation::kReplace, {})).outcome, Outcome::kAmbiguous);
  EXPECT_EQ(writer_.apply(by(Target::kNumber, Operation::kErase, {})).outcome, Outcome::kAmbiguous);
  ASSERT_TRUE(writer_.apply({Operation::kErase, {7, web}}));
  EXPECT_EQ(writer_.apply(by(Target::kNumber, Operation::kErase, {})).before.key.match, mail);
  EXPECT_EQ(writer_.apply(by(Target::kNumber, Operation::kErase, {})).outcome, Outcome::kAbsent);
}

TEST_F(Changes, RulesAreFoundByNumberByMatchInOrderAndInShares) {
  Crowd crowd(2);
  // Hundreds of rules share each of the first numbers.
  for (int i = 0; i < 6000; ++i) {
    const Edit edit = model_.random_edit(crowd, i % 2 == 0 ? 3 : 2000, true);
    ASSERT_EQ(writer_.apply(edit).outcome, model_.apply(edit));
  }
  const Guard guard(processor_);
  std::vector<Rule> all;
  std::map<std::uint32_t, std::vector<Rule>> numbered{{2001, {}}};
  std::map<Match, std::vector<Rule>> matching;
  for (const auto& [key, rule] : model_.rules) {
    for (auto* rules : {&all, &numbered[key.number], &matching[key.match]}) rules->push_back(rule);
    ASSERT_EQ(*table_.find(key), rule);
  }
  std::vector<const Rule*> found;
  for (const auto& [number, rules] : numbered) {
    table_.find_numbered(number, found);
    ASSERT_EQ(copies_of(found), rules);
  }
  for (const auto& [match, rules] : matching) {
    table_.find_matching(match, found);
    ASSERT_EQ(copies_of(found), rules);
  }
  EXPECT_EQ(copies_of(table_.in_order()), all);
  std::vector<Rule> scanned;
  const std::uint64_t shares = table_.scan(0, 7, scanned);
  for (std::uint32_t part = 1; part < 7; ++part) ASSERT_EQ(table_.scan(part, 7, scanned), shares);
  std::ranges::sort(scanned, {}, &Rule::key);
  EXPECT_EQ(scanned, all);
}

TEST_F(Changes, NoEditCopiesMoreThanAFewBuckets) {
  const Generator generator({1, 120'000, kSmallRules});
  const Workspace::Rebuild& rebuild = TableAccess::header(table_).workspaces[0].rebuild;
  std::set<std::uint32_t> sizes;
  for (std::uint32_t index = 0; index < generator.size(); ++index) {
    const std::uint32_t before = rebuild.cursor;
    ASSERT_TRUE(writer_.apply({Operation::kInsert, generator.key(index), seal(index + 1, 1)}));
    ASSERT_LE(rebuild.cursor - (rebuild.cursor < before ? 0 : before), 32);
    sizes.insert(table_.index().bucket_count);
    processor_.collect();
  }
  EXPECT_GT(sizes.size(), 7);
  for (std::uint32_t index = 0; index < generator.size(); ++index)
    ASSERT_TRUE(is_sealed_answer(table_.lookup(generator.packet(index)), index + 1));
  expect_no_leak();
}

TEST_F(Changes, AGeneratedRuleWithANewMatchWinsItsPacketAndNoOther) {
  const Generator generator({4, 900, kSmallRules});
  fill(domain_, generator);
  Random random(1);
  for (int round = 0; round < 20; ++round) {
    for (int i = 0; i < 200; ++i) {
      const auto index = static_cast<std::uint32_t>(random() % generator.size());
      const Result result = writer_.apply(generator.rematch(index, random()));
      ASSERT_TRUE(result);
      ASSERT_NE(result.after.key, generator.key(index));
    }
    for (std::uint32_t index = 0; index < generator.size(); ++index)
      ASSERT_TRUE(is_sealed_answer(table_.lookup(generator.packet(index)), index + 1));
  }
}

// New matches lower the bounds of later tuples, which changes the order and the rounds in which a burst
// searches them.
TEST_F(Changes, ALargeTableAnswersAlikeWhateverItsTuplesBounds) {
  const Generator generator({5, 66'000, kSmallRules});
  fill(domain_, generator);
  const std::uint64_t index = table_.index().id();
  Random random(2);
  const auto any_rule = [&] { return static_cast<std::uint32_t>(random() % generator.size()); };
  const auto expect_answers = [&] {
    for (const std::size_t burst : {1, 7, 32, 200, 256, 3000}) {
      std::vector<std::uint32_t> numbers(burst);
      std::ranges::generate(numbers, any_rule);
      std::vector<Packet> packets(burst);
      generator.packets(numbers, packets);
      for (std::uint32_t& number : numbers) ++number;
      std::vector<const Rule*> answers(burst);
      table_.lookup(packets, answers);
      ASSERT_TRUE(are_sealed_answers(answers, numbers.data())) << burst;
    }
  };
  for (int i = 0; i < 50'000; ++i) ASSERT_TRUE(writer_.apply(generator.rematch(any_rule(), random())));
  EXPECT_EQ(table_.summary().tuples, 4);
  EXPECT_EQ(table_.index().id(), index);
  for (const std::uint8_t length : {24, 17, 9, 8, 1, 0, 33}) {
    ASSERT_NO_FATAL_FAILURE(expect_answers());
    // No generated packet has this protocol.
    const Match match{.source_length = std::min<std::uint8_t>(length, 32),
                      .destination_length = 24,
                      .protocol = 1,
                      .protocol_mask = 0xFF};
    ASSERT_TRUE(writer_.apply({Operation::kInsert, {length % 2 == 0 ? 1U : 40'000U, match}}));
  }
  expect_answers();
}

// A base, so that it outlasts the domain.
struct FreedVersions {
  Options observing() {
    Options options = small_options();
    options.on_free = [this](const Free& free) {
      if (holds_rule(free.bytes.data())) ++frees_.at(rule_in(free.bytes.data()).version);
    };
    return options;
  }
  std::array<std::atomic<int>, 4> frees_{};
};

struct ObservedChanges : FreedVersions, TableFixture {
  ObservedChanges() : TableFixture(observing()) {}
};

// The test holds a lane as a writer does that is paused just before its swap.
TEST_F(ObservedChanges, AChangePassesAPausedReplacementAndMakesItsSwapFail) {
  ASSERT_TRUE(writer_.apply({Operation::kInsert, {1}, 5}));
  const Rule rule = writer_.apply({Operation::kReplace, {1}, 6}).after;
  std::optional<Guard> guard(std::in_place, processor_);
  TableHeader& header = TableAccess::header(table_);
  const IndexEntry entry = locate(table_.index(), rule.key, [](const StoredRule&) { return true; }).value();
  const Held lane(TableAccess::locks(table_).lanes[kWorkspaces], processor_);
  announce(header.lanes[kWorkspaces], entry, header.load_phase().epoch(), {});
  ASSERT_TRUE(writer_.apply({Operation::kInsert, {2}}));
  EXPECT_NE(table_.index().slot(entry.position).load(), entry.held);
  EXPECT_EQ(*table_.find(rule.key), rule);
  EXPECT_EQ(*table_.index().rule(entry.held), rule);
  guard.reset();
  expect_no_leak();
  EXPECT_EQ(frees_.at(rule.version), 0);
  ASSERT_TRUE(writer_.apply({Operation::kErase, {1}}));
  expect_no_leak();
  EXPECT_EQ(frees_.at(rule.version), 1);
}

struct TightChanges : TableFixture {
  TightChanges() : TableFixture({.heap_bytes = 32 << 20, .retired_limit = 4 << 20, .max_processors = 8}) {}
};

TEST_F(TightChanges, AChangeThatDoesNotFitTheHeapLeavesNothing) {
  ASSERT_TRUE(writer_.apply({Operation::kInsert, {1}}));
  std::vector<Edit> edits{{Operation::kErase, {1}}};
  for (std::uint32_t number = 2; number < 40; ++number)
    edits.push_back({Operation::kInsert, {number}, 0, kMaxRuleBytes});
  EXPECT_EQ(writer_.apply(edits).status, Status::heap_full);
  EXPECT_EQ(table_.lookup(Packet{})->key.number, 1);
  EXPECT_EQ(table_.totals(), (Totals{1, 1, kMinRuleBytes}));
  while (writer_.settle() == Status::over_limit) ASSERT_EQ(processor_.barrier(), Status::ok);
  EXPECT_EQ(table_.summary().blocks, 3);
  expect_no_leak();
}

TEST_F(TightChanges, AtTheCapAChangeTakesEffectAndTheNextIsRefused) {
  std::vector<Edit> edits;
  for (std::uint32_t number = 1; number <= 8; ++number)
    edits.push_back({Operation::kInsert, {number}, 0, kMaxRuleBytes});
  ASSERT_TRUE(writer_.apply(edits));
  for (Edit& edit : edits) edit.operation = Operation::kErase;
  {
    const Guard holds_every_free(processor_);
    ASSERT_TRUE(writer_.apply(edits));
    EXPECT_EQ(table_.lookup(Packet{}), nullptr);
    EXPECT_LE(domain_.counters().retired_bytes, 4 << 20);
    EXPECT_EQ(writer_.apply({Operation::kInsert, {9}}).status, Status::over_limit);
  }
  while (writer_.settle() == Status::over_limit) ASSERT_EQ(processor_.barrier(), Status::ok);
  EXPECT_TRUE(writer_.apply({Operation::kInsert, {9}}));
  EXPECT_EQ(table_.summary().blocks, 3);
  expect_no_leak();
}

TEST_F(TightChanges, EveryRefusalGivesTheRevision) {
  const auto expect_refusal = [&](const Result& result, Status status) {
    EXPECT_EQ(result.status, status);
    EXPECT_EQ(result.revision, table_.revision()) << describe(result);
  };
  const Details counted(Notes{.counter = true});
  TableBuilder used(table_, 0), for_cluster(table_, 1), unused(table_, 0);
  for_cluster.add(std::array{NewRule{{{1}, 0, 1}, kMinRuleBytes, counted}});
  ASSERT_TRUE(writer_.switch_to(used));
  expect_refusal(writer_.switch_to(used), Status::invalid);
  expect_refusal(writer_.switch_to(for_cluster), Status::invalid);
  expect_refusal(writer_.apply(std::array{Edit{.key = {1}, .details = counted}}), Status::invalid);

  std::vector<Edit> edits;
  for (std::uint32_t number = 1; number <= 8; ++number)
    edits.push_back({Operation::kInsert, {number}, 0, kMaxRuleBytes});
  ASSERT_TRUE(writer_.apply(edits));
  for (Edit& edit : edits) edit.operation = Operation::kErase;
  const Guard holds_every_free(processor_);
  ASSERT_TRUE(writer_.apply(edits));
  expect_refusal(writer_.apply(std::array{Edit{.key = {9}}}), Status::over_limit);
  expect_refusal(writer_.switch_to(unused), Status::over_limit);
}

TEST(SmallCap, ARuleThatCouldNeverBeRetiredIsKeptAndHoldsUpNoOtherChange) {
  const Domain domain = Domain::anonymous({.retired_limit = 100'000, .log_reports = false});
  const Table table = Table::create(domain);
  Processor processor(domain, "writer");
  Writer writer(table, processor);
  ASSERT_TRUE(writer.apply({Operation::kInsert, {1}, 0, 200'000}));
  EXPECT_EQ(writer.apply({Operation::kErase, {1}}).status, Status::over_limit);
  EXPECT_TRUE(writer.apply({Operation::kInsert, {2}}));
}

}  // namespace
}  // namespace gracetree::classifier
