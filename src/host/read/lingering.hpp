// Whether a processor stays in the tree when its section ends.
//
// A processor that lingers only marks its state, and its next section costs one swap. But a grace period that
// starts meanwhile has to sample it, and it must then enter again. So it lingers if its last section and its
// last pause suggest that few grace periods will find it away. All of this is advice: either choice is safe.
#pragma once

#include <optional>
#include <utility>

#include "gracetree/types.hpp"
#include "host/os/clock.hpp"

namespace gracetree::host {

class Lingering {
 public:
  // As the processor enters the tree. `missed` grace periods started while it was away, in a domain that has
  // had `processors` places in use.
  bool pays(Instant time, std::int64_t missed, std::uint64_t processors) noexcept {
    const std::optional<Instant> left = std::exchange(left_, {});
    if (!left) {  // A sampler took it out, so the pause was not timed.
      trust_ = missed <= 1 && trust_ > 0 ? trust_ - 1 : 0;
      return trust_ > 0;
    }
    const Duration pause = time - *left;
    const bool lingers = pause < kSoonAfter || (missed <= 0 && (pause < kBrief || processors <= kFew));
    trust_ = lingers ? kEvictions : 0;
    return lingers;
  }

  // `newest` is the newest grace period, in each of these.
  void begin_spell(Ticket newest) noexcept { spell_began_ = newest; }
  // Samplers would visit such a processor in vain, and leaving costs it little beside its reports.
  bool spell_is_long(Ticket newest) const noexcept { return newest - spell_began_ > kLongSpell; }
  void leave(Instant time, Ticket newest) noexcept {
    trust_ = 0;
    left_ = spell_is_long(newest) ? std::nullopt : std::optional(time);
  }

 private:
  static constexpr Duration kSoonAfter = 4us;  // The processor reports about as soon as a sampler could come.
  static constexpr Duration kBrief = 50us;     // Past this, entering and leaving take under 1% of the time.
  static constexpr std::uint64_t kFew = 128;   // One waiter samples so many in less than kBrief.
  static constexpr std::int64_t kLongSpell = 2;  // grace periods
  static constexpr int kEvictions = 4;           // after which a pause is timed again

  std::optional<Instant> left_;
  Ticket spell_began_;
  int trust_ = 0;
};

}  // namespace gracetree::host
