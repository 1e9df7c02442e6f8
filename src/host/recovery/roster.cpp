#include "host/recovery/roster.hpp"

#include <linux/futex.h>
#include <unistd.h>

#include <algorithm>

#include "host/os/steps.hpp"
#include "host/recovery/turnstile.hpp"

namespace gracetree::host {
namespace {

void release(Presence& presence) {
  pthread_mutex_unlock(&presence.mutex);
  open_turnstile(presence);
}

}  // namespace

bool owner_died(Presence& presence) {
  return (lock_word(presence).load(kAcquire) & (FUTEX_TID_MASK | FUTEX_OWNER_DIED)) !=
         presence.thread.load(kAcquire);
}

Name to_name(std::string_view text, const char* what) {
  if (text.empty() || text.size() > kMaxNameBytes || text.find('\0') != std::string_view::npos) {
    throw Error(std::string(what) + " must be 1 to 63 bytes, none of them 0");
  }
  Name name{};
  std::copy(text.begin(), text.end(), name.begin());
  return name;
}

std::pair<std::uint32_t, std::uint32_t> Roster::range(Role role) const noexcept {
  const std::uint32_t processors = segment_.shape().processors;
  if (role == Role::processor) return {0, processors};
  constexpr std::uint32_t kServices = kServiceActors - kRescuers;
  return role == Role::service ? std::pair{processors, kServices}
                               : std::pair{processors + kServices, kRescuers};
}

// Places follow the machine's topology, and the tree follows the places: a processor takes the first that is
// vacant from its core's share on.
std::optional<Place> Roster::join(Role role, const Name& name) noexcept {
  const auto [first, count] = range(role);
  const unsigned core = cores_.current();
  std::atomic<std::uint32_t>& taken = taken_by_core_[core];
  const std::uint32_t skipped = role == Role::processor ? taken.load(kRelaxed) : 0;
  const std::uint32_t start = role == Role::processor ? home_of(core) + skipped : 0;
  for (std::uint32_t i = 0; i < count; ++i) {
    const ActorId id{first + (start + i) % count};
    if (!try_join(id, name)) continue;
    if (role == Role::processor) taken.store((skipped + i) % count, kRelaxed);
    return Place{id, life(id)};
  }
  return std::nullopt;
}

std::uint32_t Roster::home_of(unsigned core) const noexcept {
  return static_cast<std::uint32_t>(std::uint64_t{core} * segment_.shape().processors /
                                    segment_.shape().cores);
}

bool Roster::try_join(ActorId id, const Name& name) noexcept {
  Presence& presence = segment_.presences[index_of(id)];
  if (life(id).phase() != Life::Phase::vacant) return false;
  const std::uint64_t own = bit(index_of(id));
  const std::uint64_t used = segment_.tracking.used_places[index_of(id) / 64].fetch_or(own);
  if ((used & own) == 0 && is_processor(id)) segment_.tracking.header->used_processors.fetch_add(1, kRelaxed);
  if (!pass(id)) return false;
  const int locked = pthread_mutex_trylock(&presence.mutex);
  if (locked == EOWNERDEAD) {
    pthread_mutex_consistent(&presence.mutex);
  } else if (locked != 0) {
    open_turnstile(presence);
    return false;
  }
  step("join.locked");
  const Life found = life(id);
  if (found.phase() != Life::Phase::vacant) {
    // Another joined and died since the first look, and locking has wiped the kernel's mark.
    declare_dead(id, found.in(Life::Phase::present));
    release(presence);
    return false;
  }
  Actor& record = actor(id);
  record.identity.store({name, getpid(), gettid(), id_space_});
  record.mode.store(Mode::idle, kRelaxed);
  record.has_queues.store(false, kRelaxed);
  record.manual_depth.store(0, kRelaxed);
  record.housekeeper_cpu.store(0ns, kRelaxed);
  for (Word& kinds : record.kinds) kinds.store(0, kRelaxed);
  record.intent_word.store(0, kRelaxed);
  for (auto& draft : record.drafts) draft.store({});
  record.freeing.store((record.freeing.load(kRelaxed) + 1) & ~std::uint64_t{1}, kRelaxed);
  PlaceRecord& place = segment_.tracking.places[index_of(id)];
  place.section.store(SectionState::kOut, kRelaxed);
  place.process.store(static_cast<std::uint64_t>(lock_.token()), kRelaxed);
  for (Bucket& bucket : place.miscount_buckets) bucket.store({}, kRelaxed);
  presence.thread.store(lock_word(presence).load(), kRelease);
  presence.life.store(found.reborn().bits());
  step("join.present");
  return true;
}

void Roster::leave(Place place) noexcept {
  Presence& presence = segment_.presences[index_of(place.id)];
  presence.life.store(place.life.in(Life::Phase::vacant).bits());
  step("leave.vacant");
  if (is_processor(place.id)) taken_by_core_[cores_.current()].store(0, kRelaxed);
  release(presence);
}

bool Roster::alive(ActorId id) const noexcept {
  return life(id).phase() == Life::Phase::present && !owner_died(segment_.presences[index_of(id)]);
}

bool Roster::goes_on(std::uint64_t token) const noexcept {
  const auto id = static_cast<ActorId>(token & kActorMask);
  return index_of(id) < segment_.presences.size() && alive(id) && life(id).token(id) == token;
}

std::optional<Place> Roster::dead(ActorId id, bool closely) noexcept {
  Presence& presence = segment_.presences[index_of(id)];
  // Proof is read after the life, so it is not left over from an earlier incarnation. If it belongs to a
  // later one, the swap in declare_dead() fails.
  if (const Life before = life(id); before.phase() == Life::Phase::present) {
    const std::int32_t thread = presence.thread.load();
    if (owner_died(presence) || ((closely || death_hint(thread).load(kRelaxed) == thread) && vanished(id)))
      declare_dead(id, before);
  }
  const Life found = life(id);
  if (found.phase() != Life::Phase::dead) return std::nullopt;
  if (is_processor(id)) events_.log_crash(found.token(id));
  return Place{id, found};
}

bool Roster::vanished(ActorId id) const noexcept {
  const Identity who = actor(id).identity.load();
  const std::int32_t holder = segment_.presences[index_of(id)].thread.load();  // a lent place shows its user
  return (id_space_ != 0 && who.id_space == id_space_ && thread_is_gone({who.process, holder})) ||
         lock_.has_ended(ProcessToken{segment_.tracking.places[index_of(id)].process.load()});
}

bool Roster::declare_dead(ActorId id, Life present) noexcept {
  if (!swap_if(segment_.presences[index_of(id)].life, present.bits(), present.in(Life::Phase::dead).bits()))
    return false;
  const std::int32_t thread = segment_.presences[index_of(id)].thread.load();
  death_hint(thread).store(thread, kRelaxed);
  step("death.declared");
  return true;
}

void Roster::vacate(Place dead) noexcept {
  Presence& presence = segment_.presences[index_of(dead.id)];
  if (!swap_if(presence.life, dead.life.bits(), dead.life.in(Life::Phase::vacant).bits())) return;
  // The next joiner would mark the mutex too, but it may lack this process's proof of the death.
  if (!owner_died(presence) && pass(dead.id)) open_turnstile(presence);
}

bool Roster::pass(ActorId id) const noexcept {
  return pass_turnstile(segment_.presences[index_of(id)], segment_.tracking.places[index_of(id)], id_space_,
                        lock_);
}

}  // namespace gracetree::host
