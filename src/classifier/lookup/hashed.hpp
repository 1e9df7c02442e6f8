// Lookups by the index's hash tables.
#pragma once

#include "classifier/index/search.hpp"
#include "classifier/lookup/batch.hpp"
#include "classifier/lookup/beats.hpp"
#include "host/os/atomics.hpp"

namespace gracetree::classifier {

class HashSearch {
 public:
  // Searches `only` those tuples, or if there are none, all tuples and the wide rules.
  HashSearch(const Index& index, std::span<const HashedTuple> only, PrefixSieve sieve = {},
             sets::Moment sets = {})
      : index_(index),
        only_(only),
        sieve_(sieve),
        sets_(sets),
        has_wide_rules_(only.empty() && index.has_wide_rules()) {}

  template <typename AnyPacket, typename Wanted>
  [[gnu::flatten]] const Rule* find(const AnyPacket& whole, Wanted wanted) const {
    const Packet& packet = basic_part(whole);
    const Rule* winner = nullptr;
    const auto may_beat = [&](std::uint32_t bound) {
      return bound <= (winner != nullptr ? winner->key.number : kMaxRuleNumber);
    };
    const auto search_from = [&](Probe home) {
      index_.for_each_bucket(home, [&](Bucket& bucket, Probe probe, std::uint32_t) {
        bucket.for_each_of(bucket.slots_with(probe.fingerprint), [&](Ref held) {
          if (is_block(held) && beats(index_.stored(held), whole, winner, sets_) &&
              wanted(index_.stored(held)))
            winner = index_.rule(held);
        });
        return false;
      });
    };
    for (TupleSet tuples = tuples_for(packet); tuples != 0; tuples &= tuples - 1) {
      const auto tuple = static_cast<unsigned>(std::countr_zero(tuples));
      const TupleEntry& entry = index_.header->tuples[tuple];
      if (may_beat(entry.bound())) search_from(index_.home(packet, entry.load_mask(), tuple));
    }
    if (has_wide_rules_ && may_beat(index_.header->wide.bound())) {
      const WidePacket wide{whole};
      index_.header->wide.for_each(
          wide, [&](WideShape shape) { search_from(index_.wide_home(shape, shape.key_of(wide))); });
    }
    return winner;
  }

  // These two take as many packets as search_batch(), and search among all versions.
  void find_all(std::span<const Packet> packets, const Rule** answers) const {
    const bool singly = has_wide_rules_ || packets.size() < kFewForVectors;
    if (!singly) search_batch(index_, only_, sieve_, packets, answers);
    // The vectors take an ICMP type for flags in every rule.
    if (!singly && !any_has_icmp_type(packets)) return;
    for (std::size_t i = 0; i < packets.size(); ++i) {
      if (singly || packets[i].has_icmp_type()) answers[i] = find(packets[i], kAnyVersion);
    }
  }

  void find_all(std::span<const WidePacket> packets, const Rule** answers) const {
    if (!has_wide_rules_) {
      std::array<Packet, kBatch> basic;
      std::ranges::transform(packets, basic.begin(), &WidePacket::basic);
      find_all(std::span(basic).first(packets.size()), answers);
    }
    for (std::size_t i = 0; i < packets.size(); ++i) {
      if (has_wide_rules_ || (answers[i] != nullptr && !answers[i]->key.match.contains(packets[i])))
        answers[i] = find(packets[i], kAnyVersion);
    }
  }

 private:
  TupleSet tuples_for(const Packet& packet) const {
    if (!only_.empty()) {
      TupleSet listed = 0;
      host::for_each_bit(sieve_.tuples_for(packet) & (host::bit(only_.size()) - 1),
                         [&](unsigned place) { listed |= TupleSet{1} << only_[place].tuple; });
      return listed;
    }
    // A table that has only four tuples is the one that must be quickest.
    if (!index_.lists_more_than(4)) return 0xF;
    return index_.sifts() ? index_.header->sieve.tuples_for(packet) : (1U << index_.few_tuples()) - 1;
  }

  const Index& index_;
  const std::span<const HashedTuple> only_;
  const PrefixSieve sieve_;
  const sets::Moment sets_;
  const bool has_wide_rules_;
};

}  // namespace gracetree::classifier
