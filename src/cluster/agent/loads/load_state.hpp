// What the applier keeps in its domain about loads, so that its successor can carry on from any instruction.
#pragma once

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
  std::array<Entry, kMaxParts - 1> others;

  [[nodiscard]] LastLoads last_loads() const {
    LastLoads loads;
    loads.set(of_part_0.get());
    for (const Entry& entry : others) {
      if (!is_free(entry)) loads.set(entry.load.get(entry.part));
    }
    return loads;
  }
  /// A load with no position forgets the part's.
  void set(const LastLoad& load) {
    if (load.part == 0) return of_part_0.set(load);
    auto* entry = std::ranges::find_if(others, [&](const Entry& each) { return each.part == load.part; });
    if (entry == others.end()) entry = std::ranges::find_if(others, is_free);
    protocol::ensure(entry != others.end(), "an origin refuses a load of one part too many");
    entry->part = load.part;
    entry->load.set(load);
  }

  static bool is_free(const Entry& entry) { return entry.load.get().position == protocol::Position{}; }
  static LoadState& open(const Domain& domain) {
    return *reinterpret_cast<LoadState*>(domain.region("gracetree.loads", sizeof(LoadState)).data());
  }
};
static_assert(sizeof(LoadState) <= 64 << 10, "the size of an earlier release's region");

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
