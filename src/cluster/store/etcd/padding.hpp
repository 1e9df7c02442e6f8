// Makes etcd's limits on entries limits on bytes.
//
// Whatever their size, etcd keeps its last 5,000 entries in memory, and on disk all since its last snapshot,
// which it takes by their count. So large writes are followed by tiny entries that do nothing.
#pragma once

#include <mutex>

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster::etcd {

/// Thread-safe.
class Padding {
 public:
  /// The mean size of an entry stays below this, so 5,000 hold 40 MiB.
  static constexpr std::uint64_t kBytesPerEntry = 8 << 10;

  Padding(const Config& config, MemberIndex self) : config_(config), self_(self) {}

  /// To be called before each write, repeats included. Adds the entries that earlier writes call for, once
  /// they are many. If etcd does not take them, the next call tries again.
  void before_write(std::uint64_t bytes);

 private:
  const Config& config_;
  MemberIndex self_;
  std::mutex mutex_;
  std::uint64_t owed_ = 0;  // Entries.
};

}  // namespace gracetree::cluster::etcd
