// Starting grace periods, moving them along, and waiting for them.
//
// No thread is in charge. Readers carry a grace period up the tree, and whoever wants it reads the top. A
// waiter that finds it stuck runs a Descent, more and more rarely. It never depends on another thread to wake
// it, so a paused thread can hold up only its own section.
#pragma once

#include <functional>

#include "host/read/cores.hpp"
#include "host/recovery/roster.hpp"
#include "host/tree/descent.hpp"

namespace gracetree::host {

enum class Urgency : std::uint8_t { normal, expedited };
// Who asks for a start that may be refused. One that is `asked` for is not, while no grace period is open.
enum class Pace : std::uint8_t { retiring, collecting, asked, expedited };

// When one waiter next descends, for the grace period that it last found open.
class Waiter {
 public:
  // A writer has other work, so past a limit it leaves a grace period to the housekeepers, if there are any.
  explicit Waiter(bool limited = false) : limited_(limited) {}
  // The waiter has just started a grace period. Guards that are at work get a moment to report it.
  void started(Instant time) noexcept { quiet_until_ = time + kGuardsReportWithin; }

 private:
  friend class Grace;
  static constexpr Duration kGuardsReportWithin = 1us;

  // A kind of descent, which grows rarer while it changes nothing.
  struct Round {
    Instant due;
    Duration gap{};
    std::uint32_t from = 0;
  };

  bool limited_;
  std::optional<Ticket> open_;
  Instant quiet_until_{};
  Round sampling_;
  Round mending_;
  unsigned places_read_ = 0;
  unsigned evicted_ = 0;
};

class Grace {
 public:
  // Expedited requests are refused while this many grace periods are open.
  static constexpr std::int64_t kMaxOpen = 4096;

  Grace(Segment& segment, const Tree& tree, const Roster& roster, const Options& options)
      : header_(*segment.header), cores_(segment), tree_(tree), roster_(roster), options_(options) {}

  // The first grace period that covers what the caller has unlinked. [A] must come between the two.
  Ticket ticket_after_fence() const noexcept { return tree_.started().next(); }
  Ticket ticket() const noexcept {
    full_fence();  // [A], pairs with [C] in Tree::link() and SafePointWatch::enter()
    return ticket_after_fence();
  }

  // Each start costs every busy reader a cache miss, so floods of requests share starts. True if it started
  // one.
  bool start_paced(Ticket ticket, Pace pace, Instant time) noexcept;
  void prefetch_start() const noexcept {
    tree_.prefetch_start();
    prefetch_to_write(&header_.normal_starts);
  }
  bool can_expedite() noexcept;

  // One bounded step. Returns the newest complete grace period.
  Ticket advance(Waiter& waiter, Instant time) noexcept;
  // Notes how long the reader has been late, and now and then asks the others on its core to let it run.
  void hurry(const LateReader& late, Instant time) noexcept;

  bool poll(Ticket ticket) noexcept;
  // `before_look` has the caller's own processors report, which spares sampling them.
  Status wait(Ticket ticket, Urgency urgency, Duration limit,
              const std::function<void()>& before_look = {}) noexcept;

 private:
  bool leaves_the_rest(const Waiter& waiter, Instant time) const noexcept;
  void descend(Waiter& waiter, Waiter::Round& round, Descent& descent, Instant time) noexcept;
  void mend(Waiter& waiter, Instant time) noexcept;

  Header& header_;
  Cores cores_;
  const Tree& tree_;
  const Roster& roster_;
  const Options& options_;
  // For poll(), whose callers keep no state. One thread at a time uses it, and the others only read the top,
  // unless it has been taken for long.
  alignas(64) std::atomic_flag poller_taken_;
  std::atomic<Instant> polled_{};
  Waiter poller_{true};
};

}  // namespace gracetree::host
