// Who is in the domain, and proof of death.
//
// Each actor holds its own robust mutex. The kernel marks it when the thread exits, execs or is killed,
// and, behind the turnstile, at no other time. But it marks only a thread's 2,048 newest mutexes, and none of
// a thread that execs and is not its process's first. So there are two more proofs, which cost a system call:
// the thread's id no longer exists (that an id exists proves nothing), and its process's lock is gone. A
// place goes vacant -> present -> (dead ->) vacant, with a new incarnation each time it is taken. Nobody ever
// waits for one of these mutexes.
#pragma once

#include <optional>

#include "host/read/cores.hpp"
#include "host/recovery/event_log.hpp"
#include "host/recovery/process_lock.hpp"

namespace gracetree::host {

// Incarnation 63..2, phase 1..0.
class Life {
 public:
  enum class Phase : std::uint8_t { vacant, present, dead };

  constexpr explicit Life(std::uint64_t bits) : bits_(bits) {}
  constexpr std::uint64_t bits() const { return bits_; }
  constexpr Phase phase() const { return static_cast<Phase>(bits_ & 3); }
  constexpr Life in(Phase phase) const {
    return Life{(bits_ & ~std::uint64_t{3}) | static_cast<std::uint64_t>(phase)};
  }
  constexpr Life reborn() const { return Life{bits_ + 4}.in(Phase::present); }
  // Names this incarnation of this actor. Never 0.
  constexpr std::uint64_t token(ActorId actor) const { return (bits_ >> 2) << kActorBits | index_of(actor); }
  constexpr bool operator==(const Life&) const = default;

 private:
  std::uint64_t bits_;
};

struct Place {
  ActorId id;
  Life life;
};

// A rescuer's places are the last few of the kServiceActors; see rescue.hpp.
enum class Role : std::uint8_t { processor, service, rescuer };
inline constexpr unsigned kRescuers = 4;

// No place is left for a processor.
struct DomainFull : Error {
  using Error::Error;
};

Name to_name(std::string_view text, const char* what);
inline std::string_view text_of(const Name& name) { return name.data(); }  // the last byte is always 0

// For a place that is present: the word is the kernel's mark, or a joiner's id if one has wiped the mark.
// Acquire: the kernel sets the mark after the thread's last instruction, so all that it stored is visible.
bool owner_died(Presence& presence);

class Roster {
 public:
  explicit Roster(Segment& segment) : segment_(segment) {}

  // Nothing if every place of the role is taken. Only the calling thread may leave the place.
  std::optional<Place> join(Role role, const Name& name) noexcept;
  void leave(Place place) noexcept;

  Life life(ActorId id) const noexcept { return Life{segment_.presences[index_of(id)].life.load()}; }
  bool alive(ActorId id) const noexcept;
  // False once the thread that joined has ended. The place's records may then be another's.
  bool held(Place place) const noexcept { return alive(place.id) && life(place.id) == place.life; }
  // The same, for a Life::token().
  bool goes_on(std::uint64_t token) const noexcept;
  // The place, if its actor is proven dead and not yet adopted. Its crash is then in the log.
  // The proofs that cost a system call are tried only if `closely`, or on a thread that any process has found
  // dead.
  std::optional<Place> dead(ActorId id, bool closely) noexcept;
  void vacate(Place dead) noexcept;

  Actor& actor(ActorId id) const noexcept { return segment_.actors[index_of(id)]; }
  bool is_processor(ActorId id) const noexcept { return index_of(id) < segment_.shape().processors; }

  template <class Visit>
  void for_each(Role role, Visit visit) const {
    const auto [first, count] = range(role);
    for (std::uint32_t i = 0; i < count; ++i) visit(ActorId{first + i});
  }

  // This process's pid namespace. /proc may no longer say, as after chroot().
  std::uint64_t id_space() const noexcept { return id_space_; }
  const ProcessLock& process_lock() const noexcept { return lock_; }
  EventLog& events() noexcept { return events_; }

 private:
  std::pair<std::uint32_t, std::uint32_t> range(Role role) const noexcept;
  std::uint32_t home_of(unsigned core) const noexcept;
  bool pass(ActorId id) const noexcept;
  bool try_join(ActorId id, const Name& name) noexcept;
  bool declare_dead(ActorId id, Life present) noexcept;
  std::atomic<std::int32_t>& death_hint(std::int32_t thread) const noexcept {
    return segment_.holdings.dead_threads[static_cast<std::uint32_t>(thread) % kDeadThreadHints];
  }
  bool vanished(ActorId id) const noexcept;

  Segment& segment_;
  std::uint64_t id_space_ = own_id_space();
  Cores cores_{segment_};
  // Advice: how many places from each core's first this process has found taken.
  std::vector<std::atomic<std::uint32_t>> taken_by_core_ =
      std::vector<std::atomic<std::uint32_t>>(segment_.shape().cores);
  ProcessLock lock_{segment_};
  EventLog events_{segment_};
};

}  // namespace gracetree::host
