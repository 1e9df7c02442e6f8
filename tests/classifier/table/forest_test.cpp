// The compiled form gives the answers of a linear scan, and goes on serving while its rules change.
#include <deque>
#include <set>
#include <thread>

#include "classifier/forest/compiler.hpp"
#include "classifier/generate/fill.hpp"
#include "classifier/lookup/hashed.hpp"
#include "classifier/write/writer_lock.hpp"
#include "fixture.hpp"
#include "gracetree/classifier/compiler.hpp"
#include "policies.hpp"

namespace gracetree::classifier {
namespace {

using Kind = Policy::Kind;

class ForestFixture : public TableFixture {
 protected:
  explicit ForestFixture(Kind kind = Kind::kFirewall) : policy_(kind, 7) {}
  ~ForestFixture() override {
    vectors_in_use = widest_;
    most_rules_undivided = undivided_;
  }

  void grow_to(std::uint64_t rules) {
    while (table_.totals().rules < rules) writer_.apply(policy_.insertion(numbers_));
  }
  void edit(int times) {
    for (; times > 0; --times, processor_.collect()) {
      const Guard guard(processor_);
      const Result result = writer_.apply(policy_.change(table_, numbers_));
      ASSERT_NE(result.outcome, Outcome::kRefused) << describe(result);
    }
  }
  void plan_anew() {
    drop_compiled_form(table_, processor_);
    ASSERT_EQ(compile(table_, processor_), Status::ok);
    ASSERT_TRUE(is_served());
  }
  bool is_served() {
    const Guard guard(processor_);
    return serving_forest(table_) != nullptr;
  }
  const Forest& forest() const {
    return *domain_.get<Forest>(TableAccess::header(table_).root_in(domain_.base())->forest.load());
  }
  void expect_scan(std::size_t packets) {
    const Guard guard(processor_);
    policy_.expect_answers_of_a_scan(table_, packets);
  }

  const Vectors widest_ = vectors_in_use;
  const std::uint64_t undivided_ = most_rules_undivided;
  Policy policy_;
  std::uint32_t numbers_ = kMaxRuleNumber;
};

// The parameters are the kind of rules, how many numbers they have, and the widest vectors to use.
class Forests : public ForestFixture,
                public testing::WithParamInterface<std::tuple<Kind, std::uint32_t, Vectors>> {
 protected:
  Forests() : ForestFixture(std::get<Kind>(GetParam())) {
    numbers_ = std::get<std::uint32_t>(GetParam());
    vectors_in_use = std::min(widest_, std::get<Vectors>(GetParam()));
  }
};

INSTANTIATE_TEST_SUITE_P(, Forests,
                         testing::Values(std::tuple(Kind::kFirewall, kMaxRuleNumber, Vectors::kAvx512),
                                         std::tuple(Kind::kFirewall, 300U, Vectors::kAvx2),
                                         std::tuple(Kind::kFirewall, 3U, Vectors::kBaseline),
                                         std::tuple(Kind::kNested, kMaxRuleNumber, Vectors::kAvx2),
                                         std::tuple(Kind::kNested, 1U, Vectors::kAvx512),
                                         std::tuple(Kind::kIpv6, kMaxRuleNumber, Vectors::kBaseline),
                                         std::tuple(Kind::kIpv6, 300U, Vectors::kAvx512),
                                         std::tuple(Kind::kWide, 100U, Vectors::kAvx2)),
                         [](const auto& test) { return std::to_string(test.index); });

TEST_P(Forests, AgreeWithAScanAtEverySize) {
  for (const std::size_t size : {1, 8, 9, 60, 500, 2000}) {
    grow_to(size);
    ASSERT_NO_FATAL_FAILURE(plan_anew()) << size;
    for (const std::size_t count : {1, 3, 13, 33, 2000}) ASSERT_NO_FATAL_FAILURE(expect_scan(count));
  }
  expect_no_leak();
}

// With few rules, new ones often take the slots and the lanes of erased ones.
TEST_P(Forests, ServeThroughEditsAndIntoNewIndexes) {
  std::uint64_t first_index = 0;
  for (int round = 0; round < 200; ++round) {
    grow_to(round < 100 ? 40 : 2 * round + 150);
    if (round % 100 == 0) {
      ASSERT_NO_FATAL_FAILURE(plan_anew());
      first_index = table_.index().id();
    }
    if (round % 50 == 25)
      TableAccess::header(table_).staging_until = TableAccess::header(table_).load_phase().epoch() + 30;
    const bool wanted_plan = TableAccess::header(table_).tail().wants_compiling;
    ASSERT_NO_FATAL_FAILURE(edit(3));
    if (!is_served()) {
      // So few edits may end a forest only by filling it. That takes the many entries of wide rules, or a
      // growing table of IPv6 rules whose call for a new plan goes unanswered.
      const Kind kind = std::get<Kind>(GetParam());
      ASSERT_TRUE(kind == Kind::kWide || (kind == Kind::kIpv6 && round > 100 && wanted_plan)) << round;
      ASSERT_LT(forest().capacity - forest().used_bytes, 8192U) << round;
      ASSERT_FALSE(forest().has_strays);
      ASSERT_NO_FATAL_FAILURE(expect_scan(20));
      ASSERT_NO_FATAL_FAILURE(plan_anew());
    }
    ASSERT_NO_FATAL_FAILURE(expect_scan(20)) << round;
  }
  EXPECT_NE(table_.index().id(), first_index);
  EXPECT_FALSE(serving_forest(table_)->has_strays);
  expect_no_leak();
}

TEST_P(Forests, AreReplacedBesideAWriter) {
  grow_to(600);
  std::atomic<int> plans = 0, edits = 0;
  const std::jthread planner([&](const std::stop_token& stop) {
    Processor processor(domain_, "planner");
    for (; !stop.stop_requested(); (void)processor.barrier()) {
      if (const Guard guard(processor); Forest* const forest = serving_forest(table_))
        forest->has_strays = true;
      const int began = edits;
      plans += compile(table_, processor) == Status::ok && edits != began ? 1 : 0;
    }
  });
  // No writer waits for a planner, so this one slows down until the planner keeps up. It never stops.
  std::chrono::microseconds pause(1000);
  for (const auto limit = std::chrono::steady_clock::now() + std::chrono::minutes(2); plans < 4;) {
    ASSERT_LT(std::chrono::steady_clock::now(), limit);
    std::this_thread::sleep_for(pause += pause / 64);
    // Counted here, since the scan's section holds the planner in its barrier.
    for (int left = 4; left > 0; --left, ++edits) ASSERT_NO_FATAL_FAILURE(edit(1));
    ASSERT_NO_FATAL_FAILURE(expect_scan(20));
  }
  // The last plan may have been published after the last scan.
  expect_scan(500);
}

using OneForest = ForestFixture;

// The judge is a model that shares nothing with the table, and it is asked after every edit.
TEST_F(OneForest, AgreesWithAModelThroughEdits) {
  Crowd crowd(7);
  const auto apply = [this](const Edit& edit) { ASSERT_EQ(writer_.apply(edit).outcome, model_.apply(edit)); };
  for (int round = 0; round < 150; ++round) {
    vectors_in_use = round % 2 == 0 ? widest_ : Vectors::kBaseline;
    while (model_.rules.size() < 30) apply(model_.random_edit(crowd, 5, true));
    while (model_.rules.size() > 50) apply({Operation::kErase, model_.rules.begin()->first});
    ASSERT_EQ(compile(table_, processor_), Status::ok);
    for (int edits = 0; edits < 30; ++edits) {
      apply(model_.random_edit(crowd, 5, true));
      ASSERT_TRUE(is_served());
      ASSERT_NO_FATAL_FAILURE(expect_model(crowd));
    }
  }
  expect_no_leak();
}

TEST_F(OneForest, ASmallTableKeepsItsIndexWhileTreesServe) {
  grow_to(100);
  ASSERT_NO_FATAL_FAILURE(plan_anew());
  const auto move_often = [this] {
    for (int moves = 0; moves < 1000; ++moves, processor_.collect()) {
      ASSERT_TRUE(writer_.apply({Operation::kInsert, {7, {.source = 7, .source_length = 32}}}));
      ASSERT_TRUE(writer_.apply({Operation::kErase, {7, {.source = 7, .source_length = 32}}}));
    }
  };
  ASSERT_NO_FATAL_FAILURE(move_often());  // which ends the index's growth
  const std::uint64_t index = table_.index().id();
  ASSERT_NO_FATAL_FAILURE(move_often());
  EXPECT_TRUE(is_served());
  EXPECT_EQ(table_.index().id(), index);
}

TEST_F(OneForest, ARulesTuplesAreThoseThatTakeIt) {
  for (int rules = 1; rules <= 500; ++rules) {
    grow_to(rules);
    Match match = policy_.match().match;
    if (rules % 8 == 0) match.protocol_mask = 0xF0;
    const Tuple own = Tuple::of(match);
    TupleSet takers = 0, fine = 0;
    for (unsigned number = 0; number < table_.index().tuples_to_search(); ++number) {
      const std::uint64_t tuple = table_.index().header->tuples[number].packed;
      if (!Tuple::takes(tuple, own.pack())) continue;
      takers |= host::bit(number);
      const Tuple lengths = Tuple::unpack(tuple);
      if (lengths.source / 8 == own.source / 8 && lengths.destination / 8 == own.destination / 8)
        fine |= host::bit(number);
    }
    ASSERT_EQ(takers_of(table_.index(), match).all, takers);
    ASSERT_EQ(takers_of(table_.index(), match).fine, fine);
  }
}

TEST_F(OneForest, SeveralThreadsCopyRulesOfBothFamilies) {
  Policy wide(Kind::kWide, 7);
  std::vector<NewRule> rules;
  for (std::uint32_t i = 1; i <= 66'000; ++i) {
    const Packed host{{.source = i << 8, .destination = i, .source_length = 32, .destination_length = 32}};
    const auto [match, details] = i <= 65'800 ? host : wide.match();
    rules.push_back({sealed_rule({i, match}), kMinRuleBytes, details});
  }
  TableBuilder builder(table_, rules.size(), {.threads = 2});
  builder.add(rules);
  ASSERT_TRUE(writer_.switch_to(builder));
  ASSERT_TRUE(is_served());
  ASSERT_TRUE(forest().division.hashed().empty());
  const Guard guard(processor_);
  for (const NewRule& host : std::span(rules).first(65'800))
    ASSERT_EQ(table_.lookup(host.rule.key.match.first_packet())->key, host.rule.key);
  table_.for_each([&](const Rule& rule, Ref) {
    if (rule.key.number <= 65'800) return;
    const WidePacket packet = wide.packet_near(rule);
    EXPECT_EQ(table_.lookup_wide(packet), HashSearch(table_.index(), {}).find(packet, kAnyVersion));
  });
}

// So many rules are sorted by several threads, and their edits are scouted.
TEST_F(OneForest, ALargeOneAgreesWithHashingAfterLoneAndJointEdits) {
  constexpr std::uint32_t kRules = 132'000, kEdits = 300;
  const auto key_of = [](std::uint32_t rule, std::uint32_t move) {
    const std::uint64_t bits = mix(rule + move * kRules);
    const Match match{.source = static_cast<std::uint32_t>(bits),
                      .destination = static_cast<std::uint32_t>(bits >> 32),
                      .source_length = static_cast<std::uint8_t>(12 + rule % 21),
                      .destination_length = static_cast<std::uint8_t>(14 + rule % 19)};
    return RuleKey{1 + rule * 1001, match.canonical()};
  };
  std::vector<NewRule> rules;
  for (std::uint32_t rule = 0; rule < kRules; ++rule) rules.push_back({sealed_rule(key_of(rule, 0))});
  TableBuilder builder(table_, rules.size(), {.threads = 2});
  builder.add(rules);
  ASSERT_TRUE(writer_.switch_to(builder));
  std::vector<Edit> edits;
  for (std::uint32_t rule = 0; rule < 2 * kEdits; ++rule)
    edits.push_back(
        {.operation = Operation::kReissue, .key = key_of(rule, 1), .target = Target::kNumberWithNewMatch});
  for (const Edit& edit : std::span(edits).first(kEdits)) ASSERT_TRUE(writer_.apply(edit));
  ASSERT_TRUE(writer_.apply(std::span(edits).last(kEdits)));
  ASSERT_TRUE(is_served());
  ASSERT_TRUE(forest().is_large);
  const Guard guard(processor_);
  for (std::uint32_t rule = 0; rule < kRules; rule += rule < 2 * kEdits ? 1 : 17) {
    for (const std::uint32_t move : {0, 1}) {
      const Packet packet = key_of(rule, move).match.last_packet();
      ASSERT_EQ(table_.lookup(packet), HashSearch(table_.index(), {}).find(packet, kAnyVersion)) << rule;
    }
  }
}

TEST(IcmpTypes, AreFoundAtEveryPlaceOfABurst) {
  const Packet syn{.protocol = 6, .tcp_flags = TcpFlags::of(2)};
  const Packet reply{.protocol = Packet::kIcmp, .tcp_flags = TcpFlags::of(0)};
  const Packet request{.protocol = Packet::kIcmp, .tcp_flags = TcpFlags::of(8)};
  std::array<Packet, 20> packets;
  for (std::size_t place = 0; place < packets.size(); ++place) {
    for (std::size_t i = 0; i < packets.size(); ++i) packets[i] = i % 3 == 0 ? reply : syn;
    packets[place] = request;
    for (std::size_t size = 0; size <= packets.size(); ++size)
      EXPECT_EQ(any_has_icmp_type(std::span(packets).first(size)), place < size) << place << " of " << size;
  }
}

TEST_F(OneForest, AGeneratedTableGetsTreesOnlyForRulesOfManyOtherShapes) {
  const Generator generator({1, 300'000, kSmallRules});
  fill(domain_, generator);
  ASSERT_TRUE(writer_.apply({Operation::kInsert, {7, {.source_length = 32, .destination_length = 32}}}));
  ASSERT_EQ(compile(table_, processor_), Status::ok);
  EXPECT_FALSE(is_served());
  Writer alone = TableAccess::sole_writer(table_, processor_);  // which starts no compiler
  while (!table_.index().sifts()) alone.apply(policy_.insertion(numbers_));
  const Compiled compiled = compile(table_, processor_, {});
  ASSERT_EQ(compiled.status, Status::ok);
  EXPECT_TRUE(compiled.is_divided);
  EXPECT_LT(forest().planned_bytes, generator.size());
  expect_scan(20);
}

TEST(ForestsRoom, GoesToRulesThatNeedIt) {
  const auto rules_that_fit = [](bool with_forest) {
    const Domain domain = Domain::anonymous({.heap_bytes = 64 << 20, .max_processors = 64});
    const Table table = fill(domain, Generator({1, 30'000, kSmallRules, Style::kPolicy}));
    Processor processor(domain, "test");
    EXPECT_NE(compiled_form_bytes(table), 0);
    if (!with_forest) drop_compiled_form(table, processor);
    EXPECT_EQ(processor.barrier(), Status::ok);
    Writer writer(table, processor);
    std::uint32_t count = 0;
    for (int refusals = 0; refusals < 2; ++refusals, (void)processor.barrier()) {
      while (writer.apply({Operation::kInsert, {1'000'000 + count, {}}, 0, kMaxRuleBytes})) ++count;
    }
    return count;
  };
  EXPECT_EQ(rules_that_fit(true), rules_that_fit(false));
}

class ForestBesideALoad : public TableFixture {
 protected:
  ForestBesideALoad() : TableFixture({.heap_bytes = 64 << 20, .max_processors = 64}) {
    fill(domain_, Generator({1, 30'000, kSmallRules, Style::kPolicy}));
  }

  bool fits(std::uint32_t count) try {
    EXPECT_EQ(processor_.barrier(), Status::ok);
    TableBuilder builder(table_, count, {.threads = 2});
    for (std::uint32_t number = 1; number <= count; ++number)
      builder.add(std::array{NewRule{{{number}, 0, 1}, kMaxRuleBytes}});
    return builder.finish().rules == count;
  } catch (const OutOfRoom&) {
    return false;
  }
};

TEST_F(ForestBesideALoad, GivesWay) {
  drop_compiled_form(table_, processor_);
  std::uint32_t count = 0;
  while (fits(count + 2)) count += 2;
  ASSERT_EQ(processor_.barrier(), Status::ok);
  ASSERT_EQ(compile(table_, processor_), Status::ok);
  ASSERT_NE(compiled_form_bytes(table_), 0);
  EXPECT_TRUE(fits(count));
}

TEST_F(ForestBesideALoad, OutlastsALoadThatFails) {
  EXPECT_FALSE(fits(64));
  EXPECT_NE(compiled_form_bytes(table_), 0);
  expect_no_leak();
}

TEST_F(ForestBesideALoad, StaysWhileAReaderWouldKeepItsRoom) {
  ASSERT_EQ(processor_.barrier(), Status::ok);
  const Guard stalled(processor_);
  const TableRoot& root = *TableAccess::header(table_).root_in(domain_.base());
  const Ref form = root.forest.load();
  ASSERT_TRUE(form);
  const std::vector<NewRule> too_many(64, NewRule{{{1}, 0, 1}, kMaxRuleBytes});
  {
    TableBuilder builder(table_, too_many.size());
    EXPECT_THROW((builder.add(too_many), builder.finish()), OutOfRoom);
  }
  EXPECT_TRUE(root.forest.load() == form);
}

TEST_F(OneForest, LookupsUseTheIndexWhileTheForestsLockIsKept) {
  grow_to(500);
  ASSERT_NO_FATAL_FAILURE(plan_anew());
  {
    const Held paused(TableAccess::locks(table_).forest, processor_);
    ASSERT_NO_FATAL_FAILURE(edit(10));
    EXPECT_FALSE(is_served());
    ASSERT_NO_FATAL_FAILURE(expect_scan(1000));
  }
  grow_to(table_.totals().rules + 1);
  ASSERT_TRUE(is_served());
  EXPECT_TRUE(serving_forest(table_)->has_strays);
  ASSERT_NO_FATAL_FAILURE(expect_scan(1000));
  ASSERT_EQ(compile(table_, processor_), Status::ok);
  EXPECT_FALSE(serving_forest(table_)->has_strays);
}

// An erased slot names the processor that erased it, in the bits where a block has its offset.
TEST_F(OneForest, LookupsPassEntriesWhoseSlotsAreErased) {
  const Generator generator({1, 30'000, kSmallRules, Style::kPolicy});
  fill(domain_, generator);
  ASSERT_TRUE(is_served() && forest().is_large);
  std::array<Packet, 4> packets;
  const Held paused(TableAccess::locks(table_).forest, processor_);
  std::deque<Processor> erasers;
  for (std::uint32_t index = 0; index < packets.size(); ++index) {
    Writer writer(table_, erasers.emplace_back(domain_, "eraser"));
    ASSERT_TRUE(writer.apply({Operation::kErase, generator.key(index)}));
    ASSERT_EQ(writer.settle(), Status::ok);
    packets[index] = generator.packet(index);
  }
  ASSERT_TRUE(is_served());
  const Guard guard(processor_);
  std::array<const Rule*, packets.size()> answers;
  table_.lookup(packets, answers);
  for (std::uint32_t index = 0; index < packets.size(); ++index)
    EXPECT_TRUE(answers[index] == nullptr || answers[index]->key != generator.key(index));
}

TEST_F(OneForest, ACompilerReplacesAForestThatIsFull) {
  grow_to(10);
  ASSERT_NO_FATAL_FAILURE(plan_anew());
  while (is_served()) grow_to(table_.totals().rules + 100);
  ASSERT_NO_FATAL_FAILURE(expect_scan(100));
  Compiler compiler(table_);
  compiler.notify();
  const auto limit = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (!is_served() && std::chrono::steady_clock::now() < limit) ASSERT_NO_FATAL_FAILURE(expect_scan(5));
  EXPECT_TRUE(is_served());
  expect_scan(100);
}

// Hashing searches such rules one by one, since their ranges share no prefixes.
TEST_F(OneForest, PortRulesForOneNetworkAreCutApart) {
  std::vector<NewRule> rules;
  const auto range = [](int i) {
    return PortRange{static_cast<std::uint16_t>(i * i * i),
                     static_cast<std::uint16_t>((i + 1) * (i + 1) * (i + 1) - 1)};
  };
  for (std::uint16_t i = 0; i < 1024; ++i)
    rules.push_back({sealed_rule({i + 1U, {0, 0xCB00'7100, range(i / 32), range(i % 32), 0, 24, 17, 0xFF}})});
  TableBuilder builder(table_, rules.size());
  builder.add(rules);
  ASSERT_TRUE(writer_.switch_to(builder));
  ASSERT_TRUE(is_served());
  const Forest& forest = *serving_forest(table_);
  const TreeMemory<kIpv4Words> memory = forest.memory<kIpv4Words>();
  for (const NewRule& added : rules) {
    unsigned steps = 0;
    for (const SharedEdge& root : forest.roots[0]) {
      Edge edge = root.load();
      for (; edge.is_node(); ++steps) {
        Node<kIpv4Words>& node = memory.node(edge.target);
        edge = node.children()[node.child_for(ipv4_key(added.rule.key.match.last_packet()))].load();
      }
      for (; edge.is_leaf(); ++steps) edge = memory.leaf(edge.target).next.load();
    }
    ASSERT_LE(steps, 16U) << added.rule.key.number;
  }
}

TEST_F(OneForest, AWriterCompilesALargeTableByItself) {
  const Generator generator({1, 66'000, kSmallRules, Style::kPolicy});
  for (std::uint32_t index = 0; index < generator.size(); ++index)
    ASSERT_TRUE(writer_.apply({Operation::kInsert, generator.key(index)}));
  const auto limit = std::chrono::steady_clock::now() + std::chrono::minutes(4);
  while (!is_served() && std::chrono::steady_clock::now() < limit)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  ASSERT_TRUE(is_served());
  const Guard guard(processor_);
  for (std::uint32_t index = 0; index < generator.size(); index += 7)
    ASSERT_EQ(table_.lookup(generator.packet(index))->key, generator.key(index));
}

TEST_F(OneForest, TheSameRulesInAnyOrderLoadAsTheSameTrees) {
  std::vector<NewRule> rules;
  for (std::uint32_t i = 0; i < 2000; ++i) rules.push_back({sealed_rule({1 + i / 4, policy_.match().match})});
  std::set<std::uint64_t> sizes;
  for (int load = 0; load < 3; ++load) {
    std::rotate(rules.begin(), rules.begin() + 777, rules.end());
    TableBuilder builder(table_, rules.size());
    builder.add(rules);
    ASSERT_TRUE(writer_.switch_to(builder));
    ASSERT_TRUE(is_served());
    sizes.insert(serving_forest(table_)->planned_bytes);
  }
  EXPECT_EQ(sizes.size(), 1);
}

TEST_F(OneForest, ScoresHoldNarrownessOnlyWhereTiesAreManyOrLarge) {
  for (std::uint32_t i = 0; i < 50; ++i)
    ASSERT_TRUE(writer_.apply({Operation::kInsert, {1 + i, {.source = i, .source_length = 32}}}));
  for (std::uint8_t length = 1; length <= 3; ++length) {
    ASSERT_TRUE(writer_.apply({Operation::kInsert, {7, {.source_length = length}}}));
    ASSERT_NO_FATAL_FAILURE(plan_anew());
    EXPECT_EQ(forest().scoring.narrowness_bits != 0, length == 3);
    ASSERT_NO_FATAL_FAILURE(expect_scan(500));
  }
}

TEST_F(OneForest, AnIpv6BlockListAgreesWithAScanThoughSourcesAreTestedFirst) {
  Policy others(Kind::kIpv6, 7);
  std::vector<NewRule> rules;
  for (std::uint32_t i = 1; i <= 8000; ++i) {
    // Ten rules of one host fill a leaf, so the rule for its network is in the leaf that follows.
    const Prefix source = i <= 4000
                              ? Prefix{{mix(i / 11), 7}, static_cast<std::uint8_t>(i % 11 != 10 ? 128 : 64)}
                              : Prefix{{mix(i), mix(i)}, static_cast<std::uint8_t>(48 + i % 81)};
    const WideMatch wide{.family = Family::kIpv6, .source = source};
    const auto [match, details] = i % 50 != 1 ? pack(wide) : others.match();
    rules.push_back({sealed_rule({i % 50 != 1 ? i : 10'000 + i, match}), kMinRuleBytes, details});
  }
  TableBuilder builder(table_, rules.size());
  builder.add(rules);
  ASSERT_TRUE(writer_.switch_to(builder));
  ASSERT_TRUE(forest().is_large && forest().lists_ipv6_sources);
  for (int round = 0; round < 4; ++round) {
    vectors_in_use = round % 2 == 0 ? widest_ : Vectors::kBaseline;
    ASSERT_TRUE(is_served());
    for (const std::size_t count : {3, 200}) ASSERT_NO_FATAL_FAILURE(expect_scan(count));
    for (int left = 30; left > 0; --left) ASSERT_TRUE(writer_.apply(others.insertion(10'000)));
  }
}

class DividedForest : public ForestFixture {
 protected:
  DividedForest() : ForestFixture(Kind::kFlows) { most_rules_undivided = 125; }
};

TEST_F(DividedForest, ExactRulesAreLeftToHashing) {
  for (const std::uint64_t size : {2000, 4000}) {
    grow_to(size);
    ASSERT_NO_FATAL_FAILURE(expect_scan(200));
    ASSERT_EQ(compile(table_, processor_), Status::ok);
    ASSERT_TRUE(is_served());
    EXPECT_FALSE(serving_forest(table_)->division.hashed().empty());
    EXPECT_LT(serving_forest(table_)->planned_bytes, size * sizeof(Leaf<kIpv4Words>) / kLeafLanes / 2);
    for (int round = 0; round < 10; ++round) {
      ASSERT_NO_FATAL_FAILURE(edit(50));
      ASSERT_NO_FATAL_FAILURE(expect_scan(100));
    }
  }
}

class SiftedForest : public ForestFixture {
 protected:
  SiftedForest() : ForestFixture(Kind::kPrefixes) {}
};

TEST_F(SiftedForest, PrefixesAreHashedBehindASieveAndOtherRulesGetTrees) {
  most_rules_undivided = 125;
  grow_to(3000);
  ASSERT_NO_FATAL_FAILURE(plan_anew());
  ASSERT_TRUE(forest().has_roots());
  ASSERT_NE(forest().division.sieve().by_source, 0);
  ASSERT_NE(forest().division.sieve().by_destination, 0);
  for (int round = 0; round < 10; ++round) {
    vectors_in_use = round % 2 == 0 ? widest_ : Vectors::kBaseline;
    ASSERT_NO_FATAL_FAILURE(edit(30));
    ASSERT_TRUE(is_served());
    for (const std::size_t count : {1, 3, 300}) ASSERT_NO_FATAL_FAILURE(expect_scan(count));
  }
}

// Packets for the network all pass its cell of the sieve, and would search each of its tuples that is hashed.
TEST_F(SiftedForest, PortRulesOfOneNetworkBehindABlockListGetTrees) {
  most_rules_undivided = 1000;
  std::vector<NewRule> rules;
  for (std::uint32_t i = 1; i <= 10'000; ++i)
    rules.push_back({sealed_rule({i, {.source = i << 18, .source_length = 32}})});
  const auto range = [](int i) {
    return PortRange{static_cast<std::uint16_t>(i * 3999), static_cast<std::uint16_t>((i + 1) * 3999 - 1)};
  };
  for (std::uint16_t i = 0; i < 256; ++i)
    rules.push_back(
        {sealed_rule({i + 20'000U, {0, 0xCB00'7100, range(i / 16), range(i % 16), 0, 24, 17, 0xFF}})});
  TableBuilder builder(table_, rules.size());
  builder.add(rules);
  ASSERT_TRUE(writer_.switch_to(builder));
  ASSERT_TRUE(is_served());
  EXPECT_NE(forest().division.sieve().by_source, 0);
  EXPECT_EQ(forest().division.sieve().by_destination, 0);
  expect_scan(1000);
}

TEST_F(SiftedForest, ALongBlockListSparesMostPacketsItsTuples) {
  std::vector<NewRule> rules{{sealed_rule({kMaxRuleNumber, {}})}};
  const auto prefix = [](std::uint32_t i) {
    return Match{.source = static_cast<std::uint32_t>(mix(i)),
                 .source_length = static_cast<std::uint8_t>(32 - i % 3 * 4)}
        .canonical();
  };
  for (std::uint32_t i = 1; i <= 50'000; ++i) rules.push_back({sealed_rule({i, prefix(i)})});
  TableBuilder builder(table_, rules.size());
  builder.add(rules);
  ASSERT_TRUE(writer_.switch_to(builder));
  ASSERT_TRUE(is_served());
  EXPECT_FALSE(forest().has_roots());
  int searched = 0;
  for (std::uint32_t i = 60'000; i < 61'000; ++i)
    searched += std::popcount<unsigned>(forest().sieve().tuples_for(prefix(i).first_packet()) &
                                        forest().division.sieve().by_source);
  EXPECT_LT(searched, 500);
  for (std::uint32_t i = 60'000; i < 60'100; ++i) {
    ASSERT_TRUE(writer_.apply({Operation::kInsert, {i, prefix(i)}}));
    const Guard guard(processor_);
    ASSERT_LE(table_.lookup(prefix(i).last_packet())->key.number, i);
  }
  ASSERT_TRUE(is_served());
  expect_scan(100);

  // Ranges that share no prefix join the default rule in its hashed tuple.
  for (std::uint16_t i = 1; i <= 60; ++i)
    ASSERT_TRUE(writer_.apply({Operation::kInsert, {i, {.source_ports = {i, 40'000}}}}));
  ASSERT_EQ(compile(table_, processor_), Status::ok);
  const Guard guard(processor_);
  EXPECT_FALSE(serving_forest(table_) != nullptr && !serving_forest(table_)->division.hashed().empty());
}

}  // namespace
}  // namespace gracetree::classifier
