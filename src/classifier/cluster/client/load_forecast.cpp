#include "classifier/cluster/client/load_forecast.hpp"

#include <fmt/format.h>

#include "classifier/cluster/replica/loaded_lines.hpp"
#include "classifier/cluster/replica/shared_state.hpp"
#include "classifier/counters/tallies.hpp"
#include "classifier/table/directory.hpp"

namespace gracetree::classifier {
namespace {

// A rule or a line, and its place in its list.
struct Placed {
  RuleKey key;
  std::uint32_t place;
};

void sort_by_match(std::vector<Placed>& rules) {
  std::ranges::sort(rules, {}, [](const Placed& rule) { return std::tie(rule.key.match, rule.key.number); });
}

std::vector<Placed> rules_by_match(const RuleClient::Listing& listing) {
  std::vector<Placed> placed;
  placed.reserve(listing.rules.size());
  for (std::uint32_t i = 0; i < listing.rules.size(); ++i) placed.push_back({listing.rules[i].key, i});
  sort_by_match(placed);
  return placed;
}

// Leaves out those that have expired.
std::vector<Placed> lines_by_match(std::span<const RuleLine> lines, LogTime now) {
  std::vector<Placed> placed;
  placed.reserve(lines.size());
  for (std::uint32_t i = 0; i < lines.size(); ++i) {
    if (!has_expired(lines[i].details.get(), now)) placed.push_back({lines[i].key, i});
  }
  sort_by_match(placed);
  return placed;
}

}  // namespace

LogTime time_of_catch_up(const Table& table) { return SharedState::of(table).caught_up_at; }

LineCounts count_lines(std::span<const RuleLine> lines, LogTime now, bool allow_empty) {
  LineCounts counts;
  for (const RuleLine& line : lines) {
    if (has_expired(line.details.get(), now)) {
      ++counts.expired;
    } else if (has_counter(line.details.get())) {
      ++counts.counters;
    }
  }
  if (counts.expired == lines.size() && !allow_empty) {
    throw InputError(fmt::format(
        "{}, so loading it would empty the table; if you mean that, add --allow-empty or set allow_empty",
        lines.empty() ? "the file has no rules" : "every rule of the file has expired"));
  }
  return counts;
}

std::uint32_t counters_left_for(const Table& table) {
  std::size_t left = kMaxCounters;
  for (const auto& [other, counts] : local_counts_by_table(table.domain())) {
    if (other != table.id()) left -= std::min(left, counts.size());
  }
  return static_cast<std::uint32_t>(left);
}

std::uint64_t room_left_for(const Table& table, std::uint64_t room) {
  const SharedState& main = SharedState::of(table.domain());
  const SharedState& own = SharedState::of(table);
  const std::uint64_t all = main.footprint(TableAccess::create(table.domain()).totals()) + main.named_bytes;
  const std::uint64_t of_own = own.allotment.is_placed ? own.allotment.ceiling.bytes.load()
                               : table.id() == kMainTable || table.revision() != 0
                                   ? own.footprint(table.totals())
                                   : 0;
  return left_of(room, left_of(all, of_own));
}

std::vector<const Rule*> find_partners(const RuleClient::Listing& listing, std::span<const RuleLine> lines,
                                       LogTime now) {
  const std::vector<Placed> live = rules_by_match(listing);
  std::vector<const Rule*> partners(lines.size());
  for (auto partner = live.begin(); const auto& [key, place] : lines_by_match(lines, now)) {
    while (partner != live.end() && partner->key.match < key.match) ++partner;
    if (partner == live.end() || partner->key.match != key.match) continue;
    partners[place] = &listing.rules[partner->place];
    if (partner + 1 != live.end() && partner[1].key.match == key.match) ++partner;
  }
  return partners;
}

LoadPreview compare(const RuleClient::Listing& listing, std::span<const RuleLine> lines, LogTime now) {
  const std::vector<Placed> live = rules_by_match(listing), next = lines_by_match(lines, now);
  LoadPreview preview{listing.revision};
  auto partner = live.begin();
  for (const auto& [key, place] : next) {
    while (partner != live.end() && partner->key.match < key.match) ++partner;
    if (partner == live.end() || partner->key.match != key.match) {
      ++preview.inserted;
      continue;
    }
    const Rule& old = listing.rules[partner->place];
    const Rule loaded = resolve_line(lines[place], &old);
    const bool has_other_notes =
        as_loaded(key.match, lines[place].details, now) != listing.line(partner->place).details;
    preview.changed += loaded.action != old.action ? 1 : 0;
    preview.renumbered += key.number != old.key.number ? 1 : 0;
    preview.amended +=
        has_other_notes || (loaded.action == old.action && loaded.version != old.version) ? 1 : 0;
    ++partner;
  }
  preview.deleted = live.size() + preview.inserted - next.size();
  return preview;
}

}  // namespace gracetree::classifier
