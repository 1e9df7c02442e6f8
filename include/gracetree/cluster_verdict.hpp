// What every replica makes of a record, at the record's place in the log.
#pragma once

#include <cstdint>

namespace gracetree::cluster {

struct Verdict {
  /// The cause of a rollback that another load overtook. Applications do not return it.
  static constexpr std::uint32_t kOvertaken = 0xFFFF'FFFF;

  /// Zero if the record took effect. Otherwise the application's reason why it changed nothing.
  std::uint32_t cause = 0;
  /// The application's own, such as the revision that the record made or met.
  std::uint64_t value = 0;

  [[nodiscard]] bool took_effect() const { return cause == 0; }
  friend bool operator==(const Verdict&, const Verdict&) = default;
};

}  // namespace gracetree::cluster
