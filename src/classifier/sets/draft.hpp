// The next root of the sets, which no lookup sees until it is published.
#pragma once

#include "classifier/sets/arena.hpp"
#include "classifier/sets/moment.hpp"

namespace gracetree::classifier::sets {

// The calls throw as Arena::make() does. A draft that is not published leaves nothing behind.
class RootDraft {
 public:
  // Thrown once the draft has grown past its limit.
  struct TooLarge {};

  explicit RootDraft(Arena& arena);
  ~RootDraft();
  RootDraft(const RootDraft&) = delete;
  RootDraft& operator=(const RootDraft&) = delete;

  Root& root() { return root_; }

  // Changes the tries and the counts of a set that put() is then given. Both lists are in order. The set has
  // every prefix of `removed`, and none of `added`. `most_growth` is in bytes of blocks.
  void edit(StoredSet& set, std::span<const IpPrefix> removed, std::span<const IpPrefix> added,
            std::int64_t most_growth = INT64_MAX);
  // Adds the set, or takes the place of the one with its key.
  void put(const StoredSet& set);
  // The set is one of the root's.
  void erase(const StoredSet& set);
  // Copies every block that Arena::must_move() names.
  void pack();

  void publish();

 private:
  // Gives the bucket's list with `set`, or with nothing, in place of the set that has the key.
  Edge replace_in_list(Edge head, std::uint64_t key, const StoredSet* set);
  Edge pack_list(Edge head);

  Arena& arena_;
  const SetStore& store_;
  Root root_{};
};

}  // namespace gracetree::classifier::sets
