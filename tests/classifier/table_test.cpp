#include <cstring>

#include "classifier/index/placement.hpp"
#include "support.hpp"

namespace gracetree::classifier {
namespace {

int overflows_in(const Index& index) {
  int sum = 0;
  for (const Bucket& bucket : std::span(index.buckets, index.bucket_count)) {
    for (const auto& count : bucket.overflows) sum += count;
  }
  return sum;
}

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
    for (Packet& packet : packets) packet = crowd.captured_packet();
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
  create(0);
  Crowd crowd(2);
  for (std::size_t round = 0; round < 600; ++round) {
    for (int i = 0; i < 8; ++i) ASSERT_NO_FATAL_FAILURE(apply(model_.random_edit(crowd, 2000, true)));
    ASSERT_NO_FATAL_FAILURE(expect_answers(crowd, round));
  }
  EXPECT_EQ(contents(*table_), model_.rules);
  ASSERT_EQ(processor_.barrier(), Status::ok);
  EXPECT_EQ(domain_.census().live_blocks, table_->summary().blocks);
  EXPECT_LE(table_->summary().blocks, model_.rules.size() + 3);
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

TEST_P(TableTest, FlagsCountOnlyForPacketsThatHaveThem) {
  create(0);
  constexpr std::uint8_t kSyn = 0x02, kAck = 0x10;
  apply({Operation::kInsert, {1, {.tcp_flags = kAck, .tcp_flags_mask = kAck}}});
  apply({Operation::kInsert, {2, {.tcp_flags = 0, .tcp_flags_mask = kSyn}}});
  apply({Operation::kInsert, {3}});
  const Guard guard(processor_);
  for (const auto& [flags, number] : {std::pair{TcpFlags{}, 1U},
                                      {TcpFlags::of(kAck | kSyn), 1U},
                                      {TcpFlags::of(0), 2U},
                                      {TcpFlags::of(kSyn), 3U}}) {
    const std::vector<Packet> packets(9, {.protocol = 6, .tcp_flags = flags});
    EXPECT_EQ(table_->lookup(packets[0])->key.number, number);
    expect_answers(packets);
  }
}

TEST_P(TableTest, AnIcmpTypeCountsOnlyInRulesForIcmpAlone) {
  create(0);
  apply({Operation::kInsert, {1, {.tcp_flags = 0x08, .tcp_flags_mask = 0x08}}});
  apply({Operation::kInsert,
         {2, {.protocol = 1, .protocol_mask = 0xFF, .tcp_flags = 0, .tcp_flags_mask = 0xFF}}});
  apply({Operation::kInsert,
         {3, {.protocol = 1, .protocol_mask = 0xFF, .tcp_flags = 8, .tcp_flags_mask = 0xFF}}});
  apply({Operation::kInsert, {4, {.tcp_flags = 0, .tcp_flags_mask = 0x01}}});
  for (const auto& [type, number] : {std::pair{0, 2U}, {8, 3U}, {13, 4U}}) {
    const std::vector<Packet> packets(9, {.protocol = 1, .tcp_flags = TcpFlags::of(type)});
    expect_answers(packets);
    const Guard guard(processor_);
    EXPECT_EQ(table_->lookup(packets[0])->key.number, number);
  }
}

TEST_P(TableTest, ALaterFragmentMatchesNoRuleThatAsksForPortsOrFlags) {
  create(0);
  apply({Operation::kInsert, {1, {.destination_ports = {0, 1023}}}});
  apply({Operation::kInsert, {2, {.source_ports = {0, 65534}}}});
  apply({Operation::kInsert, {3, {.tcp_flags_mask = 0x02}}});
  apply({Operation::kInsert, {4, {.protocol = 17, .protocol_mask = 0xFF}}});
  const Guard guard(processor_);
  const std::vector<Packet> packets(9, {.protocol = 17, .later_fragment = true});
  EXPECT_EQ(table_->lookup(packets[0])->key.number, 4);
  expect_answers(packets);
}

// With `keep_old` no rebuild clears the counts, so each must be taken back by its own erasure.
TEST_P(TableTest, ChurnLeavesNoOverflowCountsBehind) {
  create(600);
  Crowd crowd(5);
  const auto make = [&](const Edit& edit) {
    const Result result = writer_->apply(edit, {.keep_old = true});
    ASSERT_EQ(result.outcome, model_.apply(edit));
  };
  for (int round = 0; round < 10; ++round) {
    for (std::uint16_t port = 0; port < 20; ++port)  // No tuple tells these apart.
      make({Operation::kInsert, {crowd.below(99) + 1, {.source_ports = {port, 0xFFFF}}}});
    while (model_.rules.size() < 600) make({Operation::kInsert, {crowd.below(99) + 1, crowd.match()}});
    EXPECT_GT(overflows_in(table_->index()), 0);
    while (!model_.rules.empty()) make({Operation::kErase, model_.rules.begin()->first});
    EXPECT_EQ(overflows_in(table_->index()), 0);
  }
}

TEST_P(TableTest, InvalidEditsChangeNothing) {
  create(10);
  for (const Edit& edit :
       {Edit{.key = {0}}, Edit{.key = {kNoNumber}}, Edit{.key = {1, {.source_length = 33}}},
        Edit{.key = {1, {.source_ports = {2, 1}}}}, Edit{.key = {1}, .bytes = kMaxRuleBytes + 1}}) {
    EXPECT_EQ(writer_->apply(edit).status, Status::invalid);
  }
  EXPECT_EQ(table_->summary().rules, 0);
  EXPECT_EQ(table_->totals(), Totals{});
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
  const Table other = fill(small_domain(), generator, {.threads = 3});
  EXPECT_EQ(table_->summary(), other.summary());
  const Rule rule = *table_->find(generator.key(5));
  ASSERT_TRUE(Writer(*table_, processor_).apply({Operation::kReplace, rule.key, rule.action}));
  EXPECT_NE(table_->summary().digest, other.summary().digest);
  EXPECT_THROW(fill(domain_, generator), Error);
}

// Two tuples give a key one fingerprint, and its home under the second is the second stop of its search under
// the first. Which of the two ways counted the key as overflowed cannot be told from where the key lies.
class CrossedSearches : public testing::TestWithParam<bool> {
 protected:
  CrossedSearches() {
    apply({Operation::kInsert, {1, {.source = ~0U, .source_length = 32}}});
    index_ = table_.index();
  }

  static RuleKey key_for(std::uint32_t source) { return {1, {.source = source, .source_length = 32}}; }
  Probe home(const RuleKey& key, unsigned tuple) const {
    return home_under(index_, key.match, tuple, {.source = static_cast<std::uint8_t>(32 - tuple)});
  }
  void apply(const Edit& edit) { ASSERT_TRUE(writer_.apply(edit)); }

  template <typename Wanted>
  RuleKey next_key(Wanted wanted) {
    while (!wanted(key_for(++source_))) {
    }
    return key_for(source_);
  }

  Domain domain_ = small_domain();
  Processor processor_{domain_, "test"};
  Guard guard_{processor_};
  Table table_ = Table::create(domain_);
  Writer writer_{table_, processor_};
  Index index_;
  std::uint32_t source_ = 0;
};

// The parameter says whether the key has overflowed from its first stop, or comes before that is full.
INSTANTIATE_TEST_SUITE_P(, CrossedSearches, testing::Bool());

TEST_P(CrossedSearches, ErasingARuleHidesNoOtherRuleAndLeavesNoCount) {
  const RuleKey key = next_key([&](const RuleKey& k) {
    const Probe second = index_.next(home(k, 0));
    return second.fingerprint == home(k, 1).fingerprint && second.bucket == home(k, 1).bucket;
  });
  const Probe first = home(key, 0);
  ASSERT_TRUE(list_tuple(index_, {.source = 31}));
  if (!GetParam()) apply({Operation::kInsert, key});
  std::vector<RuleKey> others;
  for (unsigned i = 0; i <= Bucket::kSlots; ++i) {
    others.push_back(next_key([&](const RuleKey& k) {
      return home(k, 0).bucket == first.bucket && home(k, 0).fingerprint >> 13 == first.fingerprint >> 13;
    }));
    apply({Operation::kInsert, others.back()});
  }
  if (GetParam()) apply({Operation::kInsert, key});
  apply({Operation::kErase, key});
  for (const RuleKey& other : others) EXPECT_NE(table_.lookup(other.match.first_packet()), nullptr);
  for (const RuleKey& other : others) apply({Operation::kErase, other});
  EXPECT_EQ(overflows_in(index_), 0);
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
