// The textbook batch: each prefetch is issued by the loop that computes its address, as early as possible.
#include "classifier/lookup/batch.hpp"

namespace gracetree::classifier {

void search_batch(const Index& index, std::span<const HashedTuple> /*only*/, PrefixSieve /*sieve*/,
                  std::span<const Packet> packets, const Rule** answers) {
  std::array<std::uint16_t, kBatch> asking;
  std::array<Probe, kBatch> probes;
  std::array<std::pair<const Rule*, std::uint16_t>, kBatch> candidates;
  std::size_t found = 0;
  const auto match_candidates = [&] {
    for (const auto& [rule, id] : std::span(candidates).first(found)) {
      if (!rule->key.match.contains(packets[id])) continue;
      if (answers[id] == nullptr || precedes(rule->key, answers[id]->key)) answers[id] = rule;
    }
    found = 0;
  };

  std::fill_n(answers, packets.size(), nullptr);
  for (unsigned tuple = 0; tuple < kMaxTuples && index.header->tuples[tuple].packed != 0; ++tuple) {
    const std::uint32_t bound = index.header->tuples[tuple].bound();
    const PacketWords mask = index.header->tuples[tuple].load_mask();
    std::size_t count = 0;
    for (std::size_t id = 0; id < packets.size(); ++id) {
      if (answers[id] != nullptr && answers[id]->key.number < bound) continue;
      probes[count] = index.home(packets[id], mask, tuple);
      __builtin_prefetch(&index.buckets[probes[count].bucket]);
      asking[count++] = static_cast<std::uint16_t>(id);
    }
    for (std::size_t i = 0; i < count; ++i) {
      index.for_each_bucket(probes[i], [&](const Bucket& bucket, Probe probe, std::uint32_t) {
        bucket.for_each_of(bucket.slots_with(probe.fingerprint), [&](Ref ref) {
          if (ref.tag() == kHidden) return;
          if (found == candidates.size()) match_candidates();
          __builtin_prefetch(index.rule(ref));
          candidates[found++] = {index.rule(ref), asking[i]};
        });
        return false;
      });
    }
    match_candidates();
  }
}

}  // namespace gracetree::classifier
