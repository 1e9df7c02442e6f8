// What the library's own threads have in common.
#pragma once

#include "host/segment/layout.hpp"

namespace gracetree::host {

// The stall detector's patrol is the only frequent timer that every process has, since any one process may
// have to name the others' readers. It wakes the process's other threads when they are needed. Should a
// report's callback block it, they still look around this often.
inline constexpr Duration kUnaidedLookEvery = 15s;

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
