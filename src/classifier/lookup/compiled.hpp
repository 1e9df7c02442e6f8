// Lookups by a forest that is current, and serves the index.
#pragma once

#include "classifier/forest/descent.hpp"
#include "classifier/lookup/beats.hpp"
#include "classifier/lookup/hashed.hpp"

namespace gracetree::classifier {

class ForestSearch {
 public:
  ForestSearch(const Index& index, const Forest& forest)
      : index_(index),
        forest_(forest),
        hashed_(forest.division.hashed()),
        has_positions_(forest.index_id == index.id()) {}

  template <typename AnyPacket, typename Wanted>
  const Rule* find(const AnyPacket& packet, Wanted wanted) const {
    const Rule* winner = hashed_.empty() ? nullptr : HashSearch(index_, hashed_).find(packet, wanted);
    const auto consider = [&](Ref held) {
      if (is_block(held) && beats(index_.stored(held), packet, winner) && wanted(index_.stored(held)))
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
    visit_candidates(packet, std::ref(best_score));
    return found_all ? winner : HashSearch(index_, {}).find(packet, wanted);
  }

  // These two take up to kBatch packets, and search among all versions.
  void find_all(std::span<const Packet> packets, const Rule** answers) const;
  void find_all(std::span<const WidePacket> packets, const Rule** answers) const;

 private:
  void visit_candidates(const Packet& packet, const CandidateVisitor& visit) const {
    for_each_candidate(forest_, ipv4_key(packet), visit);
  }
  void visit_candidates(const WidePacket& packet, const CandidateVisitor& visit) const {
    packet.is_ipv6() ? for_each_candidate(forest_, ipv6_key(packet), visit)
                     : visit_candidates(packet.basic, visit);
  }

  template <std::size_t kWords, typename AnyPacket, typename Places>
  void improve(const AnyPacket* packets, const Rule** answers, Places places, std::size_t count) const;
  void find_positions(Candidates& found, std::size_t count) const;

  const Index& index_;
  const Forest& forest_;
  const std::span<const HashedTuple> hashed_;
  const bool has_positions_;
};

}  // namespace gracetree::classifier
