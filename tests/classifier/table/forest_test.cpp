// The compiled form gives the answers of the rules as they are now, however old it is.
#include "classifier/forest/forest.hpp"

#include <thread>

#include "fixture.hpp"
#include "gracetree/classifier/compiler.hpp"

namespace gracetree::classifier {
namespace {

// The parameter is the widest vectors to use.
class Forests : public TableFixture, public testing::WithParamInterface<Vectors> {
 protected:
  Forests() { vectors_in_use = std::min(widest_, GetParam()); }
  ~Forests() override { vectors_in_use = widest_; }

  bool is_compiled() {
    const Guard guard(processor_);
    const auto* forest =
        domain_.get<Forest>(TableAccess::header(table_).root_in(domain_.base())->forest.load());
    return forest != nullptr && forest->index_id == table_.index().id() &&
           forest->links == table_.index().header->recent.count;
  }

  // Like a firewall's: hosts and networks from a few blocks, with well-known ports and a few ranges.
  Match policy_match() {
    const auto address = [&] {
      return static_cast<std::uint32_t>(mix(crowd_.below(6))) ^ crowd_.below(1 << 14);
    };
    const auto length = [&] {
      return std::array<std::uint8_t, 8>{0, 9, 22, 24, 27, 32, 32, 32}[crowd_.below(8)];
    };
    Match match = crowd_.flagged_match();
    match.source = address(), match.destination = address();
    match.source_length = length(), match.destination_length = length();
    return match.canonical();
  }

  void apply(const Edit& edit) { ASSERT_EQ(writer_.apply(edit).outcome, model_.apply(edit)); }

  // Packets at the corners of rules, and just outside them.
  void expect_corners(std::size_t count) {
    const std::vector<const Rule*> rules = table_.in_order();
    std::vector<Packet> packets(count);
    for (Packet& packet : packets) {
      const Match& match = rules[crowd_.below(rules.size())]->key.match;
      const Packet other = crowd_.captured_packet();
      packet = crowd_.below(2) == 0 ? match.first_packet() : match.last_packet();
      packet.tcp_flags = other.tcp_flags, packet.later_fragment = other.later_fragment;
      packet.source += crowd_.below(8) == 0 ? 1 : 0;
      packet.destination_port -= crowd_.below(8) == 0 ? 1 : 0;
    }
    std::vector<const Rule*> answers(count);
    const Guard guard(processor_);
    table_.lookup(packets, answers);
    for (std::size_t i = 0; i < count; ++i)
      ASSERT_EQ(answers[i] != nullptr ? *answers[i] : Rule{}, model_.lookup(packets[i]));
  }

  const Vectors widest_ = vectors_in_use;
  Crowd crowd_{7};
};

INSTANTIATE_TEST_SUITE_P(, Forests, testing::Values(Vectors::kBaseline, Vectors::kAvx2),
                         [](const auto& test) { return std::to_string(128 << test.index); });

TEST_P(Forests, AgreeWithAModelAtEverySize) {
  for (const std::size_t size : {1, 8, 9, 60, 500, 2000}) {
    while (model_.rules.size() < size) apply({Operation::kInsert, {1 + crowd_.below(1000), policy_match()}});
    ASSERT_EQ(compile(table_, processor_), Status::ok);
    ASSERT_TRUE(is_compiled()) << size;
    for (const std::size_t count : {1, 33, 2000}) ASSERT_NO_FATAL_FAILURE(expect_corners(count));
  }
  expect_no_leak();
}

// With so few rules and numbers, new rules often take the slots and the numbers of erased ones.
TEST_P(Forests, StayRightThroughEdits) {
  for (int round = 0; round < 150; ++round) {
    while (model_.rules.size() < 30) apply(model_.random_edit(crowd_, 5, true));
    while (model_.rules.size() > 50) apply({Operation::kErase, model_.rules.begin()->first});
    ASSERT_EQ(compile(table_, processor_), Status::ok);
    ASSERT_TRUE(is_compiled());
    for (int edit = 0; edit < 30; ++edit) {
      apply(model_.random_edit(crowd_, 5, true));
      ASSERT_NO_FATAL_FAILURE(expect_corners(20));
    }
  }
  expect_no_leak();
}

TEST_P(Forests, RulesThatNoCutSeparatesAreLeftToTheHashTables) {
  for (std::uint16_t i = 0; i < 300; ++i) {
    const auto length = static_cast<std::uint8_t>(i % 33);
    apply({Operation::kInsert, {1000U - i, {.destination_ports = {i, 0xFFFF}, .source_length = length}}});
  }
  ASSERT_EQ(compile(table_, processor_), Status::ok);
  EXPECT_FALSE(is_compiled());
  expect_corners(100);
}

TEST_P(Forests, ALoadIsCompiledAndACompilerKeepsItSo) {
  while (model_.rules.size() < 500)
    model_.apply({Operation::kInsert, {1 + crowd_.below(1000), policy_match()}});
  TableBuilder builder(table_, model_.rules.size());
  for (const auto& [key, rule] : model_.rules) builder.add(std::array{NewRule{rule}});
  ASSERT_TRUE(writer_.switch_to(builder));
  EXPECT_TRUE(is_compiled());
  Compiler compiler(table_);
  for (int round = 0; round < 3; ++round) {
    for (int i = 0; i < 40; ++i) apply({Operation::kInsert, {1 + crowd_.below(1000), policy_match()}});
    EXPECT_FALSE(is_compiled());
    compiler.notify();
    const auto limit = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    while (!is_compiled() && std::chrono::steady_clock::now() < limit)
      ASSERT_NO_FATAL_FAILURE(expect_corners(50));
    EXPECT_TRUE(is_compiled());
  }
}

}  // namespace
}  // namespace gracetree::classifier
