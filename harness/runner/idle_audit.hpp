// Counts wakeups of idle and offline processors, by the kernel's context-switch counters.
//
// A stretch starts at a sample of a thread that is asleep with nothing on its way to it. It lasts while the
// launcher sends that thread no order and no signal, and the rise between its samples is the tracker's doing.
// The launcher raises `orders` or `interrupts_sent` before it disturbs a thread, so a sample that still finds
// them unchanged afterwards was taken inside the stretch. A thread that carries many processors is
// watched only while all of them are idle, under the name of the first.
#pragma once

#include <mutex>
#include <vector>

#include "harness/runner/board.hpp"

namespace gracetree::workload {

class IdleAudit {
 public:
  explicit IdleAudit(const Board& board);

  // Starts a stretch for each sleeper that has not been disturbed since the last call. With `spared_only`
  // it passes over those that an interrupt may hit at any moment.
  void open_stretches(bool spared_only);
  // Samples the open stretches of these processors. Call it before disturbing them.
  void sample(std::uint32_t first, std::uint32_t count);

  std::uint64_t wakeups() const { return wakeups_; }
  // The stretches' total length, which says how much a count of zero is worth.
  double watched_seconds() const { return seconds(watched_); }
  // The first few processors that were woken.
  const std::vector<std::string>& woken() const { return woken_; }

 private:
  struct Stretch {
    std::uint64_t disturbances = 0;
    bool open = false;
    std::uint64_t context_switches = 0;
    Time sampled{};
  };

  void sample_one(std::uint32_t processor);

  const Board& board_;
  std::mutex mutex_;
  std::vector<Stretch> stretches_;
  std::uint64_t wakeups_ = 0;
  Duration watched_{};
  std::vector<std::string> woken_;
};

}  // namespace gracetree::workload
