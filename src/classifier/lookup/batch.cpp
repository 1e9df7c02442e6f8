// On a large table every bucket and every rule is a cache miss and a page walk, so a batch moves through its
// steps together: prefetch all buckets, read them, prefetch all rules, match them. A prefetch does not retire
// until its walk ends, and walks overlap only as far as the core can run ahead. So prefetches have loops of
// their own, and the other loops are short and avoid branches.
//
// The first tuple usually settles most packets, and has loops that need no lists. Each of the rest is open,
// with a set of tuples to search, one tier in each round. A tier is a run of tuples whose bounds are close,
// so that a rule from one of them seldom spares searching the next. A packet closes once its best rule beats
// the bounds of all that are left.
#include "classifier/lookup/batch.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <utility>

#include "classifier/lookup/batch_avx2.hpp"
#include "host/os/atomics.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::size_t kLanes = 8;  // lists are hashed in whole vectors of this many

using Words = std::uint32_t __attribute__((vector_size(16)));

// The blank matches every packet, and no rule's number is as low.
const StoredRule kBlank(Rule{});

// The arrays are left uninitialised: clearing them would cost more than a small batch. kWide is for AVX2.
template <bool kWide>
class Batch {
 public:
  Batch(const Index& index, std::span<const HashedTuple> only, std::span<const Packet> packets)
      : index_(index), packets_(packets.data()), size_(packets.size()) {
    const auto& entries = index.header->tuples;
    const auto listed = only.empty() ? index.tuples_to_search() : static_cast<unsigned>(only.size());
    sifting_ = only.empty() && listed > index.few_tuples();
    later_tuples_ = ~TupleSet{0} >> (kMaxTuples - listed) & ~TupleSet{1};
    // The sieve knows tuples by their places, but without it they can go in the order of their present
    // bounds.
    for (unsigned next = 0; next < listed; ++next) {
      const auto [tuple, bound] = only.empty() ? HashedTuple{next, entries[next].bound()} : only[next];
      unsigned place = next;
      for (; !sifting_ && place > 0 && floors_[place - 1] > bound; --place) {
        floors_[place] = floors_[place - 1];
        shapes_[place] = shapes_[place - 1];
      }
      const PacketWords mask = entries[tuple].load_mask();
      floors_[place] = bound;
      shapes_[place] = {Words{mask[0], mask[1], mask[2], mask[3]}, Words{index.seed_of(tuple)}};
    }
    floors_[listed] = floors_[kMaxTuples] = kNoNumber;
    for (unsigned tuple = listed - 1; tuple-- > 0;) {
      floors_[tuple] = std::min(floors_[tuple], floors_[tuple + 1]);
      if (!sifting_ && floors_[tuple + 1] - floors_[tuple] <= floors_[listed - 1] / 4)
        joined_ |= TupleSet{2} << tuple;
    }
    best_[kNobody] = 0;
  }

  void run(PrefixSieve sieve, const Rule** answers) {
    if (sieve) {
      request_sifted(sieve);
    } else {
      (joined_ & 2) != 0 ? request_first_tier() : search_first_tuple();
    }
    for (std::uint32_t steps = 0; reading_ != 0 || open_count_ != 0; ++steps) {
      finish_reading();
      // A probe sequence ends after bucket_count steps, even if every bucket has overflowed.
      if (steps > index_.bucket_count) requested_ = 0;
      close_settled();
      if (request_open()) steps = 0;
      prefetch_buckets();
      start_reading();
    }
    std::memcpy(answers, winners_.data(), size_ * sizeof(void*));
  }

 private:
  using PacketId = std::uint16_t;  // a place in the batch

  // What makes a packet a tuple's key, ready to hash.
  struct Shape {
    Words mask;
    Words seed;
  };

  static constexpr std::size_t kMaxRequests = 2 * kBatch;
  static constexpr std::size_t kMaxCandidates = 2 * kBatch;
  static constexpr PacketWords kAllBits = {~0U, ~0U, ~0U, ~0U};
  // In place of branches, a rule that does not match meets an unbeatable rival, and a loser is stored aside.
  static constexpr std::size_t kNobody = kBatch;
  static constexpr std::size_t kLosers = kBatch + 1;

  // Each packet asks at once for all the buckets that the sieve leaves it, so none stays open.
  void request_sifted(const PrefixSieve sieve) {
    static_assert(kSiftedBatch <= 64 && kSiftedBatch * 8 * sizeof(HashedSet) <= kMaxRequests);
    const std::span packets(packets_, size_);
    for (const Packet& packet : packets) sieve.prefetch(packet);
    std::fill_n(winners_.begin(), size_, nullptr);
    std::fill_n(best_.begin(), size_, kMaxRuleNumber);
    std::array<HashedSet, kSiftedBatch> sets{};
    std::ranges::transform(packets, sets.begin(),
                           [&](const Packet& packet) { return sieve.tuples_for(packet); });
    std::size_t requests = 0;
    for (int tuple = 0; tuple <= std::popcount(later_tuples_); ++tuple) {
      const Shape shape = shapes_[tuple];
      host::for_each_bit(packets_with(sets, tuple), [&](unsigned id) {
        keys_[requests] = (std::bit_cast<Words>(packets[id]) & shape.mask) + shape.seed;
        askers_[requests++] = static_cast<PacketId>(id);
      });
    }
    hash_keys(0, requests);
    prefetch_buckets();
    start_reading();
  }

  // The product moves one bit of each of eight bytes to its top byte.
  std::uint64_t packets_with(const std::array<HashedSet, kSiftedBatch>& sets, int tuple) const {
    std::uint64_t packets = 0;
    for (std::size_t first = 0; first < size_; first += 8) {
      std::uint64_t eight = 0;
      std::memcpy(&eight, &sets[first], sizeof eight);
      packets |= (eight >> tuple & 0x0101'0101'0101'0101) * 0x0102'0408'1020'4080 >> 56 << first;
    }
    return packets;
  }

  // When the first tuple settles few packets by itself, all ask for the buckets of several at once.
  void request_first_tier() {
    unsigned tuple = 0;
    do {
      hash(packets_, size_, std::bit_cast<PacketWords>(shapes_[tuple].mask), shapes_[tuple].seed[0],
           requested_);
      std::iota(&askers_[requested_], &askers_[requested_ + size_], 0);
      requested_ += size_;
    } while ((joined_ >> ++tuple & 1) != 0 && requested_ + size_ <= kMaxRequests);
    prefetch_buckets();
    open_count_ = size_;
    std::iota(open_.begin(), open_.begin() + size_, 0);
    std::fill_n(to_search_.begin(), size_, later_tuples_ >> tuple << tuple);
    std::fill_n(winners_.begin(), size_, nullptr);
    std::fill_n(best_.begin(), size_, kMaxRuleNumber);
    start_reading();
  }

  // Packets with nothing in the first tuple ask for their next buckets while the others' rules are on the
  // way, and for their own rules before those are matched. So the batch waits for memory little more than
  // twice.
  void search_first_tuple() {
    hash(packets_, size_, std::bit_cast<PacketWords>(shapes_[0].mask), shapes_[0].seed[0], 0);
    requested_ = size_;
    prefetch_buckets();
    read_first_buckets();
    const std::size_t empty_handed = open_count_;
    choose_tuples(0);
    request_open();
    prefetch_buckets();
#pragma GCC unroll 8
    for (std::size_t id = 0; id < size_; ++id) prefetch_line(winners_[id]);
    start_reading();
    if (!first_rules_all_win()) open_unsettled();
    for (const PacketId id : std::span(open_).first(empty_handed)) {
      winners_[id] = nullptr;
      best_[id] = kMaxRuleNumber;
    }
  }

  // Takes the rule from each packet's bucket if there is just one, and opens the other packets.
  void read_first_buckets() {
    [[maybe_unused]] const Index index = index_;  // a copy, which stays in registers
    std::size_t opened = 0;
    requested_ = 0;
    for (std::size_t first = 0; first < size_; first += 64) {
      const std::size_t count = std::min<std::size_t>(64, size_ - first);
      std::uint64_t missing = 0;
      std::size_t i = 0;
#ifdef GRACETREE_CLASSIFIER_X86
      for (const std::size_t fours = kWide ? count / 4 * 4 : 0; i < fours; i += 4) {
        const std::size_t id = first + i;
        std::uint64_t four = 0;
        if (!avx2::read_four(index, &places_[id], &fingerprints_[id], &kBlank, &winners_[id], four))
            [[unlikely]]
          four = read_singly(id, 4);
        missing |= four << i;
      }
#endif
      if (i < count) missing |= read_singly(first + i, count - i) << i;
      for (; missing != 0; missing &= missing - 1) {
        open_[opened++] = static_cast<PacketId>(first + static_cast<std::size_t>(std::countr_zero(missing)));
      }
    }
    open_count_ = opened;
  }

  // Returns a bit for each packet that got no rule. A bucket that may lead to several stays requested.
  [[gnu::noinline]] std::uint64_t read_singly(std::size_t first, std::size_t count) {
    std::uint64_t missing = 0;
    for (std::size_t id = first; id < first + count; ++id) {
      const Probe probe = probe_of(id);
      const Bucket& bucket = bucket_of(id);
      const std::uint32_t bits = bucket.slots_with(probe.fingerprint);
      const bool several = (bits & (bits - 1)) != 0 || bucket.overflowed(probe.fingerprint);
      const Ref slot = bucket.first_of(bits);
      const bool found = !several && slot.tag() == probe.fingerprint;
      winners_[id] = found ? rule_at(slot) : &kBlank;
      missing |= std::uint64_t{!found} << (id - first);
      if (!several) continue;
      askers_[requested_] = static_cast<PacketId>(id);
      put_probe(requested_++, probe);
    }
    return missing;
  }

  // Where the tuple uses all the bits that its rules fix, they all match, and one test covers the batch.
  bool first_rules_all_win() const {
    StoredRule::Halves excess{};
    std::uint32_t stray_bits = 0;
    Words highest{};  // its first lane follows the rules' numbers
    const Packet* packet = packets_;
#pragma GCC unroll 8
    for (const StoredRule* rule : std::span(winners_).first(size_)) {
      excess |= rule->excess(*packet);
      stray_bits |= rule->stray_bits(*packet++);
      Words start;
      std::memcpy(&start, &rule->rule.key, sizeof start);
      highest = start > highest ? start : highest;
    }
    return (StoredRule::nonzero_halves(excess) | stray_bits) == 0 && highest[0] < floors_[1];
  }

  void open_unsettled() {
    const std::size_t before = open_count_;
    std::size_t opened = before;
    for (std::size_t id = 0; id < size_; ++id) {
      const StoredRule* rule = winners_[id];
      const std::uint64_t distance = rule->distance(packets_[id]);
      const std::uint32_t number = if_at_most(distance, 0, rule->rule.key.number, kMaxRuleNumber);
      winners_[id] = if_at_most<const StoredRule*>(distance, 0, rule, nullptr);
      best_[id] = std::min(number, kMaxRuleNumber);
      open_[opened] = static_cast<PacketId>(id);
      opened += number >= floors_[1] ? 1 : 0;
    }
    open_count_ = opened;
    choose_tuples(before);
  }

  // For the open packets from `first` on.
  void choose_tuples(std::size_t first) {
    const Sieve& sieve = index_.header->sieve;
    const TupleSet later = later_tuples_;
    for (std::size_t i = first, count = open_count_; i < count; ++i) {
      to_search_[i] = sifting_ ? later & sieve.tuples_for(packets_[open_[i]]) : later;
    }
  }

  void close_settled() {
    std::size_t kept = 0;
    for (std::size_t i = 0, count = open_count_; i < count; ++i) {
      const PacketId id = open_[kept] = open_[i];
      const TupleSet tuples = to_search_[kept] = to_search_[i];
      kept += floors_[std::countr_zero(tuples)] <= best_[id] ? 1 : 0;
    }
    open_count_ = kept;
  }

  // Requests more buckets for the open packets, if there is room. The tuples of a tier are searched all at
  // once, to save waits. Those that pass a sieve are likely to hold a match, and so go one at a time.
  bool request_open() {
    const std::size_t before = requested_;
    const std::size_t count = open_count_;
    const bool fits = before + count * static_cast<unsigned>(std::popcount(joined_) + 1) <= kMaxRequests;
    const TupleSet joined = fits ? joined_ : 0;
    if (before + count > kMaxRequests) return false;
    std::size_t requests = before;
    const auto request = [&](PacketId id, TupleSet tuples) {
      Words packet;
      std::memcpy(&packet, &packets_[id], sizeof packet);
      const Shape& shape = shapes_[std::countr_zero(tuples) % kMaxTuples];
      keys_[requests] = (packet & shape.mask) + shape.seed;
      askers_[requests] = id;
      requests += tuples != 0 ? 1 : 0;
    };
    for (std::size_t i = 0; i < count; ++i) {
      TupleSet tuples = to_search_[i];
      do {
        request(open_[i], tuples);
        tuples &= tuples - 1;
      } while ((tuples & -tuples & joined) != 0);
      to_search_[i] = tuples;
    }
    if (requests != before) hash_keys(before, requests);
    return requests != before;
  }

  // Makes requests of the keys from `first` to `end`.
  void hash_keys(std::size_t first, std::size_t end) {
    requested_ = end;
    std::memset(&keys_[end], 0, kLanes * sizeof(Words));
    const std::size_t count = end - first;
    hash(&keys_[first], kWide ? (count + kLanes - 1) / kLanes * kLanes : count, kAllBits, 0, first);
  }

  // Fills in `count` requests, from `first` on.
  void hash(const void* keys, std::size_t count, const PacketWords& mask, std::uint32_t seed,
            std::size_t first) {
    std::size_t done = 0;
#ifdef GRACETREE_CLASSIFIER_X86
    if (kWide) done = avx2::hash(index_, keys, count, mask, seed, &places_[first], &fingerprints_[first]);
#endif
#pragma GCC unroll 1
    for (; done < count; ++done) {
      PacketWords words;
      std::memcpy(&words, static_cast<const std::byte*>(keys) + done * sizeof words, sizeof words);
      put_probe(first + done, index_.probe(words, mask, seed));
    }
  }

  Bucket& bucket_of(std::size_t request) const { return index_.bucket_at(places_[request]); }
  Probe probe_of(std::size_t request) const {
    return {places_[request] / kPlacesInBucket, fingerprints_[request]};
  }
  const StoredRule* rule_at(Ref ref) const { return reinterpret_cast<const StoredRule*>(index_.rule(ref)); }
  void put_probe(std::size_t request, Probe probe) {
    places_[request] = probe.bucket * kPlacesInBucket;
    fingerprints_[request] = probe.fingerprint;
  }

  void prefetch_buckets() const {
#pragma GCC unroll 8
    for (std::size_t i = 0; i < requested_; ++i) prefetch_line(&bucket_of(i));
  }

  // Between them, these match the rules of the requested buckets. Where one has overflowed, they leave a
  // request for the next.
  void start_reading() {
    reading_ = std::exchange(requested_, 0);
    read_ = 0;
    gather_candidates();
  }

  void finish_reading() {
    for (match_candidates(); read_ < reading_; match_candidates()) gather_candidates();
  }

  void gather_candidates() {
    const Index index = index_;
    const std::size_t requests = reading_;
    Ref* end = candidates_.refs;
    std::size_t i = read_;
    for (; i < requests && end < candidates_.refs + kMaxCandidates; ++i) {
      const Bucket& bucket = index.bucket_at(places_[i]);
      end = copy_slots(bucket, i, end);
      if (bucket.overflowed(fingerprints_[i])) [[unlikely]]
        request_next(i);
    }
    read_ = i;
    gathered_ = {candidates_.refs, end};
#pragma GCC unroll 4
    for (const Ref candidate : gathered_) prefetch_line(index.rule(candidate));
  }

  [[gnu::noinline]] void request_next(std::size_t request) {
    askers_[requested_] = askers_[request];
    put_probe(requested_++, index_.next(probe_of(request)));
  }

  // Appends the rules that the bucket has for a request, each tagged with its packet.
  Ref* copy_slots(const Bucket& bucket, std::size_t request, Ref* out) const {
#ifdef GRACETREE_CLASSIFIER_X86
    if (kWide) return avx2::copy_slots(bucket, fingerprints_[request], askers_[request], out);
#endif
    bucket.for_each_of(bucket.slots_with(fingerprints_[request]), [&](Ref slot) {
      if (slot.tag() != kHidden) *out++ = slot.with_tag(askers_[request]);
    });
    return out;
  }

  void match_candidates() {
    const std::byte* const heap = index_.heap;
    const Packet* const packets = packets_;
    for (const Ref candidate : gathered_) {
      const auto* stored = reinterpret_cast<const StoredRule*>(heap + candidate.offset());
      const std::uint32_t number = stored->rule.key.number;
      auto id =
          if_at_most<std::size_t>(stored->distance(packets[candidate.tag()]), 0, candidate.tag(), kNobody);
      if (number == best_[id] && loses_tie(stored->rule, id)) [[unlikely]]
        continue;
      id = if_at_most(number, best_[id], id, kLosers);
      best_[id] = number;
      winners_[id] = stored;
    }
  }

  [[gnu::noinline]] bool loses_tie(const Rule& rule, std::size_t id) const {
    if (id == kNobody) return true;
    return winners_[id] != nullptr && !precedes(rule.key, winners_[id]->rule.key);
  }

  const Index index_;
  const Packet* const packets_;
  const std::size_t size_;
  bool sifting_;

  // By tuple.
  TupleSet joined_ = 0;                               // those in the same tier as the one before
  TupleSet later_tuples_;                             // all but the first
  std::array<std::uint32_t, kMaxTuples + 1> floors_;  // the least bound from each tuple on
  std::array<Shape, kMaxTuples> shapes_;

  // By packet.
  std::array<const StoredRule*, kBatch + 2> winners_;
  std::array<std::uint32_t, kBatch + 2> best_;  // the numbers of open packets' winners

  // Packets whose answers more tuples may change.
  std::size_t open_count_ = 0;
  std::array<PacketId, kBatch + 1> open_;
  std::array<TupleSet, kBatch + 1> to_search_;

  // Buckets to read.
  std::size_t requested_ = 0;
  std::size_t reading_;  // the requests of this round
  std::size_t read_;
  std::array<Words, kMaxRequests + kLanes> keys_;
  std::array<std::uint32_t, kMaxRequests + kLanes> places_;
  std::array<std::uint32_t, kMaxRequests + kLanes> fingerprints_;
  std::array<PacketId, kMaxRequests + 1> askers_;

  // Rules to match. The union keeps them from being cleared.
  union Candidates {
    Candidates() {}  // NOLINT(modernize-use-equals-default)
    Ref refs[kMaxCandidates + kLanes];
  } candidates_;
  std::span<const Ref> gathered_;
};

}  // namespace

bool any_has_icmp_type(std::span<const Packet> packets) {
#ifdef GRACETREE_CLASSIFIER_X86
  if (vectors_in_use != Vectors::kBaseline && packets.size() >= kLanes)
    return avx2::any_has_icmp_type(packets);
#endif
  return std::ranges::any_of(packets, &Packet::has_icmp_type);
}

void search_batch(const Index& index, std::span<const HashedTuple> only, PrefixSieve sieve,
                  std::span<const Packet> packets, const Rule** answers) {
#ifdef GRACETREE_CLASSIFIER_X86
  if (vectors_in_use != Vectors::kBaseline)
    return with_avx2([&] { Batch<true>(index, only, packets).run(sieve, answers); });
#endif
  Batch<false>(index, only, packets).run(sieve, answers);
}

}  // namespace gracetree::classifier
