// Adds to counters, and reads them.
#include "classifier/counters/core_add.hpp"
#include "classifier/details/details.hpp"
#include "classifier/table/layout.hpp"
#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::size_t kBurst = 64;

// The owner is read after the word, and a new owner raises the word first. So if the swap succeeds, the home
// was still this counter's.
void add_at_home(CounterHome* home, std::uint64_t hash, std::uint32_t bytes) {
  if (home == nullptr) return;
  for (const auto& [word, amount] :
       {std::pair(&home->cell.packets, 1U), std::pair(&home->cell.bytes, bytes)}) {
    std::uint64_t seen = *word;
    while (home->owner.load().is_for(hash) && !word->compare_exchange_weak(seen, seen + amount)) continue;
  }
}

// Each pass starts the cache misses of the next.
void count_burst(const CounterSet& set, const Domain& domain, TableId table,
                 std::span<const Rule* const> answers, const std::uint32_t* lengths) {
  struct Hit {
    const StoredRule* version;
    std::uint64_t hash;
    CounterCell* cell;
    std::uint32_t bytes;
  };
  std::array<Hit, kBurst> room;
  std::size_t found = 0;
  for (std::size_t i = 0; i < answers.size(); ++i) {
    const auto* const version = reinterpret_cast<const StoredRule*>(answers[i]);
    if (version == nullptr) continue;
    room[found].version = version;
    room[found].bytes = lengths[i];
    found += version->details() != nullptr ? 1 : 0;
  }
  if (found == 0) return;
  const std::span hits = std::span(room).first(found);
  for (Hit& hit : hits) {
    __builtin_prefetch(hit.version + 1);
    hit.hash = CounterName::hash_of(table, hit.version->rule.key);
    __builtin_prefetch(&set.index.first_line(hit.hash));
  }
  const OwnCore core;
  const std::uint32_t row = std::min(core.number(), set.cores);
  for (Hit& hit : hits) {
    const CounterPlace place =
        has_counter(&hit.version->wide_terms()) ? set.index.find(hit.hash) : CounterPlace{};
    hit.cell = place.is_column() ? set.cell(domain, place.number(), row) : nullptr;
    __builtin_prefetch(hit.cell, 1);
    if (place && !place.is_column()) [[unlikely]]
      add_at_home(set.home(domain, place.number()), hit.hash, hit.bytes);
  }
  const std::size_t to_last_row = std::size_t{set.cores - row} * set.columns;
  for (const Hit& hit : hits) {
    if (hit.cell != nullptr && (to_last_row == 0 || !core.add(*hit.cell, hit.bytes))) [[unlikely]]
      add_atomically(hit.cell[to_last_row], hit.bytes);
  }
}

// Nothing if the home is not the table's, or lies in a page that has been freed.
std::optional<RuleCount> read_home(const Domain& domain, const CounterSet& set, const CounterHome& home,
                                   TableId table) {
  for (;;) {
    const std::uint64_t changes = home.changes;
    const CounterPlace owner = home.owner;
    const CounterName name = home.name.load();
    if (!owner || name.table != table || !owner.is_for(name.hash())) return std::nullopt;
    const auto [packets, bytes] =
        home.cell.load() + (owner.is_column() ? set.sum_of_column(domain, owner.number()) : home.rest.load());
    if (home.owner == owner && home.changes == changes) return RuleCount{name.key, packets, bytes};
  }
}

}  // namespace

void Table::count(std::span<const Rule* const> answers,
                  std::span<const std::uint32_t> lengths) const noexcept {
  // Acquire: pairs with the store in CounterKeeper::add().
  const std::uint64_t offset = header_->counters.load(std::memory_order_acquire);
  if (offset == 0) return;
  const auto& set = *reinterpret_cast<const CounterSet*>(domain_.base() + offset);
  for (std::size_t first = 0; first < answers.size(); first += kBurst)
    count_burst(set, domain_, id_, answers.subspan(first, std::min(kBurst, answers.size() - first)),
                &lengths[first]);
}

std::vector<RuleCount> local_counts(const Domain& domain, TableId table) {
  std::vector<RuleCount> counts;
  const CounterSet* const set = CounterSet::find(domain);
  if (set == nullptr) return counts;
  set->for_each_home(domain, [&](const CounterHome& home, std::uint32_t /*number*/) {
    if (const auto count = read_home(domain, *set, home, table)) counts.push_back(*count);
  });
  // A rule that was deleted and inserted again meanwhile may have been seen in two homes.
  std::ranges::sort(counts, {}, &RuleCount::key);
  const auto same = [](const RuleCount& a, const RuleCount& b) { return a.key == b.key; };
  counts.erase(std::unique(counts.begin(), counts.end(), same), counts.end());
  return counts;
}

}  // namespace gracetree::classifier
