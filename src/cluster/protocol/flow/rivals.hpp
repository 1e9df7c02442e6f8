// How much each recent writer of the cluster writes, as the log shows it. A ClientWindow goes by the
// lightest.
#pragma once

#include <unordered_map>

#include "cluster/protocol/log/batch.hpp"
#include "cluster/protocol/poll_clock.hpp"

namespace gracetree::protocol {

class Rivals {
 public:
  /// A writer that has been silent for this long no longer counts.
  static constexpr Duration kMemory = std::chrono::seconds(1);

  void note_batch(const Batch& batch, Time now);
  /// A writer that only waits for grace periods has no work.
  void note(std::uint64_t writer, double work, Time now);

  /// The lowest rate of any writer but `self`, in work a second, or infinity if there is none. The search
  /// ends at the first rate that is no more than `low_enough`.
  [[nodiscard]] double lightest(std::uint64_t self, double low_enough, Time now) const;

 private:
  /// The rate is as of the writer's last work, so that a flood that has ended is not taken for a light
  /// writer.
  struct Writer {
    double rate = 0;
    Time wrote_at = kLongAgo;
  };

  std::unordered_map<std::uint64_t, Writer> writers_;
  Time swept_at_ = kLongAgo;
};

}  // namespace gracetree::protocol
