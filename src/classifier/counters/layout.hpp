// A host's counters, as they lie in its heap. Readers add to the cells, and the agent writes all the rest.
//
// A counter is found by a hash of its table and its rule's key, so the rule's block says only that there is
// one, and every version with that key shares it. It is one column of a page. The page's rows are the
// entries, one row of cells for each core, one that threads share when they have just been moved, two for
// the names, and two for what a counter counted before it was moved to this column.
#pragma once

#include "classifier/hash.hpp"
#include "gracetree/classifier/table.hpp"
#include "host/os/atomics.hpp"

namespace gracetree::classifier {

struct CounterName {
  TableId table = kMainTable;
  RuleKey key;

  // Never 0, and the same on every host.
  std::uint64_t hash() const { return hash_of(table, key); }
  static std::uint64_t hash_of(TableId id, const RuleKey& rule) {
    const auto words = std::bit_cast<std::array<std::uint64_t, 3>>(rule.match);
    const std::uint64_t first = std::uint64_t{id} << 32 | rule.number;
    return multiply_fold(multiply_fold(first ^ 0x9E37'79B9'7F4A'7C15, words[0] ^ 0xD6E8'FEB8'6659'FD93),
                         multiply_fold(words[1] ^ 0xA076'1D64'78BD'E42F, words[2] ^ 0xE703'7ED1'A0B4'28DB)) |
           1;
  }
  std::array<std::uint64_t, 2> tally_key() const { return {key.number, hash()}; }
};

// An entry keeps its `next` when it is unlinked, and is used again only after a grace period.
struct CounterEntry {
  static CounterEntry* at(const Domain& domain, std::uint64_t offset) {
    return offset != 0 ? reinterpret_cast<CounterEntry*>(domain.base() + offset) : nullptr;
  }

  host::Word hash;  // 0 if the column is free
  host::Word next;  // an offset in the heap, or 0
};

struct CounterCell {
  host::Word packets, bytes;
};

struct CounterSet {
  static constexpr std::string_view kRoot = "classifier.counters";
  static constexpr std::uint32_t kMostCores = 1018;  // Any others use the shared row.
  static constexpr std::uint32_t kOtherRows = 6;
  using NameHalf = std::array<std::uint64_t, 2>;

  // Null until a rule has had a counter.
  static CounterSet* find(const Domain& domain) { return domain.get<CounterSet>(domain.root(kRoot).load()); }

  host::Word& bucket(std::uint64_t hash) { return buckets[hash >> 48]; }
  // The link that leads to the entry with this hash, or else a null link. Acquire: pairs with the stores to
  // links in keeper.cpp.
  std::pair<host::Word*, CounterEntry*> search(std::byte* heap, std::uint64_t hash) {
    for (host::Word* link = &bucket(hash);;) {
      const std::uint64_t offset = link->load(std::memory_order_acquire);
      if (offset == 0) return {link, nullptr};
      auto* const entry = reinterpret_cast<CounterEntry*>(heap + offset);
      if (entry->hash.load(std::memory_order_relaxed) == hash) return {link, entry};
      link = &entry->next;
    }
  }

  // A page that is freed meanwhile stays mapped, and no name there then has its entry's hash.
  template <typename Visit>
  void for_each_entry(const Domain& domain, Visit visit) const {
    for (const Slot& slot : std::span(pages).first(pages_used)) {
      for (std::uint32_t column = 0; column < columns; ++column) {
        auto* const entries = domain.get<CounterEntry>(slot.load());
        if (entries == nullptr) break;
        if (entries[column].hash != 0) visit(entries[column]);
      }
    }
  }
  std::uint32_t shared_row() const { return cores; }
  // How many bytes after its entry a column has this row.
  std::size_t row_offset(std::uint32_t row) const { return sizeof(CounterEntry) * columns * (row + 1); }
  template <typename Item>
  Item& below(CounterEntry& entry, std::uint32_t row) const {
    static_assert(sizeof(Item) == sizeof entry);
    return *reinterpret_cast<Item*>(reinterpret_cast<std::byte*>(&entry) + row_offset(row));
  }
  CounterCell& cell(CounterEntry& entry, std::uint32_t core) const { return below<CounterCell>(entry, core); }
  struct Sum {
    std::uint64_t packets = 0, bytes = 0;
  };
  // The offset of the entry that this one was moved from, while readers may still add to that. Else 0.
  host::Word& origin(CounterEntry& entry) const { return below<CounterEntry>(entry, cores + 3).next; }
  // The final sum of that entry. It holds once origin() is 0.
  CounterCell& inherited(CounterEntry& entry) const { return cell(entry, cores + 4); }
  // `origin` is the entry's, or null. An origin has none of its own.
  Sum sum(CounterEntry& entry, CounterEntry* origin) const {
    const CounterCell& first = inherited(origin != nullptr ? *origin : entry);
    const Sum start{first.packets, first.bytes};
    return add_cells(entry, origin != nullptr ? add_cells(*origin, start) : start);
  }
  Sum add_cells(CounterEntry& entry, Sum sum) const {
    for (std::uint32_t core = 0; core <= shared_row(); ++core) {
      sum.packets += cell(entry, core).packets;
      sum.bytes += cell(entry, core).bytes;
    }
    return sum;
  }
  host::Racy<NameHalf>& name_half(CounterEntry& entry, std::uint32_t half) const {
    return below<host::Racy<NameHalf>>(entry, cores + 1 + half);
  }
  CounterName name(CounterEntry& entry) const {
    return std::bit_cast<CounterName>(std::array{name_half(entry, 0).load(), name_half(entry, 1).load()});
  }

  // These two are set before the first page is made.
  std::uint32_t cores;
  std::uint32_t columns;  // in a page
  alignas(64)
      std::atomic<std::uint32_t> pages_used;  // No later one has ever been made. Earlier ones may be null.
  host::Word moves_ended;  // Raised before an origin is freed, so that local_counts() reads again.
  std::array<Slot, 2048> pages;
  std::array<host::Word, kMaxCounters> buckets;
};

}  // namespace gracetree::classifier
