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

struct Portable : AnyMachineBits {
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
  static int count(std::uint64_t word) { return std::popcount(word); }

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
Candidate best_from(TreeMemory<kWords> memory, const Leaf<kWords>& head, const Key<kWords>& key,
                    Score limit) {
  Candidate best = best_in<kWords, Machine>(head, key);
  // Few leaves lead on, and few of a long run hold the key.
  for (Edge next = head.next.load(); next.target != 0 && next.bound <= std::min(best.score, limit);)
    [[unlikely]] {
      const Leaf<kWords>& leaf = memory.leaf(next.target);
      if (Machine::lanes(leaf, key) != 0) best = better_of(best, best_in<kWords, Machine>(leaf, key));
      next = leaf.next.load();
    }
  return best;
}

// A walk is one key's way down one tree. With kLarge, each line is asked for in one pass over the walks and
// read in the next. A core can wait for a hundred prefetches at once, but only for a dozen loads whose values
// it needs.
template <std::size_t kWords, typename Machine, bool kLarge>
class Descent {
 public:
  Descent(const Forest& forest, const Slot* slots, std::span<const Key<kWords>> keys, Candidates& found)
      : memory_(forest.memory<kWords>()), forest_(forest), slots_(slots), keys_(keys), found_(found) {}

  // The first tree settles most keys, and goes alone. The others go a few at a time.
  void run() const {
    const Forest::Roots& roots = forest_.roots[Forest::family_of(kWords)];
    fill(found_.scores, Candidate::kNone);
    fill(found_.positions, 0);
    Walks walks;
    Progress progress;
    const Edge first = roots[0].load();
    found_.keys = 0;
    if (first.target == 0) return;
    enter<Round::kFirst>(first, all(), walks, progress);
    finish<Round::kFirst>(walks, std::exchange(progress, {}));
    for (const SharedEdge& shared : std::span(roots).subspan(1)) {
      const Edge root = shared.load();
      if (root.target == 0) break;
      const KeySet keys = no_better_than(root.bound);
      if (keys == 0) continue;
      enter<Round::kLater>(root, keys, walks, progress);
      // Their leaves may spare the keys the next trees. But in a large forest, more walks overlap more
      // misses.
      if (progress.count > (kLarge ? kMostWalks - keys_.size() : keys_.size() / 2))
        finish<Round::kLater>(walks, std::exchange(progress, {}));
    }
    if (progress.count != 0) finish<Round::kLater>(walks, progress);
    found_.keys = all() ^ no_better_than(Candidate::kNone);
  }

 private:
  static constexpr std::size_t kPieces = Leaf<kWords>::kPieces;
  static constexpr std::size_t kMostWalks = 64;
  static constexpr int kFewKeys = 12;
  using WalkSet = std::uint64_t;

  // In the first round, each key has the walk with its own number, and no entry has a rival.
  enum class Round : std::uint8_t { kFirst, kLater };

  struct Walks {
    template <Round kRound>
    std::size_t key(std::size_t walk) const {
      return kRound == Round::kFirst ? walk : keys[walk];
    }

    std::array<std::uint32_t, kMostWalks> keys;
    std::array<std::uint32_t, kMostWalks> places;  // an edge's offset, and then its target
  };

  struct Progress {
    std::size_t count = 0;
    WalkSet at_edges = 0;
    WalkSet arrived = 0;  // at a node or a leaf that may have a better entry
    WalkSet leaves = 0;   // whose targets are leaves
  };

  KeySet all() const { return static_cast<KeySet>(host::bit(keys_.size()) - 1); }

  KeySet no_better_than(Score score) const {
    alignas(64) PerKey scores;
    fill(scores, score);
    return all() & Machine::at_most(scores, found_.scores);
  }

  // Most packets match nothing in a block list, and half of a leaf's lines are enough to tell.
  template <Round kRound>
  bool tests_sources_first() const {
    return kRound == Round::kFirst && kLarge && kWords == kIpv6Words && forest_.lists_ipv6_sources;
  }

  template <Round kRound>
  void enter(Edge root, KeySet keys, Walks& walks, Progress& progress) const {
    if (!kLarge && !root.is_leaf() && std::popcount(keys) > kFewKeys)
      return enter_many<kRound>(root, keys, walks, progress);
    const WalkSet added = (host::bit(std::popcount(keys)) - 1) << progress.count;
    const auto for_each_added = [&](auto visit) {
      if (kRound == Round::kFirst) return for_each_below(keys_.size(), visit);
      host::for_each_bit(keys, [&](std::uint32_t key) {
        walks.keys[progress.count] = key;
        visit(progress.count++);
      });
    };
    if (root.is_leaf()) {
      for_each_added([&](std::size_t walk) { walks.places[walk] = root.target; });
      progress.arrived |= added;
      progress.leaves |= added;
      return;
    }
    Node<kWords>& node = memory_.node(root.target);
    const Node<kWords> masks = node;  // a copy, which stays in registers
    for_each_added([&](std::size_t walk) { pass<kRound>(node, masks, walk, walks, progress); });
    if (kLarge) progress.at_edges |= added;
  }

  // As enter(), with vectors to tell which keys go on. The vectors' loads wait for the stores before them,
  // which is not worth it for a few keys.
  template <Round kRound>
  void enter_many(Edge root, KeySet keys, Walks& walks, Progress& progress) const {
    Node<kWords>& node = memory_.node(root.target);
    const Node<kWords> masks = node;
    alignas(64) PerKey targets, bounds;
    if (keys != KeySet(~0U)) {
      fill(targets, 0);
      fill(bounds, 0);
    }
    const std::size_t first = progress.count;
    for_each_key(keys, [&](std::size_t key) {
      const Edge edge = node.children()[masks.template child_for<Machine>(keys_[key])].load();
      const std::size_t walk = kRound == Round::kFirst ? key : progress.count++;
      if (kRound == Round::kLater) walks.keys[walk] = key;
      walks.places[walk] = targets[key] = edge.target;
      bounds[key] = edge.bound;
    });
    progress.arrived |= Machine::extract(Machine::at_most(bounds, found_.scores), keys) << first;
    progress.leaves |= Machine::extract(Machine::odd(targets), keys) << first;
  }

  template <Round kRound>
  void pass(Node<kWords>& node, const Node<kWords>& masks, std::size_t walk, Walks& walks,
            Progress& progress) const {
    SharedEdge& edge =
        node.children()[masks.template child_for<Machine>(keys_[walks.template key<kRound>(walk)])];
    if (!kLarge) return follow<kRound>(edge, walk, walks, progress);
    prefetch_line(&edge);
    walks.places[walk] = static_cast<std::uint32_t>(reinterpret_cast<std::byte*>(&edge) - memory_.base);
  }

  template <Round kRound>
  void follow(const SharedEdge& shared, std::size_t walk, Walks& walks, Progress& progress) const {
    const Edge edge = shared.load();
    const Score limit = kRound == Round::kFirst ? kWorstScore : found_.scores[walks.keys[walk]];
    walks.places[walk] = edge.target;
    progress.arrived |= WalkSet{edge.bound <= limit} << walk;
    progress.leaves |= WalkSet{edge.is_leaf()} << walk;
    if (!kLarge) return;
    const std::uint32_t target =
        kRound == Round::kFirst ? edge.target : if_at_most(edge.bound, limit, edge.target, 0U);
    tests_sources_first<kRound>() ? prefetch_sources(memory_, target) : prefetch_leaf(memory_, target);
  }

  template <Round kRound>
  void finish(Walks& walks, Progress progress) const {
    for (;;) {
      host::for_each_bit(kLarge ? progress.at_edges : 0, [&](std::size_t walk) {
        follow<kRound>(*reinterpret_cast<const SharedEdge*>(memory_.base + walks.places[walk]), walk, walks,
                       progress);
      });
      progress.at_edges = progress.arrived & ~progress.leaves;
      if (progress.at_edges == 0) break;
      progress.arrived &= progress.leaves;
      host::for_each_bit(progress.at_edges, [&](std::size_t walk) {
        Node<kWords>& node = memory_.node(walks.places[walk]);
        pass<kRound>(node, node, walk, walks, progress);
      });
    }
    WalkSet at_leaves = progress.arrived;
    if (tests_sources_first<kRound>()) {
      at_leaves = with_addresses_held<kRound, kPieces / 2>(at_leaves, walks);
      host::for_each_bit(at_leaves, [&](std::size_t walk) { prefetch_leaf(memory_, walks.places[walk]); });
    }
    // In a divided forest most packets are for hashed rules, and match no entry.
    if (!forest_.division.hashed().empty())
      at_leaves = with_addresses_held<kRound, kPieces>(at_leaves, walks);
    for_each_key(at_leaves, [&](std::size_t walk) {
      test_leaf<kRound>(memory_.leaf(walks.places[walk]), walks.template key<kRound>(walk));
    });
  }

  // A third of the whole test, which turns away most keys that match nothing.
  template <Round kRound, std::size_t kTested>
  WalkSet with_addresses_held(WalkSet at_leaves, const Walks& walks) const {
    WalkSet held = 0;
    for_each_key(at_leaves, [&](std::size_t walk) {
      const Leaf<kWords>& leaf = memory_.leaf(walks.places[walk]);
      const std::uint32_t reasons =
          leaf.next.load().target |
          (Machine::template may_hold<kTested>(leaf, keys_[walks.template key<kRound>(walk)]) ? 1 : 0);
      held |= WalkSet{reasons != 0} << walk;
    });
    return held;
  }

  template <Round kRound>
  void test_leaf(const Leaf<kWords>& leaf, std::size_t key) const {
    const Score before = kRound == Round::kFirst ? Candidate::kNone : found_.scores[key];
    auto [score, position] = best_from<kWords, Machine>(memory_, leaf, keys_[key], before);
    if (kLarge) prefetch_line(slots_ + if_at_most(score, before, static_cast<std::uint32_t>(position), 0U));
    // As better_of(), with no branch.
    if (kRound == Round::kLater)
      position = if_at_most(score, before, if_at_most(before, score, Candidate::kTied, position),
                            found_.positions[key]);
    found_.scores[key] = std::min(score, before);
    found_.positions[key] = position;
  }

  const TreeMemory<kWords> memory_;
  const Forest& forest_;
  const Slot* const slots_;
  const std::span<const Key<kWords>> keys_;
  Candidates& found_;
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
      edge = node.children()[node.template child_for<Machine>(key)].load();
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
  on_this_machine([&]<typename Machine>(Machine) {
    forest.is_large ? Descent<kWords, Machine, true>(forest, slots, keys, found).run()
                    : Descent<kWords, Machine, false>(forest, slots, keys, found).run();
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
      const SharedEdge& first = node.children()[node.template child_for<Machine>(key)];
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
      best = better_of(
          best, best_from<kWords, Machine>(forest.memory<kWords>(), forest.memory<kWords>().leaf(edge.target),
                                           key, best.score));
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
