// Giving rules their slots, and taking them back. Any tuple that takes a rule gives right answers; the choice
// trades the number of tuples that a lookup searches against the number of rules that share a key.
#pragma once

#include "classifier/index/search.hpp"

namespace gracetree::classifier {

// Lists `tuple` unless it is there already or the list is full. Returns whether it is listed.
bool list_tuple(const Index& index, const Tuple& tuple);

// Picks a tuple for the rule, listing one if need be, and lowers its bound. Returns the rule's first probe.
Probe choose_home(const Index& index, RuleKey key);
// The probe that choose_home() most often gives, without reading a bucket.
std::optional<Probe> likely_home(const Index& index, Match match);

// The tuple of the rule that a slot holds.
unsigned tuple_of(const Index& index, Ref held);

// For the one writer of a published index: picks an empty slot, and does all but fill it. The block must then
// be tagged with the fingerprint. release_slot() undoes this, once the slot is empty again.
struct Vacancy {
  SlotPosition position;
  Fingerprint fingerprint;
};
Vacancy reserve_slot(const Index& index, const RuleKey& key);
struct Release {
  unsigned buckets_passed;  // by the rule, because they were full
  bool may_prune;           // the rule shared its number with many
};
Release release_slot(const Index& index, RuleKey key, Vacancy vacancy);
// See NumberIndex::prune().
void prune_number(const Index& index, const RuleKey& key, const std::function<bool()>& is_only_adder);

// These are for an index that no lookup reads yet, whose slots are changed without the heap's knowledge.
// Threads may call place() at once.
void place(const Index& index, std::span<const Ref> blocks);
// Puts `next` where the index has `block`, or takes `block` out if `next` is null.
void displace(const Index& index, Ref block, Ref next);
// Orders the tuples by their bounds, so that lookups can stop early.
void sort_tuples(const Index& index);

}  // namespace gracetree::classifier
