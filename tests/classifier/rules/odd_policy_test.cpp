// Policies whose rules are nearly alike: a change takes a bounded number of steps for each rule, and a host
// and a coordinator agree on it.
#include <fmt/format.h>

#include <random>

#include "classifier/forest/forest.hpp"
#include "classifier/lookup/hashed.hpp"
#include "classifier/table/layout.hpp"
#include "gracetree/classifier/compiler.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::uint32_t kRules = 3000;

// Rules that differ in one term, and share all the others.
class OddPolicy {
 public:
  explicit OddPolicy(std::uint32_t seed) {
    constexpr std::array kOwnTerms = {"interface {0}",       "length {0}",          "length {0}-65535",
                                      "src 10.{1}.{2}.0/24", "src 2001:db8::{0:x}", ""};
    constexpr std::array kSharedTerms = {"proto udp sport 53,123,389,1900 dport not 22,80,443",
                                         "proto tcp dport 1024-65535", "proto 6,17 dport 1,3,5,7,9,11,13,15"};
    std::mt19937 dice(seed);
    own_ = kOwnTerms[seed % kOwnTerms.size()];
    shared_ = kSharedTerms[dice() % kSharedTerms.size()];
    rules_with_number_ = own_.empty() ? 1 : std::array{kRules, kRules, kRules / 3, 1U}[dice() % 4];
    first_number_ = dice() % 2 == 0 ? 10 : kMaxRuleNumber - kRules;
  }

  std::string line(std::uint32_t i) const {
    return fmt::format("{} {} {}", first_number_ + i / rules_with_number_,
                       fmt::format(fmt::runtime(own_), i + 1, i / 256, i % 256), shared_);
  }
  std::string image() const {
    std::vector<RuleLine> lines(kRules);
    for (std::uint32_t i = 0; i < kRules; ++i) lines[i] = parse_rule_line(line(i));
    std::ranges::sort(lines, {}, &RuleLine::key);
    return image_of(lines);
  }
  std::vector<RuleEdit> change(std::string_view edit) const {
    std::vector<RuleEdit> edits(kRules);
    for (std::uint32_t i = 0; i < kRules; ++i)
      edits[i] = parse_edit(fmt::format(fmt::runtime(edit), line(i)));
    return edits;
  }

 private:
  std::string_view own_, shared_;
  std::uint32_t rules_with_number_, first_number_;
};

// The index can answer every lookup by itself, whatever has become of the forest.
void expect_answers_of_the_index(const Table& table) {
  for (const char* ports : {"proto udp sport 53 dport 7", "proto tcp sport 53 dport 2000"}) {
    for (std::uint32_t i = 0; i < kRules; i += kRules / 10) {
      const WidePacket packet = parse_wide_packet(fmt::format(
          "src 10.{1}.{2}.1 dst 192.0.2.1 {3} interface {0} length {0}", i + 1, i / 256, i % 256, ports));
      EXPECT_EQ(table.lookup_wide(packet),
                HashSearch(table.index(), {}).find(packet, [](const StoredRule&) { return true; }));
    }
  }
}

class OddPolicies : public testing::TestWithParam<std::uint32_t> {};

INSTANTIATE_TEST_SUITE_P(, OddPolicies, testing::Range(0U, 18U));

TEST_P(OddPolicies, AreChangedInBoundedSteps) {
  // Of one change, beyond Forest::kStepsForRule for each rule.
  constexpr std::uint64_t kMostSteps = 10'000'000;
  const OddPolicy policy(GetParam());
  SCOPED_TRACE(policy.line(kRules - 1));
  Member host;
  AnyMember coordinator(small_domain(), {.threads = 1, .compact = true});
  Processor reader(host.domain, "reader");
  ASSERT_EQ(host.load(policy.image()), coordinator.load(policy.image()));
  for (const char* edit :
       {"replace {} action 2", "replace {} comment x", "delete {}", "insert {}", "delete {}"}) {
    const std::vector<RuleEdit> change = policy.change(edit);
    host.replica->release(Position{host.position});
    const Guard section(reader);
    const Forest* const forest =
        host.domain.get<Forest>(TableAccess::header(host.table).root_in(host.domain.base())->forest.load());
    ASSERT_TRUE(host.change(change, in_table(kMainTable)).took_effect()) << edit;
    ASSERT_TRUE(coordinator.change(change, in_table(kMainTable)).took_effect()) << edit;
    ASSERT_LE(forest != nullptr ? forest->debt.load() : 0, kMostSteps) << edit;
    ASSERT_EQ(host.snapshot(), coordinator.snapshot()) << edit;
    expect_answers_of_the_index(host.table);
  }
}

// Such a number leaves a large tree of empty groups in the index. A rejected change leaves their count alone.
TEST(DrainedNumber, IsNotSearchedWholeForEachInsertion) {
  constexpr std::uint32_t kNamesakes = 50'000;
  std::vector<RuleLine> lines;
  std::vector<RuleEdit> edits;
  for (std::uint32_t address = 1; address <= kNamesakes; ++address) {
    lines.push_back({{10, host_match(address)}});
    edits.push_back({Operation::kErase, 10, host_match(address)});
  }
  Member host;
  host.load(image_of(lines));
  ASSERT_TRUE(host.change(edits).took_effect());
  for (RuleEdit& edit : edits) edit.operation = Operation::kInsert;
  edits.push_back(edits.back());
  ASSERT_FALSE(host.change(edits).took_effect());
  EXPECT_LE(host.table.index().header->number_costs.empty_groups_searched, kNamesakes);
}

// A program's own table, whose entries alone would fit the heap.
TEST(LargePlan, IsGivenUpAtItsLimit) {
  const Domain domain =
      Domain::anonymous({.heap_bytes = 64 << 20, .retired_limit = 1 << 20, .max_processors = 64});
  Member host(domain);
  std::vector<RuleLine> lines;
  for (std::uint32_t number = 1; number <= 20'000; ++number) {
    lines.push_back(parse_rule_line(fmt::format(
        "{0} dst 2001:db8:{0:x}::/64 proto udp sport 53,123,389,1900 dport not 22,80,443", number)));
  }
  ASSERT_TRUE(host.load(image_of(lines)).took_effect());
  host.replica.reset();
  Processor self(domain, "compiler");
  EXPECT_EQ(compile(host.table, self), Status::memory_full);
}

}  // namespace
}  // namespace gracetree::classifier
