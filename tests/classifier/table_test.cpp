#include <cstring>

#include "classifier/placement.hpp"
#include "support.hpp"

namespace gracetree::classifier {
namespace {

// The parameter is the widest vectors to use.
class TableTest : public testing::TestWithParam<Vectors> {
 protected:
  TableTest() { vectors_in_use = std::min(widest_, GetParam()); }
  ~TableTest() override { vectors_in_use = widest_; }

  void create(std::uint32_t capacity, Writer::Company company = Writer::Company::kShared) {
    table_ = Table::create(domain_, capacity);
    writer_.emplace(*table_, processor_, company);
  }

  void apply(const Edit& edit) { ASSERT_EQ(writer_->apply(edit).outcome, model_.apply(edit)); }

  void expect_answers(const std::vector<Packet>& packets) {
    const Guard guard(processor_);
    std::vector<const Rule*> answers(packets.size());
    table_->lookup(packets, answers);
    for (std::size_t i = 0; i < packets.size(); ++i) {
      ASSERT_EQ(answers[i] != nullptr ? *answers[i] : Rule{}, model_.lookup(packets[i]))
          << i << " of " << packets.size();
    }
  }

  void expect_answers(Crowd& crowd, std::size_t count) {
    std::vector<Packet> packets(count);
    for (Packet& packet : packets) packet = crowd.packet();
    expect_answers(packets);
  }

  const Vectors widest_ = vectors_in_use;
  Domain domain_ = small_domain();
  Processor processor_{domain_, "test"};
  std::optional<Table> table_;
  std::optional<Writer> writer_;
  Model model_;
};

INSTANTIATE_TEST_SUITE_P(, TableTest, testing::Values(Vectors::kBaseline, Vectors::kAvx2, Vectors::kAvx512),
                         [](const auto& test) { return std::to_string(128 << test.index); });

TEST_P(TableTest, AnEmptyTableMatchesNothing) {
  EXPECT_FALSE(Table::open(domain_));
  create(0);
  EXPECT_TRUE(Table::open(domain_));
  Crowd crowd(1);
  for (const std::size_t count : {0, 1, 40}) expect_answers(crowd, count);
}

TEST_P(TableTest, RandomEditsAgreeWithAModelAtEveryBatchSize) {
  create(3000);
  Crowd crowd(2);
  for (std::size_t round = 0; round < 600; ++round) {
    for (int i = 0; i < 8; ++i) ASSERT_NO_FATAL_FAILURE(apply(model_.random_edit(crowd, 2000)));
    ASSERT_NO_FATAL_FAILURE(expect_answers(crowd, round));
  }
  EXPECT_EQ(contents(*table_), model_.rules);
  ASSERT_EQ(processor_.barrier(), Status::ok);
  EXPECT_EQ(domain_.census().live_blocks, model_.rules.size());
}

TEST_P(TableTest, EqualNumbersGoToTheNarrowerRule) {
  create(1000, Writer::Company::kOnlyInserter);
  const Match narrow = parse_match("@10.0.0.0/24 0.0.0.0/0 0:65535 80:80 6/0xFF");
  for (const Match& match : {Match{}, narrow, parse_match("@10.0.0.0/24 0.0.0.0/0 0:65535 0:99 6/0xFF")}) {
    apply({Operation::kInsert, {kMaxRuleNumber, match}});
  }
  EXPECT_EQ(table_->lookup(narrow.first_packet())->key.match, narrow);
  Crowd crowd(3);
  for (int i = 0; i < 500; ++i) apply(model_.random_edit(crowd, 2));
  for (const std::size_t count : {1, 2, 500}) expect_answers(crowd, count);
}

TEST_P(TableTest, OneAddressPairHoldsThousandsOfRules) {
  create(4000);
  Match match = parse_match("@10.0.0.1/32 10.0.0.2/32 0:65535 0:65535 6/0xFF");
  std::vector<Packet> packets;
  for (std::uint16_t i = 0; i < 2000; ++i) {
    // Ranges across the middle share no prefix, so no tuple can tell them apart.
    match.destination_ports = {static_cast<std::uint16_t>(32767 - i), static_cast<std::uint16_t>(32768 + i)};
    apply({Operation::kInsert, {i + 1U, match}});
    if (i % 4 == 0) packets.push_back(match.first_packet());
  }
  for (std::uint16_t port = 0; port < 2000; ++port) {
    match.destination_ports = {port, port};
    apply({Operation::kInsert, {port + 1U, match}});
    if (port % 4 == 0) packets.push_back(match.first_packet());
  }
  expect_answers(packets);
  for (const auto& [key, rule] : contents(*table_)) {
    if (key.number % 3 != 0) apply({Operation::kErase, key});
  }
  expect_answers(packets);
}

TEST_P(TableTest, MoreShapesThanTuplesStillFit) {
  create(20'000);
  Crowd crowd(4);
  std::uint32_t number = 0;
  for (std::uint8_t source = 0; source <= 32; ++source) {
    for (std::uint8_t destination = 0; destination <= 32; ++destination) {
      const Match match{.source = ~0U, .source_length = source, .destination_length = destination};
      for (int copy = 0; copy < 10; ++copy) apply({Operation::kInsert, {100'000 - ++number, match}});
    }
  }
  EXPECT_GE(table_->summary().tuples, kMaxTuples - 26);
  expect_answers(crowd, 300);
}

TEST_P(TableTest, ATableOfFormatOneGetsASieve) {
  create(3000);
  Crowd crowd(5);
  for (int i = 0; i < 300; ++i) apply(model_.random_edit(crowd, 2000));
  ASSERT_GT(table_->summary().tuples, Sieve::kFewTuples);
  static_assert(offsetof(TableHeader, rules) == 64 + 96 * 32);
  table_->index().header->identity -= (TableHeader::kFormat - 1) << 56;
  std::memset(static_cast<void*>(table_->index().sieve), 0, sizeof(Sieve));
  create(0);
  for (const std::size_t count : {1, 300}) expect_answers(crowd, count);
  for (int i = 0; i < 300; ++i) apply(model_.random_edit(crowd, 2000));
  expect_answers(crowd, 300);
}

TEST_P(TableTest, ATableOfFormatOneKeepsAllItsTuples) {
  create(3000);
  TableHeader& header = *table_->index().header;
  // Format 1 let the first 71 tuples be of any shape.
  std::vector<Packet> packets;
  for (std::uint32_t i = 0; i < 71; ++i) {
    const Match match{.source = static_cast<std::uint32_t>(mix(i)),
                      .source_length = static_cast<std::uint8_t>(9 + i % 7),
                      .destination_length = static_cast<std::uint8_t>(9 + i / 7)};
    header.tuples[i].packed = Tuple::of(match).pack();
    apply({Operation::kInsert, {i + 1, match}});
    packets.push_back(match.first_packet());
  }
  ASSERT_EQ(table_->summary().tuples, 71);
  header.identity -= (TableHeader::kFormat - 1) << 56;
  std::memset(static_cast<void*>(table_->index().sieve), 0, sizeof(Sieve));
  create(0);
  expect_answers(packets);
  Crowd crowd(6);
  for (int i = 0; i < 1000; ++i) apply(model_.random_edit(crowd, 2000));
  EXPECT_GT(table_->summary().tuples, 71);
  EXPECT_EQ(contents(*table_), model_.rules);
  expect_answers(packets);
  for (const std::size_t count : {1, 300}) expect_answers(crowd, count);
}

TEST_P(TableTest, AFullTableRefusesUntilARuleGoes) {
  create(5);
  for (std::uint32_t number = 1; number <= 5; ++number) apply({Operation::kInsert, {number}});
  EXPECT_EQ(writer_->apply({Operation::kInsert, {6}}).outcome, Outcome::kTableFull);
  apply({Operation::kReplace, {2}, 7});
  apply({Operation::kErase, {1}});
  apply({Operation::kInsert, {6}});
  EXPECT_EQ(contents(*table_), model_.rules);
}

TEST_P(TableTest, ChurnLeavesNoOverflowCountsBehind) {
  create(600);
  Crowd crowd(5);
  const auto overflows = [&] {
    int sum = 0;
    for (const Bucket& bucket : std::span(table_->index().buckets, table_->index().bucket_count)) {
      for (const auto& count : bucket.overflows) sum += count;
    }
    return sum;
  };
  for (int round = 0; round < 10; ++round) {
    while (model_.rules.size() < 600) apply({Operation::kInsert, {crowd.below(99) + 1, crowd.match()}});
    EXPECT_GT(overflows(), 0);
    while (!model_.rules.empty()) apply({Operation::kErase, model_.rules.begin()->first});
    EXPECT_EQ(overflows(), 0);
  }
}

TEST_P(TableTest, InvalidEditsChangeNothing) {
  create(10);
  for (const Edit& edit :
       {Edit{.key = {0}}, Edit{.key = {kNoNumber}}, Edit{.key = {1, {.source_length = 33}}},
        Edit{.key = {1, {.source_ports = {2, 1}}}}, Edit{.key = {1}, .bytes = kMaxRuleBytes + 1}}) {
    EXPECT_EQ(writer_->apply(edit).status, Status::invalid);
  }
  EXPECT_EQ(table_->summary().blocks, 0);
}

TEST_P(TableTest, APreparedReplacementLosesToALaterOneAndCanLeaveTheFreeToItsCaller) {
  create(10);
  apply({Operation::kInsert, {1}});
  const Guard guard(processor_);
  Replacement stale = writer_->prepare({Operation::kReissue, {1}});
  const Result result = writer_->apply({Operation::kReissue, {1}, 0, kMaxRuleBytes}, {.keep_old = true});
  EXPECT_EQ(writer_->commit(stale), Status::conflict);
  EXPECT_EQ(result.before.tag(), 0x1'0000'0001);
  EXPECT_EQ(result.after.tag(), 0x1'0000'0002);
  EXPECT_EQ(rule_in(domain_.get<std::byte>(result.old_block)), result.before);
  EXPECT_EQ(domain_.free_now(result.old_block), Status::ok);
}

TEST_P(TableTest, TheDigestSeesVersionsButNotLayout) {
  const Generator generator({7, 3000, {64, 4096}});
  table_ = fill(domain_, generator, {.threads = 1});
  const Table other = fill(small_domain(), generator, {.threads = 3, .headroom = 1000});
  EXPECT_EQ(table_->summary(), other.summary());
  const Rule rule = *table_->find(generator.key(5));
  ASSERT_TRUE(Writer(*table_, processor_).apply({Operation::kReplace, rule.key, rule.action}));
  EXPECT_NE(table_->summary().digest, other.summary().digest);
  EXPECT_THROW(fill(domain_, generator), Error);
}

// A key's block, which lies at its home under one tuple, is also the second stop of its search under an
// earlier one. Taking it out must not uncount the rule that really has overflowed from the first stop.
class CrossedSearches : public testing::Test {
 protected:
  static RuleKey key_for(std::uint32_t source) { return {1, {.source = source, .source_length = 32}}; }
  Probe home(const RuleKey& key, unsigned tuple) const { return home_in(index_, key, tuple); }

  template <typename Wanted>
  RuleKey next_key(Wanted wanted) {
    while (!wanted(key_for(++source_))) {
    }
    return key_for(source_);
  }

  // Plants the key, and returns a rule that has overflowed from its first stop.
  RuleKey cross(RuleKey& key, bool placeholder) {
    list_tuple(index_, {.source = 32});
    list_tuple(index_, {.source = 31});
    key = next_key([&](const RuleKey& k) {
      const Probe second = index_.next(home(k, 0));
      return second.bucket == home(k, 1).bucket &&
             (placeholder || second.fingerprint == home(k, 1).fingerprint);
    });
    const Probe first = home(key, 0);
    EXPECT_EQ(writer_.load({key}, kMinRuleBytes,
                           {home(key, 1).bucket, placeholder ? kHidden : home(key, 1).fingerprint}),
              Status::ok);
    RuleKey last;
    for (unsigned i = 0; i <= Bucket::kSlots; ++i) {
      last = next_key([&](const RuleKey& k) {
        return home(k, 0).bucket == first.bucket && home(k, 0).fingerprint >> 13 == first.fingerprint >> 13;
      });
      EXPECT_EQ(writer_.load({last}, kMinRuleBytes, home(last, 0)), Status::ok);
    }
    return last;
  }

  Domain domain_ = small_domain();
  Processor processor_{domain_, "test"};
  Guard guard_{processor_};
  Table table_ = Table::create(domain_, 10);
  const Index& index_ = table_.index();
  Writer writer_{table_, processor_};
  std::uint32_t source_ = 0;
};

TEST_F(CrossedSearches, CancellingADeadWritersPlaceholderHidesNoOtherRule) {
  RuleKey key;
  const RuleKey bystander = cross(key, true);
  ASSERT_NE(table_.lookup(bystander.match.first_packet()), nullptr);
  ASSERT_TRUE(writer_.apply({Operation::kInsert, key}));
  ASSERT_TRUE(writer_.apply({Operation::kErase, key}));
  EXPECT_NE(table_.lookup(bystander.match.first_packet()), nullptr);
}

TEST_F(CrossedSearches, ErasingARuleHidesNoOtherRule) {
  RuleKey key;
  const RuleKey bystander = cross(key, false);
  ASSERT_NE(table_.lookup(bystander.match.first_packet()), nullptr);
  ASSERT_TRUE(writer_.apply({Operation::kErase, key}));
  EXPECT_NE(table_.lookup(bystander.match.first_packet()), nullptr);
}

TEST(Seal, CatchesAnotherRuleAnotherVersionAndPoison) {
  Rule rule = sealed_rule({9}, 4);
  EXPECT_TRUE(is_sealed_answer(&rule, 9));
  EXPECT_FALSE(is_sealed_answer(&rule, 10));
  EXPECT_FALSE(is_sealed_answer(nullptr, 9));
  const Rule torn{rule.key, rule.action, 5};
  EXPECT_FALSE(is_sealed_answer(&torn, 9));
  poison(reinterpret_cast<std::byte*>(&rule));
  EXPECT_FALSE(is_sealed_answer(&rule, 9));
}

TEST(Edit, VersionsWrapPastZero) { EXPECT_EQ(Edit{}.result(UINT32_MAX).version, 1); }

}  // namespace
}  // namespace gracetree::classifier
