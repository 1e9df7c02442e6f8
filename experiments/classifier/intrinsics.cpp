// A batch written with AVX-512 intrinsics, which keeps every step's work in compacted lists.
#include <immintrin.h>

#include <cstdlib>
#include <utility>

#include "classifier/lookup/batch.hpp"

#define GRACETREE_AVX512 \
  gnu::target("avx512f,avx512cd,avx512dq,avx512bw,avx512vl,avx512vbmi2,bmi,bmi2,popcnt")

namespace gracetree::classifier {
namespace {

// A packet's place in its batch.
using PacketId = std::uint16_t;

// The steps may read and write this many entries past the end of a list.
inline constexpr std::size_t kSlack = 8;

inline constexpr std::size_t kReadAtOnce = 32;

// Parallel arrays of buckets to read.
struct Requests {
  Bucket** buckets;
  std::uint64_t* labels;  // fingerprint << 48 | buckets already passed << 16 | PacketId
};

// Parallel arrays of slots whose rules may match packets.
struct Candidates {
  const Slot** slots;
  PacketId* ids;
};

// What read() found in up to kReadAtOnce buckets. The masks have a bit for each request.
struct Reading {
  std::size_t candidates = 0;
  std::uint32_t hit = 0;         // it gave a candidate
  std::uint32_t overflowed = 0;  // its bucket may count an overflow
};

class Steps {
 public:
  [[GRACETREE_AVX512]] static void request(const Index& index, const Packet* packets,
                                           std::span<const PacketId> ids, unsigned tuple, Requests out) {
    const PacketWords mask = index.header->tuples[tuple].load_mask();
    using Words = std::uint32_t __attribute__((vector_size(32)));
    const auto stirred = [](Words& value) { value = (value ^ value >> 15) * stir(1); };
    for (std::size_t i = 0; i < ids.size(); i += 8) {
      using Four = std::uint32_t __attribute__((vector_size(64)));
      const auto front = Four(load_four(packets, &ids[i]));
      const auto back = Four(load_four(packets, &ids[i] + 4));
      // Index::home(), on vectors.
      Words a = (__builtin_shufflevector(front, back, 0, 4, 8, 12, 16, 20, 24, 28) & mask[0]) +
                index.seed_of(tuple);
      stirred(a);
      Words b = a + (__builtin_shufflevector(front, back, 1, 5, 9, 13, 17, 21, 25, 29) & mask[1]);
      stirred(b);
      Words c = b + (__builtin_shufflevector(front, back, 2, 6, 10, 14, 18, 22, 26, 30) & mask[2]);
      stirred(c);
      Words d = c + (__builtin_shufflevector(front, back, 3, 7, 11, 15, 19, 23, 27, 31) & mask[3]);
      stirred(d);
      Words tag = (a ^ c) + b;
      stirred(tag);
      const Lanes bucket = widen(__m256i(d)) * index.bucket_count >> 32;
      const Lanes fingerprint = widen(_mm256_max_epu32(__m256i(tag >> 16), _mm256_set1_epi32(1)));
      const auto id = Lanes(_mm512_maskz_cvtepu16_epi64(0xFF, _mm_loadu_epi16(&ids[i])));
      _mm512_storeu_si512(&out.buckets[i],
                          __m512i(bucket * sizeof(Bucket) + reinterpret_cast<std::uint64_t>(index.buckets)));
      _mm512_storeu_si512(&out.labels[i], __m512i(fingerprint << 48 | id));
    }
  }

  // One comparison a bucket finds the slots, and then eight requests go on together.
  [[GRACETREE_AVX512]] static Reading read(Requests requests, std::size_t count, Candidates out) {
    // A bit for each 16 bits of a bucket: the slots' fingerprints, and the overflow counts.
    constexpr std::uint32_t kFingerprints = 0x0888'8888;
    constexpr std::uint32_t kCounts = 0xF000'0000;
    std::array<std::uint32_t, kReadAtOnce> equal;
#pragma GCC unroll 4
    for (std::size_t i = 0; i < count; ++i) {
      const __m512i wanted = _mm512_maskz_mov_epi16(
          kFingerprints, _mm512_set1_epi64(static_cast<long long>(requests.labels[i])));
      equal[i] = _mm512_cmpeq_epi16_mask(wanted, _mm512_load_si512(requests.buckets[i]));
    }
    Reading reading;
    for (std::size_t i = 0; i < count; i += 8) {
      const auto live = static_cast<__mmask8>(_bzhi_u32(0xFF, static_cast<unsigned>(count - i)));
      const auto bits = Lanes(_mm512_maskz_cvtepu32_epi64(live, _mm256_maskz_loadu_epi32(live, &equal[i])));
      const auto buckets = Lanes(_mm512_loadu_si512(&requests.buckets[i]));
      const __m128i ids = _mm512_maskz_cvtepi64_epi16(0xFF, _mm512_loadu_si512(&requests.labels[i]));
      reading.overflowed |= std::uint32_t{nonzero(live, ~bits & kCounts)} << i;
      Lanes likely = bits & kFingerprints;
      for (__mmask8 active = nonzero(live, likely); active != 0;
           active = nonzero(live, likely &= likely - 1)) {
        const Lanes slot = (63 - Lanes(_mm512_lzcnt_epi64(__m512i(likely & -likely)))) / 4;
        _mm512_storeu_si512(&out.slots[reading.candidates],
                            _mm512_maskz_compress_epi64(active, __m512i(buckets + slot * sizeof(Slot))));
        _mm_storeu_epi16(&out.ids[reading.candidates], _mm_maskz_compress_epi16(active, ids));
        reading.candidates += static_cast<std::size_t>(__builtin_popcount(active));
        reading.hit |= std::uint32_t{active} << i;
      }
    }
    return reading;
  }

  [[GRACETREE_AVX512]] static std::uint32_t at_least(const std::uint32_t* numbers, std::size_t count,
                                                     std::uint32_t floor) {
    std::uint32_t mask = 0;
    for (std::size_t i = 0; i < count; i += 16) {
      mask |= std::uint32_t{_mm512_cmpge_epu32_mask(_mm512_loadu_si512(numbers + i),
                                                    _mm512_set1_epi32(static_cast<int>(floor)))}
              << i;
    }
    return mask;
  }

  [[GRACETREE_AVX512]] static std::size_t list(std::uint32_t mask, std::size_t first, PacketId* out) {
    const __m256i places =
        _mm256_set_epi64x(0x1F1E1D1C1B1A1918, 0x1716151413121110, 0x0F0E0D0C0B0A0908, 0x0706050403020100);
    const __m512i ids =
        _mm512_add_epi16(_mm512_cvtepu8_epi16(places), _mm512_set1_epi16(static_cast<short>(first)));
    _mm512_storeu_si512(out, _mm512_maskz_compress_epi16(mask, ids));
    return static_cast<std::size_t>(__builtin_popcount(mask));
  }

 private:
  using Lanes = std::uint64_t __attribute__((vector_size(64)));

  [[GRACETREE_AVX512]] static Lanes widen(__m256i words) {
    return Lanes(_mm512_maskz_cvtepu32_epi64(0xFF, words));
  }

  [[GRACETREE_AVX512]] static __mmask8 nonzero(__mmask8 among, Lanes lanes) {
    return _mm512_mask_test_epi64_mask(among, __m512i(lanes), __m512i(lanes));
  }

  [[GRACETREE_AVX512]] static Lanes load_four(const Packet* packets, const PacketId* ids) {
    __m512i four = _mm512_zextsi128_si512(_mm_loadu_epi64(&packets[ids[0]]));
    four = _mm512_inserti64x2(four, _mm_loadu_epi64(&packets[ids[1]]), 1);
    four = _mm512_inserti64x2(four, _mm_loadu_epi64(&packets[ids[2]]), 2);
    return Lanes(_mm512_inserti64x2(four, _mm_loadu_epi64(&packets[ids[3]]), 3));
  }
};

constexpr unsigned kTuplesAtOnce = 3;

// It matches every packet and beats nothing.
const StoredRule kNoRule(Rule{{kNoNumber}});

// The arrays are left uninitialised: clearing them would cost more than a small batch.
class Batch {
 public:
  Batch(const Index& index, std::span<const Packet> packets, const Rule** answers)
      : index_(index), packets_(packets.data()), answers_(answers), size_(packets.size()) {
    const auto& entries = index.header->tuples;
    unsigned tuples = 0;
    while (tuples < kMaxTuples && entries[tuples].packed.load(std::memory_order_relaxed) != 0) ++tuples;
    tuples_ = tuples;
    std::uint32_t floor = floors_[tuples] = kNoNumber;
    while (tuples-- > 0) floors_[tuples] = floor = std::min(floor, entries[tuples].bound());
  }

  void run() {
    for (std::size_t id = 0; id < size_; ++id) {
      winners_[id] = nullptr;
      best_[id] = kMaxRuleNumber;
      open_[id] = static_cast<PacketId>(id);
    }
    best_[kNobody] = 0;
    if (tuples_ != 0) search_first_tuples();
    for (unsigned next = 1 + kTuplesAtOnce;;) {
      read_buckets();
      prefetch_candidates();
      match_candidates();
      if (next < tuples_ && requested_ <= kBatch) {
        keep_open(floors_[next]);
        request(0, next, kTuplesAtOnce);
        next += kTuplesAtOnce;
      }
      if (requested_ == 0) break;
      prefetch_buckets(0);
    }
    std::copy_n(winners_.begin(), size_, answers_);
  }

 private:
  static constexpr std::size_t kMaxRequests = kBatch * (kTuplesAtOnce + 1);
  static constexpr std::size_t kCandidatesAtOnce = kBatch;
  static constexpr std::size_t kMaxCandidates = kCandidatesAtOnce + kReadAtOnce * Bucket::kSlots;
  // In place of branches, a rule that does not match meets an unbeatable rival, and a loser is stored aside.
  static constexpr std::size_t kNobody = kBatch;
  static constexpr std::size_t kLosers = kBatch + 1;

  // The first tuple usually settles most packets. Those with nothing there ask for their next buckets while
  // the others' rules are on the way, which saves the batch one wait for memory.
  void search_first_tuples() {
    open_count_ = size_;
    request(0, 0, 1);
    prefetch_buckets(0);
    read_buckets();
    open_count_ = 0;
    open_where([&](std::size_t first, std::size_t) { return ~hit_[first / kReadAtOnce]; });
    request(0, 1, kTuplesAtOnce);
    prefetch_buckets(0);
    prefetch_candidates();
    match_candidates();

    const std::size_t missed = open_count_;
    open_where([&](std::size_t first, std::size_t count) {
      return hit_[first / kReadAtOnce] & Steps::at_least(&best_[first], count, floors_[1]);
    });
    if (open_count_ == missed) return;
    const std::size_t prefetched = requested_;
    request(missed, 1, kTuplesAtOnce);
    prefetch_buckets(prefetched);
  }

  // Opens the packets for which `mask_of(first, count)` has a bit.
  template <typename MaskOf>
  void open_where(MaskOf mask_of) {
    for (std::size_t first = 0; first < size_; first += kReadAtOnce) {
      const std::size_t count = std::min(kReadAtOnce, size_ - first);
      const std::uint32_t mask = mask_of(first, count) & ~0U >> (kReadAtOnce - count);
      open_count_ += Steps::list(mask, first, &open_[open_count_]);
    }
  }

  void keep_open(std::uint32_t floor) {
    open_count_ = 0;
    open_where(
        [&](std::size_t first, std::size_t count) { return Steps::at_least(&best_[first], count, floor); });
  }

  // Requests buckets in `count` tuples, for the open packets from `from` on.
  void request(std::size_t from, unsigned first, unsigned count) {
    const auto ids = std::span(open_).subspan(from, open_count_ - from);
    std::fill_n(&open_[open_count_], kSlack, 0);
    for (unsigned tuple = first; tuple < std::min(first + count, tuples_); ++tuple) {
      Steps::request(index_, packets_, ids, tuple, {&buckets_[requested_], &labels_[requested_]});
      requested_ += ids.size();
    }
  }

  void prefetch_buckets(std::size_t from) const {
#pragma GCC unroll 8
    for (std::size_t i = from; i < requested_; ++i) __builtin_prefetch(buckets_[i]);
  }

  // Turns the requests into candidates. Where a bucket has overflowed, a request for the next one is left.
  void read_buckets() {
    const std::size_t requests = std::exchange(requested_, 0);
    for (std::size_t first = 0; first < requests; first += kReadAtOnce) {
      if (found_ > kCandidatesAtOnce) {
        prefetch_candidates();
        match_candidates();
      }
      const Reading reading =
          Steps::read({&buckets_[first], &labels_[first]}, std::min(kReadAtOnce, requests - first),
                      {slots_.data(), &ids_[found_]});
      load_candidates(reading.candidates);
      hit_[first / kReadAtOnce] = reading.hit;
      for (std::uint32_t rest = reading.overflowed; rest != 0; rest &= rest - 1) {
        request_next(first + std::countr_zero(rest));
      }
    }
  }

  void request_next(std::size_t request) {
    const std::uint64_t label = labels_[request] + (1 << 16);
    const Probe probe{static_cast<std::uint32_t>(buckets_[request] - index_.buckets),
                      static_cast<Fingerprint>(label >> 48)};
    if (!index_.continues(probe) || static_cast<std::uint32_t>(label >> 16) == index_.bucket_count) return;
    buckets_[requested_] = &index_.buckets[index_.next(probe).bucket];
    labels_[requested_++] = label;
  }

  // Any visible rule will do as a candidate, so a slot that has changed since it was found does no harm.
  void load_candidates(std::size_t count) {
    const std::byte* heap = index_.heap;
    const std::size_t first = std::exchange(found_, found_ + count);
#pragma GCC unroll 4
    for (std::size_t i = 0; i < count; ++i) {
      const Ref ref = slots_[i]->load();
      rules_[first + i] = reinterpret_cast<const StoredRule*>(heap + ref.offset());
      if (ref.tag() == kHidden) [[unlikely]]
        rules_[first + i] = &kNoRule;
    }
  }

  void prefetch_candidates() const {
#pragma GCC unroll 8
    for (std::size_t i = 0; i < found_; ++i) __builtin_prefetch(rules_[i]);
  }

  void match_candidates() {
    const std::size_t count = std::exchange(found_, 0);
    for (std::size_t i = 0; i < count; ++i) {
      const Rule& rule = rules_[i]->rule;
      const std::uint32_t number = rule.key.number;
      std::size_t id = select(rules_[i]->distance(packets_[ids_[i]]) == 0, ids_[i], kNobody);
      if (number == best_[id] && loses_tie(rule, id)) [[unlikely]]
        continue;
      id = select(number <= best_[id], id, kLosers);
      best_[id] = number;
      winners_[id] = &rule;
    }
  }

  [[gnu::noinline]] bool loses_tie(const Rule& rule, std::size_t id) const {
    return id == kNobody || (winners_[id] != nullptr && precedes(winners_[id]->key, rule.key));
  }

  // A choice that compiles to a conditional move.
  static std::size_t select(bool condition, std::size_t yes, std::size_t no) {
    std::size_t result = __builtin_expect_with_probability(condition, true, 0.5) ? yes : no;
    asm("" : "+r"(result));
    return result;
  }

  const Index index_;
  const Packet* const packets_;
  const Rule** const answers_;
  const std::size_t size_;
  unsigned tuples_;
  std::size_t open_count_ = 0;
  std::size_t requested_ = 0;
  std::size_t found_ = 0;
  std::array<std::uint32_t, kMaxTuples + 1> floors_;  // the least bound from each tuple on
  std::array<std::uint32_t, kBatch + 2> best_;        // the numbers of winners_
  std::array<const Rule*, kBatch + 2> winners_;
  std::array<PacketId, kBatch + kReadAtOnce> open_;            // packets that more tuples may change
  std::array<std::uint32_t, kMaxRequests / kReadAtOnce> hit_;  // of the last reading
  std::array<Bucket*, kMaxRequests + kSlack> buckets_;
  std::array<std::uint64_t, kMaxRequests + kSlack> labels_;
  std::array<const Slot*, kReadAtOnce * Bucket::kSlots + kSlack> slots_;
  std::array<const StoredRule*, kMaxCandidates> rules_;
  std::array<PacketId, kMaxCandidates + kSlack> ids_;
};

[[GRACETREE_AVX512, gnu::flatten]] void search(const Index& index, std::span<const Packet> packets,
                                               const Rule** answers) {
  Batch(index, packets, answers).run();
}

}  // namespace

void search_batch(const Index& index, std::span<const HashedTuple> /*only*/, PrefixSieve /*sieve*/,
                  std::span<const Packet> packets, const Rule** answers) {
  if (!__builtin_cpu_supports("avx512vbmi2")) std::abort();
  search(index, packets, answers);
}

}  // namespace gracetree::classifier
