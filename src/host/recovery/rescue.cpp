#include "host/recovery/rescue.hpp"

#include "host/free/adopter.hpp"

namespace gracetree::host {
namespace {

// A handler may have a claimed free, and a sweeper a span. A segment from before there were rescuers may have
// a handler in one of their places.
bool burdened(const Tracker& tracker, const Actor& actor) {
  const BlockVersion draft = actor.drafts[0].load();
  return actor.freeing.load() % 2 != 0 ||
         (draft.state.use() == Use::draft && tracker.heap.state(draft.block) == draft.state);
}

void vacate_if_unburdened(Tracker& tracker, ActorId id) {
  const std::optional<Place> dead = tracker.roster.dead(id, true);
  if (!dead || burdened(tracker, tracker.roster.actor(id))) return;
  for (Queue& queue : tracker.queues.in_use()) tracker.queues.release(queue, dead->life.token(id));
  tracker.roster.vacate(*dead);
}

std::optional<Place> join_as_rescuer(Tracker& tracker, const Name& name) {
  for (const Role role : {Role::rescuer, Role::service}) {
    if (const std::optional<Place> place = tracker.roster.join(role, name)) return place;
    tracker.roster.for_each(role, [&](ActorId id) { vacate_if_unburdened(tracker, id); });
    if (const std::optional<Place> place = tracker.roster.join(role, name)) return place;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Place> join_or_rescue(Tracker& tracker, Role role, const Name& name) noexcept {
  if (const std::optional<Place> place = tracker.roster.join(role, name)) return place;
  if (const std::optional<Place> self = join_as_rescuer(tracker, name)) {
    {
      Adopter adopter(tracker, *self);
      tracker.roster.for_each(role, [&](ActorId id) { adopter.adopt_if_dead(id, true); });
    }
    tracker.roster.leave(*self);
  }
  return tracker.roster.join(role, name);
}

}  // namespace gracetree::host
