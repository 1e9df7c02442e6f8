#include "host/read/shelter.hpp"

#include <unistd.h>

#include "host/os/core_set.hpp"

namespace gracetree::host {
namespace {

constexpr std::uint32_t kMarkLasts = 3;  // seconds

std::uint32_t second_of(Instant time) { return static_cast<std::uint32_t>(time.time_since_epoch() / 1s); }

}  // namespace

void Shelter::mark(unsigned core, Instant time) noexcept {
  // A detector that is waiting behind this reader cannot move itself.
  if (cores_[core].real_time_until.exchange(second_of(time) + kMarkLasts) <= second_of(time)) move();
}

void Shelter::enter() noexcept { thread_ = gettid(); }

void Shelter::move() noexcept {
  const int error = errno;
  const std::uint32_t second = second_of(now());
  // Again after each change, in case it has undone that of a caller who knew of more marks.
  for (CoreSet given;;) {
    CoreSet all;
    CoreSet unmarked;
    for (const unsigned core : allowed_) {
      all.add(core);
      if (cores_[cores_.rank_of(core)].real_time_until.load() <= second) unmarked.add(core);
    }
    const CoreSet& wanted = unmarked.count() == 0 ? all : unmarked;
    const pid_t thread = thread_;
    if (thread == 0 || wanted == given || (!narrowed_.exchange(wanted != all) && wanted == all)) break;
    wanted.give_to(thread);
    given = wanted;
  }
  errno = error;
}

}  // namespace gracetree::host
