// What the library's own threads have in common.
#pragma once

#include "host/segment/layout.hpp"

namespace gracetree::host {

// How often a sleeping housekeeper, and a stall detector, looks around.
inline constexpr Duration kPatrolEvery = 250ms;

// Adds the calling thread's CPU time to the domain's total.
class CpuMeter {
 public:
  explicit CpuMeter(Header& header) : header_(header) {}
  Duration update() noexcept {
    const Duration before = std::exchange(total_, thread_cpu_time());
    header_.housekeeper_cpu_ns.fetch_add(static_cast<std::uint64_t>((total_ - before).count()), kRelaxed);
    return total_;
  }

 private:
  Header& header_;
  Duration total_{};
};

}  // namespace gracetree::host
