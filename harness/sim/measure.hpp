// Retire-to-free times and message counts of a healthy simulated cluster.
#pragma once

#include <iosfwd>

#include "harness/sim/world.hpp"

namespace gracetree::sim {

/// In this time the root has surveyed the sites, and their gateways have moved.
inline constexpr Duration kSeatingTime = 6s;

struct Measurement {
  Duration joined{};
  Duration p50{};
  Duration p99{};
  /// What the distances alone allow, for the middle writer and the farthest: its round trip to the root, the
  /// root's to a majority, and the root's to the farthest host.
  Duration least_p50{};
  Duration least_p99{};
  /// The middle of a few writers is a coarse measure, so the means are compared too.
  Duration mean{};
  Duration least_mean{};
  double freed_per_second = 0;
  double batches_per_second = 0;
  double busiest_frames_per_batch = 0;
  std::size_t alerts = 0;
};

/// One-core machines with busy readers, carrying 750 kB of updates a second. Records are few and large, to
/// keep the simulation quick.
Setup modelled_fleet(std::uint32_t hosts);

/// Starts the cluster, lets it settle, measures for `span`, and then checks that it drains.
/// With `root_apart`, the store's leader is moved off the root before it settles.
Measurement measure(World& world, Duration span, bool root_apart = false);

struct Blackout {
  Duration freeing{};           ///< From the new root's start until every host is a member and frees.
  std::uint64_t log_bytes = 0;  ///< That each host had to fetch.
  std::uint64_t most_bytes_sent = 0;
};

/// Every machine of a running cluster loses power when the next checkpoint is nearly due, and starts again.
Blackout black_out(World& world);

std::ostream& operator<<(std::ostream& out, const Blackout& blackout);
double milliseconds(Duration duration);
std::ostream& operator<<(std::ostream& out, const Measurement& measurement);

}  // namespace gracetree::sim
