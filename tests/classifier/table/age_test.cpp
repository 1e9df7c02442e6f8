// A table that has had many edits costs what a new one with the same rules does. The cost is counted, not
// timed. GRACETREE_AGE_EDITS sets the number of edits; the audit gives 100 million.
#include "classifier/index/search.hpp"
#include "fixture.hpp"

namespace gracetree::classifier {
namespace {

std::uint64_t edits_to_make() {
  const char* given = std::getenv("GRACETREE_AGE_EDITS");  // NOLINT(concurrency-mt-unsafe)
  return given != nullptr ? std::stoull(given) : 240'000;
}

// The buckets and rules that a lookup reads, on average.
double lines_read(const Table& table, std::span<const Packet> packets) {
  const Index index = table.index();
  std::uint64_t lines = 0;
  for (const Packet& packet : packets) {
    const Rule* const winner = table.lookup(packet);
    for (TupleSet tuples = index.header->sieve.tuples_for(packet); tuples != 0; tuples &= tuples - 1) {
      const auto tuple = static_cast<unsigned>(std::countr_zero(tuples));
      const TupleEntry& entry = index.header->tuples[tuple];
      if (winner != nullptr && entry.bound() > winner->key.number) continue;
      index.for_each_bucket(
          index.home(packet, entry.load_mask(), tuple), [&](Bucket& bucket, Probe probe, std::uint32_t) {
            lines += 1 + static_cast<unsigned>(std::popcount(bucket.slots_with(probe.fingerprint)));
            return false;
          });
    }
  }
  return static_cast<double>(lines) / static_cast<double>(packets.size());
}

// Its layout follows from its hash seed and its edits alone.
class SeededTable {
 public:
  explicit SeededTable(std::uint64_t seed) { header_.identity = TableHeader::kFormat << 56 | seed << 32; }

  void apply(Operation operation, const RuleKey& key) {
    ASSERT_TRUE(writer_.apply({operation, key}));
    // Otherwise the next renewal would depend on how long a grace period takes.
    if (!header_.tail().old_index.is_due(table_.domain())) {
      ASSERT_EQ(processor_.barrier(), Status::ok);
      ASSERT_EQ(table_.domain().wait(header_.tail().old_index.ticket), Status::ok);
    }
  }
  const Table& table() const { return table_; }

 private:
  const Table table_ = Table::create(Domain::anonymous({.heap_bytes = 64 << 20, .max_processors = 8}));
  TableHeader& header_ = TableAccess::header(table_);
  Processor processor_{table_.domain(), "seeded"};
  Writer writer_{table_, processor_};
};

class Age : public TableFixture {
 protected:
  std::uint32_t any() { return static_cast<std::uint32_t>(random_()); }

  void apply(Operation operation, const RuleKey& key) {
    ASSERT_TRUE(writer_.apply({operation, key}));
    if (++edits_ % 64 == 0) processor_.collect();
  }

  // Each policy has networks, ports and prefix lengths of its own, and takes the last one's place rule by
  // rule. Returns a packet for each rule.
  template <typename Apply>
  std::vector<Packet> change_policy(Apply apply) {
    const std::array networks{any(), any(), any(), any()};
    const std::array lengths{any() % 33, any() % 33, 8 + any() % 25, 24U, 32U};
    std::vector<Match> next(kRules);
    for (std::uint32_t i = 0; i < kRules; ++i) {
      const auto address = [&] { return networks[any() % networks.size()] ^ (any() & 0x3'0F0F); };
      const auto length = [&] { return static_cast<std::uint8_t>(lengths[any() % lengths.size()]); };
      const auto port = static_cast<std::uint16_t>(networks[0] + any() % 200);
      next[i] = Match{address(), address(), {}, {port, port}, length(), length(), 6, 0xFF}.canonical();
      if (!policy_.empty()) apply(Operation::kErase, RuleKey{i + 1, policy_[i]});
      apply(Operation::kInsert, RuleKey{i + 1, next[i]});
    }
    policy_ = next;
    std::vector<Packet> packets(kRules);
    std::ranges::transform(policy_, packets.begin(), &Match::first_packet);
    return packets;
  }

  // Adds to the costs of the table, and of one that is built from its rules.
  void sample(std::span<const Packet> packets) {
    const Domain domain = small_domain();
    const Table fresh = Table::create(domain);

    Processor processor(domain, "fresh");
    Writer writer(fresh, processor);
    for (const Rule* rule : table_.in_order()) ASSERT_TRUE(writer.apply({Operation::kInsert, rule->key}));
    for (const Packet& packet : packets) {
      const Rule *const wanted = fresh.lookup(packet), *const answer = table_.lookup(packet);
      ASSERT_EQ(answer != nullptr ? answer->key : RuleKey{}, wanted != nullptr ? wanted->key : RuleKey{});
    }
    aged_ += lines_read(table_, packets);
    young_ += lines_read(fresh, packets);
  }

  // Judges the samples since the last call.
  void expect_lookups_as_new() {
    worst_ = std::max(worst_, aged_ / young_);
    EXPECT_LE(std::exchange(aged_, 0), 1.2 * std::exchange(young_, 0)) << "after " << edits_ << " edits";
  }

  void expect_memory_as_new() {
    std::printf("in %lu edits, lookups read at most %.3f times the lines of a new table's\n", edits_, worst_);
    EXPECT_GT(worst_, 0);
    expect_no_leak();
    EXPECT_LE(domain_.census().bytes, Table::footprint(0, 0) / 64 +
                                          Table::footprint(table_.totals().rules, table_.totals().bytes) -
                                          Table::footprint(0, 0));
  }

  static constexpr std::uint32_t kRules = 2000;  // of a policy

  Random random_{1};
  std::vector<Match> policy_;
  std::uint64_t edits_ = 0;
  double aged_ = 0, young_ = 0, worst_ = 0;
};

// Each customer's rules share one key, so they overflow buckets by the hundred.
TEST_F(Age, CrowdedKeysComeAndGo) {
  apply(Operation::kInsert, {1'000'000});
  std::vector<Packet> packets(2000);
  std::ranges::generate(packets, [&] { return Packet{any(), any(), 40'000, 443, 6}; });
  while (edits_ < edits_to_make() && !HasFailure()) {
    Match match{.source = any(), .destination = any(), .source_length = 32, .destination_length = 32};
    for (const Operation operation : {Operation::kInsert, Operation::kErase}) {
      for (std::uint16_t i = 0; i < 500; ++i) {
        match.destination_ports.low = static_cast<std::uint16_t>(30'000 - 50 * i);
        apply(operation, {i + 1U, match});
      }
    }
    // Every packet reads the one rule's bucket, which one customer's overflow either crosses or misses. So
    // each of the last 200 customers is judged.
    if (edits_ + 200'000 <= edits_to_make()) continue;
    sample(packets);
    expect_lookups_as_new();
  }
  expect_memory_as_new();
}

TEST_F(Age, PoliciesFollowEachOther) {
  for (unsigned samples = 0; edits_ < edits_to_make() && !HasFailure();) {
    const std::vector<Packet> packets =
        change_policy([&](Operation operation, const RuleKey& key) { apply(operation, key); });
    // Hash seeds alone can move one policy by a fifth, so the last 40 are judged five at a time.
    if (edits_ + 80 * kRules < edits_to_make()) continue;
    sample(packets);
    if (++samples % 5 == 0) expect_lookups_as_new();
  }
  expect_memory_as_new();
}

// So that no policy hides among others, each is judged by itself, over the first four hash seeds.
TEST_F(Age, NoSinglePolicyIsSlow) {
  std::array<SeededTable, 4> tables{SeededTable(1), SeededTable(2), SeededTable(3), SeededTable(4)};
  for (int policies = 0; policies < 40 && !HasFailure(); ++policies) {
    const std::vector<Packet> packets = change_policy([&](Operation operation, const RuleKey& key) {
      for (SeededTable& aged : tables) aged.apply(operation, key);
      ++edits_;
    });
    for (std::uint64_t seed = 0; const SeededTable& aged : tables) {
      SeededTable fresh(++seed);
      for (const Rule* rule : aged.table().in_order()) fresh.apply(Operation::kInsert, rule->key);
      aged_ += lines_read(aged.table(), packets);
      young_ += lines_read(fresh.table(), packets);
    }
    expect_lookups_as_new();
  }
  std::printf("a policy read at most %.6f times the lines of a new table's\n", worst_);
}

// A rebuild takes the rules in no order of priority, and so may an operator.
TEST_F(Age, WideRulesThatComeFirstDoNotDrawInNarrowOnes) {
  apply(Operation::kInsert, {1000});
  std::vector<Packet> packets;
  for (std::uint32_t number = 1; number < 100; ++number) {
    const Match match{any(), any(), {}, {}, 32, 32};
    apply(Operation::kInsert, {number, match});
    packets.push_back(match.first_packet());
  }
  EXPECT_LT(lines_read(table_, packets), 2.1);
}

TEST_F(Age, AnIndexShrinksWithItsTable) {
  const Generator generator({1, 30'000, kSmallRules});
  for (const Operation operation : {Operation::kInsert, Operation::kErase}) {
    for (std::uint32_t index = 0; index < generator.size(); ++index) apply(operation, generator.key(index));
  }
  EXPECT_LT(table_.index().bucket_count, IndexShape::for_rules(generator.size() / 2).buckets);
}

}  // namespace
}  // namespace gracetree::classifier
