// The table is scanned in short sections, so rules that are edited meanwhile may be seen in any state. The
// replica lists their numbers, and they are read again. Each round has fewer to read than the one before.
// The listing is exact after a round that no change has overlapped.
#include "classifier/cluster/listing.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <unordered_map>

#include "classifier/cluster/shared_state.hpp"
#include "classifier/cluster/staged_table.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::classifier {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::uint64_t kRulesInSection = 4096;

class Lister {
 public:
  Lister(const Table& table, std::chrono::milliseconds timeout, Admission admission)
      : table_(table),
        edited_(SharedState::of(table.domain()).edited),
        processor_(table.domain(), fmt::format("list/{}", getpid()), admission),
        timeout_(timeout) {}

  // Nothing if the table or its index was replaced meanwhile.
  std::optional<RuleClient::Listing> attempt() {
    cursor_ = edited_.ended.load(std::memory_order_acquire);
    edited_rules_.clear();
    RuleClient::Listing listing;
    if (!scan(listing.rules)) return std::nullopt;
    const auto deadline = Clock::now() + timeout_;
    for (Round round{}; round != Round::kExact;) {
      listing.revision = table_.revision();
      if ((round = read_edited()) == Round::kLost || Clock::now() > deadline) return std::nullopt;
    }
    std::erase_if(listing.rules, [&](const Rule& rule) { return edited_rules_.contains(rule.key.number); });
    for (const auto& [number, rules] : edited_rules_)
      listing.rules.insert(listing.rules.end(), rules.begin(), rules.end());
    return listing;
  }

 private:
  enum class Round : std::uint8_t { kOverlapped, kExact, kLost };

  template <typename Read>
  auto in_section(Read read) {
    if (processor_.try_lock(timeout_) != Status::ok)
      throw cluster::Error("this host has not joined the cluster");
    const auto unlock = [](Processor* processor) { processor->unlock(); };
    const std::unique_ptr<Processor, decltype(unlock)> section(&processor_, unlock);
    return read();
  }

  bool scan(std::vector<Rule>& rules) {
    const std::uint64_t expected = table_.totals().rules;
    rules.reserve(expected + expected / 8);
    const auto parts = static_cast<std::uint32_t>(expected / kRulesInSection + 1);
    std::optional<std::uint64_t> index;
    for (std::uint32_t part = 0; part < parts; ++part) {
      const std::uint64_t scanned = in_section([&] { return table_.scan(part, parts, rules); });
      if (std::exchange(index, scanned).value_or(scanned) != scanned || read_edited() == Round::kLost)
        return false;
    }
    return true;
  }

  // Returns whether the rules with this number were as they had been read last.
  bool read_again(std::uint32_t number) {
    return in_section([&] {
      table_.find_numbered(number, found_);
      const auto [entry, is_new] = edited_rules_.try_emplace(number);
      std::vector<Rule>& rules = entry->second;
      const bool same =
          !is_new && std::ranges::equal(rules, found_, {}, {}, [](const Rule* rule) { return *rule; });
      rules.clear();
      for (const Rule* rule : found_) rules.push_back(*rule);
      return same;
    });
  }

  Round read_edited() {
    const std::uint64_t ended = edited_.ended.load(std::memory_order_acquire);
    const std::uint64_t begun = edited_.begun.load(std::memory_order_acquire);
    // The replica writes a change's numbers before it counts them.
    const auto overwritten = [&](std::uint64_t now) {
      return now + kMaxEditsInRecord - cursor_ > EditedNumbers::kSize;
    };
    if (overwritten(begun)) return Round::kLost;
    // A change that has begun but not ended, as when the agent is paused or dead, takes effect in one step.
    // So if two rounds read its rules alike, they saw all of it or none.
    bool steady = true;
    for (std::uint64_t place = cursor_; place < begun; ++place) {
      const bool same =
          read_again(edited_.numbers[place % EditedNumbers::kSize].load(std::memory_order_acquire));
      steady = steady && (same || place < ended);
    }
    const std::uint64_t now = edited_.begun.load(std::memory_order_acquire);
    if (overwritten(now)) return Round::kLost;
    const bool repeated = std::exchange(last_begun_, begun) == begun;
    cursor_ = ended;
    return now == begun && (ended == begun || (steady && repeated)) ? Round::kExact : Round::kOverlapped;
  }

  const Table& table_;
  const EditedNumbers& edited_;
  Processor processor_;
  const std::chrono::milliseconds timeout_;
  std::uint64_t cursor_ = 0;  // the changes before this have been read since they ended
  std::uint64_t last_begun_ = 0;
  std::unordered_map<std::uint32_t, std::vector<Rule>> edited_rules_;
  std::vector<const Rule*> found_;
};

}  // namespace

RuleClient::Listing list_rules(const Table& table, std::chrono::milliseconds timeout, Admission admission) {
  Lister lister(table, timeout, admission);
  std::optional<RuleClient::Listing> listing = lister.attempt();
  for (const auto deadline = Clock::now() + timeout; !listing; listing = lister.attempt()) {
    if (Clock::now() > deadline) throw cluster::Error("the table changes faster than it can be listed");
  }
  std::ranges::sort(listing->rules, {}, &Rule::key);
  return std::move(*listing);
}

LoadPreview compare(RuleClient::Listing listing, std::span<const RuleLine> lines) {
  const auto by_match = [](const auto& rule) { return std::tie(rule.key.match, rule.key.number); };
  std::vector<RuleLine> next(lines.begin(), lines.end());
  std::ranges::sort(next, {}, by_match);
  std::ranges::sort(listing.rules, {}, by_match);
  LoadPreview preview{listing.revision};
  auto old = listing.rules.begin();
  for (const RuleLine& line : next) {
    while (old != listing.rules.end() && old->key.match < line.key.match) ++old;
    if (old == listing.rules.end() || old->key.match != line.key.match) {
      ++preview.inserted;
      continue;
    }
    preview.changed += resolve_line(line, &*old).action != old->action ? 1 : 0;
    preview.renumbered += line.key.number != old->key.number ? 1 : 0;
    ++old;
  }
  preview.deleted = listing.rules.size() + preview.inserted - lines.size();
  return preview;
}

}  // namespace gracetree::classifier
