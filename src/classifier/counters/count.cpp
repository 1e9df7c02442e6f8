// Adds to counters, and reads them.
#include <sched.h>

#include "classifier/counters/layout.hpp"
#include "classifier/details/details.hpp"
#include "classifier/table/layout.hpp"
#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::size_t kBurst = 64;

struct Hit {
  std::uint64_t hash;
  std::uint64_t packets, bytes;
  CounterCell* cell;
};

// Each pass starts the cache misses of the next.
void count_burst(CounterSet& set, std::byte* heap, TableId table, std::span<const Rule* const> answers,
                 const std::uint32_t* lengths) {
  std::array<Hit, kBurst> room;
  std::size_t found = 0;
  const Rule* last = nullptr;
  for (std::size_t i = 0; i < answers.size(); ++i) {
    const Rule* const rule = answers[i];
    if (rule == nullptr) continue;
    if (rule != last) {
      if (!has_counter(reinterpret_cast<const StoredRule*>(rule)->details())) continue;
      last = rule;
      const std::uint64_t hash = CounterName{table, rule->key}.hash();
      __builtin_prefetch(&set.bucket(hash));
      room[found++] = {hash, 0, 0, nullptr};
    }
    ++room[found - 1].packets;
    room[found - 1].bytes += lengths[i];
  }
  if (found == 0) return;
  const auto hits = std::span(room).first(found);
  const std::uint32_t core = static_cast<std::uint32_t>(sched_getcpu()) % set.cores;
  for (Hit& hit : hits) {
    // A rule that has just been deleted has no entry.
    if (CounterEntry* const entry = set.search(heap, hit.hash).second) hit.cell = &set.cell(*entry, core);
    __builtin_prefetch(hit.cell, 1);
  }
  // Atomic, since the thread may be moved or interrupted.
  for (const Hit& hit : hits) {
    if (hit.cell == nullptr) continue;
    hit.cell->packets.fetch_add(hit.packets, std::memory_order_relaxed);
    hit.cell->bytes.fetch_add(hit.bytes, std::memory_order_relaxed);
  }
}

}  // namespace

void Table::count(std::span<const Rule* const> answers,
                  std::span<const std::uint32_t> lengths) const noexcept {
  // Acquire: pairs with the store in CounterKeeper::add().
  const std::uint64_t offset = header_->counters.load(std::memory_order_acquire);
  if (offset == 0) return;
  auto& set = *reinterpret_cast<CounterSet*>(domain_.base() + offset);
  for (std::size_t first = 0; first < answers.size(); first += kBurst)
    count_burst(set, domain_.base(), id_, answers.subspan(first, std::min(kBurst, answers.size() - first)),
                &lengths[first]);
}

std::vector<RuleCount> local_counts(const Domain& domain, TableId table) {
  std::vector<RuleCount> counts;
  const CounterSet* const set = CounterSet::find(domain);
  for (std::uint32_t column = 0; set != nullptr && column < set->columns_used; ++column) {
    CounterEntry& entry = set->entry(domain, column);
    const std::uint64_t hash = entry.hash;
    const CounterName name = set->name(entry);
    if (name.table != table || name.hash() != hash) continue;
    RuleCount count{name.key};
    for (std::uint32_t core = 0; core < set->cores; ++core) {
      count.packets += set->cell(entry, core).packets;
      count.bytes += set->cell(entry, core).bytes;
    }
    if (entry.hash == hash) counts.push_back(count);
  }
  std::ranges::sort(counts, {}, &RuleCount::key);
  // A counter that was removed and added meanwhile may have been seen in two columns.
  counts.erase(std::ranges::unique(counts, {}, &RuleCount::key).begin(), counts.end());
  return counts;
}

}  // namespace gracetree::classifier
