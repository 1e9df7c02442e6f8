// Keys go down the trees together, a level at a time, so that their cache misses overlap. A key drops out at
// an edge whose bound is worse than its best entry so far. Keys are kept in sets, so that few branches depend
// on one.
#include "classifier/forest/descent.hpp"

#include <numeric>

#ifdef GRACETREE_CLASSIFIER_X86
#include <immintrin.h>
#endif

namespace gracetree::classifier {
namespace {

using PerKey = std::array<std::uint32_t, kKeysAtOnce>;

// With vector stores. For a known value, compilers use a string instruction, which is slow to start.
template <typename Words>
void fill(Words& words, std::uint32_t value) {
  using Eight = std::uint32_t __attribute__((vector_size(32)));
  asm("" : "+r"(value));
  const Eight eight = Eight{} + value;
  for (std::size_t at = 0; at < sizeof words; at += sizeof eight)
    std::memcpy(reinterpret_cast<std::byte*>(&words) + at, &eight, sizeof eight);
}

// The least score among a leaf's entries that hold a key, or kNoScore, and the lanes that have it.
struct BestLanes {
  Score score = kNoScore;
  std::uint32_t lanes = 0;  // never none, once a leaf has been tested
};

struct Portable {
  static KeySet at_most(const PerKey& values, const PerKey& limits) {
    KeySet keys = 0;
    for (unsigned key = 0; key < kKeysAtOnce; ++key) keys |= (values[key] <= limits[key] ? 1U : 0U) << key;
    return keys;
  }

  static KeySet odd(const PerKey& values) {
    KeySet keys = 0;
    for (unsigned key = 0; key < kKeysAtOnce; ++key) keys |= (values[key] & 1) << key;
    return keys;
  }

  static std::uint64_t extract(std::uint64_t word, std::uint64_t mask) { return extract_bits(word, mask); }

  template <std::size_t kWords>
  static std::uint32_t lanes(const Leaf<kWords>& leaf, const Key<kWords>& key) {
    std::uint32_t lanes = 0;
    for (unsigned lane = 0; lane < kLeafLanes; ++lane) lanes |= (leaf.holds(lane, key) ? 1U : 0U) << lane;
    return lanes;
  }

  template <std::size_t kTested, std::size_t kWords>
  static bool may_hold(const Leaf<kWords>& leaf, const Key<kWords>& key) {
    return lanes(leaf, key) != 0;
  }

  template <std::size_t kWords>
  static BestLanes best_lanes(const Leaf<kWords>& leaf, const Key<kWords>& key) {
    BestLanes best{.lanes = 1};
    host::for_each_bit(lanes(leaf, key), [&](unsigned lane) {
      const Score score = leaf.score(lane);
      if (score <= best.score) best = {score, (score == best.score ? best.lanes : 0) | 1U << lane};
    });
    return best;
  }
};

#ifdef GRACETREE_CLASSIFIER_X86
struct Avx2 {
  [[gnu::target("bmi2")]] static std::uint64_t extract(std::uint64_t word, std::uint64_t mask) {
    return _pext_u64(word, mask);
  }

  [[gnu::target("avx2")]] static __m256i load(const void* lanes) {
    return _mm256_loadu_si256(static_cast<const __m256i*>(lanes));
  }

  [[gnu::target("avx2")]] static __m256i in_every_lane(const void* key, std::size_t piece) {
    int half = 0;
    std::memcpy(&half, static_cast<const std::byte*>(key) + piece * sizeof half, sizeof half);
    return _mm256_set1_epi32(half);
  }

  [[gnu::target("avx2")]] static std::uint32_t top_bits(__m256i lanes) {
    return static_cast<std::uint32_t>(_mm256_movemask_ps(_mm256_castsi256_ps(lanes)));
  }

  [[gnu::target("avx2")]] static std::uint32_t at_most(__m256i values, __m256i limits) {
    return top_bits(_mm256_cmpeq_epi32(values, _mm256_min_epu32(values, limits)));
  }

  [[gnu::target("avx2")]] static KeySet at_most(const PerKey& values, const PerKey& limits) {
    KeySet keys = 0;
    for (unsigned key = 0; key < kKeysAtOnce; key += 8)
      keys |= at_most(load(&values[key]), load(&limits[key])) << key;
    return keys;
  }

  [[gnu::target("avx2")]] static KeySet odd(const PerKey& values) {
    KeySet keys = 0;
    for (unsigned key = 0; key < kKeysAtOnce; key += 8)
      keys |= top_bits(_mm256_slli_epi32(load(&values[key]), 31)) << key;
    return keys;
  }

  // Zero in each lane whose prefixes hold the first kTested pieces of the key's addresses.
  template <std::size_t kTested, std::size_t kWords>
  [[gnu::target("avx2")]] static __m256i stray_address_bits(const Leaf<kWords>& leaf,
                                                            const Key<kWords>& key) {
    __m256i bits{};
    for (std::size_t piece = 0; piece < kTested; ++piece) {
      bits |= _mm256_srlv_epi32(in_every_lane(&key, piece) ^ load(&leaf.addresses[piece]),
                                _mm256_cvtepu8_epi32(_mm_loadu_si64(&leaf.free_bits[piece])));
    }
    return bits;
  }

  template <std::size_t kTested, std::size_t kWords>
  [[gnu::target("avx2")]] static bool may_hold(const Leaf<kWords>& leaf, const Key<kWords>& key) {
    return top_bits(_mm256_cmpeq_epi32(stray_address_bits<kTested>(leaf, key), __m256i{})) != 0;
  }

  // All ones in each lane that holds the key.
  template <std::size_t kWords>
  [[gnu::target("avx2")]] static __m256i holding(const Leaf<kWords>& leaf, const Key<kWords>& key) {
    constexpr std::size_t kPieces = Leaf<kWords>::kPieces;
    const __m256i ports = _mm256_sub_epi16(in_every_lane(&key, kPieces), load(&leaf.first_ports));
    // As signs_of().
    const __m256i signs =
        _mm256_shuffle_epi8(in_every_lane(&key, kPieces + 1), _mm256_set1_epi32(0x02'0100)) ^
        _mm256_set1_epi32(~0xFF'FFFF);
    const __m256i differences = _mm256_subs_epu16(ports, load(&leaf.port_widths)) |
                                (signs & load(&leaf.forbidden_signs)) |
                                stray_address_bits<kPieces>(leaf, key);
    return _mm256_cmpeq_epi32(differences, __m256i{});
  }

  template <std::size_t kWords>
  [[gnu::target("avx2")]] static std::uint32_t lanes(const Leaf<kWords>& leaf, const Key<kWords>& key) {
    return top_bits(holding(leaf, key));
  }

  template <std::size_t kWords>
  [[gnu::target("avx2")]] static BestLanes best_lanes(const Leaf<kWords>& leaf, const Key<kWords>& key) {
    const __m256i scores = load(&leaf.scores) | ~holding(leaf, key);
    __m256i least = _mm256_min_epu32(scores, _mm256_permute2x128_si256(scores, scores, 1));
    least = _mm256_min_epu32(least, _mm256_shuffle_epi32(least, 0x4E));
    least = _mm256_min_epu32(least, _mm256_shuffle_epi32(least, 0xB1));
    return {static_cast<Score>(_mm256_cvtsi256_si32(least)), top_bits(_mm256_cmpeq_epi32(scores, least))};
  }
};
#endif

// For a leaf whose entries do not hold the key, the score is kNoScore.
template <std::size_t kWords, typename Machine>
Candidate best_in(const Leaf<kWords>& leaf, const Key<kWords>& key) {
  const auto [score, lanes] = Machine::best_lanes(leaf, key);
  const SlotPosition first = leaf.positions[std::countr_zero<std::uint64_t>(lanes)].load(host::kRelaxed);
  return {score, if_at_most(lanes & (lanes - std::uint64_t{1}), 0, first, Candidate::kTied)};
}

Candidate better_of(Candidate a, Candidate b) {
  return a.score < b.score ? a : Candidate{b.score, a.score == b.score ? Candidate::kTied : b.position};
}

// The best in a leaf and in those that follow it. Entries worse than `limit` may be passed over.
template <std::size_t kWords, typename Machine>
Candidate best_from(TreeMemory<kWords> memory, std::uint32_t target, const Key<kWords>& key,
                    const Score& limit) {
  Candidate best = best_in<kWords, Machine>(memory.leaf(target), key);
  // Few leaves lead on, and few of a long run hold the key.
  for (Edge next = memory.leaf(target).next.load();
       next.target != 0 && next.bound <= std::min(best.score, limit);)
    [[unlikely]] {
      const Leaf<kWords>& leaf = memory.leaf(next.target);
      if (Machine::lanes(leaf, key) != 0) best = better_of(best, best_in<kWords, Machine>(leaf, key));
      next = leaf.next.load();
    }
  return best;
}

// With kLarge, each line is asked for in one pass over the keys and read in the next. A core can wait for a
// hundred prefetches at once, but only for a dozen loads whose values it needs.
template <std::size_t kWords, typename Machine, bool kLarge>
class Descent {
 public:
  Descent(const Forest& forest, const Slot* slots, std::span<const Key<kWords>> keys, Candidates& found)
      : memory_(forest.memory<kWords>()),
        slots_(slots),
        keys_(keys),
        found_(found),
        is_divided_(!forest.division.hashed().empty()),
        lists_sources_(forest.lists_ipv6_sources) {}

  // The first tree settles most keys, and goes alone. The others go a few at a time.
  void run(const Forest::Roots& roots) const {
    const auto all = static_cast<KeySet>(host::bit(keys_.size()) - 1);
    fill(found_.scores, Candidate::kNone);
    fill(found_.positions, 0);
    for (std::size_t tree = 0, most = 1; tree < kMostTrees; most = kTreesAtOnce) {
      std::array<Walk, kTreesAtOnce> walks;
      std::size_t count = 0;
      for (; tree < kMostTrees && count < most; ++tree) {
        const Edge root = roots[tree].load();
        if (root.target == 0) tree = kMostTrees;
        count += root.target != 0 && enter(root, all, walks[count]) ? 1 : 0;
      }
      if (count == 0) break;
      descend(std::span(walks).first(count));
      for (Walk& walk : std::span(walks).first(tests_sources_first() ? count : 0)) test_sources(walk);
      for (const Walk& walk : std::span(walks).first(count)) test_leaves(walk);
    }
    alignas(64) PerKey worst;
    fill(worst, kWorstScore);
    found_.keys = Machine::at_most(found_.scores, worst);
  }

 private:
  static constexpr std::size_t kTreesAtOnce = 4;
  static constexpr std::size_t kPieces = Leaf<kWords>::kPieces;

  // The keys' places in one tree.
  struct alignas(64) Walk {
    PerKey targets, bounds;
    PerKey edges;  // the offsets of those that the keys `at_edges` are to read
    KeySet at_edges, at_leaves;
    bool is_one_leaf;
  };

  // Most packets match nothing in a block list, and half of a leaf's lines are enough to tell.
  bool tests_sources_first() const { return kLarge && kWords == kIpv6Words && lists_sources_; }

  SharedEdge& edge_for(std::size_t key, const Node<kWords>& masks, Node<kWords>& node) const {
    return node.children()[masks.template child_for<Machine::extract>(keys_[key])];
  }

  static void read(const SharedEdge& shared, std::size_t key, Walk& walk) {
    const Edge edge = shared.load();
    walk.targets[key] = edge.target;
    walk.bounds[key] = edge.bound;
  }

  void approach(SharedEdge& edge, std::size_t key, Walk& walk) const {
    if (!kLarge) return read(edge, key, walk);
    prefetch_line(&edge);
    walk.edges[key] = static_cast<std::uint32_t>(reinterpret_cast<std::byte*>(&edge) - memory_.base);
  }

  // False if no key needs the tree.
  bool enter(Edge root, KeySet keys, Walk& walk) const {
    fill(walk.bounds, root.bound);
    keys &= Machine::at_most(walk.bounds, found_.scores);
    if (keys == 0) return false;
    fill(walk.targets, root.target);
    walk.at_leaves = root.is_leaf() ? keys : 0;
    walk.at_edges = root.is_leaf() ? 0 : keys;
    walk.is_one_leaf = root.is_leaf();
    if (root.is_leaf()) return true;
    Node<kWords>& node = memory_.node(root.target);
    const Node<kWords> masks = node;  // a copy, which stays in registers
    for_each_key(keys, [&](std::size_t key) { approach(edge_for(key, masks, node), key, walk); });
    return true;
  }

  void descend(std::span<Walk> walks) const {
    for (;;) {
      KeySet at_nodes = 0;
      for (Walk& walk : walks) {
        for_each_key(kLarge ? walk.at_edges : 0, [&](std::size_t key) {
          read(*reinterpret_cast<const SharedEdge*>(memory_.base + walk.edges[key]), key, walk);
        });
        const KeySet going_on = walk.at_edges & Machine::at_most(walk.bounds, found_.scores);
        for_each_key(kLarge ? going_on : 0, [&](std::size_t key) {
          tests_sources_first() ? prefetch_sources(memory_, walk.targets[key])
                                : prefetch_leaf(memory_, walk.targets[key]);
        });
        walk.at_leaves |= going_on & Machine::odd(walk.targets);
        at_nodes |= walk.at_edges = going_on & ~walk.at_leaves;
      }
      if (at_nodes == 0) return;
      for (Walk& walk : walks) {
        for_each_key(walk.at_edges, [&](std::size_t key) {
          Node<kWords>& node = memory_.node(walk.targets[key]);
          approach(edge_for(key, node, node), key, walk);
        });
      }
    }
  }

  // A third of the whole test, which turns away most keys that match nothing.
  template <std::size_t kTested>
  KeySet with_addresses_held(const Walk& walk) const {
    KeySet keys = 0;
    for_each_key(walk.at_leaves, [&](std::size_t key) {
      const Leaf<kWords>& leaf = memory_.leaf(walk.targets[key]);
      const std::uint32_t reasons =
          leaf.next.load().target | (Machine::template may_hold<kTested>(leaf, keys_[key]) ? 1 : 0);
      keys |= (reasons != 0 ? 1U : 0U) << key;
    });
    return keys;
  }

  void test_sources(Walk& walk) const {
    if (walk.is_one_leaf) return;  // such as a default rule's, which is in the cache
    walk.at_leaves = with_addresses_held<kPieces / 2>(walk);
    for_each_key(walk.at_leaves, [&](std::size_t key) { prefetch_leaf(memory_, walk.targets[key]); });
  }

  void test_leaves(const Walk& walk) const {
    const KeySet keys = is_divided_ ? with_addresses_held<kPieces>(walk) : walk.at_leaves;
    if (keys == 0) return;
    Candidates own;
    fill(own.scores, kNoScore);
    fill(own.positions, 0);
    for_each_key(keys, [&](std::size_t key) {
      const Candidate best =
          best_from<kWords, Machine>(memory_, walk.targets[key], keys_[key], found_.scores[key]);
      own.scores[key] = best.score;
      own.positions[key] = best.position;
      if (kLarge)
        prefetch_line(slots_ +
                      if_at_most(best.score, kWorstScore, static_cast<std::uint32_t>(best.position), 0U));
    });
    // As better_of(), in a form that compilers vectorize.
    for (std::size_t key = 0; key < kKeysAtOnce; ++key) {
      const Score score = own.scores[key], before = found_.scores[key];
      const SlotPosition position = own.positions[key], kept = found_.positions[key];
      const SlotPosition newer = score == before ? Candidate::kTied : position;
      found_.positions[key] = score <= before ? newer : kept;
      found_.scores[key] = std::min(score, before);
    }
  }

  const TreeMemory<kWords> memory_;
  const Slot* const slots_;
  const std::span<const Key<kWords>> keys_;
  Candidates& found_;
  const bool is_divided_;  // most packets are then for hashed rules, and match no entry
  const bool lists_sources_;
};

// Calls `test(leaf's target)` for each tree in which the key may do as well as `limit`, which that may lower.
template <std::size_t kWords, typename Machine, typename Test>
void descend_alone(const Forest& forest, const Key<kWords>& key, const Score& limit, Test test) {
  const TreeMemory<kWords> memory = forest.memory<kWords>();
  for (const SharedEdge& root : forest.roots[Forest::family_of(kWords)]) {
    Edge edge = root.load();
    if (edge.target == 0) return;
    while (edge.bound <= limit && !edge.is_leaf()) {
      Node<kWords>& node = memory.node(edge.target);
      edge = node.children()[node.template child_for<Machine::extract>(key)].load();
    }
    if (edge.bound <= limit) test(edge);
  }
}

// Calls `work(machine)`, compiled for the instructions in use.
template <typename Work>
void on_this_machine(Work work) {
#ifdef GRACETREE_CLASSIFIER_X86
  if (vectors_in_use != Vectors::kBaseline) return with_avx2([&] { work(Avx2{}); });
#endif
  work(Portable{});
}

}  // namespace

template <std::size_t kWords>
void find_candidates(const Forest& forest, const Slot* slots, std::span<const Key<kWords>> keys,
                     Candidates& found) {
  const Forest::Roots& roots = forest.roots[Forest::family_of(kWords)];
  on_this_machine([&]<typename Machine>(Machine) {
    forest.is_large ? Descent<kWords, Machine, true>(forest, slots, keys, found).run(roots)
                    : Descent<kWords, Machine, false>(forest, slots, keys, found).run(roots);
  });
}

// The first trees are the large ones, and a lone key's misses in them can overlap.
template <std::size_t kWords>
void prefetch_way(const Forest& forest, const Key<kWords>& key, Reach reach) {
  const TreeMemory<kWords> memory = forest.memory<kWords>();
  on_this_machine([&]<typename Machine>(Machine) {
    for (const SharedEdge& root : std::span(forest.roots[Forest::family_of(kWords)]).first(3)) {
      const Edge edge = root.load();
      if (!edge.is_node()) return;
      Node<kWords>& node = memory.node(edge.target);
      const SharedEdge& first = node.children()[node.template child_for<Machine::extract>(key)];
      reach == Reach::kEdges ? prefetch_line(&first) : prefetch_leaf(memory, first.load().target);
    }
  });
}

template <std::size_t kWords>
Candidate find_candidate(const Forest& forest, const Key<kWords>& key) {
  Candidate found;
  on_this_machine([&]<typename Machine>(Machine) {
    Candidate best;
    descend_alone<kWords, Machine>(forest, key, best.score, [&](Edge edge) {
      best =
          better_of(best, best_from<kWords, Machine>(forest.memory<kWords>(), edge.target, key, best.score));
    });
    found = best;
  });
  return found;
}

template <std::size_t kWords>
void for_each_candidate(const Forest& forest, const Key<kWords>& key, const CandidateVisitor& visit) {
  const TreeMemory<kWords> memory = forest.memory<kWords>();
  Score limit = kWorstScore;
  on_this_machine([&]<typename Machine>(Machine) {
    descend_alone<kWords, Machine>(forest, key, limit, [&](Edge edge) {
      for (; edge.bound <= limit; edge = memory.leaf(edge.target).next.load()) {
        const Leaf<kWords>& leaf = memory.leaf(edge.target);
        host::for_each_bit(Machine::lanes(leaf, key), [&](unsigned lane) {
          if (const Score score = leaf.score(lane); score <= limit)
            limit = visit(score, leaf.positions[lane].load(host::kRelaxed));
        });
      }
    });
  });
}

template void prefetch_way(const Forest&, const Key<kIpv4Words>&, Reach);
template void prefetch_way(const Forest&, const Key<kIpv6Words>&, Reach);
template Candidate find_candidate(const Forest&, const Key<kIpv4Words>&);
template Candidate find_candidate(const Forest&, const Key<kIpv6Words>&);
template void find_candidates(const Forest&, const Slot*, std::span<const Key<kIpv4Words>>, Candidates&);
template void find_candidates(const Forest&, const Slot*, std::span<const Key<kIpv6Words>>, Candidates&);
template void for_each_candidate(const Forest&, const Key<kIpv4Words>&, const CandidateVisitor&);
template void for_each_candidate(const Forest&, const Key<kIpv6Words>&, const CandidateVisitor&);

}  // namespace gracetree::classifier
