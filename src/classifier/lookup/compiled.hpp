// Lookups by a forest that is current, and serves the index.
#pragma once

#include "classifier/forest/descent.hpp"
#include "classifier/lookup/beats.hpp"
#include "classifier/lookup/hashed.hpp"

namespace gracetree::classifier {

template <typename Work>
auto with_key(const Packet& packet, Work work) {
  return work(ipv4_key(packet));
}
template <typename Work>
auto with_key(const WidePacket& packet, Work work) {
  return packet.is_ipv6() ? work(ipv6_key(packet)) : work(ipv4_key(packet.basic));
}

class ForestSearch {
 public:
  ForestSearch(const Index& index, const Forest& forest, sets::Moment sets)
      : index_(index),
        forest_(forest),
        sets_(sets),
        hashed_(forest.division.hashed()),
        has_positions_(forest.index_id == index.id()) {}

  template <typename AnyPacket, typename Wanted>
  [[gnu::noinline]] const Rule* find(const AnyPacket& packet, Wanted wanted) const {
    const Rule* winner = hashed_.empty() ? nullptr : hash_search().find(packet, wanted);
    const auto consider = [&](Ref held) {
      if (is_block(held) && beats(index_.stored(held), packet, winner, sets_) && wanted(index_.stored(held)))
        winner = index_.rule(held);
    };
    bool found_all = true;
    auto best_score = [&](Score score, SlotPosition position) {
      if (has_positions_) {
        consider(index_.held_at(position));
      } else {
        found_all = found_all && forest_.for_each_scored(index_, score, consider);
      }
      return winner != nullptr ? forest_.scoring.of(winner->key) : kWorstScore;
    };
    with_key(packet, [&]<std::size_t kWords>(Key<kWords> key) {
      if (forest_.has_set_signs) sign_keys<kWords>(forest_.set_signs(), sets_, {&key, 1});
      for_each_candidate(forest_, key, std::ref(best_score));
    });
    return found_all ? winner : HashSearch(index_, {}, {}, sets_).find(packet, wanted);
  }

  // Takes up to kBatch packets, and searches among all versions.
  template <typename AnyPacket>
  void find_all(std::span<const AnyPacket> packets, const Rule** answers) const {
    if (packets.size() == 1 || (packets.size() == 2 && !forest_.is_large && hashed_.empty())) {
      for (const AnyPacket& packet : packets) *answers++ = find_alone(packet);
      return;
    }
    if (hashed_.empty()) return search_trees(packets, answers);
    for (std::size_t first = 0; first < packets.size(); first += kInBoth)
      search_both(packets.subspan(first, std::min(kInBoth, packets.size() - first)), answers + first);
  }

 private:
  static constexpr std::size_t kInBoth =
      kSiftedBatch;  // packets at once; more would take a signal handler's stack

  HashSearch hash_search() const { return {index_, hashed_, forest_.sieve(), sets_}; }

  // These ask for the first lines that hashing will read.
  void prefetch_hashed(std::span<const Packet> packets) const;
  void prefetch_hashed(std::span<const WidePacket> packets) const;

  template <typename AnyPacket>
  [[gnu::noinline]] void search_both(std::span<const AnyPacket> packets, const Rule** answers) const {
    if (!forest_.has_roots()) return hash_search().find_all(packets, answers);
    prefetch_hashed(packets);
    search_trees(packets, answers);
    std::array<const Rule*, kInBoth> rivals;
    hash_search().find_all(packets, rivals.data());
    for (std::size_t i = 0; i < packets.size(); ++i) {
      if (rivals[i] != nullptr && outranks(*rivals[i], answers[i])) answers[i] = rivals[i];
    }
  }

  void search_trees(std::span<const Packet> packets, const Rule** answers) const;
  void search_trees(std::span<const WidePacket> packets, const Rule** answers) const;

  template <typename AnyPacket>
  const Rule* find_alone(const AnyPacket& packet) const;
  void prefetch_alone(const Packet& packet) const;

  template <std::size_t kWords, typename AnyPacket, typename Places>
  void search_family(const AnyPacket* packets, const Rule** answers, Places places, std::size_t count) const;
  // For a table whose rules name sets.
  bool has_sets() const { return sets_ || forest_.has_set_signs; }
  template <typename AnyPacket>
  void search_with_sets(std::span<const AnyPacket> packets, const Rule** answers) const;
  template <std::size_t kWords, typename AnyPacket>
  void search_family_with_sets(const AnyPacket* packets, const Rule** answers,
                               std::span<std::uint16_t> places) const;
  template <std::size_t kWords, typename AnyPacket>
  std::span<std::uint16_t> search_by_signs(const AnyPacket* packets, const Rule** answers,
                                           std::span<std::uint16_t> places, bool asks_sets) const;
  void find_positions(Candidates& found) const;

  const Index& index_;
  const Forest& forest_;
  const sets::Moment sets_;
  const std::span<const HashedTuple> hashed_;
  const bool has_positions_;
};

}  // namespace gracetree::classifier
