#include "classifier/forest/draft.hpp"

#include <numeric>

#include "classifier/forest/allowance.hpp"
#include "classifier/forest/tree_editor.hpp"
#include "classifier/threads.hpp"
#include "cluster/protocol/invariant.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::uint64_t kCachedBytes = 512 << 10;
constexpr std::size_t kEntriesWorthAThread = 1 << 14;
constexpr std::size_t kRulesAhead = 32;

// The items `item_at(0)` to `item_at(count - 1)`, by a radix sort of their highest 32 bits. Rule numbers
// seldom need more than two passes.
template <typename ItemAt, typename Item = std::invoke_result_t<ItemAt, std::size_t>>
Scratch<Item> radix_sorted(std::size_t count, unsigned threads, ItemAt item_at) {
  constexpr unsigned kBits = 11, kMask = (1 << kBits) - 1, kItemBits = 8 * sizeof(Item);
  struct alignas(64) Part {
    std::size_t first, end;
    Item used_bits;
    std::array<std::uint32_t, kMask + 1> places;
  };
  std::vector<Part> parts(threads_for(threads, count / (4 * kEntriesWorthAThread)));
  Scratch<Item> items(count), next(count);
  in_parallel(parts.size(), {}, [&](unsigned number) {
    Part& part = parts[number];
    part.first = count * number / parts.size();
    part.end = count * (number + 1) / parts.size();
    for (std::size_t i = part.first; i < part.end; ++i) part.used_bits |= items[i] = item_at(i);
  });
  const Item widest = std::ranges::max_element(parts, {}, &Part::used_bits)->used_bits;
  for (unsigned shift = kItemBits - 32; shift < kItemBits && widest >> shift != 0; shift += kBits) {
    const auto for_each_item = [&](auto visit) {
      in_parallel(parts.size(), {}, [&, shift](unsigned number) {
        Part& part = parts[number];
        for (const Item item : std::span(items).first(part.end).subspan(part.first))
          visit(item, part.places[item >> shift & kMask]);
      });
    };
    for (Part& part : parts) part.places = {};
    for_each_item([](Item, std::uint32_t& tally) { ++tally; });
    for (std::uint32_t digit = 0, place = 0; digit <= kMask; ++digit) {
      for (Part& part : parts) place += std::exchange(part.places[digit], place);
    }
    for_each_item([out = next.data()](Item item, std::uint32_t& place) { out[place++] = item; });
    items.swap(next);
  }
  return items;
}

// A rule that moves while the table is copied can be copied twice, and a few small ties cost lookups little.
bool are_shared(std::span<const std::uint32_t> sorted_numbers) {
  constexpr std::size_t kLargeTie = 4, kLeastShare = 8;
  std::size_t repeats = 0;
  for (std::size_t i = 1; i < sorted_numbers.size(); ++i) {
    repeats += sorted_numbers[i] == sorted_numbers[i - 1] ? 1 : 0;
    if (i + 1 >= kLargeTie && sorted_numbers[i] == sorted_numbers[i + 1 - kLargeTie]) return true;
  }
  return repeats * kLeastShare > sorted_numbers.size();
}

// Where rules share numbers, narrowness gets the bits that nearly all numbers leave free, less a few for
// higher numbers to come.
Scoring scoring_for(std::span<const RuleKey> keys, unsigned threads) {
  constexpr int kSpareBits = 3;
  const auto numbers = radix_sorted(keys.size(), threads, [keys](std::size_t i) { return keys[i].number; });
  if (!are_shared(numbers)) return {};
  const std::uint32_t high =
      numbers[numbers.size() - 1 - std::min<std::size_t>(numbers.size() / 2, kLeafLanes)];
  return {static_cast<unsigned>(std::max(std::countl_zero(high) - kSpareBits, 0))};
}

// The position is compared last, so the same rules give the same trees in any index.
template <std::size_t kWords>
Scratch<Entry<kWords>> sorted(const Scratch<Entry<kWords>>& entries, unsigned threads) {
  const auto order = radix_sorted(entries.size(), threads,
                                  [&](std::size_t i) { return std::uint64_t{entries[i].score} << 32 | i; });
  Scratch<Entry<kWords>> result(entries.size());
  in_parallel_runs(threads, order.size(), kEntriesWorthAThread, [&](std::size_t first, std::size_t end) {
    const auto source = [&](std::size_t place) { return &entries[static_cast<std::uint32_t>(order[place])]; };
    for (; first < end; ++first) {
      const Entry<kWords>* const later = source(std::min(first + kRulesAhead, end - 1));
      prefetch_line(&later->score);
      prefetch_line(&later->position);
      result[first] = *source(first);
    }
  });
  for (std::size_t first = 0, end = 1; first < order.size(); first = end++) {
    while (end < order.size() && (order[end] ^ order[first]) >> 32 == 0) ++end;
    if (end - first > 1) std::ranges::sort(std::span(result).subspan(first, end - first));
  }
  return result;
}

// Whether nearly all the entries have a source and no destination, as in a block list.
bool are_sources(std::span<const Entry<kIpv6Words>> entries) {
  const auto sources = static_cast<std::size_t>(std::ranges::count_if(
      entries, [](const auto& entry) { return entry.fixed.mask[0] != 0 && entry.fixed.mask[2] == 0; }));
  return sources * 10 > entries.size() * 9;
}

}  // namespace

// Each size of block takes a span of the heap, so small forests have few sizes.
std::uint64_t ForestDraft::capacity(std::uint64_t changes_while_planning, bool may_be_tiny) const {
  for (std::uint64_t bytes = kLargestTinyForest / 16; may_be_tiny && bytes <= kLargestTinyForest;
       bytes *= 4) {
    if (2 * bytes_ <= bytes) return bytes;
  }
  constexpr std::uint64_t kBytesForChange = 1024;  // the next plan comes several times as late
  // The next plan reads the hashed rules too, and so is as much later as they are many.
  const std::uint64_t for_long_rest = is_divided() ? 2 * rules_ : 0;
  const std::uint64_t wanted =
      bytes_ + std::max({bytes_ / 2, for_long_rest, std::min<std::uint64_t>(8 * bytes_, kExtentUnitBytes),
                         std::min(4 * bytes_, changes_while_planning * kBytesForChange)});
  if (wanted > kMaxBlockBytes) return (wanted + kExtentUnitBytes - 1) / kExtentUnitBytes * kExtentUnitBytes;
  return wanted > kMaxBlockBytes / 4 ? kMaxBlockBytes : kMaxBlockBytes / 4;
}

// False if the rule belongs in the trees. Several threads may call it.
bool ForestDraft::sift(const Index& index, Ref held) {
  const std::optional<unsigned> hashed = division_.place_of(index, held);
  if (hashed) PrefixSieve(division_.sieve(), cells_.data()).admit(index.rule(held)->key.match, *hashed);
  return hashed.has_value();
}

void ForestDraft::note_terms(const StoredRule& version, std::size_t place, SetTerms& terms) {
  if (const auto own = SetSigns::terms_of(version.details()); (own[0] | own[1]) != 0)
    terms.emplace_back(place, own);
}

// Comes while each entry's score is still its rule's place.
void ForestDraft::give_signs_to_sets() {
  if (set_terms_.empty()) return;
  std::map<SetSigns::Term, std::size_t> uses;
  for (const auto& [place, own] : set_terms_) {
    for (const SetSigns::Term term : own) ++uses[term];
  }
  uses.erase(0);
  std::vector<std::pair<SetSigns::Term, std::size_t>> by_use(uses.begin(), uses.end());
  std::ranges::stable_sort(by_use, std::greater{}, &decltype(by_use)::value_type::second);
  SetSigns& signs = set_signs_.emplace();
  by_use.resize(std::min(by_use.size(), signs.terms.size()));
  std::ranges::sort(by_use);
  std::ranges::transform(by_use, signs.terms.begin(), &decltype(by_use)::value_type::first);
  bytes_ += sizeof signs;
  for_each_family([&]<std::size_t kWords>(Family<kWords>& family) {
    auto next = set_terms_.begin();
    for (Entry<kWords>& entry : family.copied) {
      while (next != set_terms_.end() && next->first < entry.score) ++next;
      const bool names_set = next != set_terms_.end() && next->first == entry.score;
      entry.forbidden_signs =
          signs.forbidden(entry.forbidden_signs, names_set ? next->second : std::array<SetSigns::Term, 2>{});
    }
  });
  set_terms_ = {};
}

void ForestDraft::copy(const Index& index, const IndexEntry& indexed) {
  note_terms(index.stored(indexed.held), keys_.size(), set_terms_);
  for_each_entry(index.stored(indexed.held), static_cast<Score>(keys_.size()), indexed.position,
                 [this](const auto& entry) { family_of(entry).copied.push_back(entry); });
  keys_.push_back(index.rule(indexed.held)->key);
}

// Each entry takes a lane, and capacity() adds at least half.
bool ForestDraft::may_fit(std::array<std::size_t, 2> entries) const {
  const std::uint64_t lanes =
      (entries[0] * sizeof(Leaf<kIpv4Words>) + entries[1] * sizeof(Leaf<kIpv6Words>)) / kLeafLanes;
  return lanes + lanes / 2 <= most_bytes_;
}

bool ForestDraft::copy_part(const Index& index, unsigned part, unsigned parts) {
  const auto take = [&](const IndexEntry& indexed) {
    ++rules_;
    if (!sift(index, indexed.held)) copy(index, indexed);
  };
  for_each_indexed(index, take, part, parts);
  return may_fit({std::get<0>(families_).copied.size(), std::get<1>(families_).copied.size()});
}

// Each thread lists the rules of its part that belong in trees, and then copies them to their places.
bool ForestDraft::copy_all(const Index& index, std::uint64_t rules, unsigned threads) {
  constexpr std::uint64_t kRulesWorthAThread = 1 << 15;
  struct alignas(64) Part {
    Scratch<IndexEntry> indexed;
    std::array<std::size_t, 2> entries{};  // of each family: how many, and then where the next goes
    std::size_t first_key = 0;
    SetTerms set_terms;
  };
  std::vector<Part> parts(threads_for(threads, rules / kRulesWorthAThread));
  in_parallel(parts.size(), {}, [&](unsigned number) {
    Part& part = parts[number];
    const auto take = [&](const IndexEntry& indexed) {
      if (sift(index, indexed.held)) return;
      part.indexed.push_back(indexed);
      for_each_entry(index.stored(indexed.held), {}, {}, [&]<std::size_t kWords>(const Entry<kWords>&) {
        ++part.entries[Forest::family_of(kWords)];
      });
    };
    for_each_indexed(index, take, number, parts.size());
  });
  std::size_t keys = 0;
  for (Part& part : parts) part.first_key = std::exchange(keys, keys + part.indexed.size());
  std::array<std::size_t, 2> entries{};
  for (std::size_t family = 0; std::size_t & count : entries) {
    for (Part& part : parts) count += std::exchange(part.entries[family], count);
    ++family;
  }
  if (!may_fit(entries)) return false;
  keys_.resize(keys);
  for_each_family([&]<std::size_t kWords>(Family<kWords>& family) {
    family.copied.resize(entries[Forest::family_of(kWords)]);
  });
  in_parallel(parts.size(), {}, [&](unsigned number) {
    Part& part = parts[number];
    for (std::size_t i = 0; i < part.indexed.size(); ++i) {
      if (i + kRulesAhead < part.indexed.size())
        prefetch_line(index.rule(part.indexed[i + kRulesAhead].held));
      const StoredRule& version = index.stored(part.indexed[i].held);
      keys_[part.first_key + i] = version.rule.key;
      note_terms(version, part.first_key + i, part.set_terms);
      for_each_entry(version, static_cast<Score>(part.first_key + i), part.indexed[i].position,
                     [&]<std::size_t kWords>(const Entry<kWords>& entry) {
                       family_of(entry).copied[part.entries[Forest::family_of(kWords)]++] = entry;
                     });
    }
  });
  for (const Part& part : parts)
    set_terms_.insert(set_terms_.end(), part.set_terms.begin(), part.set_terms.end());
  rules_ = rules;
  takes_updates_ = false;
  return true;
}

void ForestDraft::plan(const KeepGoing& keep_going, unsigned threads) {
  threads_ = threads;
  give_signs_to_sets();
  scoring_ = scoring_for(keys_, threads);
  for_each_family([&]<std::size_t kWords>(Family<kWords>& family) {
    in_parallel_runs(threads, family.copied.size(), 4 * kEntriesWorthAThread,
                     [&](std::size_t first, std::size_t end) {
                       for (; first < end; ++first)
                         family.copied[first].score = scoring_.of(keys_[family.copied[first].score]);
                     });
  });
  // Each array goes as soon as it can. In a virtual machine, new memory may cost more than the planning.
  keys_ = Scratch<RuleKey>();
  for_each_family([&]<std::size_t kWords>(Family<kWords>& family) {
    if (!keep_going()) return;
    family.by_score = sorted(family.copied, threads);
    if (!takes_updates_) family.copied = Scratch<Entry<kWords>>();
    family.plans = plan_trees<kWords>(family.by_score, keep_going, threads);
    for (const TreePlan<kWords>& tree : family.plans) tree.lay_out(family.by_score, nullptr, bytes_);
  });
}

Forest& ForestDraft::write(std::byte* block, std::uint64_t capacity) {
  protocol::ensure(bytes_ <= capacity && capacity <= UINT32_MAX,
                   "a forest fits a block that its edges can span");
  Forest& forest = *new (block) Forest{.scoring = scoring_, .index_id = index_id_, .division = division_};
  std::uninitialized_copy(cells_.begin(), cells_.end(), reinterpret_cast<HashedSet*>(&forest + 1));
  std::uint64_t used = sizeof forest + cells_.size();
  forest.has_set_signs = set_signs_.has_value();
  if (set_signs_) new (block + std::exchange(used, used + sizeof(SetSigns))) SetSigns(*set_signs_);
  for_each_family([&]<std::size_t kWords>(Family<kWords>& family) {
    std::vector<Edge> roots;
    for (const TreePlan<kWords>& tree : family.plans)
      roots.push_back(tree.lay_out(family.by_score, block, used, threads_));
    for (std::size_t tree = 0; tree < roots.size(); ++tree)
      forest.roots[Forest::family_of(kWords)][tree].store(roots[tree]);
  });
  protocol::ensure(used == bytes_, "a forest takes the bytes that were measured for it");
  forest.used_bytes = forest.planned_bytes = used;
  forest.capacity = capacity;
  // Most lookups in a divided forest read only half of a leaf, and no slot.
  forest.is_large = used - cells_.size() > (is_divided() ? 4 : 1) * kCachedBytes;
  forest.lists_ipv6_sources = are_sources(std::get<Family<kIpv6Words>>(families_).by_score);
  forest.planned_rules = rules_;
  return forest;
}

bool ForestDraft::update(Forest& forest, const Index& index, SlotPosition position) {
  protocol::ensure(takes_updates_ && index.id() == index_id_,
                   "a draft knows the entries of each slot that it updates");
  forest.credit_rule();
  for_each_family([&]<std::size_t kWords>(Family<kWords>& family) {
    const auto below = [](SlotPosition limit) {
      return [limit](const Entry<kWords>& entry) { return entry.position < limit; };
    };
    for (auto entry = std::ranges::partition_point(family.copied, below(position));
         entry != family.copied.end() && entry->position == position; ++entry)
      erase_entry(forest, *entry, Identity::kWithPosition);
    while (const auto node = family.added.extract(position))
      erase_entry(forest, node.mapped(), Identity::kWithPosition);
  });
  bool fits = true;
  forest.credit_rule();
  forest.take_in(index, {position, index.held_at(position)}, [&](const auto& entry) {
    family_of(entry).added.emplace(position, entry);
    fits = fits && insert_entry(forest, entry, Identity::kWithPosition);
  });
  return fits;
}

}  // namespace gracetree::classifier
