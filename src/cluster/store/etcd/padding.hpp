// Makes etcd's limits on entries limits on bytes.
//
// Whatever their size, etcd keeps its last 5,000 entries in memory, and on disk all since its last snapshot,
// which it takes by their count. So large writes are followed by tiny entries that do nothing.
#pragma once

#include <mutex>

#include "cluster/io/thread_pool.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster::etcd {

/// Thread-safe.
class Padding {
 public:
  /// The mean size of an entry stays below this, so 5,000 hold 40 MiB.
  static constexpr std::uint64_t kBytesPerEntry = 8 << 10;

  Padding(const Config& config, MemberIndex self) : config_(config), self_(self) {}

  /// To be called before each write, repeats included. Has the entries added that earlier writes call for,
  /// once they are many, and does not wait for that. If etcd does not take them, a later call tries again.
  void before_write(std::uint64_t bytes);

 private:
  void add(std::uint64_t entries);

  const Config& config_;
  MemberIndex self_;
  std::mutex mutex_;        // Guards the next two.
  std::uint64_t owed_ = 0;  // Entries.
  bool is_adding_ = false;
  ThreadPool thread_{"gt-padding", 1};
};

}  // namespace gracetree::cluster::etcd
