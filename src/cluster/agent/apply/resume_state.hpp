// What an agent keeps in its domain, so that its successor can carry on from any instruction.
//
// The folder's lock makes one process the only user. Each step below is a single store, and the stores are
// ordered only to keep the compiler from moving the replica's writes across them.
#pragma once

#include <fmt/format.h>

#include <array>
#include <atomic>

#include "cluster/protocol/types.hpp"
#include "gracetree/cluster_config.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::cluster {

/// All zero in a new domain.
struct ResumeState {
  static constexpr std::uint32_t kVersion = 1;
  static constexpr const char* kRegion = "gracetree.agent";

  std::atomic<std::uint32_t> version;
  MemberId member;
  std::uint64_t cluster;

  // Written by the event loop.
  std::atomic<std::uint32_t> tenure_of_0_3;  ///< Zero once the domain's membership word has taken it over.
  std::atomic<std::uint64_t> incarnation;    ///< That word says whether it counts.
  std::atomic<std::uint64_t> session;

  // Written by the applier.
  std::atomic<std::uint64_t> started;    ///< The last record given to the replica.
  std::atomic<std::uint64_t> finished;   ///< The last one that it returned from.
  std::atomic<std::uint32_t> restoring;  ///< The replica holds part of a checkpoint.
  std::atomic<std::uint32_t> current;    ///< Which of `points` counts.
  std::array<protocol::LogPoint, 2> points;

  /// What the latest agent's cluster file gives, which may be less than the domain has. 0 if it did not say.
  std::atomic<std::uint64_t> heap_bytes;
  /// The log's `retired_limit_bytes`, or 0 if that is not known yet.
  std::atomic<std::uint64_t> retired_limit;
  /// protocol::Host::current_at(), in microseconds since the boot, or 0.
  std::atomic<std::int64_t> current_at;
  /// What the domain has beside that heap; see most_cache_bytes().
  std::atomic<std::uint64_t> cache_bytes;
  /// The latest agent's own heap_bytes, and when an agent last started with less, in the unit of
  /// `current_at`.
  std::atomic<std::uint64_t> configured_heap;
  std::atomic<std::int64_t> heap_lowered_at;
  /// On a coordinator: see known_checkpoints.hpp. Written by the event loop.
  std::atomic<std::uint64_t> lists_checkpoints;
  std::array<std::atomic<std::uint64_t>, 8> checkpoint_hashes;
  /// The level at point(). The applier writes it just before it moves the point.
  std::atomic<FeatureLevel> feature_level;
  /// This member's, ended by a zero. It is written before the replica gets its first record.
  std::array<char, 64> site;
  /// That of the last checkpoint. The applier writes it before the replica gets the checkpoint.
  std::atomic<FeatureLevel> checkpoint_level;

  /// The last batch that the replica holds whole.
  [[nodiscard]] protocol::LogPoint point() const { return points[current & 1]; }
  void set_point(const protocol::LogPoint& point) {
    points[~current & 1] = point;
    current ^= 1;
  }

  /// Null if no agent has used the domain.
  static ResumeState* find(const Domain& domain) {
    auto* resume = reinterpret_cast<ResumeState*>(domain.find_region(kRegion).data());
    return resume != nullptr && resume->version != 0 ? resume : nullptr;
  }
};

/// The furthest position that the replica has been told to free through. The applier writes it before it
/// tells.
inline std::atomic<std::uint64_t>& released_mark(const Domain& domain) {
  using Mark = std::atomic<std::uint64_t>;
  return *reinterpret_cast<Mark*>(domain.region("gracetree.agent.released", sizeof(Mark)).data());
}

}  // namespace gracetree::cluster
