// A member's address sets, as they lie in shared memory. Only its agent writes here.
//
// Invariants:
//  - Nothing that a root leads to ever changes. A change copies the blocks on its way, and takes effect by
//  one
//    store of SetStore::root. So it is whole wherever the agent is killed, and a root is one moment of all
//    sets.
//  - A set's shape follows from its prefixes alone, so every member counts the same bytes for it.
//
// Each family of a set is a trie that takes one byte of the address at each node. A node has a bit for each
// prefix that ends within its byte. Longer ones lie below its edges: in a node if one edge has more than a
// leaf holds, and otherwise in the leaf of the longest aligned run of edges that fits one. A leaf leaves out
// the address's first byte, so the edges of a top node share none.
#pragma once

#include <array>
#include <atomic>
#include <bit>

#include "gracetree/classifier/sets.hpp"

namespace gracetree::classifier::sets {

// Names a block. Bits: its chunk 31..17, its line there 16..2, and two flags. With no line it is null.
struct Edge {
  static constexpr std::uint32_t kCovered = 1;  // A prefix of the edge's own node holds all that is below.
  static constexpr std::uint32_t kNode = 2;
  static constexpr unsigned kLineShift = 2, kChunkShift = 17;

  explicit operator bool() const { return bits >> kLineShift != 0; }
  bool is_node() const { return (bits & kNode) != 0; }
  Edge target() const { return {bits & ~kCovered}; }
  std::uint32_t chunk() const { return bits >> kChunkShift; }
  std::uint32_t line() const { return bits % (1 << kChunkShift) >> kLineShift; }
  bool operator==(const Edge&) const = default;

  std::uint32_t bits = 0;
};

inline constexpr std::size_t kLineBytes = 64;
inline constexpr std::size_t kLeafLanes = 16;

struct alignas(kLineBytes) Node {
  static constexpr unsigned kEdges = 256;

  // The place in `own` of the prefix with the first `bits` bits of this byte.
  static constexpr unsigned place_of(unsigned byte, unsigned bits) { return (kEdges | byte) >> (8 - bits); }
  bool owns(unsigned place) const { return (own[place / 64] >> place % 64 & 1) != 0; }

  std::array<Edge, kEdges> edges;
  std::array<std::uint64_t, 2 * kEdges / 64> own;
  std::uint32_t prefixes;  // with all that lie below
};

// A lane holds a prefix's bits after the first byte, then a 1, and then zeros. Lanes are in order of prefix,
// and spare ones repeat the last.
struct alignas(kLineBytes) Ipv4Leaf {
  std::array<std::uint32_t, kLeafLanes> lanes;
};
struct alignas(kLineBytes) Ipv6Leaf {
  std::array<std::uint64_t, kLeafLanes> high, low;
};

struct StoredSet {
  static StoredSet empty(std::string_view name, std::uint32_t id) {
    StoredSet set{.key = key_of_set(name), .id = id};
    name.copy(set.text.data(), kMaxSetNameBytes);
    return set;
  }
  std::string_view name() const { return text.data(); }
  static constexpr std::size_t index_of(Family family) { return family == Family::kIpv6 ? 1 : 0; }

  std::uint64_t key;  // see key_of_set()
  Edge next;          // in the same bucket
  std::array<Edge, 2> tries;
  std::uint32_t id;
  std::uint64_t revision;
  std::array<std::uint64_t, 2> prefixes;
  std::uint64_t bytes;  // of the tries' blocks
  std::uint64_t quota;
  // See SetReplica::erase(). The position of a deletion that awaits its outcome, or 0; and its author.
  std::uint64_t closed_at;
  std::array<char, kMaxNameBytes + 1> closed_by;
  std::uint64_t last_user;  // the rule for which the last such deletion was refused
  std::array<char, kMaxSetNameBytes + 1> text;
};

struct Root {
  static constexpr std::size_t bucket_of(std::uint64_t key) { return key % 256; }

  std::array<Edge, 256> buckets;
  std::uint64_t position;  // of the record that made it, or 0
  std::uint64_t bytes;     // of all the sets' tries
  std::uint32_t sets;
  std::uint32_t last_id;
  std::uint32_t closed_sets;
};

// Each chunk is an extent of the heap, and holds blocks of one size after its first line.
enum class BlockSize : std::uint32_t { kSmall, kMedium, kLarge };
inline constexpr std::array<std::uint32_t, 3> kBlockBytes = {sizeof(Ipv4Leaf), sizeof(Ipv6Leaf),
                                                             sizeof(Node)};
template <typename Block>
inline constexpr BlockSize kSizeOf = sizeof(Block) <= kBlockBytes[0]   ? BlockSize::kSmall
                                     : sizeof(Block) <= kBlockBytes[1] ? BlockSize::kMedium
                                                                       : BlockSize::kLarge;
static_assert(sizeof(Root) <= sizeof(Node) && sizeof(StoredSet) <= sizeof(Ipv6Leaf) &&
              kExtentUnitBytes == kLineBytes << 15);

struct ChunkHead {
  std::uint32_t zero;  // where a rule has its number; see holds_rule()
  BlockSize size;
};

struct SetStore {
  static constexpr std::size_t kMostChunks = 1 << 14;
  static constexpr std::string_view kName = "classifier.sets";

  // Null until the first set is created. It then stays for good.
  static SetStore* find(const Domain& domain) { return domain.get<SetStore>(domain.root(kName).load()); }

  // Relaxed: the store of the root that first leads to a chunk comes after that of its distance.
  template <typename Block>
  Block& at(Edge edge) const {
    constexpr std::uintptr_t kScale = kLineBytes >> Edge::kLineShift;
    return *reinterpret_cast<Block*>(  // NOLINT(performance-no-int-to-ptr)
        reinterpret_cast<std::uintptr_t>(this) + distances[edge.chunk()].load(std::memory_order_relaxed) +
        (edge.bits & ~(Edge::kCovered | Edge::kNode)) * kScale);
  }

  std::uint32_t zero;  // as in ChunkHead
  // Sequentially consistent: pairs with the loads in Moment's constructors, and orders the root among a
  // table's epochs.
  std::atomic<Edge> root;
  // Some table may still use an earlier root; see TableHeader::earlier_sets.
  std::atomic<bool> keeps_earlier_roots;
  // The last missing set for which a load or a rollback was refused, which its verdict cannot name. The
  // position is 0 while the name is being written. Sequentially consistent, so the three steps keep their
  // order.
  std::atomic<std::uint64_t> missed_at;
  std::array<std::atomic<char>, kMaxSetNameBytes> missed_name;
  // Of each chunk from this struct, less what its number adds to an edge, modulo 2^64.
  alignas(kLineBytes) std::array<std::atomic<std::uintptr_t>, kMostChunks> distances;
  std::array<Slot, kMostChunks> chunks;
};

}  // namespace gracetree::classifier::sets
