#include <algorithm>

#include "classifier/batch.hpp"
#include "classifier/table.hpp"

namespace gracetree::classifier {
namespace {

bool is_listed(const Index& index, unsigned tuple) {
  return index.header->tuples[tuple].packed.load(std::memory_order_relaxed) != 0;
}

[[gnu::flatten]] const Rule* search_one(const Index& index, const Packet& packet) {
  const Rule* winner = nullptr;
  std::uint32_t best = kMaxRuleNumber;
  const auto consider = [&](Ref ref) {
    if (ref.tag() == kHidden) return;
    const auto& stored = *reinterpret_cast<const StoredRule*>(index.rule(ref));
    if (stored.rule.key.number > best || stored.distance(packet) != 0) return;
    if (winner != nullptr && stored.rule.key.number == best && precedes(winner->key, stored.rule.key)) return;
    winner = &stored.rule;
    best = winner->key.number;
  };
  const auto search_tuple = [&](unsigned tuple) {
    const TupleEntry& entry = index.header->tuples[tuple];
    if (entry.bound() > best) return;
    index.for_each_bucket(index.home(packet, entry.load_mask(), tuple),
                          [&](Bucket& bucket, Probe probe, std::uint32_t) {
                            bucket.for_each_of(bucket.slots_with(probe.fingerprint), consider);
                            return false;
                          });
  };
  TupleSet tuples =
      is_listed(index, Sieve::kFewTuples) ? index.sieve->tuples_for(packet) : (1U << Sieve::kFewTuples) - 1;
  for (; tuples != 0; tuples &= tuples - 1) search_tuple(static_cast<unsigned>(std::countr_zero(tuples)));
  for (unsigned tuple = kMaxTuples; tuple < kTupleEntries && is_listed(index, tuple); ++tuple)
    search_tuple(tuple);
  return winner;
}

void search(const Index& index, std::span<const Packet> packets, const Rule** answers) {
  if (packets.size() >= kFewForVectors && !is_listed(index, kMaxTuples))
    return search_batch(index, packets, answers);
  for (const Packet& packet : packets) *answers++ = search_one(index, packet);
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
