// Batched lookups. On a large table every bucket and every rule is a cache miss, so a batch moves through
// its steps together: prefetch all buckets, read them, prefetch all rules, match them. Prefetches have loops
// of their own, and the steps avoid branches, because the page walks that the prefetches need overlap only
// as far as the core can run ahead.
//
// Tuples are searched a few at a time, in the order of the list. A packet drops out once its best rule
// beats the bound of every tuple that is left.
#include <algorithm>
#include <utility>

#include "classifier/probe_steps.hpp"
#include "classifier/stored_rule.hpp"
#include "classifier/table.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::size_t kBatch = 256;
constexpr std::size_t kSmallestBatch = 4;  // fewer packets are faster one at a time
constexpr unsigned kTuplesAtOnce = 3;

// It matches every packet and beats nothing.
const StoredRule kNoRule(Rule{{kNoNumber}});

// The arrays are left uninitialised: clearing them would cost more than a small batch.
template <typename Steps>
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
      std::size_t id = select(rules_[i]->contains(packets_[ids_[i]]), ids_[i], kNobody);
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

const Rule* search_one(const Index& index, const Packet& packet) {
  const Rule* winner = nullptr;
  std::uint32_t best = kMaxRuleNumber;
  const auto consider = [&](const Slot& slot) {
    const Ref ref = slot.load();
    const auto& stored = *reinterpret_cast<const StoredRule*>(index.rule(ref));
    if (ref.tag() == kHidden || stored.rule.key.number > best || !stored.contains(packet)) return;
    if (winner != nullptr && stored.rule.key.number == best && precedes(winner->key, stored.rule.key)) return;
    winner = &stored.rule;
    best = winner->key.number;
  };
  for (unsigned tuple = 0; tuple < kMaxTuples; ++tuple) {
    const TupleEntry& entry = index.header->tuples[tuple];
    if (entry.packed.load(std::memory_order_relaxed) == 0) break;
    if (entry.bound() > best) continue;
    index.for_each_bucket(index.home(packet, entry.load_mask(), tuple),
                          [&](Bucket& bucket, Probe probe, std::uint32_t) {
                            bucket.for_each_likely(probe.fingerprint, consider);
                            return false;
                          });
  }
  return winner;
}

void search(const Index& index, std::span<const Packet> packets, const Rule** answers) {
  if (packets.size() < kSmallestBatch) {
    for (const Packet& packet : packets) *answers++ = search_one(index, packet);
    return;
  }
#ifdef GRACETREE_CLASSIFIER_X86
  if (use_avx512) return with_avx512([&] { Batch<Avx512Steps>(index, packets, answers).run(); });
#endif
  Batch<PortableSteps>(index, packets, answers).run();
}

// Runs a batch, and returns the stamp from before it. Stamps are read with acquire loads, which pair with
// the writer's updates in stamp(): a lookup that saw any effect of an edit also sees the stamps before it.
std::uint64_t run_batch(const Index& index, std::span<const Packet> packets, const Rule** answers) {
  const std::uint64_t start = index.header->stamps.latest.load(std::memory_order_acquire);
  search(index, packets, answers);
  // Keeps the buckets' plain vector loads before the caller's second look at the stamps.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return start;
}

bool edited_since(const EditStamps& stamps, const Packet& packet, std::uint64_t start) {
  return stamps.wide.load(std::memory_order_acquire) > start ||
         stamps.stripes[EditStamps::stripe_of(packet)].load(std::memory_order_acquire) > start;
}

}  // namespace

void Table::lookup(std::span<const Packet> packets, std::span<const Rule*> answers) const noexcept {
  const EditStamps& stamps = index_.header->stamps;
  for (std::size_t first = 0; first < packets.size(); first += kBatch) {
    const auto batch = packets.subspan(first, std::min(kBatch, packets.size() - first));
    const std::uint64_t batch_start = run_batch(index_, batch, &answers[first]);
    if (stamps.latest.load(std::memory_order_acquire) == batch_start) continue;
    for (std::size_t i = 0; i < batch.size(); ++i) {
      for (std::uint64_t start = batch_start; edited_since(stamps, batch[i], start);) {
        start = run_batch(index_, batch.subspan(i, 1), &answers[first + i]);
      }
    }
  }
}

const Rule* Table::lookup(const Packet& packet) const noexcept {
  const Rule* answer = nullptr;
  lookup({&packet, 1}, {&answer, 1});
  return answer;
}

}  // namespace gracetree::classifier
