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

enum class Tenure : std::uint32_t { kNone, kJoining, kLeaving, kLeft, kFenced };

/// All zero in a new domain.
struct Ledger {
  static constexpr std::uint32_t kVersion = 1;

  std::atomic<std::uint32_t> version;
  MemberIndex member;
  std::uint64_t cluster;

  // Written by the event loop.
  std::atomic<Tenure> tenure;
  std::atomic<std::uint64_t> incarnation;  ///< Meaningless while the tenure is kNone.
  std::atomic<std::uint64_t> session;

  // Written by the applier.
  std::atomic<std::uint64_t> started;    ///< The last record given to the replica.
  std::atomic<std::uint64_t> finished;   ///< The last one that it returned from.
  std::atomic<std::uint32_t> restoring;  ///< The replica holds part of a checkpoint.
  std::atomic<std::uint32_t> current;    ///< Which of `points` counts.
  std::array<protocol::LogPoint, 2> points;

  /// The last batch that the replica holds whole.
  [[nodiscard]] protocol::LogPoint point() const { return points[current & 1]; }
  void set_point(const protocol::LogPoint& point) {
    points[~current & 1] = point;
    current ^= 1;
  }

  static Ledger& open(const Domain& domain, const Config& config, MemberIndex member) {
    auto& ledger = *reinterpret_cast<Ledger*>(domain.region("gracetree.agent", sizeof(Ledger)).data());
    if (ledger.version == 0) {
      ledger.member = member;
      ledger.cluster = config.id;
      ledger.version = kVersion;
    }
    if (ledger.version != kVersion || ledger.member != member || ledger.cluster != config.id) {
      throw Error(fmt::format("domain {} holds the replica of another cluster, member or release",
                              config.members[member].domain));
    }
    return ledger;
  }
};

}  // namespace gracetree::cluster
