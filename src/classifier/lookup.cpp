// A lookup searches all that the index holds. Only if a change was under way does it look at lifetimes.
#include <algorithm>

#include "classifier/batch.hpp"
#include "classifier/view.hpp"

namespace gracetree::classifier {
namespace {

bool beats(const StoredRule& version, const Packet& packet, const Rule* winner) {
  if (winner != nullptr && version.rule.key.number > winner->key.number) return false;
  if (version.distance(packet) != 0) return false;
  return winner == nullptr || version.rule.key.number < winner->key.number ||
         precedes(version.rule.key, winner->key);
}

template <typename Wanted>
[[gnu::flatten]] const Rule* search_one(const Index& index, const Packet& packet, Wanted wanted) {
  const Rule* winner = nullptr;
  const auto consider = [&](Ref ref) {
    if (is_block(ref) && beats(index.stored(ref), packet, winner) && wanted(index.stored(ref)))
      winner = index.rule(ref);
  };
  const auto& entries = index.header->tuples;
  const bool sifting = entries[Sieve::kFewTuples].packed.load(std::memory_order_relaxed) != 0;
  TupleSet tuples = sifting ? index.header->sieve.tuples_for(packet) : (1U << Sieve::kFewTuples) - 1;
  for (; tuples != 0; tuples &= tuples - 1) {
    const auto tuple = static_cast<unsigned>(std::countr_zero(tuples));
    if (entries[tuple].bound() > (winner != nullptr ? winner->key.number : kMaxRuleNumber)) continue;
    index.for_each_bucket(index.home(packet, entries[tuple].load_mask(), tuple),
                          [&](Bucket& bucket, Probe probe, std::uint32_t) {
                            bucket.for_each_of(bucket.slots_with(probe.fingerprint), consider);
                            return false;
                          });
  }
  return winner;
}

void search(const Index& index, std::span<const Packet> packets, const Rule** answers) {
  if (!index) [[unlikely]] {
    std::fill_n(answers, packets.size(), nullptr);
    return;
  }
  if (packets.size() >= kFewForVectors) return search_batch(index, packets, answers);
  for (const Packet& packet : packets)
    *answers++ = search_one(index, packet, [](const StoredRule&) { return true; });
}

// Turns the winners among all the index's versions into those among the view's. False if the view is lost.
[[gnu::noinline]] bool correct(View& view, std::span<const Packet> packets, const Rule** answers) {
  const auto visible = [&](const StoredRule& version) { return view.sees(version); };
  for (std::size_t i = 0; i < packets.size(); ++i) {
    if (answers[i] != nullptr && !visible(*reinterpret_cast<const StoredRule*>(answers[i])))
      answers[i] = search_one(view.index(), packets[i], visible);
  }
  return view.complete([&](const StoredRule& version) {
    for (std::size_t i = 0; i < packets.size(); ++i) {
      if (beats(version, packets[i], answers[i])) answers[i] = &version.rule;
    }
  });
}

}  // namespace

void Table::lookup(std::span<const Packet> packets, std::span<const Rule*> answers) const noexcept {
  for (std::size_t first = 0; first < packets.size();) {
    const auto burst = packets.subspan(first, std::min(kBatch, packets.size() - first));
    View view(*header_, domain_.base());
    search(view.index(), burst, &answers[first]);
    if (view.undisturbed() || correct(view, burst, &answers[first])) first += kBatch;
  }
}

const Rule* Table::lookup(const Packet& packet) const noexcept {
  const Rule* answer = nullptr;
  lookup({&packet, 1}, {&answer, 1});
  return answer;
}

}  // namespace gracetree::classifier
