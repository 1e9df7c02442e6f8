// A candidate is the forest's answer if it had no tie, and the rule in its slot has its score and matches the
// packet. Otherwise the packet is looked up by itself, with a check of every entry that holds it.
#include "classifier/lookup/compiled.hpp"

namespace gracetree::classifier {

// For the packets at `places(0)` to `places(count - 1)`, which are of one family.
template <std::size_t kWords, typename AnyPacket, typename Places>
[[gnu::noinline]] void ForestSearch::improve(const AnyPacket* packets, const Rule** answers, Places places,
                                             std::size_t count) const {
  std::array<Key<kWords>, kKeysAtOnce> keys;
  for (std::size_t i = 0; i < count; ++i) {
    if constexpr (kWords == kIpv4Words) {
      keys[i] = ipv4_key(basic_part(packets[places(i)]));
    } else {
      keys[i] = ipv6_key(packets[places(i)]);
    }
  }
  Candidates found;
  find_candidates<kWords>(forest_, std::span(keys).first(count), found);
  if (!has_positions_) [[unlikely]]
    find_positions(found, count);

  const Index index = index_;  // copies, which stay in registers
  const Scoring scoring = forest_.scoring;
  std::array<std::uint64_t, kKeysAtOnce> slots;
  for (std::size_t i = 0; i < count; ++i) slots[i] = index.held_at(found.positions[i]).bits();
  for (std::size_t i = 0; i < count; ++i) __builtin_prefetch(index.heap + Ref::from_bits(slots[i]).offset());
  for (std::size_t i = 0; i < count; ++i) {
    if (found.scores[i] == Candidates::kNone) continue;
    const Ref held = Ref::from_bits(slots[i]);
    const AnyPacket& packet = packets[places(i)];
    const Rule*& answer = answers[places(i)];
    if (is_block(held) && scoring.of(index.rule(held)->key) == found.scores[i] &&
        matches(index.stored(held), packet)) [[likely]] {
      if (outranks(*index.rule(held), answer)) answer = index.rule(held);
    } else {
      answer = find(packet, kAnyVersion);
    }
  }
}

// By number, for a forest whose index has been replaced.
void ForestSearch::find_positions(Candidates& found, std::size_t count) const {
  const NumberIndex numbers = index_.numbers();
  const std::span<const Score> scores = std::span(found.scores).first(count);
  for (const Score score : scores) __builtin_prefetch(&numbers.home(forest_.scoring.number_of(score)));
  for (std::size_t i = 0; i < count; ++i) {
    unsigned rules = 0;
    numbers.any_for_number(forest_.scoring.number_of(scores[i]), [&](SlotPosition position) {
      found.positions[i] = position;
      return ++rules > 1;
    });
    if (rules != 1 || scores[i] == kWorstScore) found.positions[i] = Candidates::kTied;
  }
}

void ForestSearch::find_all(std::span<const Packet> packets, const Rule** answers) const {
  if (packets.size() == 1) {
    *answers = find(packets.front(), kAnyVersion);
    return;
  }
  std::fill_n(answers, packets.size(), nullptr);
  if (!hashed_.empty()) HashSearch(index_, hashed_).find_all(packets, answers);
  for (std::size_t first = 0; first < packets.size(); first += kKeysAtOnce)
    improve<kIpv4Words>(&packets[first], answers + first, std::identity{},
                        std::min(kKeysAtOnce, packets.size() - first));
}

void ForestSearch::find_all(std::span<const WidePacket> packets, const Rule** answers) const {
  std::fill_n(answers, packets.size(), nullptr);
  if (!hashed_.empty()) HashSearch(index_, hashed_).find_all(packets, answers);
  for (std::size_t first = 0; first < packets.size(); first += kKeysAtOnce) {
    std::array<std::uint16_t, kKeysAtOnce> ipv4, ipv6;
    std::size_t fours = 0, sixes = 0;
    for (std::size_t i = first; i < std::min(first + kKeysAtOnce, packets.size()); ++i) {
      ipv4[fours] = ipv6[sixes] = static_cast<std::uint16_t>(i);
      fours += packets[i].is_ipv6() ? 0 : 1;
      sixes += packets[i].is_ipv6() ? 1 : 0;
    }
    if (fours != 0)
      improve<kIpv4Words>(
          packets.data(), answers, [&](std::size_t i) { return ipv4[i]; }, fours);
    if (sixes != 0)
      improve<kIpv6Words>(
          packets.data(), answers, [&](std::size_t i) { return ipv6[i]; }, sixes);
  }
}

}  // namespace gracetree::classifier
