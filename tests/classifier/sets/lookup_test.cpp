// The answers of tables whose rules name sets.
#include <fmt/format.h>

#include <thread>

#include "../rules/layout_support.hpp"
#include "../wide_support.hpp"
#include "classifier/forest/compiler.hpp"
#include "classifier/forest/forest.hpp"
#include "support.hpp"

namespace gracetree::classifier {
namespace {

const Forest* forest_of(const Table& table) {
  const auto* forest =
      table.domain().get<Forest>(TableAccess::header(table).root_in(table.domain().base())->forest.load());
  return forest != nullptr && forest->is_current() ? forest : nullptr;
}

class SetPolicy {
 public:
  SetPolicy(std::uint64_t seed, std::size_t count) : clusters_(seed), wide_(seed), sets_(count) {
    for (std::size_t set = 0; set < count; ++set)
      EXPECT_TRUE(
          create_set(host, name_of(set), clusters_.change(sets_[set], 0, 60, 16).added).took_effect());
  }

  void load(std::uint32_t rules) {
    std::vector<RuleLine> lines;
    for (std::uint32_t number = 1; number <= rules; ++number) lines.push_back(draw(number));
    ASSERT_TRUE(host.load(image_of(lines)).took_effect());
  }
  void change() {
    const std::size_t set = clusters_.below(sets_.size());
    ASSERT_TRUE(
        change_set(host, {.name = name_of(set)}, clusters_.change(sets_[set], 5, 5, 16)).took_effect());
    const RuleLine line = draw(1 + clusters_.below(rules_.size()));
    ASSERT_EQ(rejection_of(
                  host.change({{.number = line.key.number, .match = line.key.match, .details = line.details}},
                              in_table(kMainTable))),
              Rejection::kNone)
        << format_rule_line(line);
    host.replica->release(Position{host.position});
  }

  // Gives how many packets a rule with a set has won.
  int check(std::size_t count) {
    std::vector<WidePacket> packets(count);
    std::vector<Packet> basic;
    for (WidePacket& packet : packets) {
      packet = wide_.packet();
      packet.source6 = clusters_.address(packet.family);
      packet.destination6 = clusters_.address(packet.family);
      std::tie(packet.basic.source, packet.basic.destination) =
          std::pair(packet.source6.ipv4(), packet.destination6.ipv4());
      if (packet.basic.protocol == 6)
        packet.basic.tcp_flags = TcpFlags::of(static_cast<std::uint8_t>(clusters_.below(256)));
      basic.push_back(packet.basic);
    }
    std::vector<const Rule*> answers(count), basic_answers(count);
    const Guard section(reader_);
    host.table.lookup_wide(packets, answers);
    host.table.lookup(basic, basic_answers);
    int by_sets = 0;
    for (std::size_t i = 0; i < count; ++i) {
      EXPECT_EQ(answers[i] != nullptr ? answers[i]->key.number : 0, winner(packets[i]));
      EXPECT_EQ(basic_answers[i] != nullptr ? basic_answers[i]->key.number : 0, winner({basic[i]}));
      by_sets +=
          answers[i] != nullptr && details_of(*answers[i]) != nullptr && details_of(*answers[i])->names_set()
              ? 1
              : 0;
    }
    return by_sets;
  }

  Member host;

 private:
  static std::string name_of(std::size_t set) { return std::to_string(set); }

  RuleLine draw(std::uint32_t number) {
    for (;;) try {
        WideMatch match = wide_.sound_match();
        const auto ask = [&](Prefix& prefix, std::string& set, bool& negated) {
          const std::uint32_t kind = clusters_.below(8);
          prefix = {};
          negated = kind == 0 || kind == 1;
          if (kind % 2 == 0) set = name_of(clusters_.below(sets_.size()));
          if (kind % 2 != 0 && kind != 7)
            prefix = {clusters_.address(match.family), static_cast<std::uint8_t>(8 + clusters_.below(25))};
        };
        ask(match.source, match.source_set, match.source_negated);
        ask(match.destination, match.destination_set, match.destination_negated);
        if (clusters_.below(4) == 0)
          std::tie(match.tcp_flags, match.tcp_flags_mask) =
              std::pair(clusters_.below(256), 1 << clusters_.below(8));
        // A rule that takes most packets would hide all those after it.
        if (match.source_set.empty() && match.destination_set.empty() && clusters_.below(4) != 0) continue;
        const Packed packed = pack(match);
        RuleLine line{{number, packed.match}, 0, 0, packed.details};
        EXPECT_EQ(parse_rule_line(format_rule_line(line)), line);
        rules_[number] = match;
        return line;
      } catch (const InputError&) {  // NOLINT(bugprone-empty-catch): another is drawn
      }
  }

  std::uint32_t winner(const WidePacket& packet) const {
    const auto holds = [&](const Prefix& prefix, const std::string& set, bool negated,
                           const Address& address) {
      return negated != (set.empty() ? plainly_holds({packet.family, prefix.address, prefix.length},
                                                     packet.family, address)
                                     : plainly_contains(sets_[std::stoul(set)], packet.family, address));
    };
    for (const auto& [number, match] : rules_) {
      WideMatch rest = match;
      rest.source = rest.destination = {};
      if (plainly_matches(rest, packet) &&
          holds(match.source, match.source_set, match.source_negated, packet.source()) &&
          holds(match.destination, match.destination_set, match.destination_negated, packet.destination()))
        return number;
    }
    return 0;
  }

  Clusters clusters_;
  WideCrowd wide_;
  std::vector<PlainSet> sets_;
  std::map<std::uint32_t, WideMatch> rules_;
  Processor reader_{host.domain, "reader"};
};

// Two sets make eight terms, which all have signs. Nine make more than a forest has signs for.
TEST(SetLookups, AgreeWithALinearMatcherWhileSetsAndRulesChange) {
  for (const auto& [sets, rules] : {std::pair(1U, 12U), {2U, 60U}, {2U, 300U}, {9U, 100U}}) {
    SetPolicy policy(sets + rules, sets);
    policy.load(rules);
    ASSERT_TRUE(forest_of(policy.host.table) != nullptr && forest_of(policy.host.table)->has_set_signs);
    int by_sets = 0;
    for (int round = 0; round < 120 && !HasFailure(); ++round) {
      by_sets += policy.check(round % 3 == 0 ? 1 : 40);
      policy.change();
      Processor self(policy.host.domain, "dropper");
      if (round % 40 == 30) free_compiled_form(policy.host.table, self, {});
    }
    EXPECT_GT(by_sets, 200);
  }
}

TEST(SetLookups, ARuleThatIsInsertedGetsItsSignsFromTheNextPlan) {
  Member host;
  ASSERT_TRUE(create_set(host, "a", entries({"10.0.0.0/8"})).took_effect());
  ASSERT_TRUE(host.load(image_of(std::vector{parse_rule_line("9 any")})).took_effect());
  ASSERT_TRUE(host.edit("insert 1 src @a").took_effect());
  Processor reader(host.domain, "reader");
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  for (bool has_signs = false; !has_signs; std::this_thread::yield()) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    const Guard section(reader);
    has_signs = forest_of(host.table) != nullptr && forest_of(host.table)->has_set_signs;
    ASSERT_EQ(host.table.lookup(Packet{10 << 24})->key.number, 1U);
    ASSERT_EQ(host.table.lookup(Packet{11 << 24})->key.number, 9U);
  }
}

TEST(SetLookups, EitherSideOfARolloutMayNameASet) {
  Member host(small_domain(), {.threads = 1, .host = "a"});
  const auto step = [&](const LayoutChange& change, std::optional<std::string> image = {}) {
    return rejection_of(Logged{layout_record(change, in_table(kMainTable)), std::move(image)}.apply_to(host));
  };
  Processor reader(host.domain, "reader");
  const auto winner = [&](std::uint32_t source) {
    const Guard section(reader);
    const Rule* const rule = host.table.lookup(Packet{source});
    return rule != nullptr ? rule->key.number : 0;
  };
  const LayoutChange staging{.kind = LayoutKind::kStage, .selector = Selector::parse("name=b")};
  const std::string image = image_of(std::vector{parse_rule_line("5 src @a")});
  ASSERT_TRUE(host.edit("insert 9 any").took_effect());
  EXPECT_EQ(step(staging, image), Rejection::kNoSet);
  ASSERT_TRUE(create_set(host, "a", entries({"0.0.0.1"})).took_effect());
  ASSERT_EQ(step(staging, image), Rejection::kNone);
  EXPECT_EQ(rejection_of(host.edit("insert 1 dst @b")), Rejection::kNoSet);
  EXPECT_EQ(delete_set(host, "a"), rejected(Rejection::kSetInUse, 5));
  EXPECT_EQ(winner(1), 9U);
  ASSERT_EQ(step({LayoutKind::kWiden, {}, {}, Selector::parse("name=a"), 2}), Rejection::kNone);
  EXPECT_EQ(std::pair(winner(1), winner(2)), std::pair(5U, 0U));
  EXPECT_EQ(delete_set(host, "a"), rejected(Rejection::kSetInUse, 5));
  ASSERT_EQ(step({LayoutKind::kAbort, {}, {}, Selector::parse("all"), 2}), Rejection::kNone);
  EXPECT_TRUE(delete_set(host, "a").took_effect());
}

// Calls `check(answers)` for bursts of the packets until the result is dropped.
std::jthread keep_reading(const Table& table, std::vector<Packet> packets, std::atomic<std::uint64_t>& bursts,
                          std::function<void(std::span<const Rule* const>)> check) {
  return std::jthread(
      [&, packets = std::move(packets), check = std::move(check)](const std::stop_token& stop) {
        Processor self(table.domain(), "reader");
        for (std::vector<const Rule*> answers(packets.size());
             !stop.stop_requested() && !testing::Test::HasFailure(); ++bursts) {
          const Guard section(self);
          table.lookup(packets, answers);
          check(answers);
        }
      });
}

// The set holds address N from its Nth change on, and rule 2 gets action N after that change and before the
// next.
TEST(SetLookups, ABurstSeesTheTableAndTheSetsAtOneMoment) {
  constexpr std::uint32_t kAddresses = 200;
  const auto only = [](std::uint32_t step) {
    return Prefixes{{Family::kIpv4, Address::of_ipv4(step % kAddresses), 32}};
  };
  Member host;
  ASSERT_TRUE(create_set(host, "a", only(0)).took_effect());
  ASSERT_TRUE(
      host.load(image_of(std::vector{parse_rule_line("1 src @a"), parse_rule_line("2 ipv4 action 0")}))
          .took_effect());
  std::vector<Packet> packets;
  while (packets.size() < kAddresses) packets.push_back({static_cast<std::uint32_t>(packets.size())});
  std::atomic<std::uint64_t> bursts = 0;
  const std::jthread reader =
      keep_reading(host.table, packets, bursts, [](std::span<const Rule* const> answers) {
        const auto is_member = [](const Rule* rule) { return rule->key.number == 1; };
        ASSERT_EQ(std::ranges::count_if(answers, is_member), 1);
        const auto member =
            static_cast<std::uint32_t>(std::ranges::find_if(answers, is_member) - answers.begin());
        for (const Rule* rule : answers) {
          if (!is_member(rule)) {
            ASSERT_LE((member + kAddresses - rule->action % kAddresses) % kAddresses, 1U);
          }
        }
      });
  for (std::uint32_t step = 1; (step < 20'000 || bursts < 2000) && !HasFailure(); ++step) {
    ASSERT_TRUE(change_set(host, {.name = "a"}, {only(step - 1), only(step)}).took_effect());
    ASSERT_TRUE(host.change({{.number = 2, .action = step}}, {}).took_effect());
    host.replica->release(Position{host.position});
  }
}

// In each state the rules name another set, and both sets change, so any mixture gives another answer.
TEST(SetLookups, ATableKeepsItsSetsUntilACheckpointReplacesBoth) {
  Member host;
  AnyMember source(small_domain(), {.threads = 1, .compact = true});
  const auto advance = [&](std::uint32_t step) {
    const std::string name = fmt::format("s{}", step);
    ASSERT_TRUE(create_set(source, name, entries({"10.0.0.1"})).took_effect());
    ASSERT_TRUE(source.load(image_of(std::vector{parse_rule_line("1 src @" + name)})).took_effect());
    delete_set(source, fmt::format("s{}", step - 1));
    std::istringstream in(source.snapshot());
    host.replica->advance_to(in, Position{source.position + 1});
    host.replica->release(Position{source.position});
  };
  advance(1);
  std::atomic<std::uint64_t> bursts = 0;
  const std::jthread reader = keep_reading(host.table, {{0x0A00'0001}, {0x0A00'0002}}, bursts,
                                           [](std::span<const Rule* const> answers) {
                                             ASSERT_TRUE(answers[0] != nullptr && answers[1] == nullptr);
                                           });
  for (std::uint32_t step = 2; (step < 40 || bursts < 1000) && !HasFailure(); ++step) advance(step);
  EXPECT_EQ(list_sets(host.domain), list_sets(source.domain));
}

}  // namespace
}  // namespace gracetree::classifier
