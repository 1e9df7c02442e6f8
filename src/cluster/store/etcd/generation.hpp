// Numbers the cold restarts of etcd, so that disks can be compared across them.
//
// Raft's terms order logs only because a majority votes on each. A member that restarts alone elects itself,
// so its disk could outrank one that holds later writes. Each cold restart therefore takes a new generation,
// which all three disks record before it is used, and which becomes the upper half of its terms.
#pragma once

#include <cstdint>
#include <filesystem>

#include "cluster/store/etcd/wal.hpp"

namespace gracetree::cluster::etcd {

enum class Generation : std::uint32_t {};

constexpr int kGenerationShift = 32;

constexpr std::uint64_t first_term(Generation generation) {
  return static_cast<std::uint64_t>(generation) << kGenerationShift;
}

constexpr Generation next(Generation generation) {
  return Generation{static_cast<std::uint32_t>(generation) + 1};
}

/// The newest generation that one disk has heard of.
class KnownGeneration {
 public:
  /// A missing or damaged file counts as part of a lost disk.
  KnownGeneration(std::filesystem::path file, LogEnd end);

  [[nodiscard]] Generation get() const { return generation_; }
  /// Returns once the disk has it.
  void raise(Generation generation);

 private:
  std::filesystem::path file_;
  Generation generation_;
};

}  // namespace gracetree::cluster::etcd
