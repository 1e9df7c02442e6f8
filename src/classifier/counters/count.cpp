// Adds to counters, and reads them.
#include "classifier/counters/core_add.hpp"
#include "classifier/details/details.hpp"
#include "classifier/table/layout.hpp"
#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::size_t kBurst = 64;

struct Hit {
  const StoredRule* version;
  std::uint64_t hash;
  std::uint32_t bytes;
};

// Each pass starts the cache misses of the next.
void count_burst(CounterSet& set, std::byte* heap, TableId table, std::span<const Rule* const> answers,
                 const std::uint32_t* lengths) {
  std::array<Hit, kBurst> room;
  std::size_t found = 0;
  for (std::size_t i = 0; i < answers.size(); ++i) {
    const auto* const version = reinterpret_cast<const StoredRule*>(answers[i]);
    if (version == nullptr) continue;
    const std::size_t has_details = version->details() != nullptr ? 1 : 0;
    __builtin_prefetch(version + has_details);
    room[found].version = version;
    room[found].bytes = lengths[i];
    found += has_details;
  }
  if (found == 0) return;
  for (Hit& hit : std::span(room).first(found)) {
    hit.hash = CounterName::hash_of(table, hit.version->rule.key);
    __builtin_prefetch(&set.bucket(hit.hash));
  }
  const OwnCore core;
  const std::size_t shared_row = set.row_offset(set.shared_row());
  const std::size_t own_row = set.row_offset(std::min(core.number(), set.shared_row()));
  for (const Hit& hit : std::span(room).first(found)) {
    const std::uint64_t first = set.bucket(hit.hash).load(std::memory_order_relaxed);
    __builtin_prefetch(heap + first);
    __builtin_prefetch(heap + first + own_row);
  }
  for (const Hit& hit : std::span(room).first(found)) {
    if (!has_counter(hit.version->details())) continue;
    auto* const entry = reinterpret_cast<std::byte*>(set.search(heap, hit.hash).second);
    if (entry == nullptr) continue;  // The rule has just been deleted.
    const auto cell = [entry](std::size_t row) -> auto& {
      return *reinterpret_cast<CounterCell*>(entry + row);
    };
    if (own_row == shared_row || !core.add(cell(own_row), hit.bytes)) [[unlikely]]
      add_atomically(cell(shared_row), hit.bytes);
  }
}

std::vector<RuleCount> read_columns(const Domain& domain, const CounterSet& set, TableId table) {
  std::vector<RuleCount> counts;
  set.for_each_entry(domain, [&](CounterEntry& entry) {
    const std::uint64_t hash = entry.hash;
    const CounterName name = set.name(entry);
    const std::uint64_t origin = set.origin(entry);
    if (name.table != table || name.hash() != hash || entry.hash != hash) return;
    const auto [packets, bytes] = set.sum(entry, CounterEntry::at(domain, origin));
    if (entry.hash == hash) counts.push_back({name.key, packets, bytes});
  });
  return counts;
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
  if (set == nullptr) return counts;
  for (std::optional<std::uint64_t> moves; moves != set->moves_ended.load();) {
    moves = set->moves_ended.load();
    counts = read_columns(domain, *set, table);
  }
  // A counter may be seen in two columns, and then its origin has only a part of its count.
  std::ranges::sort(counts, [](const RuleCount& a, const RuleCount& b) {
    return std::tie(a.key, b.packets) < std::tie(b.key, a.packets);
  });
  const auto same = [](const RuleCount& a, const RuleCount& b) { return a.key == b.key; };
  counts.erase(std::unique(counts.begin(), counts.end(), same), counts.end());
  return counts;
}

}  // namespace gracetree::classifier
