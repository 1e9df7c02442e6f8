// Adds to counters.
#include "classifier/counters/core_add.hpp"
#include "classifier/details/details.hpp"
#include "classifier/table/layout.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::size_t kBurst = 64;

// The owner is read after the word, and a new owner raises the word first. So if the swap succeeds, the home
// was still this counter's.
void add_at_home(CounterHome* home, std::uint64_t hash, CounterSum amounts) {
  if (home == nullptr) return;
  for (const auto& [word, amount] :
       {std::pair(&home->cell.packets, amounts.packets), std::pair(&home->cell.bytes, amounts.bytes)}) {
    std::uint64_t seen = *word;
    while (home->owner.load().is_for(hash) && !word->compare_exchange_weak(seen, seen + amount)) continue;
  }
}

// Not initialised: a burst uses few of them.
struct Hit {
  const StoredRule* version;
  std::uint64_t packets, bytes;
  std::uint64_t hash;
  CounterCell* cell;
};

// The answers that have details, and so may have counters. A run for one rule, as in a flood, is one hit.
// Nothing here branches on the traffic's mix of rules.
std::span<Hit> gather(std::span<const Rule* const> answers, const std::uint32_t* lengths, Hit* room) {
  std::array<std::uint32_t, kBurst> detailed;
  std::size_t found = 0;
  for (std::uint32_t i = 0; i < answers.size(); ++i) {
    if (answers[i] == nullptr) continue;
    detailed[found] = i;
    found += reinterpret_cast<const StoredRule*>(answers[i])->details() != nullptr ? 1 : 0;
  }
  std::size_t hits = 0;
  const Rule* last = nullptr;
  CounterSum run;
  for (const std::uint32_t i : std::span(detailed).first(found)) {
    const std::uint64_t is_new = answers[i] != last ? 1 : 0;
    last = answers[i];
    run = {(run.packets & (is_new - 1)) + 1, (run.bytes & (is_new - 1)) + lengths[i]};
    hits += is_new;
    Hit& hit = room[hits - 1];
    hit.version = reinterpret_cast<const StoredRule*>(last);
    hit.packets = run.packets;
    hit.bytes = run.bytes;
  }
  return {room, hits};
}

// Each pass starts the cache misses of the next.
void count_hits(const CounterSet& set, const Domain& domain, TableId table, std::span<Hit> hits) {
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
    hit.cell = nullptr;
    if (place.is_column()) {
      hit.cell = set.cell(domain, place.number(), row);
      __builtin_prefetch(hit.cell, 1);
    } else if (place) [[unlikely]] {
      add_at_home(set.home(domain, place.number()), hit.hash, {hit.packets, hit.bytes});
    }
  }
  const std::size_t to_last_row = std::size_t{set.cores - row} * set.columns;
  for (const Hit& hit : hits) {
    const CounterSum amounts{hit.packets, hit.bytes};
    if (hit.cell != nullptr && (to_last_row == 0 || !core.add(*hit.cell, amounts))) [[unlikely]]
      add_atomically(hit.cell[to_last_row], amounts);
  }
}

}  // namespace

void Table::count(std::span<const Rule* const> answers,
                  std::span<const std::uint32_t> lengths) const noexcept {
  // Acquire: pairs with the store in CounterKeeper::show_to().
  const std::uint64_t offset = header_->counters.load(std::memory_order_acquire);
  if (offset == 0) return;
  const auto& set = *reinterpret_cast<const CounterSet*>(domain_.base() + offset);
  std::array<Hit, kBurst> room;
  for (std::size_t first = 0; first < answers.size(); first += kBurst) {
    const std::span burst = answers.subspan(first, std::min(kBurst, answers.size() - first));
    if (const std::span hits = gather(burst, &lengths[first], room.data()); !hits.empty())
      count_hits(set, domain_, id_, hits);
  }
}

}  // namespace gracetree::classifier
