// All the sets as one root has them. Callers are in a read section, or are the agent's thread that changes
// them.
#pragma once

#include "classifier/sets/layout.hpp"

namespace gracetree::classifier::sets {

inline constexpr std::size_t kAddressesAtOnce = 64;

class Moment {
 public:
  Moment() = default;
  Moment(const SetStore& store, Edge root) : store_(&store), root_(root ? &store.at<Root>(root) : nullptr) {}
  // The latest. The store may be null.
  explicit Moment(const SetStore* store)
      : Moment(store != nullptr ? Moment(*store, store->root) : Moment()) {}

  // False until the first set is created.
  explicit operator bool() const { return root_ != nullptr; }
  const SetStore& store() const { return *store_; }
  const Root& root() const { return *root_; }

  // These two give null if there is no such set.
  const StoredSet* find(std::uint64_t key) const {
    for (Edge edge = root_ != nullptr ? root_->buckets[Root::bucket_of(key)] : Edge{}; edge;) {
      const StoredSet& set = store_->at<StoredSet>(edge);
      if (set.key == key) return &set;
      edge = set.next;
    }
    return nullptr;
  }
  const StoredSet* named(std::string_view name) const;
  // In order of id.
  std::vector<const StoredSet*> all() const;

  // Whether a prefix of the set holds the address. The set may be null.
  bool contains(const StoredSet* set, std::uint32_t ipv4) const;
  bool contains(const StoredSet* set, const Address& ipv6) const;
  // The same for up to kAddressesAtOnce, with a bit for each.
  std::uint64_t contains(const StoredSet* set, std::span<const std::uint32_t> ipv4) const;
  std::uint64_t contains(const StoredSet* set, std::span<const Address> ipv6) const;

  // Whether the set has this very prefix.
  bool has(const StoredSet& set, const IpPrefix& prefix) const;
  // In order.
  Prefixes prefixes(const StoredSet& set) const;

 private:
  const SetStore* store_ = nullptr;
  const Root* root_ = nullptr;
};

SetInfo info_of(const StoredSet& set);
// It needs no section, and its edges must not be followed.
std::optional<StoredSet> copy_of_set(const Domain& domain, std::string_view name);

}  // namespace gracetree::classifier::sets
