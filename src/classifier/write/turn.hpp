// Who may change a table. A replacement in place needs only one of many lanes, and is one swap. Every other
// change needs the turn, which excludes the other turns and all the lanes. Readers need neither.
//
// The turn is the mutex of the desk that the phase names, so a holder's death releases it. A holder
// that is paused loses it: a rival locks another desk, swaps that into the phase, copies the first desk, and
// recovers as if the holder had died. The holder may yet resume, and these rules make that harmless:
//  - It commits by swapping the phase, which now fails.
//  - Its plain stores go to its own desk, and to a new index that recovery drops.
//  - Before any other write that could hurt, it says at its desk which slot the write is about, and then
//  checks that
//    it has kept the turn. So recovery knows of each write that may come late, and sees to it that the write
//    fails.
//  - What it adds to the tuples, the sieve and the overflow counts only makes lookups read more.
//  - It is in a read section, so all that it has reached stays allocated.
//
// The phase names one of eight places. When paused writers keep the desks of them all, a rival puts a spare
// desk in one that the phase does not name. Every handover first changes its place's word, so that such a
// swap cannot come late.
#pragma once

#include <chrono>
#include <optional>

#include "classifier/table/layout.hpp"

namespace gracetree::classifier {

// A writer that has made no progress for this long is taken to be paused. A wrong guess makes it start again.
// Tests change it. See journal/classifier-changes.md.
inline std::chrono::nanoseconds paused_after = std::chrono::microseconds(200);

// Holds a mutex for a scope, if it could be had in time.
class Held {
 public:
  Held(TableLocks::Mutex& mutex, const Processor& holder, std::chrono::nanoseconds patience = {}) noexcept;
  ~Held();
  Held(const Held&) = delete;
  Held& operator=(const Held&) = delete;

  explicit operator bool() const { return mutex_ != nullptr; }

 private:
  TableLocks::Mutex* mutex_;
};

// A replacement in place can do without the turn, and does not queue for it: each turn closes the lanes
// again, so a queue of replacements would feed itself.
enum class Need : std::uint8_t { kTurn, kTurnOrOpenLanes };

// A lane and its mutex, and the desk if they are a desk's.
struct Furniture {
  Lane& lane;
  TableLocks::Mutex& mutex;
  Desk* desk = nullptr;
};

class Turn {
 public:
  // A writer that has just lost turns is slower to take one, so that slow rivals do not keep undoing each
  // other.
  Turn(const Table& table, const Processor& processor, Grip grip, std::chrono::nanoseconds patience,
       unsigned turns_lost, Need need = Need::kTurn) noexcept;
  ~Turn() { leave(); }
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;

  // False if open lanes would do and were found, or if the writer that is in the way made no progress for
  // `patience` and could not be passed.
  explicit operator bool() const { return desk_ != nullptr; }
  bool found_lanes_open() const { return found_lanes_open_; }
  Desk& desk() const { return *desk_; }
  unsigned number() const { return number_; }
  Lane& lane() const { return furniture_in(number_, seat_).lane; }
  // By the lane's number.
  Furniture furniture_at(std::size_t number) const {
    return furniture_in(number, number < kDesks ? header_.tail().seats[number].load() : Seat{});
  }
  bool has(std::uint32_t flag) const { return (desk_->closed.load(std::memory_order_relaxed) & flag) != 0; }
  void set(std::uint32_t flag, bool on) const {
    const std::uint32_t flags = desk_->closed.load(std::memory_order_relaxed);
    desk_->closed.store(on ? flags | flag : flags & ~flag, std::memory_order_release);
  }

  // Whether this writer still has the turn. It also tells rivals that the writer is running.
  bool kept() const {
    desk_->beats.store(desk_->beats.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    return is_named_by(header_.load_phase());
  }
  // False, with nothing changed, if the turn is lost.
  bool set_phase(Epoch epoch, bool mixed) const;

 private:
  Furniture furniture_in(std::size_t number, Seat seat) const {
    if (SpareDesk* const spare = header_.spare_in(seat)) return {spare->lane, spare->mutex, &spare->desk};
    return {header_.lanes[number], locks_.lanes[number], number < kDesks ? &header_.desks[number] : nullptr};
  }
  bool is_seated() const { return header_.tail().seats[number_].load().distance() == seat_.distance(); }
  // The seat is read after the phase.
  bool is_named_by(Phase phase) const { return phase.desk() == number_ && is_seated(); }
  bool lock(unsigned place);
  bool bring_spare(Phase phase);
  bool sit_at(unsigned desk, std::uint32_t flags);
  bool take(Phase phase, std::uint32_t flags);
  bool inherit(std::chrono::nanoseconds patience);
  void leave();

  const Processor& processor_;
  TableHeader& header_;
  TableLocks& locks_;
  std::optional<Held> held_;
  Desk* desk_ = nullptr;
  unsigned number_ = 0;
  Seat seat_;  // as it was when the mutex was taken
  bool found_lanes_open_ = false;
};

}  // namespace gracetree::classifier
