// Measures how much of its time a thread spends waiting for a core. A pause or a suspension is no such wait.
#pragma once

#include <fstream>
#include <optional>
#include <utility>

#include "cluster/protocol/turn.hpp"

namespace gracetree::cluster {

class CoreWaitMeter {
 public:
  /// The calling thread's share since the last answer, or 0 if the kernel does not say. Answers twice a
  /// second.
  std::optional<double> look(protocol::Time now) {
    if (now - looked_at_ < kPeriod) return std::nullopt;
    const std::chrono::duration<double> passed = now - std::exchange(looked_at_, now);
    std::int64_t ran = 0;
    std::int64_t waited = 0;
    const bool known = static_cast<bool>(std::ifstream("/proc/thread-self/schedstat") >> ran >> waited);
    const auto before = std::exchange(waited_, known ? std::optional(waited) : std::nullopt);
    return known && before ? std::chrono::nanoseconds(waited - *before) / passed : 0;
  }

 private:
  static constexpr std::chrono::milliseconds kPeriod{500};

  protocol::Time looked_at_ = protocol::kLongAgo;
  std::optional<std::int64_t> waited_;  // In nanoseconds.
};

}  // namespace gracetree::cluster
