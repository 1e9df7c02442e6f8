// Counts the processors of many hosts when an operator asks, so that nothing is sent while nobody looks.
//
// An agent splits the hosts into a few groups and asks the first of each to count its own processors and the
// rest of its group. One that does not answer takes its group out of the count.
#pragma once

#include <span>

#include "cluster/agent/context.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::cluster {

class HeadCount {
 public:
  using Done = std::function<void(const ProcessorCounts&)>;

  HeadCount(Context& context, const Domain& domain);

  /// Adds the counts of `hosts` to `start`.
  void count(std::span<const MemberIndex> hosts, const ProcessorCounts& start, Done done);

 private:
  Context& context_;
};

}  // namespace gracetree::cluster
