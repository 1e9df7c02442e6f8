// Pauses that recur on every core at once, and that the kernel knows nothing of: the ticks of a hypervisor.
//
// Their times have to be learned. A reader that finds a stretch of sections slow proposes it as a beat. One
// frame later, readers watch that stretch from outside their sections. A pause there fixes the beat's time,
// and each later one follows its drift. A beat that stays away is forgotten. All of this is advice, shared
// by a process's threads, so a lost update costs at most a wait.
#pragma once

#include "host/os/os.hpp"

namespace gracetree::host {

class Beats {
  struct alignas(8) Record {
    std::uint32_t phase_ns = 0;  // in the frame
    std::uint16_t doubt_us = 0;  // how much later than that it may begin
    std::uint16_t credit = 0;    // 0 if the place is unused
  };

 public:
  // Ticks of 100, 250, 300 and 1,000 Hz all repeat in this time.
  static constexpr Duration kFrame = 20ms;

  // One occurrence.
  struct Beat {
    Instant due = Instant::max();
    std::size_t place = 0;
    Record record;
  };

  // The next one. If none is known, it is never due.
  Beat after(Instant time) const noexcept;
  // Sections that usually take `usual` ran from `begin` to `end`.
  void timed(Instant begin, Instant end, Duration usual) noexcept {
    if (end - begin - usual >= kShortestSuspect) propose(begin, usual);
  }
  // Spins from `time` until the beat has been and gone. Returns the time for which the thread did not run.
  Duration sit_out(const Beat& beat, Instant& time) noexcept;
  // What sit_out() found: a pause that began then, or none.
  void heard(const Beat& beat, Instant begin) noexcept;
  void missed(const Beat& beat) noexcept;

 private:
  static constexpr Duration kShortestSuspect = 15us;

  void propose(Instant begin, Duration length) noexcept;

  alignas(64) std::array<std::atomic<Record>, 12> records_{};
  std::atomic<Instant> next_proposal_{};
  std::atomic<Duration> proposal_gap_{};
};

}  // namespace gracetree::host
