// A lookup searches all that the index holds. Only if a change was under way does it look at lifetimes.
#include <algorithm>

#include "classifier/forest/forest.hpp"
#include "classifier/lookup/batch.hpp"
#include "classifier/table/long_view.hpp"

namespace gracetree::classifier {
namespace {

bool matches(const StoredRule& version, const Packet& packet) {
  if (packet.has_icmp_type() || version.rule.key.match.is_wide()) [[unlikely]]
    return version.contains({packet});
  return version.distance(packet) == 0;
}

bool matches(const StoredRule& version, const WidePacket& packet) { return version.contains(packet); }

const Packet& basic_part(const Packet& packet) { return packet; }
const Packet& basic_part(const WidePacket& packet) { return packet.basic; }

template <typename AnyPacket>
bool beats(const StoredRule& version, const AnyPacket& packet, const Rule* winner) {
  if (winner != nullptr && version.rule.key.number > winner->key.number) return false;
  if (!matches(version, packet)) return false;
  return winner == nullptr || version.rule.key.number < winner->key.number ||
         precedes(version.rule.key, winner->key);
}

template <typename Wanted>
const Rule* search_wide(const Index& index, const WidePacket& packet, Wanted wanted, const Rule* winner) {
  if (index.header->wide.bound() > (winner != nullptr ? winner->key.number : kMaxRuleNumber)) return winner;
  index.header->wide.for_each(packet, [&](WideShape shape) {
    walk(index, index.wide_home(shape, shape.key_of(packet)), [&](const Place& place) {
      if (beats(index.stored(place.held), packet, winner) && wanted(index.stored(place.held)))
        winner = index.rule(place.held);
      return false;
    });
  });
  return winner;
}

template <typename AnyPacket, typename Wanted>
[[gnu::flatten]] const Rule* search_one(const Index& index, const AnyPacket& whole, Wanted wanted) {
  const Packet& packet = basic_part(whole);
  const Rule* winner = nullptr;
  const auto consider = [&](Ref ref) {
    if (is_block(ref) && beats(index.stored(ref), whole, winner) && wanted(index.stored(ref)))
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
  return index.has_wide_rules() ? search_wide(index, WidePacket{whole}, wanted, winner) : winner;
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
  const bool wide = index.has_wide_rules();
  const bool searched =
      forest && !wide &&
      search_forest(index, *reinterpret_cast<const Forest*>(index.heap + forest.offset()), packets, answers);
  if (!searched && (wide || packets.size() < kFewForVectors)) {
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

void search(const Index& index, Ref forest, std::span<const WidePacket> packets, const Rule** answers) {
  const bool wide = index && index.has_wide_rules();
  if (!wide) {
    std::array<Packet, kBatch> basic;
    std::ranges::transform(packets, basic.begin(), &WidePacket::basic);
    search(index, forest, std::span(basic).first(packets.size()), answers);
  }
  for (std::size_t i = 0; i < packets.size(); ++i) {
    if (wide || (answers[i] != nullptr && !answers[i]->key.match.contains(packets[i])))
      answers[i] = search_one(index, packets[i], kAny);
  }
}

// Turns the winners among all the index's versions into those among the view's. False if the view is lost.
template <typename AnyPacket>
[[gnu::noinline]] bool correct(View& view, std::span<const AnyPacket> packets, const Rule** answers) {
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

template <typename AnyPacket>
bool answer_quickly(const TableHeader& header, std::byte* heap, std::span<const AnyPacket> packets,
                    std::span<const Rule*> answers) {
  View view(header, heap);
  const TableRoot* const root = header.root_in(heap);  // null again if the table has just been deleted
  const Ref forest = view.index() && root != nullptr ? root->forest.load() : Ref{};
  search(view.index(), forest, packets, answers.data());
  return (view.undisturbed() || correct(view, packets, answers.data())) && confirm(view, answers);
}

// A packet at a time, so that the trail can be followed between them.
template <typename AnyPacket>
bool answer_slowly(LongView view, std::span<const AnyPacket> packets, std::span<const Rule*> answers) {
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
template <typename AnyPacket>
[[gnu::noinline]] void answer_again(TableHeader& header, std::byte* heap, std::span<const AnyPacket> packets,
                                    std::span<const Rule*> answers) {
  const Trail* const trail = header.trail_in(heap);
  for (unsigned tries = 0;; ++tries) {
    ask_for_staging(header, tries);
    if (trail != nullptr ? answer_slowly({header, heap, *trail}, packets, answers)
                         : answer_quickly(header, heap, packets, answers))
      return;
  }
}

template <typename AnyPacket>
void answer_bursts(TableHeader& header, TableId id, std::byte* heap, std::span<const AnyPacket> packets,
                   std::span<const Rule*> answers) {
  for (std::size_t first = 0; first < packets.size(); first += kBatch) {
    const auto burst = packets.subspan(first, std::min(kBatch, packets.size() - first));
    const auto found = answers.subspan(first, burst.size());
    if (!answer_quickly(header, heap, burst, found)) [[unlikely]]
      answer_again(header, heap, burst, found);
    if (header.occupant.load() != id) [[unlikely]]
      std::ranges::fill(found, nullptr);
  }
}

}  // namespace

void Table::lookup(std::span<const Packet> packets, std::span<const Rule*> answers) const noexcept {
  answer_bursts(*header_, id_, domain_.base(), packets, answers);
}

void Table::lookup_wide(std::span<const WidePacket> packets, std::span<const Rule*> answers) const noexcept {
  answer_bursts(*header_, id_, domain_.base(), packets, answers);
}

const Rule* Table::lookup_wide(const WidePacket& packet) const noexcept {
  const Rule* found = nullptr;
  lookup_wide({&packet, 1}, {&found, 1});
  return found;
}

const Rule* Table::lookup(const Packet& packet) const noexcept {
  const Rule* answer = nullptr;
  lookup({&packet, 1}, {&answer, 1});
  return answer;
}

}  // namespace gracetree::classifier
