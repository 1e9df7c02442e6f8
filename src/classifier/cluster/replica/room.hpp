// How much of the heap the rules may take.
//
// Heaps can differ between hosts and over time, so a replica never judges by its own. Each change that could
// add bytes carries the room that its writer saw, and is judged by that wherever and whenever it is applied.
#pragma once

#include <algorithm>

#include "classifier/cluster/replica/capacity.hpp"
#include "classifier/table/upgrade.hpp"
#include "cluster/agent/apply/resume_state.hpp"
#include "cluster/agent/submit/verdicts.hpp"
#include "cluster/config/domains.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::classifier {

// What the room of a host's table follows from.
class RoomLimits {
 public:
  RoomLimits(const Domain& domain, const cluster::Config& config)
      : heap_(domain.counters().heap_bytes),
        heap_in_file_(config.heap_bytes),
        cap_(config.retired_limit_bytes),
        agent_(cluster::ResumeState::find(domain)) {
    // A coordinator has that region beside its heap.
    const bool is_host = agent_ == nullptr || agent_->member >= config.members.size() ||
                         config.members[agent_->member].role == cluster::Role::kHost;
    if (is_host && !domain.find_region(cluster::Verdicts::kBarredRegion).empty())
      regions_ += cluster::kBarredHandlersBytes;
    regions_ += (earlier_index(domain).size() + kExtentUnitBytes - 1) / kExtentUnitBytes * kExtentUnitBytes;
  }

  // The spans of the heap that the regions of the table, the replica and the agent take.
  std::uint64_t regions() const { return regions_; }

  // The room, and what is set aside for old versions. The rest of the heap is for the agent. The least heap
  // has less than the cap for old versions, so that it holds a table at all.
  Conditions now() const {
    const std::uint64_t heap = heap_now(), cap = cap_now();
    const auto left_by = [&](std::uint64_t bytes) {
      return (heap - std::min(heap, bytes)) / kRoomUnit * kRoomUnit;
    };
    const std::uint64_t rest =
        std::max(cap, std::min(kSmallLoad, heap / 4)) + std::max(3 * kRoomUnit + heap / 64, regions_);
    const std::uint64_t room = std::max(left_by(rest), std::min(kSmallLoad, left_by(regions_)));
    return {
        .room = room,
        .retired_reserve = std::min((cap + kRoomUnit - 1) / kRoomUnit * kRoomUnit, left_by(regions_) - room)};
  }

  // The cap on retired bytes.
  std::uint64_t cap_now() const {
    const std::uint64_t logged =
        agent_ != nullptr ? agent_->retired_limit.load(std::memory_order_relaxed) : 0;
    return std::min(logged != 0 ? logged : cap_, heap_now() / 4);
  }

 private:
  // A domain that is in use outlasts a restart with a lower heap_bytes, and the other members' do not.
  // The agent's word counts, since this process may have read the file before the heap was raised.
  std::uint64_t heap_now() const {
    const std::uint64_t told = agent_ != nullptr ? agent_->heap_bytes.load(std::memory_order_relaxed) : 0;
    return std::min(heap_, told != 0 ? told : heap_in_file_);
  }

  std::uint64_t heap_, heap_in_file_, cap_;
  std::uint64_t regions_ = 3 * kExtentUnitBytes;
  const cluster::ResumeState* agent_;
};

inline Conditions room_for(const Domain& domain, const cluster::Config& config) {
  return RoomLimits(domain, config).now();
}

// What a table of `used` bytes leaves for old versions. It is past its room after the cap is raised or the
// heap is lowered. The agent's share is a reserve, so something is always left to delete rules with.
inline std::uint64_t left_for_old_versions(const Conditions& limits, std::uint64_t used) {
  const std::uint64_t retired_reserve = limits.retired_reserve.value_or(0);
  const std::uint64_t excess = used - std::min(used, limits.room);
  return std::max(retired_reserve - std::min(retired_reserve, excess), std::min(retired_reserve, kRoomUnit));
}

}  // namespace gracetree::classifier
