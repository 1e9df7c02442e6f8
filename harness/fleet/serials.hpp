// Numbers every replacement of a run, so that a record needs no field of the runner's: the version that a
// replacement gives its rule says whose it is. The sources are the writers, and then each host's readers.
#pragma once

#include <vector>

#include "harness/runner/schedule.hpp"
#include "harness/runner/workload.hpp"

namespace gracetree::fleet {

class Serials {
 public:
  explicit Serials(const workload::Workload& workload);

  // Whether every version fits in 32 bits.
  [[nodiscard]] bool fit() const;
  [[nodiscard]] bool readers_replace() const { return sources_ > writers_; }
  [[nodiscard]] std::uint32_t source_of_readers(std::uint32_t host) const { return writers_ + host; }

  // Of a source's replacement number `index` in a phase.
  [[nodiscard]] std::uint64_t serial(std::uint32_t source, std::uint32_t phase, std::uint64_t index) const;
  [[nodiscard]] std::uint32_t version_of(std::uint64_t serial) const;
  [[nodiscard]] std::uint64_t serial_of(std::uint32_t version) const;

 private:
  std::uint32_t writers_;
  std::uint32_t sources_;
  std::vector<std::uint64_t> first_count_;  // by phase, and for the end of the last
};

}  // namespace gracetree::fleet
