// Batched lookups. On a large table every bucket and every rule is a cache miss, so a batch moves through
// its steps together: prefetch all buckets, read them and prefetch all rules, then match the rules.
//
// Tuples are searched a few at a time, in the order of the list. A packet drops out once its best rule
// beats the bound of every tuple that is left.
#include <algorithm>

#include "classifier/table.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::size_t kBatch = 128;
constexpr unsigned kTuplesAtOnce = 3;

// The arrays are left uninitialised: clearing them would cost more than a small batch.
class Batch {
 public:
  Batch(const Index& index, std::span<const Packet> packets, const Rule** answers)
      : index_(index), packets_(packets.data()), answers_(answers), size_(packets.size()) {
    for (; tuples_ < kMaxTuples && entry(tuples_).packed.load(std::memory_order_relaxed) != 0; ++tuples_) {
      bounds_[tuples_] = entry(tuples_).bound();
    }
    floors_[tuples_] = kNoNumber;
    for (unsigned tuple = tuples_; tuple-- > 0;)
      floors_[tuple] = std::min(floors_[tuple + 1], bounds_[tuple]);
  }

  void run() {
    std::fill_n(answers_, size_, nullptr);
    std::fill_n(best_.begin(), size_, kMaxRuleNumber);
    if (tuples_ == 0) return;
    unsigned first = search_first_tuples();
    for (; first < tuples_ && keep_open(0, first) != 0; first += kTuplesAtOnce) {
      request_buckets(0, first);
      read_buckets();
      match_candidates();
    }
  }

 private:
  struct Request {
    std::uint32_t bucket;
    Fingerprint fingerprint;
    std::uint16_t packet;
  };

  const TupleEntry& entry(unsigned tuple) const { return index_.header->tuples[tuple]; }
  PacketWords mask(unsigned tuple) const {
    return {entry(tuple).mask[0].load(std::memory_order_relaxed),
            entry(tuple).mask[1].load(std::memory_order_relaxed)};
  }

  Request request(std::size_t packet, const PacketWords& mask, unsigned tuple) const {
    const Probe probe = index_.home(packets_[packet], mask, tuple);
    __builtin_prefetch(&index_.buckets[probe.bucket]);
    return {probe.bucket, probe.fingerprint, static_cast<std::uint16_t>(packet)};
  }

  // The first tuple usually settles most packets. Those with nothing there ask for their next buckets while
  // the others' rules are on the way, which saves the batch one wait for memory. Returns the next tuple.
  unsigned search_first_tuples() {
    const PacketWords first_mask = mask(0);
    for (std::size_t packet = 0; packet < size_; ++packet) requests_[packet] = request(packet, first_mask, 0);
    for (std::size_t packet = 0; packet < size_; ++packet) {
      missed_[packet] = !read_bucket(requests_[packet]);
      open_[open_count_] = static_cast<std::uint16_t>(packet);
      open_count_ += missed_[packet] ? 1 : 0;
    }
    request_buckets(0, 1);
    match_candidates();
    const std::size_t requested = open_count_;
    const std::uint32_t floor = floors_[1];
    for (std::size_t packet = 0; packet < size_; ++packet) {
      if (best_[packet] >= floor && !missed_[packet])
        open_[open_count_++] = static_cast<std::uint16_t>(packet);
    }
    request_buckets(requested, 1);
    read_buckets();
    match_candidates();
    return 1 + kTuplesAtOnce;
  }

  // Drops the open packets that no tuple from `first` on can change. Returns how many stay.
  std::size_t keep_open(std::size_t kept, unsigned first) {
    for (std::size_t i = kept; i < open_count_; ++i) {
      open_[kept] = open_[i];
      kept += best_[open_[i]] >= floors_[first] ? 1 : 0;
    }
    return open_count_ = kept;
  }

  void request_buckets(std::size_t from, unsigned first) {
    std::size_t count = request_count_;
    for (unsigned tuple = first; tuple < std::min(first + kTuplesAtOnce, tuples_); ++tuple) {
      const PacketWords tuple_mask = mask(tuple);
      for (std::size_t i = from; i < open_count_; ++i) {
        requests_[count] = request(open_[i], tuple_mask, tuple);
        count += best_[open_[i]] >= bounds_[tuple] ? 1 : 0;
      }
    }
    request_count_ = count;
  }

  void read_buckets() {
    for (std::size_t i = 0; i < request_count_; ++i) read_bucket(requests_[i]);
    request_count_ = 0;
  }

  // Returns whether the first bucket gave a candidate.
  [[gnu::always_inline]] bool read_bucket(Request request) {
    const Probe probe{request.bucket, request.fingerprint};
    const bool found = add_candidates(probe, request.packet);
    if (index_.continues(probe)) [[unlikely]]
      read_overflow(probe, request.packet);
    return found;
  }

  [[gnu::noinline]] void read_overflow(Probe probe, std::uint16_t packet) {
    for (std::uint32_t steps = 1; steps < index_.bucket_count && index_.continues(probe); ++steps) {
      probe = index_.next(probe);
      add_candidates(probe, packet);
    }
  }

  [[gnu::always_inline]] bool add_candidates(Probe probe, std::uint16_t packet) {
    if (candidate_count_ > candidates_.size() - Bucket::kSlots) [[unlikely]]
      match_candidates();
    const std::size_t before = candidate_count_;
    std::size_t count = before;
    index_.buckets[probe.bucket].for_each_likely(probe.fingerprint, [&](const Slot& slot) {
      const Ref ref = slot.load();
      if (ref.tag() != probe.fingerprint) return;
      candidates_[count] = index_.rule(ref);
      __builtin_prefetch(candidates_[count]);
      candidate_packets_[count++] = packet;
    });
    candidate_count_ = count;
    return count != before;
  }

  void match_candidates() {
    for (std::size_t i = 0; i < candidate_count_; ++i) {
      const Rule* rule = candidates_[i];
      const std::size_t packet = candidate_packets_[i];
      const std::uint32_t number = rule->key.number;
      if (number > best_[packet] || !rule->key.match.contains(packets_[packet])) continue;
      if (number == best_[packet] && loses_tie(*rule, answers_[packet])) [[unlikely]]
        continue;
      best_[packet] = number;
      answers_[packet] = rule;
    }
    candidate_count_ = 0;
  }

  [[gnu::noinline]] static bool loses_tie(const Rule& rule, const Rule* best) {
    return best != nullptr && precedes(best->key, rule.key);
  }

  const Index index_;
  const Packet* const packets_;
  const Rule** const answers_;
  const std::size_t size_;
  unsigned tuples_ = 0;
  std::size_t open_count_ = 0;
  std::size_t request_count_ = 0;
  std::size_t candidate_count_ = 0;
  std::array<std::uint32_t, kMaxTuples> bounds_;
  std::array<std::uint32_t, kMaxTuples + 1> floors_;  // the least bound from each tuple on
  std::array<std::uint32_t, kBatch> best_;            // the number of each packet's answer so far
  std::array<bool, kBatch> missed_;
  std::array<std::uint16_t, kBatch> open_;  // packets that more tuples may change
  std::array<Request, kBatch * kTuplesAtOnce> requests_;
  std::array<const Rule*, 2 * kBatch> candidates_;
  std::array<std::uint16_t, 2 * kBatch> candidate_packets_;
};

// Runs a batch, and returns the stamp from before it. Stamps are read with acquire loads, which pair with
// the writer's updates in stamp(): a lookup that saw any effect of an edit also sees the stamps before it.
std::uint64_t run_batch(const Index& index, std::span<const Packet> packets, const Rule** answers) {
  const std::uint64_t start = index.header->stamps.latest.load(std::memory_order_acquire);
  Batch(index, packets, answers).run();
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
