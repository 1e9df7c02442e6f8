// What the applier keeps in its domain about loads, so that its successor can carry on from any instruction.
#pragma once

#include <map>

#include "cluster/files/checkpoint_shelf.hpp"
#include "cluster/io/bytes.hpp"
#include "cluster/protocol/invariant.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::cluster {

/// A LastLoad in shared memory, but for its part. It changes by one store.
class SharedLastLoad {
 public:
  [[nodiscard]] LastLoad get(Part part = 0) const {
    const Version& version = versions_[current_ & 1];
    return {version.position, version.has_image != 0 ? std::optional(version.image) : std::nullopt, part};
  }
  void set(const LastLoad& load) {
    versions_[~current_ & 1] = {load.position, load.image.value_or(FileId{}), load.image ? 1U : 0U};
    current_ ^= 1;
  }

 private:
  struct Version {
    protocol::Position position;
    FileId image;
    std::uint64_t has_image;
  };

  std::atomic<std::uint64_t> current_;
  std::array<Version, 2> versions_;
};

/// All zero in a new domain. Only the applier's thread uses it.
struct LoadState {
  std::atomic<std::uint64_t> staged;  ///< The load that the replica may have built something for.
  SharedLastLoad of_part_0;
  SharedLastLoad next;  ///< The last load of its part, if the switch at that position takes effect.
  /// An entry is free while its load has no position.
  struct Entry {
    std::atomic<Part> part;
    SharedLastLoad load;
  };
  std::array<Entry, kFewParts - 1> others;

  static bool is_free(const Entry& entry) { return entry.load.get().position == protocol::Position{}; }
  static LoadState& open(const Domain& domain) {
    return *reinterpret_cast<LoadState*>(domain.region("gracetree.loads", sizeof(LoadState)).data());
  }
};
static_assert(sizeof(LoadState) <= 64 << 10, "the size of an earlier release's region");

/// The last loads of all the parts. Those for which the LoadState has no entry are in further regions, which
/// are made as they are needed.
class StoredLastLoads {
 public:
  explicit StoredLastLoads(Domain domain);

  [[nodiscard]] LastLoads get() const;
  /// A load with no position forgets the part's. Throws Error if memory is short.
  void set(const LastLoad& load);

 private:
  void add(std::span<LoadState::Entry> entries);
  /// False unless the next region exists, or is to be made.
  bool add_region(bool makes_it);

  const Domain domain_;
  LoadState& state_ = LoadState::open(domain_);
  std::size_t regions_ = 0;
  std::map<Part, LoadState::Entry*> taken_;
  std::vector<LoadState::Entry*> free_;
};

/// The header of a Stage: what the library needs, and then the application's bytes.
struct LoadHeader {
  protocol::Position rolls_back;  ///< The switch that a rollback undoes. None for any other load.
  std::string_view application;

  [[nodiscard]] std::string encode() const { return pack(rolls_back.value).append(application); }
  static LoadHeader of(const protocol::Stage& stage) {
    std::string_view rest = stage.header.bytes;
    const protocol::Position rolls_back{take<std::uint64_t>(rest)};
    return {rolls_back, rest};
  }
};

}  // namespace gracetree::cluster
