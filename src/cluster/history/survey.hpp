// Finds the coordinator whose history goes back furthest.
#pragma once

#include <stop_token>

#include "cluster/history/coordinator_source.hpp"

namespace gracetree::cluster::history {

struct Kept {
  std::unique_ptr<CoordinatorSource> source;
  std::uint64_t heap_bytes = 0;
  Span span;  ///< It has a base, and reaches the position that was asked for.
};

/// Asks every coordinator at once, with the certificate of `self`. Throws Unavailable if none has a history.
Kept find_longest_history(const Config& config, MemberIndex self, protocol::Position at_least,
                          const std::stop_token& stop);

}  // namespace gracetree::cluster::history
