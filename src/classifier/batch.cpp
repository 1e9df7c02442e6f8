// On a large table every bucket and every rule is a cache miss and a page walk, so a batch moves through its
// steps together: prefetch all buckets, read them, prefetch all rules, match them. A prefetch does not retire
// until its walk ends, and walks overlap only as far as the core can run ahead. So prefetches have loops of
// their own, and the other loops are short and avoid branches.
//
// The first tuple usually settles most packets, and has loops that need no lists. The others are searched a
// few at a time. A packet drops out once its best rule beats the bound of every tuple that is left.
#include "classifier/batch.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <utility>

#include "classifier/batch_avx2.hpp"

namespace gracetree::classifier {
namespace {

constexpr unsigned kTuplesAtOnce = 3;
constexpr std::size_t kRequestsAtOnce = kBatch;
constexpr std::size_t kLanes = 8;  // lists are hashed in whole vectors of this many

// It matches every packet and beats nothing.
const StoredRule kNoRule(Rule{{kNoNumber}});

// Slots up to this value are empty or hidden.
constexpr std::uint64_t kLastHidden = (std::uint64_t{kHidden + 1} << Ref::kTagShift) - 1;

// `a <= b ? yes : no`, without the branch that compilers make of it.
template <typename T>
T if_at_most(std::uint64_t a, std::uint64_t b, T yes, T no) {
#ifdef GRACETREE_CLASSIFIER_X86
  asm("cmp %2, %1; cmova %3, %0" : "+r"(yes) : "r"(a), "re"(b), "r"(no) : "cc");
  return yes;
#else
  return a <= b ? yes : no;
#endif
}

// Any visible rule will do as a candidate, so a slot that has changed since it was picked does no harm.
const StoredRule* rule_at(const std::byte* heap, std::uint64_t slot) {
  const auto* rule = reinterpret_cast<const StoredRule*>(heap + Ref::from_bits(slot).offset());
  return if_at_most(slot, kLastHidden, &kNoRule, rule);
}

// The arrays are left uninitialised: clearing them would cost more than a small batch.
class Batch {
 public:
  Batch(const Index& index, std::span<const Packet> packets)
      : index_(index), packets_(packets.data()), size_(packets.size()) {
    const auto& entries = index.header->tuples;
    unsigned tuples = 0;
    while (tuples < kMaxTuples && entries[tuples].packed.load(std::memory_order_relaxed) != 0) ++tuples;
    tuples_ = tuples;
    std::uint32_t floor = floors_[1] = floors_[tuples] = kNoNumber;
    while (tuples-- > 0) floors_[tuples] = floor = std::min(floor, entries[tuples].bound());
    best_[kNobody] = 0;
  }

  void run(const Rule** answers) {
    search_first_tuple();
    // A probe sequence ends after bucket_count steps, even if every bucket has overflowed.
    for (std::uint32_t steps = 0; steps <= index_.bucket_count; ++steps) {
      if (requested_ <= kBatch && next_tuple_ < tuples_ && !looked_ahead_) {
        keep_open();
        request_open();
        steps = 0;
      }
      if (requested_ == 0) break;
      if (!std::exchange(looked_ahead_, false)) prefetch_buckets();
      read_buckets();
      take_candidates();
      match_candidates();
    }
    std::copy_n(winners_.begin(), size_, answers);
  }

 private:
  using PacketId = std::uint16_t;  // a place in the batch

  static constexpr std::size_t kMaxRequests = kBatch + kRequestsAtOnce + kLanes;
  // In place of branches, a rule that does not match meets an unbeatable rival, and a loser is stored aside.
  static constexpr std::size_t kNobody = kBatch;
  static constexpr std::size_t kLosers = kBatch + 1;

  // Packets with nothing in the first tuple ask for their next buckets while the others' rules are on the
  // way, which saves the batch one wait for memory.
  void search_first_tuple() {
    hash(packets_, size_, 0);
    prefetch_buckets();
    read_first_buckets();
    const std::size_t unfinished = requested_;
    request_open();
    prefetch_buckets();
#pragma GCC unroll 8
    for (std::size_t id = 0; id < size_; ++id) __builtin_prefetch(firsts_[id]);
    looked_ahead_ = match_first_rules() == open_count_;
    if (looked_ahead_) return;
    // Some packets that found a rule need the next tuples too, so start those again with them.
    requested_ = unfinished;
    next_tuple_ = 1;
    open_count_ = size_;
    std::iota(open_.begin(), open_.begin() + size_, 0);
  }

  // Takes one rule from each packet's bucket, and opens the packets that have none.
  void read_first_buckets() {
    requested_ = 0;
    for (std::size_t first = 0; first < size_; first += 64) {
      const std::size_t count = std::min<std::size_t>(64, size_ - first);
      std::uint64_t missing = 0;
      std::size_t i = 0;
#ifdef GRACETREE_CLASSIFIER_X86
      for (; wide_ && i + 4 <= count; i += 4) {
        const std::size_t id = first + i;
        const int four = avx2::read_four(index_, &places_[id], &fingerprints_[id], &kNoRule, &firsts_[id]);
        missing |= (four != avx2::kNotSimple ? static_cast<std::uint64_t>(four) : read_singly(id, 4)) << i;
      }
#endif
      if (i < count) missing |= read_singly(first + i, count - i) << i;
      for (; missing != 0; missing &= missing - 1) {
        open_[open_count_++] = static_cast<PacketId>(first + std::countr_zero(missing));
      }
    }
  }

  // Returns a bit for each packet that has no rule. A bucket that may lead to more rules stays requested.
  [[gnu::noinline]] std::uint64_t read_singly(std::size_t first, std::size_t count) {
    std::uint64_t missing = 0;
    for (std::size_t id = first; id < first + count; ++id) {
      const Probe probe = probe_of(id);
      const Bucket& bucket = bucket_of(id);
      const std::uint32_t bits = bucket.slots_with(probe.fingerprint);
      const auto slot = if_at_most<std::uint64_t>(bits, 0, 0, bucket.first_of(bits).bits());
      firsts_[id] = rule_at(index_.heap, slot);
      missing |= std::uint64_t{slot <= kLastHidden} << (id - first);
      if ((bits & (bits - 1)) != 0) {
        put_request(requested_++, probe, id);
      } else if (bucket.overflowed(probe.fingerprint)) {
        put_request(requested_++, index_.next(probe), id);
      }
    }
    return missing;
  }

  // Returns how many packets are not settled, counting those that had no rule.
  std::size_t match_first_rules() {
    // Where the tuple uses all the bits that its rules fix, they all match, and one test covers the batch.
    StoredRule::Halves excess{};
#pragma GCC unroll 4
    for (std::size_t id = 0; id < size_; ++id) {
      excess |= firsts_[id]->excess(packets_[id]);
      best_[id] = firsts_[id]->rule.key.number;
    }
    if (StoredRule::nonzero_halves(excess) != 0) {
      for (std::size_t id = 0; id < size_; ++id) {
        best_[id] = if_at_most(firsts_[id]->distance(packets_[id]), 0, best_[id], kNoNumber);
      }
    }
    const std::uint32_t floor = std::min(floors_[1], kMaxRuleNumber);
    std::uint32_t unsettled = 0;
    for (std::size_t id = 0; id < size_; ++id) {
      const auto rule = reinterpret_cast<std::uintptr_t>(firsts_[id]);
      winners_[id] = reinterpret_cast<const Rule*>(best_[id] == kNoNumber ? 0 : rule);
      best_[id] = std::min(best_[id], kMaxRuleNumber);
      unsettled += best_[id] >= floor ? 1 : 0;
    }
    return unsettled;
  }

  void keep_open() {
    const std::uint32_t floor = floors_[next_tuple_];
    std::size_t kept = 0;
    for (const PacketId id : std::span(open_).first(open_count_)) {
      open_[kept] = id;
      kept += best_[id] >= floor ? 1 : 0;
    }
    open_count_ = kept;
  }

  // Requests the open packets' buckets in the next few tuples.
  void request_open() {
    const std::size_t count = open_count_;
    if (count == 0) return;
    const std::size_t whole = wide_ ? (count + kLanes - 1) / kLanes * kLanes : count;
    std::memset(&copies_[count], 0, kLanes * sizeof copies_[0]);
    for (std::size_t i = 0; i < count; ++i) std::memcpy(&copies_[i], &packets_[open_[i]], sizeof(Packet));
    for (unsigned taken = 1;
         taken <= kTuplesAtOnce && taken * count <= kRequestsAtOnce && next_tuple_ < tuples_; ++taken) {
      for (std::size_t i = 0; i < whole; i += kLanes) {
        std::memcpy(&askers_[requested_ + i], &open_[i], kLanes * sizeof(PacketId));
      }
      hash(copies_.data(), whole, next_tuple_++);
      requested_ -= whole - count;
    }
  }

  // Adds a request for each packet's first bucket under `tuple`.
  void hash(const void* packets, std::size_t count, unsigned tuple) {
    std::size_t done = 0;
#ifdef GRACETREE_CLASSIFIER_X86
    if (wide_)
      done = avx2::hash(index_, packets, count, tuple, &places_[requested_], &fingerprints_[requested_]);
#endif
    if (done < count) hash_singly(static_cast<const std::byte*>(packets), done, count, tuple);
    requested_ += count;
  }

  [[gnu::noinline]] void hash_singly(const std::byte* packets, std::size_t first, std::size_t count,
                                     unsigned tuple) {
    const PacketWords mask = index_.header->tuples[tuple].load_mask();
    for (std::size_t i = first; i < count; ++i) {
      Packet packet;
      std::memcpy(&packet, packets + i * sizeof packet, sizeof packet);
      const Probe probe = index_.home(packet, mask, tuple);
      places_[requested_ + i] = probe.bucket * kPlacesInBucket;
      fingerprints_[requested_ + i] = probe.fingerprint;
    }
  }

  Bucket& bucket_of(std::size_t request) const { return index_.bucket_at(places_[request]); }
  Probe probe_of(std::size_t request) const {
    return {places_[request] / kPlacesInBucket, fingerprints_[request]};
  }
  void put_request(std::size_t request, Probe probe, std::size_t id) {
    places_[request] = probe.bucket * kPlacesInBucket;
    fingerprints_[request] = probe.fingerprint;
    askers_[request] = static_cast<PacketId>(id);
  }

  void prefetch_buckets() const {
#pragma GCC unroll 8
    for (std::size_t i = 0; i < requested_; ++i) __builtin_prefetch(&bucket_of(i));
  }

  // Turns the requests into hits. Where a bucket has overflowed, a request for the next one is left.
  void read_buckets() {
    const std::size_t requests = requested_;
    std::size_t hits = 0;
    std::size_t kept = 0;
    for (std::size_t i = 0; i < requests; ++i) {
      const Bucket& bucket = bucket_of(i);
      const std::uint32_t bits = bucket.slots_with(fingerprints_[i]);
      hits_[hits] = std::uint64_t{places_[i]} << 32 | std::uint64_t{askers_[i]} << 16 | bits;
      hits += bits != 0 ? 1 : 0;
      if (bucket.overflowed(fingerprints_[i])) [[unlikely]]
        put_request(kept++, index_.next(probe_of(i)), askers_[i]);
    }
    hit_count_ = hits;
    requested_ = kept;
  }

  // Each pass takes one rule from every bucket that has any left.
  void take_candidates() {
    const std::byte* heap = index_.heap;
    for (std::size_t count = hit_count_; count != 0;) {
      if (found_ + count > kMaxRequests) match_candidates();
      const std::size_t found = std::exchange(found_, found_ + count);
      std::size_t kept = 0;
      for (std::size_t i = 0; i < count; ++i) {
        const std::uint64_t hit = hits_[i];
        const std::uint64_t slot =
            index_.bucket_at(hit >> 32).first_of(static_cast<std::uint32_t>(hit)).bits();
        candidates_[found + i] = rule_at(heap, slot);
        owners_[found + i] = static_cast<PacketId>(hit >> 16);
        hits_[kept] = hit & (hit - 1);
        kept += static_cast<std::uint16_t>(hit & (hit - 1)) != 0 ? 1 : 0;
      }
      count = kept;
    }
  }

  void match_candidates() {
    const std::size_t count = std::exchange(found_, 0);
#pragma GCC unroll 4
    for (std::size_t i = 0; i < count; ++i) __builtin_prefetch(candidates_[i]);
    for (std::size_t i = 0; i < count; ++i) {
      const Rule& rule = candidates_[i]->rule;
      const std::uint32_t number = rule.key.number;
      auto id =
          if_at_most<std::size_t>(candidates_[i]->distance(packets_[owners_[i]]), 0, owners_[i], kNobody);
      if (number == best_[id] && loses_tie(rule, id)) [[unlikely]]
        continue;
      id = if_at_most(number, best_[id], id, kLosers);
      best_[id] = number;
      winners_[id] = &rule;
    }
  }

  [[gnu::noinline]] bool loses_tie(const Rule& rule, std::size_t id) const {
    return id == kNobody || winners_[id] == &rule ||
           (winners_[id] != nullptr && precedes(winners_[id]->key, rule.key));
  }

  const Index index_;
  const Packet* const packets_;
  const std::size_t size_;
  const bool wide_ = vectors_in_use >= Vectors::kAvx2;
  unsigned tuples_;
  unsigned next_tuple_ = 1;
  bool looked_ahead_ = false;  // the first round's buckets are already requested and prefetched
  std::array<std::uint32_t, kMaxTuples + 1> floors_;  // the least bound from each tuple on

  // By packet.
  std::array<const StoredRule*, kBatch> firsts_;
  std::array<const Rule*, kBatch + 2> winners_;
  std::array<std::uint32_t, kBatch + 2> best_;  // the numbers of winners_

  // Packets whose answers more tuples may change.
  std::size_t open_count_ = 0;
  std::array<PacketId, kBatch + kLanes> open_;
  std::array<PacketWords, kBatch + kLanes> copies_;

  // Buckets to read.
  std::size_t requested_ = 0;
  std::array<std::uint32_t, kMaxRequests> places_;
  std::array<std::uint32_t, kMaxRequests> fingerprints_;
  std::array<PacketId, kMaxRequests> askers_;

  // Buckets with rules to take: place << 32 | PacketId << 16 | Bucket::slots_with().
  std::size_t hit_count_ = 0;
  std::array<std::uint64_t, kMaxRequests> hits_;

  // Rules to match.
  std::size_t found_ = 0;
  std::array<const StoredRule*, kMaxRequests> candidates_;
  std::array<PacketId, kMaxRequests> owners_;
};

}  // namespace

void search_batch(const Index& index, std::span<const Packet> packets, const Rule** answers) {
  vectorized([&] { Batch(index, packets).run(answers); });
}

}  // namespace gracetree::classifier
