// Bounds etcd's database, which holds each batch until a majority of the archives has it.
#pragma once

#include <chrono>
#include <cstdint>

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster::etcd {

/// With more bytes in use, the slowest archives are not waited for.
inline constexpr std::uint64_t kBacklogOfLaggard = 48 << 20;
/// With more, writes are slowed,
inline constexpr std::uint64_t kBacklogToPace = 96 << 20;
/// and with more than this they are refused.
inline constexpr std::uint64_t kMostBacklog = 160 << 20;

/// How long a write of `bytes` must wait: up to a quarter of a second for each MiB. Throws Error at the
/// bound.
inline std::chrono::microseconds pause_before_write(std::uint64_t bytes_in_use, std::uint64_t bytes) {
  if (bytes_in_use <= kBacklogToPace) return {};
  if (bytes_in_use > kMostBacklog) throw Error("etcd is full, since too few coordinators archive the log");
  return std::chrono::microseconds(bytes / 4 * (bytes_in_use - kBacklogToPace) /
                                   (kMostBacklog - kBacklogToPace));
}

}  // namespace gracetree::cluster::etcd
