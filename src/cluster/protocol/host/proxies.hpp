// Chooses the hosts through which one asks the root, while the root does not answer it directly.
//
// A proxy passes an Attach to the coordinators, and the root's Refuse back. So a host that is cut off from
// the root meets the same checks as any other, and hears of its fence or of a trimmed log.
#pragma once

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/poll_clock.hpp"

namespace gracetree::protocol {

class Proxies {
 public:
  Proxies(const Config& config, Address self);

  void note_root_asked(Time now) { unanswered_since_ = unanswered_since_.value_or(now); }
  /// The root has answered directly, or a parent has been found.
  void stand_down();
  /// A standby hears no root either.
  void note_no_root(Time now) { no_root_at_ = now; }
  /// Makes a host that is known to run the next proxy.
  void suggest(Address host) { suggested_ = host; }

  /// The proxy to ask now, if any. `slack` is added to each wait. Unless `searches`, it takes only
  /// suggestions.
  std::optional<Address> poll(PollClock& clock, Duration slack, bool searches);
  /// The next proxy in turn, if any host is known.
  std::optional<Address> next();
  /// Replaces the hosts that are tried in turn.
  void choose_among(std::vector<Address> hosts) { hosts_ = std::move(hosts); }

 private:
  const Config& config_;
  std::vector<Address> hosts_;
  std::size_t turns_ = 0;
  std::optional<Address> suggested_;
  std::optional<Time> unanswered_since_;
  Time no_root_at_ = kLongAgo;
  Time asked_at_ = kLongAgo;
};

}  // namespace gracetree::protocol
