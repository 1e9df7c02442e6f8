// Lookups in policies on one core: quiet, while another core changes rules, and by DPDK's rte_acl, in turns.
#include <fmt/format.h>

#include "bench.hpp"
#include "classifier/table/layout.hpp"
#include "gracetree/classifier/builder.hpp"
#include "rule_set.hpp"

namespace gracetree::classifier::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kMostRulesOfPeer = 200'000;  // it takes minutes for more, and then runs out of memory

template <typename Work>
double milliseconds_for(Work work) {
  const Clock::time_point start = Clock::now();
  work();
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

void load(const Table& table, const RuleSet& set) {
  std::vector<NewRule> rules;
  std::uint64_t bytes = 0;
  for (const auto& [match, details] : set.rules) {
    rules.push_back(
        {sealed_rule({static_cast<std::uint32_t>(rules.size() + 1), match}), kMinRuleBytes, details});
    bytes += block_bytes(kMinRuleBytes, details.get());
  }
  TableBuilder builder(table, rules.size(), {.bytes = bytes});
  builder.add(rules);
  Processor processor(table.domain(), "loader");
  require_right(static_cast<bool>(Writer(table, processor).switch_to(builder)));
}

// Makes 50,000 changes a second, of which every other one gives its rule a new match.
void keep_changing(const std::stop_token& stop, const Table& table, const RuleSet& set, Compiler& compiler,
                   Random& random) {
  Processor processor(table.domain(), "writer");
  Writer writer = TableAccess::sole_writer(table, processor);
  bool rematches = false;
  for (Clock::time_point due = Clock::now(); !stop.stop_requested(); due += std::chrono::microseconds(20)) {
    const auto index = static_cast<std::uint32_t>(random() % set.rules.size());
    rematches = !rematches;
    const auto [match, details] = rematches ? set.rematch(index, random()) : Packed{};
    std::this_thread::sleep_until(due);
    require_right(
        static_cast<bool>(writer.apply({.operation = Operation::kReissue,
                                        .key = {index + 1, match},
                                        .target = rematches ? Target::kNumberWithNewMatch : Target::kNumber,
                                        .details = details})));
    compiler.notify();
  }
}

// Lookups a second. `classify(first, count)` says whether all the answers were right.
template <typename Classify>
double rate_of(const Domain& domain, std::size_t packets, unsigned burst, double seconds, Classify classify) {
  return total_rate(domain, 1, seconds, [&](Processor& processor, unsigned, const std::atomic<bool>& stop) {
    std::uint64_t done = 0;
    for (std::size_t first = 0; !stop.load(std::memory_order_relaxed); processor.quiescent()) {
      const std::size_t count = std::min<std::size_t>(burst, packets - first);
      require_right(classify(first, count));
      first = first + count < packets ? first + count : 0;
      done += count;
    }
    return done;
  });
}

void time_rule_set(const Settings& settings, const std::string& name) {
  const RuleSet set = RuleSet::named(name);
  std::vector<Packet> basic(set.packets.size());
  std::ranges::transform(set.packets, basic.begin(), &WidePacket::basic);
  const Table table = Table::create(Domain::anonymous());
  const double own_build = milliseconds_for([&] { load(table, set); });
  std::optional<DpdkAcl> acl;
  const double peer_build = milliseconds_for([&] {
    try {
      // It takes minutes for nested ranges too.
      if (set.rules.size() <= kMostRulesOfPeer && name.find("nested:") == std::string::npos)
        acl.emplace(set.rules, set.packets);
    } catch (const std::length_error&) {  // NOLINT(bugprone-empty-catch): the line then has no rate for it
    }
  });
  Compiler compiler(table);
  Random random(settings.seed);

  fmt::print("{}, {} rules:", name, set.rules.size());
  for (const unsigned burst : settings.bursts) {
    std::vector<const Rule*> answers(burst);
    std::vector<std::uint32_t> numbers(burst);
    const auto by_table = [&](std::size_t first, std::size_t count) {
      set.packets.front().is_ipv6() ? table.lookup_wide(std::span(set.packets).subspan(first, count), answers)
                                    : table.lookup(std::span(basic).subspan(first, count), answers);
      return are_sealed_answers(std::span(answers).first(count), &set.answers[first]);
    };
    const auto by_peer = [&](std::size_t first, std::size_t count) {
      acl->classify(first, std::span(numbers).first(count));
      return std::ranges::equal(std::span(numbers).first(count),
                                std::span(set.answers).subspan(first, count));
    };
    const auto millions = [&](auto classify) {
      return rate_of(table.domain(), basic.size(), burst, settings.seconds, classify) / 1e6;
    };
    std::vector<double> quiet, edited, peer, ratios;
    for (unsigned round = 0; round < settings.rounds; ++round) {
      quiet.push_back(millions(by_table));
      if (acl) peer.push_back(millions(by_peer));
      const std::jthread writer(keep_changing, std::cref(table), std::cref(set), std::ref(compiler),
                                std::ref(random));
      edited.push_back(millions(by_table));
      if (acl) ratios.push_back(edited.back() / peer.back());
    }
    fmt::print("  burst {} {:.1f} ({:.1f}) M/s, edited {:.1f} ({:.1f})", burst, median(quiet), worst(quiet),
               median(edited), worst(edited));
    if (acl)
      fmt::print(", rte_acl {:.1f}, ratio {:.2f} ({:.2f})", median(peer), median(ratios), worst(ratios));
    fmt::print(";");
  }
  fmt::print("  loaded in {:.0f} ms{}\n", own_build,
             acl ? fmt::format(", rte_acl in {:.0f} ms", peer_build) : "");
}

}  // namespace

void time_rule_sets(const Settings& settings) {
  for (const std::string& name : settings.files) time_rule_set(settings, name);
}

}  // namespace gracetree::classifier::bench
