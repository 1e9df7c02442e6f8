// The whole cluster's run in steps of a tenth of a second: for recovery times, and for faults from outside.
#pragma once

#include <iosfwd>
#include <span>
#include <vector>

#include "harness/fleet/evidence.hpp"

namespace gracetree::fleet {

class Timeline {
 public:
  void add(const WriterTick& tick);
  void add(const Usage& usage, bool coordinator);

  // Seconds from `from_s` until frees flow again, after any halt that had begun by `from_s` plus one second.
  [[nodiscard]] double recovery(double from_s) const;
  [[nodiscard]] double longest_halt() const;
  // The longest retire-to-free, in seconds, that ended in this stretch.
  [[nodiscard]] double slowest(double from_s, double until_s) const;
  [[nodiscard]] std::uint64_t accepted(double from_s, double until_s) const;
  [[nodiscard]] std::uint64_t peak_retired_bytes(double from_s, double until_s) const;

  // `start_unix_s` is the wall-clock time at which the first phase began.
  void write_csv(std::ostream& out, double start_unix_s) const;

 private:
  struct Step {
    std::uint64_t accepted = 0;
    std::uint64_t refused = 0;
    std::uint64_t freed = 0;
    std::uint64_t retired_bytes = 0;
    bool waiting = false;
    double slowest_s = 0;
    // The largest of any one member.
    std::uint64_t host_agent_bytes = 0;
    std::uint64_t coordinator_agent_bytes = 0;
    std::uint64_t etcd_resident_bytes = 0;
    std::uint64_t store_bytes = 0;
    std::uint64_t disk_bytes = 0;

    [[nodiscard]] bool halted() const { return freed == 0 && (waiting || refused != 0); }
  };
  struct Halt {
    double from_s;
    double until_s;
  };

  Step& at(double time_s);
  [[nodiscard]] std::span<const Step> between(double from_s, double until_s) const;
  [[nodiscard]] std::vector<Halt> halts() const;

  std::vector<Step> steps_;
};

}  // namespace gracetree::fleet
