// The addresses of a burst go down a trie together, a level at a time, so that their cache misses overlap.
// They are kept in lists, so that no branch depends on one address.
#include "classifier/sets/moment.hpp"

#include <cstring>

#include "classifier/lookup/vector.hpp"
#include "classifier/sets/leaves.hpp"

#ifdef GRACETREE_CLASSIFIER_X86
#include <immintrin.h>
#endif

namespace gracetree::classifier::sets {
namespace {

// A lane and its negation agree up to its lowest 1, and differ in every bit of the prefix.
struct Portable {
  static bool holds(const Ipv4Leaf& leaf, std::uint32_t address) {
    std::uint32_t hits = 0;
    for (const std::uint32_t lane : leaf.lanes) hits |= ((lane ^ address << 8) & (lane ^ -lane)) == 0 ? 1 : 0;
    return hits != 0;
  }
  static bool holds(const Ipv6Leaf& leaf, const Address& address) {
    bool hit = false;
    for (std::size_t i = 0; i < kLeafLanes; ++i) {
      const Bits lane = lane_at(leaf, i);
      hit |= ((lane ^ bits_of(address) << 8) & (lane ^ -lane)) == 0;
    }
    return hit;
  }
};

#ifdef GRACETREE_CLASSIFIER_X86
struct Avx2 {
  [[gnu::target("avx2")]] static __m256i load(const void* lanes) {
    return _mm256_load_si256(static_cast<const __m256i*>(lanes));
  }
  [[gnu::target("avx2")]] static bool holds(const Ipv4Leaf& leaf, std::uint32_t address) {
    const __m256i zero{}, key = _mm256_set1_epi32(static_cast<int>(address << 8));
    const __m256i first = load(leaf.lanes.data()), second = load(&leaf.lanes[8]);
    const __m256i strays = _mm256_min_epu32((first ^ key) & (first ^ _mm256_sub_epi32(zero, first)),
                                            (second ^ key) & (second ^ _mm256_sub_epi32(zero, second)));
    return _mm256_movemask_epi8(_mm256_cmpeq_epi32(strays, zero)) != 0;
  }
  [[gnu::target("avx2")]] static bool holds(const Ipv6Leaf& leaf, const Address& address) {
    const Address key = address_of(bits_of(address) << 8);
    const __m256i zero{}, key_high = _mm256_set1_epi64x(static_cast<long long>(key.high)),
                          key_low = _mm256_set1_epi64x(static_cast<long long>(key.low));
    __m256i hits{};
    for (std::size_t i = 0; i < kLeafLanes; i += 4) {
      const __m256i high = load(&leaf.high[i]), low = load(&leaf.low[i]);
      const __m256i high_mask = (high ^ -high) | ~_mm256_cmpeq_epi64(low, zero);
      hits |= _mm256_cmpeq_epi64(((high ^ key_high) & high_mask) | ((low ^ key_low) & (low ^ -low)), zero);
    }
    return _mm256_movemask_epi8(hits) != 0;
  }
};
#endif

// Gives `work(machine)`, compiled for the instructions in use.
template <typename Work>
auto on_this_machine(Work work) {
#ifdef GRACETREE_CLASSIFIER_X86
  if (vectors_in_use != Vectors::kBaseline) {
    decltype(work(Portable{})) result{};
    with_avx2([&] { result = work(Avx2{}); });
    return result;
  }
#endif
  return work(Portable{});
}

template <typename Key>
using LeafFor = std::conditional_t<std::is_same_v<Key, Address>, Ipv6Leaf, Ipv4Leaf>;

template <typename Key>
Edge trie_of(const StoredSet* set) {
  return set != nullptr ? set->tries[StoredSet::index_of(kFamilyOf<LeafFor<Key>>)] : Edge{};
}

constexpr std::uint32_t kFlags = Edge::kCovered | Edge::kNode;

template <typename Key>
bool contains_one(const SetStore* store, Edge edge, const Key& address) {
  for (unsigned depth = 0; (edge.bits & kFlags) == Edge::kNode; depth += 8)
    edge = store->at<Node>(edge).edges[byte_at(address, depth)];
  if ((edge.bits & Edge::kCovered) != 0 || !edge) return edge.bits != 0;
  return on_this_machine([&](auto machine) { return machine.holds(store->at<LeafFor<Key>>(edge), address); });
}

template <typename Machine, typename Key>
std::uint64_t contains_each(const SetStore& store, Edge top, std::span<const Key> addresses) {
  // A walk has its address's place above its edge.
  std::array<std::uint64_t, kAddressesAtOnce> at_nodes, ended;
  std::size_t going = 0, done = 0;
  const auto sort = [&](std::uint64_t place, Edge edge) {
    const std::size_t goes_on = (edge.bits & kFlags) == Edge::kNode ? 1 : 0;
    at_nodes[going] = ended[done] = place << 32 | edge.bits;
    going += goes_on;
    done += 1 - goes_on;
    for (std::size_t line = 0; line < sizeof(LeafFor<Key>); line += kLineBytes)
      prefetch_line(reinterpret_cast<const std::byte*>(&store.at<LeafFor<Key>>(edge)) + line);
  };
  // Most addresses pass two levels, of which only the first stays in the core's cache.
  const Node& first = store.at<Node>(top);
  std::array<const Edge*, kAddressesAtOnce> seconds;
  for (std::size_t place = 0; place < addresses.size(); ++place) {
    const Edge& edge = first.edges[byte_at(addresses[place], 0)];
    const Edge* const second = &store.at<Node>(edge).edges[byte_at(addresses[place], 8)];
    prefetch_line(seconds[place] = if_at_most((edge.bits & kFlags) ^ Edge::kNode, 0, second, &edge));
  }
  for (std::size_t place = 0; place < addresses.size(); ++place) sort(place, *seconds[place]);
  for (unsigned depth = 16; going != 0; depth += 8) {
    const std::size_t count = std::exchange(going, 0);
    for (std::size_t i = 0; i < count; ++i) {
      const std::uint64_t walk = at_nodes[i];
      sort(walk >> 32,
           store.at<Node>({static_cast<std::uint32_t>(walk)}).edges[byte_at(addresses[walk >> 32], depth)]);
    }
  }
  std::uint64_t members = 0;
  std::size_t at_leaves = 0;
  for (std::size_t i = 0; i < done; ++i) {
    const std::uint64_t walk = ended[at_leaves] = ended[i];
    const auto bits = static_cast<std::uint32_t>(walk);
    members |= std::uint64_t{bits & Edge::kCovered} << (walk >> 32);
    at_leaves += (bits != 0 ? 1 : 0) & ~bits;
  }
  for (const std::uint64_t walk : std::span(ended).first(at_leaves)) {
    const auto& leaf = store.at<LeafFor<Key>>({static_cast<std::uint32_t>(walk)});
    members |= std::uint64_t{Machine::holds(leaf, addresses[walk >> 32])} << (walk >> 32);
  }
  return members;
}

template <typename Key>
std::uint64_t contains_many(const SetStore* store, Edge top, std::span<const Key> addresses) {
  if (!top) return 0;
  return on_this_machine(
      [&]<typename Machine>(Machine) { return contains_each<Machine>(*store, top, addresses); });
}

template <typename Leaf>
bool has_lane(const Leaf& leaf, Bits lane) {
  bool found = false;
  for (std::size_t i = 0; i < kLeafLanes; ++i) found |= lane_at(leaf, i) == lane;
  return found;
}

}  // namespace

const StoredSet* Moment::named(std::string_view name) const {
  const StoredSet* const set = find(key_of_set(name));
  return set != nullptr && set->name() == name ? set : nullptr;
}

std::vector<const StoredSet*> Moment::all() const {
  std::vector<const StoredSet*> sets;
  if (root_ == nullptr) return sets;
  for (Edge edge : root_->buckets) {
    for (; edge; edge = sets.back()->next) sets.push_back(&store_->at<StoredSet>(edge));
  }
  std::ranges::sort(sets, {}, &StoredSet::id);
  return sets;
}

bool Moment::contains(const StoredSet* set, std::uint32_t ipv4) const {
  return contains_one(store_, trie_of<std::uint32_t>(set), ipv4);
}
bool Moment::contains(const StoredSet* set, const Address& ipv6) const {
  return contains_one(store_, trie_of<Address>(set), ipv6);
}
std::uint64_t Moment::contains(const StoredSet* set, std::span<const std::uint32_t> ipv4) const {
  return contains_many(store_, trie_of<std::uint32_t>(set), ipv4);
}
std::uint64_t Moment::contains(const StoredSet* set, std::span<const Address> ipv6) const {
  return contains_many(store_, trie_of<Address>(set), ipv6);
}

bool Moment::has(const StoredSet& set, const IpPrefix& prefix) const {
  Edge edge = set.tries[StoredSet::index_of(prefix.family)];
  for (unsigned depth = 0; edge.is_node(); depth += 8) {
    const Node& node = store_->at<Node>(edge);
    const unsigned byte = byte_at(prefix.address, depth);
    if (prefix.length <= depth + 8) return node.owns(Node::place_of(byte, prefix.length - depth));
    edge = node.edges[byte];
  }
  if (!edge) return false;
  return prefix.family == Family::kIpv4 ? has_lane(store_->at<Ipv4Leaf>(edge), lane_of(prefix))
                                        : has_lane(store_->at<Ipv6Leaf>(edge), lane_of(prefix));
}

Prefixes Moment::prefixes(const StoredSet& set) const {
  Prefixes all;
  all.reserve(set.prefixes[0] + set.prefixes[1]);
  if (set.tries[0]) append_node<Ipv4Leaf>(*store_, store_->at<Node>(set.tries[0]), {}, 0, all);
  if (set.tries[1]) append_node<Ipv6Leaf>(*store_, store_->at<Node>(set.tries[1]), {}, 0, all);
  return all;
}

}  // namespace gracetree::classifier::sets
