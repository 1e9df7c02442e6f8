// Starting grace periods, moving them along, and waiting for them.
//
// No thread is in charge. Whoever wants a grace period scans for it, and any number may do so at once.
// A waiter never depends on another thread to wake it, so a paused thread can hold up only its own section.
#pragma once

#include "host/read/cores.hpp"
#include "host/recovery/roster.hpp"
#include "host/tree/scanners.hpp"
#include "host/tree/tree.hpp"

namespace gracetree::host {

enum class Urgency : std::uint8_t { normal, expedited };
// Who asks for a start that may be refused.
enum class Pace : std::uint8_t { retiring, collecting, expedited };

class Grace {
 public:
  // Expedited requests are refused while this many grace periods are open.
  static constexpr std::int64_t kMaxOpen = 4096;

  Grace(Segment& segment, Tree& tree, const Roster& roster, const Options& options);

  // The first grace period that covers what the caller has unlinked. [A] must come between the two.
  Ticket ticket_after_fence() const noexcept { return tree_.started().next(); }
  Ticket ticket() const noexcept {
    full_fence();  // [A], pairs with [C] in Tree::try_seat() by way of [B] in Tree::scan()
    return ticket_after_fence();
  }

  void start(Ticket ticket) noexcept;
  // Each start costs every busy reader a cache miss, so floods of requests share starts.
  void start_paced(Ticket ticket, Pace pace, Instant time) noexcept;
  bool can_expedite() noexcept;
  void make_room(Instant time) noexcept { cores_.make_room(time); }

  // One scan. Returns the newest complete grace period.
  Ticket advance(Instant time) noexcept { return scan(time, {.delegate = &delegate_}); }
  // The same, and also records every node's watermark and parks what has stayed unused.
  Ticket tidy(Instant time) noexcept {
    return scan(time, {.publish = true, .park = true, .delegate = &delegate_});
  }

  bool poll(Ticket ticket) noexcept;
  Status wait(Ticket ticket, Urgency urgency, Duration limit) noexcept;

 private:
  Ticket scan(Instant time, const Tree::Scan& how) noexcept;
  void hurry(const Sitting& late, Instant time) noexcept;

  Header& header_;
  Cores cores_;
  Tree& tree_;
  const Roster& roster_;
  Scanners scanners_;
  std::function<void(NodeId)> delegate_;
  alignas(64) std::atomic<Instant> next_check_{};
  std::atomic<Ticket> checked_;  // the newest grace period at the last check for late readers
};

}  // namespace gracetree::host
