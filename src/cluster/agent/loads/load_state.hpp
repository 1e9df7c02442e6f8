// What the applier keeps in its domain about loads, so that its successor can carry on from any instruction.
#pragma once

#include "cluster/files/checkpoint_shelf.hpp"
#include "cluster/io/bytes.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::cluster {

/// A LastLoad in shared memory, which changes by one store.
class SharedLastLoad {
 public:
  [[nodiscard]] LastLoad get() const {
    const Version& version = versions_[current_ & 1];
    return {version.position, version.has_image != 0 ? std::optional(version.image) : std::nullopt};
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
  SharedLastLoad last;
  SharedLastLoad next;  ///< What `last` becomes if the switch at that position takes effect.

  static LoadState& open(const Domain& domain) {
    return *reinterpret_cast<LoadState*>(domain.region("gracetree.loads", sizeof(LoadState)).data());
  }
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
