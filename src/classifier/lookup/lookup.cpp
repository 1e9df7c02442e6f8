// A lookup searches all that the index holds. Only if a change was under way does it look at lifetimes.
#include <algorithm>

#include "classifier/forest/forest.hpp"
#include "classifier/lookup/batch.hpp"
#include "classifier/table/long_view.hpp"

namespace gracetree::classifier {
namespace {

bool matches(const StoredRule& version, const Packet& packet) {
  if (packet.has_icmp_type()) [[unlikely]]
    return version.rule.key.match.contains(packet);
  return version.distance(packet) == 0;
}

bool beats(const StoredRule& version, const Packet& packet, const Rule* winner) {
  if (winner != nullptr && version.rule.key.number > winner->key.number) return false;
  if (!matches(version, packet)) return false;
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
  // A table that has only four tuples is the one that must be quickest.
  TupleSet tuples = !index.lists_more_than(4) ? 0xF
                    : index.sifts()           ? index.header->sieve.tuples_for(packet)
                                              : (1U << index.few_tuples()) - 1;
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

constexpr auto kAny = [](const StoredRule&) { return true; };

// False if the forest is out of date.
[[gnu::noinline]] bool search_forest(const Index index, const Forest& forest, std::span<const Packet> packets,
                                     const Rule** answers) {
  const RecentLinks& recent = index.header->recent;
  if (forest.index_id != index.id() || recent.count.load() - forest.links > RecentLinks::kSize) return false;
  std::array<std::uint16_t, kBatch> scores;
  forest.score(packets, scores.data());
  const SlotPosition* const positions = forest.positions();
#pragma GCC unroll 2
  for (std::size_t i = 0; i < packets.size(); ++i) {
    const Ref held = index.slot(positions[scores[i]]).load();
    answers[i] = scores[i] != 0 ? reinterpret_cast<const Rule*>(index.heap + held.offset()) : nullptr;
    const unsigned erased = is_block(held) ? 0 : scores[i];
    if ((erased | packets[i].later_fragment) != 0) [[unlikely]]
      answers[i] = search_one(index, packets[i], kAny);
  }
  // The count is read again after the slots, so that it covers whatever has taken the place of an erased
  // rule.
  for (std::uint64_t link = forest.links, end = recent.count.load(); link < end; ++link) {
    const std::optional<SlotPosition> position = recent.at(static_cast<std::uint32_t>(link));
    if (!position) return false;
    const Ref held = index.slot(*position).load();
    for (std::size_t i = 0; i < packets.size(); ++i) {
      if (scores[i] != 0 && positions[scores[i]] == *position) [[unlikely]] {
        answers[i] = search_one(index, packets[i], kAny);
      } else if (is_block(held) && index.stored(held).distance(packets[i]) == 0 &&
                 beats(index.stored(held), packets[i], answers[i])) {
        answers[i] = index.rule(held);
      }
    }
  }
  return true;
}

void search(const Index& index, Ref forest, std::span<const Packet> packets, const Rule** answers) {
  if (!index) [[unlikely]] {
    std::fill_n(answers, packets.size(), nullptr);
    return;
  }
  const bool searched =
      forest &&
      search_forest(index, *reinterpret_cast<const Forest*>(index.heap + forest.offset()), packets, answers);
  if (!searched && packets.size() < kFewForVectors) {
    for (const Packet& packet : packets) *answers++ = search_one(index, packet, kAny);
    return;
  }
  if (!searched) search_batch(index, packets, answers);
  // The forest and the vectors take an ICMP type for flags in every rule.
  for (std::size_t i = 0; i < packets.size(); ++i) {
    if (packets[i].has_icmp_type()) [[unlikely]]
      answers[i] = search_one(index, packets[i], kAny);
  }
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

bool answer_quickly(const TableHeader& header, std::byte* heap, std::span<const Packet> packets,
                    std::span<const Rule*> answers) {
  View view(header, heap);
  const Ref forest = view.index() ? header.root_in(heap)->forest.load() : Ref{};
  search(view.index(), forest, packets, answers.data());
  return (view.undisturbed() || correct(view, packets, answers.data())) && confirm(view, answers);
}

// A packet at a time, so that the trail can be followed between them.
bool answer_slowly(LongView view, std::span<const Packet> packets, std::span<const Rule*> answers) {
  std::ranges::fill(answers, nullptr);
  if (!view.index()) return view.holds();
  const auto visible = [&](const StoredRule& version) { return view.sees(version); };
  const auto offer = [&](const StoredRule& version) {
    for (std::size_t i = 0; i < packets.size(); ++i) {
      if (beats(version, packets[i], answers[i]) && view.was_born(version.lifetime()))
        answers[i] = &version.rule;
    }
  };
  for (std::size_t i = 0; i < packets.size() && !view.lost(); ++i) {
    const Rule* const found = search_one(view.index(), packets[i], visible);
    if (found != nullptr && beats(version_of(*found), packets[i], answers[i])) answers[i] = found;
    if (view.is_behind()) view.follow(offer);
  }
  view.follow(offer);
  return view.holds() && confirm(view, answers);
}

// After the first try has failed.
[[gnu::noinline]] void answer_again(TableHeader& header, std::byte* heap, std::span<const Packet> packets,
                                    std::span<const Rule*> answers) {
  const Trail* const trail = header.trail_in(heap);
  for (unsigned tries = 0;; ++tries) {
    ask_for_staging(header, tries);
    if (trail != nullptr ? answer_slowly({header, heap, *trail}, packets, answers)
                         : answer_quickly(header, heap, packets, answers))
      return;
  }
}

}  // namespace

void Table::lookup(std::span<const Packet> packets, std::span<const Rule*> answers) const noexcept {
  for (std::size_t first = 0; first < packets.size(); first += kBatch) {
    const auto burst = packets.subspan(first, std::min(kBatch, packets.size() - first));
    const auto found = answers.subspan(first, burst.size());
    if (!answer_quickly(*header_, domain_.base(), burst, found)) [[unlikely]]
      answer_again(*header_, domain_.base(), burst, found);
  }
}

const Rule* Table::lookup(const Packet& packet) const noexcept {
  const Rule* answer = nullptr;
  lookup({&packet, 1}, {&answer, 1});
  return answer;
}

}  // namespace gracetree::classifier
