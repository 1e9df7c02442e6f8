// A candidate is the forest's answer if it had no tie, and the rule in its slot has its score and matches the
// packet. Otherwise the packet is looked up by itself, with a check of every entry that holds it.
#include "classifier/lookup/compiled.hpp"

#include "classifier/lookup/batch_avx2.hpp"

namespace gracetree::classifier {
namespace {

// Null for an empty slot.
const StoredRule* version_at(const Index& index, SlotPosition position) {
  const Ref held = index.held_at(position);
  return is_block(held) ? &index.stored(held) : nullptr;
}

template <typename AnyPacket>
bool is_answer(const StoredRule* version, Scoring scoring, Score score, const AnyPacket& packet) {
  return version != nullptr && scoring.of(version->rule.key) == score && matches(*version, packet);
}

void prefetch_homes(const Index& index, unsigned tuple, std::span<const Packet> packets) {
  const PacketWords mask = index.header->tuples[tuple].load_mask();
  std::array<std::uint32_t, kSiftedBatch> places;
  std::size_t done = 0;
#ifdef GRACETREE_CLASSIFIER_X86
  std::array<Fingerprint, kSiftedBatch> unused;
  if (vectors_in_use != Vectors::kBaseline)
    done = avx2::hash(index, packets.data(), packets.size(), mask, index.seed_of(tuple), places.data(),
                      unused.data());
#endif
  for (; done < packets.size(); ++done)
    places[done] = index.home(packets[done], mask, tuple).bucket * kPlacesInBucket;
  for (const std::uint32_t place : std::span(places).first(done)) prefetch_line(&index.bucket_at(place));
}

}  // namespace

void ForestSearch::prefetch_hashed(std::span<const Packet> packets) const {
  const PrefixSieve sieve = forest_.sieve();
  if (!sieve)
    return prefetch_homes(index_, std::ranges::min(hashed_, {}, &HashedTuple::floor).tuple, packets);
  for (const Packet& packet : packets) sieve.prefetch(packet);
}

void ForestSearch::prefetch_hashed(std::span<const WidePacket> packets) const {
  std::array<Packet, kInBoth> basic;
  std::ranges::transform(packets, basic.begin(), &WidePacket::basic);
  prefetch_hashed(std::span<const Packet>(basic).first(packets.size()));
}

// For the packets at `places(0)` to `places(count - 1)`, which are of one family.
template <std::size_t kWords, typename AnyPacket, typename Places>
[[gnu::noinline, gnu::flatten]] void ForestSearch::search_family(const AnyPacket* packets,
                                                                 const Rule** answers, Places places,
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
  find_candidates<kWords>(forest_, &index_.slot({}), std::span(keys).first(count), found);
  if (!has_positions_) [[unlikely]]
    find_positions(found);

  const Index index = index_;  // a copy, which stays in registers
  std::array<const StoredRule*, kKeysAtOnce> versions;
  for_each_below(count, [&](std::size_t i) {
    versions[i] = version_at(index, found.positions[i]);
    prefetch_line(versions[i]);
    if (kWords == kIpv6Words && versions[i] != nullptr) prefetch_line(versions[i] + 1);
  });
  std::uint64_t unsettled = 0;
  const auto check = [&](const Scoring scoring) {
    const auto one = [&](std::size_t i) {
      if (is_answer(versions[i], scoring, found.scores[i], packets[places(i)])) [[likely]] {
        answers[places(i)] = &versions[i]->rule;
      } else {
        unsettled |= host::bit(i);
      }
    };
    if (found.keys == host::bit(count) - 1) return for_each_below(count, one);
    for (std::size_t i = 0; i < count; ++i) answers[places(i)] = nullptr;
    host::for_each_bit(found.keys, one);
  };
  // The usual case gets a loop of its own.
  forest_.scoring.narrowness_bits == 0 ? check({}) : check(forest_.scoring);
  host::for_each_bit(unsettled,
                     [&](unsigned i) { answers[places(i)] = find(packets[places(i)], kAnyVersion); });
}

// A lone packet would wait in turn for an edge, a leaf, a slot and a rule. The slot is in one of the packet's
// buckets, so hashing can fetch it and the rule meanwhile.
[[gnu::flatten]] void ForestSearch::prefetch_alone(const Packet& packet) const {
  const Key<kIpv4Words> key = ipv4_key(packet);
  prefetch_way(forest_, key, Reach::kEdges);
  std::array<Probe, 8> homes;
  std::size_t count = 0;
  for (TupleSet tuples = index_.header->sieve.tuples_for(packet); tuples != 0 && count < homes.size();
       tuples &= tuples - 1) {
    const auto tuple = static_cast<unsigned>(std::countr_zero(tuples));
    homes[count] = index_.home(packet, index_.header->tuples[tuple].load_mask(), tuple);
    prefetch_line(index_.buckets + homes[count++].bucket);
  }
  prefetch_way(forest_, key, Reach::kTargets);
  for (const Probe home : std::span(homes).first(count)) {
    const Bucket& bucket = index_.buckets[home.bucket];
    // Only an address, since the slot may have been erased just now.
    bucket.for_each_of(bucket.slots_with(home.fingerprint),
                       [&](Ref held) { prefetch_line(index_.heap + held.offset()); });
  }
}

template <typename AnyPacket>
[[gnu::flatten]] const Rule* ForestSearch::find_alone(const AnyPacket& packet) const {
  if (!hashed_.empty() || !has_positions_ || has_sets()) return find(packet, kAnyVersion);
  const auto [score, position] = with_key(packet, [&]<std::size_t kWords>(const Key<kWords>& key) {
    if (kWords == kIpv4Words && forest_.is_large && index_.is_large()) prefetch_alone(basic_part(packet));
    return find_candidate(forest_, key);
  });
  if (score == Candidate::kNone) return nullptr;
  const StoredRule* const version = version_at(index_, position);
  return is_answer(version, forest_.scoring, score, packet) ? &version->rule : find(packet, kAnyVersion);
}

template const Rule* ForestSearch::find_alone(const Packet&) const;
template const Rule* ForestSearch::find_alone(const WidePacket&) const;

// By number, for a forest whose index has been replaced.
[[gnu::noinline]] void ForestSearch::find_positions(Candidates& found) const {
  const NumberIndex numbers = index_.numbers();
  const auto number_of = [&](std::size_t i) { return forest_.scoring.number_of(found.scores[i]); };
  host::for_each_bit(found.keys, [&](std::size_t i) { prefetch_line(&numbers.home(number_of(i))); });
  host::for_each_bit(found.keys, [&](std::size_t i) {
    unsigned rules = 0;
    numbers.any_for_number(number_of(i), [&](SlotPosition position) {
      found.positions[i] = position;
      return ++rules > 1;
    });
    if (rules != 1 || found.scores[i] == kWorstScore) found.positions[i] = Candidate::kTied;
  });
}

// Unless it `asks_sets`, each term that has a sign is taken to hold. It then gives the places of the packets
// whose candidates have such a term, which it has not answered.
template <std::size_t kWords, typename AnyPacket>
[[gnu::noinline, gnu::flatten]] std::span<std::uint16_t> ForestSearch::search_by_signs(
    const AnyPacket* packets, const Rule** answers, std::span<std::uint16_t> places, bool asks_sets) const {
  const std::size_t count = places.size();
  std::array<Key<kWords>, kKeysAtOnce> keys;
  const std::uint64_t taken = forest_.has_set_signs ? std::uint64_t{SetSigns::kTaken} << kSignsShift : 0;
  for (std::size_t i = 0; i < count; ++i) {
    if constexpr (kWords == kIpv4Words) {
      keys[i] = ipv4_key(basic_part(packets[places[i]]));
    } else {
      keys[i] = ipv6_key(packets[places[i]]);
    }
    keys[i].back() &= ~taken;
    answers[places[i]] = nullptr;
  }
  const SetSigns* const known = asks_sets && forest_.has_set_signs ? &forest_.set_signs() : nullptr;
  if (known != nullptr) sign_keys<kWords>(*known, sets_, std::span(keys).first(count));
  Candidates found;
  find_candidates<kWords>(forest_, &index_.slot({}), std::span(keys).first(count), found);
  if (!has_positions_) [[unlikely]]
    find_positions(found);

  const Index index = index_;
  const Scoring scoring = forest_.scoring;
  std::array<const StoredRule*, kKeysAtOnce> versions;
  std::uint64_t wide = 0, unsettled = 0, postponed = 0;
  host::for_each_bit(found.keys, [&](std::size_t i) {
    versions[i] = version_at(index, found.positions[i]);
    prefetch_line(versions[i]);
    if (asks_sets && versions[i] != nullptr) prefetch_line(versions[i] + 1);
  });
  host::for_each_bit(found.keys, [&](std::size_t i) {
    if (versions[i] == nullptr || scoring.of(versions[i]->rule.key) != found.scores[i]) [[unlikely]] {
      unsettled |= host::bit(i);
      return;
    }
    wide |= std::uint64_t{versions[i]->rule.key.match.is_wide()} << i;
    answers[places[i]] = &versions[i]->rule;
  });
  host::for_each_bit(found.keys & ~(wide | unsettled), [&](std::size_t i) {
    if (!matches(*versions[i], packets[places[i]])) [[unlikely]]
      unsettled |= host::bit(i);
  });
  host::for_each_bit(wide, [&](std::size_t i) {
    const PackedDetails& terms = versions[i]->wide_terms();
    if (!asks_sets && has_address_terms(&terms)) {
      postponed |= host::bit(i);
    } else if (!(kWords == kIpv4Words && known != nullptr &&
                 surely_matches(terms, basic_part(packets[places[i]]), *known, signs_of(keys[i].back()))) &&
               !matches_with_sets(terms, {packets[places[i]]}, sets_, known, signs_of(keys[i].back()))) {
      unsettled |= host::bit(i);
    }
  });
  // A tie may be between rules that their sets tell apart.
  if (!asks_sets) postponed |= std::exchange(unsettled, 0);
  host::for_each_bit(unsettled,
                     [&](unsigned i) { answers[places[i]] = find(packets[places[i]], kAnyVersion); });
  std::size_t left = 0;
  host::for_each_bit(postponed, [&](unsigned i) { places[left++] = places[i]; });
  return places.first(left);
}

// If few packets reach a rule with a set, it is quicker to ask the sets only about those, and to search for
// them again. A few bursts always go that way, to see whether it still is.
template <std::size_t kWords, typename AnyPacket>
void ForestSearch::search_family_with_sets(const AnyPacket* packets, const Rule** answers,
                                           std::span<std::uint16_t> places) const {
  constexpr std::size_t kSetsAskedForASearch = 3, kFewestToJudge = 16, kBurstsForAProbe = 64;
  const std::size_t count = places.size();
  if (count == 0) return;
  if (forest_.has_set_signs) {
    const bool asks_first = forest_.asks_sets_first.load(host::kRelaxed);
    const Key<kIpv4Words> first = ipv4_key(basic_part(packets[places[0]]));
    if (!asks_first || (count >= kFewestToJudge && mix(first[0] + mix(first[1])) % kBurstsForAProbe == 0)) {
      places = search_by_signs<kWords>(packets, answers, places, false);
      const std::size_t terms = forest_.set_signs().count();
      const std::size_t spent = places.size() * (terms + kSetsAskedForASearch), spared = count * terms;
      if (count >= kFewestToJudge && (asks_first ? 2 * spent < spared : 4 * spent > 5 * spared))
        forest_.asks_sets_first.store(!asks_first, host::kRelaxed);
    }
  }
  if (!places.empty()) search_by_signs<kWords>(packets, answers, places, true);
}

template <typename AnyPacket>
[[gnu::noinline]] void ForestSearch::search_with_sets(std::span<const AnyPacket> packets,
                                                      const Rule** answers) const {
  constexpr bool kMayBeIpv6 = std::is_same_v<AnyPacket, WidePacket>;
  for (std::size_t first = 0; first < packets.size(); first += kKeysAtOnce) {
    std::array<std::uint16_t, kKeysAtOnce> ipv4, ipv6;
    std::size_t fours = 0, sixes = 0;
    for (std::size_t i = first; i < std::min(first + kKeysAtOnce, packets.size()); ++i) {
      ipv4[fours] = ipv6[sixes] = static_cast<std::uint16_t>(i);
      if constexpr (kMayBeIpv6) sixes += packets[i].is_ipv6() ? 1 : 0;
      fours = i + 1 - first - sixes;
    }
    search_family_with_sets<kIpv4Words>(packets.data(), answers, std::span(ipv4).first(fours));
    if constexpr (kMayBeIpv6)
      search_family_with_sets<kIpv6Words>(packets.data(), answers, std::span(ipv6).first(sixes));
  }
}

void ForestSearch::search_trees(std::span<const Packet> packets, const Rule** answers) const {
  if (has_sets()) [[unlikely]]
    return search_with_sets(packets, answers);
  for (std::size_t first = 0; first < packets.size(); first += kKeysAtOnce)
    search_family<kIpv4Words>(&packets[first], answers + first, std::identity{},
                              std::min(kKeysAtOnce, packets.size() - first));
}

void ForestSearch::search_trees(std::span<const WidePacket> packets, const Rule** answers) const {
  if (has_sets()) [[unlikely]]
    return search_with_sets(packets, answers);
  for (std::size_t first = 0; first < packets.size(); first += kKeysAtOnce) {
    std::array<std::uint16_t, kKeysAtOnce> ipv4, ipv6;
    std::size_t fours = 0, sixes = 0;
    for (std::size_t i = first; i < std::min(first + kKeysAtOnce, packets.size()); ++i) {
      ipv4[fours] = ipv6[sixes] = static_cast<std::uint16_t>(i);
      fours += packets[i].is_ipv6() ? 0 : 1;
      sixes += packets[i].is_ipv6() ? 1 : 0;
    }
    if (fours != 0)
      search_family<kIpv4Words>(
          packets.data(), answers, [&](std::size_t i) { return ipv4[i]; }, fours);
    if (sixes != 0)
      search_family<kIpv6Words>(
          packets.data(), answers, [&](std::size_t i) { return ipv6[i]; }, sixes);
  }
}

}  // namespace gracetree::classifier
