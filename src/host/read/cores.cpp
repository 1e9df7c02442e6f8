#include "host/read/cores.hpp"

namespace gracetree::host {
namespace {

constexpr Duration kRoomLasts = 300ms;
constexpr Duration kHurryGap = 500us;  // on one core, however many of its readers are late

}  // namespace

void Cores::make_room(Instant time) const noexcept {
  if (busy_in_thread != 0) return;  // it is one of the readers
  std::atomic<Instant>& until = records_[current()].wanted_until;
  if (until.load(kRelaxed) < time + kRoomLasts / 2) until.store(time + kRoomLasts, kRelaxed);
}

bool Cores::hurry(ActorId late, unsigned core, Instant time) const noexcept {
  CoreRecord& record = records_[core];
  if (time - record.hurried.load(kRelaxed) < kHurryGap) return false;
  record.late.store(index_of(late), kRelaxed);
  record.hurried.store(time, kRelease);  // pairs with the load in CoreSharing::hurried()
  header_.hurry_count.fetch_add(1, kRelaxed);
  return true;
}

}  // namespace gracetree::host
