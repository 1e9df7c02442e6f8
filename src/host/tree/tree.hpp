// The combining tree: seats under leaves under interior nodes.
//
// A thread sits in a seat for as long as it may hold references. It takes one of its core's seats if it
// can, and otherwise the one reserved for it. So the tree follows the machine's topology, and its live
// part follows the threads that are in sections, however many are registered.
//
// Invariants:
//  - A seat's or node's `passed` is p only if every section open under it began after p started. That
//    stays true for ever, so watermarks can be raised by anyone, at any time, any number of times.
//  - Before an occupant reads, its seat and each ancestor are in their parents' membership words.
//
// Safety. A retirement unlinks, fences [A], and takes the root's number plus one. A combiner reads a
// number n, fences [B], and reads memberships and seats. An entrant takes a seat, enlists, fences [C],
// and reads pointers. If [B] comes after [C], the combiner finds the occupant and waits for it to report
// n. Otherwise [A] is before [C] for every ticket up to n, so the entrant cannot see what they unlinked.
// A report of n follows an acquiring read of n, which orders [A] before the reporter's later reads.
//
// Parking. A seat that stays vacant, or a node that is empty, loses its `enlisted` bit and then its bit in
// the parent. The parker reads the parent's word first and removes by compare-and-swap against it. Whoever
// finds `enlisted` clear raises the parent's generation before setting it again, so a late removal fails.
#pragma once

#include <sched.h>

#include <functional>
#include <optional>
#include <vector>

#include "host/os/steps.hpp"
#include "host/segment/segment.hpp"

namespace gracetree::host {

// Sittings 63..19, occupant + 1 18..1, enlisted 0.
class SeatWord {
 public:
  static constexpr std::uint64_t kEnlisted = 1;

  constexpr explicit SeatWord(std::uint64_t bits) : bits_(bits) {}
  constexpr std::uint64_t bits() const { return bits_; }
  constexpr std::uint64_t sitting() const { return bits_ / kSitting; }
  constexpr bool enlisted() const { return (bits_ & kEnlisted) != 0; }
  constexpr bool vacant() const { return (bits_ & kOccupant) == 0; }
  constexpr ActorId occupant() const { return static_cast<ActorId>(((bits_ & kOccupant) >> 1) - 1); }
  constexpr bool held_by(ActorId actor) const { return !vacant() && occupant() == actor; }
  constexpr SeatWord taken_by(ActorId actor) const {
    return SeatWord{bits_ + kSitting + ((std::uint64_t{index_of(actor)} + 1) << 1)};
  }
  constexpr SeatWord vacated() const { return SeatWord{bits_ & ~kOccupant}; }

 private:
  static constexpr std::uint64_t kSitting = bit(kActorBits + 2);
  static constexpr std::uint64_t kOccupant = kSitting - 2;
  std::uint64_t bits_;
};

struct NodeId {
  unsigned height;
  std::uint32_t index;
};

// An occupied seat, as one look found it.
struct Sitting {
  Seat& seat;
  SeatWord word;
  Ticket passed;

  // The same for as long as the occupant passes no safe point.
  std::uint64_t key() const { return word.bits() * 0x9e3779b97f4a7c15 + passed.number(); }
};

class Tree {
 public:
  // A subtree that one housekeeper scans has at most this many seats, and no scan samples twice as many.
  static constexpr unsigned kSubtreeSeats = 256;

  struct Taken {
    Seat* seat;
    bool borrowed;  // a context that this one interrupted has the seat, and will release it
  };

  struct Scan {
    bool sample = true;    // if false, only tell the leaves of the new grace period
    bool publish = false;  // record every node's watermark, and not only the top's
    bool park = false;
    // Gets the subtrees for which the scan has no budget left.
    const std::function<void(NodeId)>* delegate = nullptr;
  };

  explicit Tree(Segment& segment);

  // The occupant's side. All async-signal-safe.
  unsigned current_core() const noexcept {
    return header_.core_ranks[static_cast<unsigned>(sched_getcpu()) % kCoreTableSize];
  }
  Taken take_seat(ActorId actor, unsigned core) noexcept;
  // Release: pairs with the acquiring load in sample_leaf(), so that the section's reads precede the free.
  static void release_seat(Seat& seat) noexcept {
    touch(&seat, Access::write);
    seat.word.store(SeatWord{seat.word.load(kRelaxed)}.vacated().bits(), kRelease);
  }
  const Watermark& leaf_started(const Seat& seat) const noexcept { return node(leaf_of(seat)).started; }
  // The occupant of the core's first seat, if it last ran on that core.
  std::optional<Sitting> home_sitting(unsigned core) const noexcept {
    Seat& seat = seats_[core];
    const Sitting sitting{seat, SeatWord{seat.word.load(kRelaxed)}, seat.passed.load()};
    if (sitting.word.vacant() || seat.core.load(kRelaxed) != core) return std::nullopt;
    return sitting;
  }

  // Asks the processors on the core where the seat's occupant last ran to yield once each.
  void hurry_core_for(const Seat& late, Instant time) const noexcept {
    Core& core = core_of(late);
    core.late_seat.store(index_of_seat(late), kRelaxed);
    core.hurried.store(time, kRelease);  // pairs with the load in CoreSharing::hurried()
  }
  Core& current_core_record() const noexcept { return core_records_[current_core()]; }
  Core& core_of(const Seat& seat) const noexcept { return core_records_[seat.core.load(kRelaxed)]; }

  // Every seat that the processor could be in.
  template <class Visit>
  void for_each_possible_seat(ActorId actor, Visit visit) const {
    for (Seat& seat : seats_.first(core_seats_)) visit(seat);
    visit(seats_[core_seats_ + index_of(actor)]);
  }

  // The scanner's side.
  NodeId root() const noexcept { return {static_cast<unsigned>(levels_.size() - 1), 0}; }
  Node& node(NodeId id) const noexcept { return levels_[id.height][id.index]; }
  Ticket started() const noexcept {
    touch(&tracking_.started, Access::read);
    return tracking_.started.load();
  }
  bool raise_started(Ticket ticket) noexcept { return tracking_.started.raise_to(ticket); }
  Ticket completed() const noexcept {
    touch(&levels_.back()->passed, Access::read);
    return levels_.back()->passed.load();
  }
  // Passes the newest grace period down from `top`, and raises its watermark as far as it has come back.
  Ticket scan(NodeId top, const Scan& how) noexcept;

  // The occupied seats that have not passed `ticket`. Skips subtrees that are known to have.
  void for_each_behind(Ticket ticket, const std::function<void(const Sitting&)>& visit) const;
  // Appends the nodes that are not parked, depth first.
  NodeInfo describe(NodeId id, std::vector<NodeInfo>& nodes) const;

 private:
  struct Pass;

  NodeId leaf_of(const Seat& seat) const noexcept { return parent_of({0, index_of_seat(seat)}); }
  std::uint32_t index_of_seat(const Seat& seat) const noexcept {
    return static_cast<std::uint32_t>(&seat - seats_.data());
  }
  NodeId parent_of(NodeId id) const noexcept { return {id.height + 1, id.index / fanout_}; }
  NodeId child_of(NodeId id, unsigned place) const noexcept {
    return {id.height - 1, id.index * fanout_ + place};
  }
  std::uint64_t children(std::uint64_t members) const noexcept { return (members & (generation_ - 1)) >> 1; }

  bool try_seat(Seat& seat, ActorId actor) noexcept;
  void settle(Seat& seat, unsigned core) noexcept;
  void enlist(NodeId child) noexcept;
  Ticket combine(NodeId id, Pass& pass) noexcept;
  Ticket sample_leaf(NodeId leaf, std::uint64_t members, Pass& pass) noexcept;
  void park_children(NodeId id) noexcept;
  bool mark_parked(NodeId id) noexcept;
  void visit_behind(NodeId id, Ticket ticket, const std::function<void(const Sitting&)>& visit) const;

  Header& header_;
  TrackingHeader& tracking_;
  std::span<Seat> seats_;
  std::span<Core> core_records_;
  std::vector<Node*> levels_;  // by height; none at height 0
  unsigned fanout_;
  std::uint32_t cores_;
  std::uint32_t core_seats_;
  unsigned subtree_height_ = 1;
  std::uint64_t generation_;  // the lowest bit of a membership word's generation
};

}  // namespace gracetree::host
