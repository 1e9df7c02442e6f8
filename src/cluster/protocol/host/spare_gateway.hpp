// A site's third way to the log, for when the relays that lead into the site fail together.
//
// A new link over a long distance takes several round trips. So two hosts of each site, in seats far from its
// gateways, keep idle links to the coordinators. A member that no parent or backup answers calls these spare
// gateways. A spare gateway that is called moves under the root, and then adopts its callers.
//
// Its callers may be its own ancestors. So it has them as children only while its parent is a coordinator,
// and it stays there until they have all gone back. That rules out a cycle.
#pragma once

#include "cluster/protocol/children.hpp"
#include "cluster/protocol/host/parent_finder.hpp"

namespace gracetree::protocol {

class SpareGateway {
 public:
  using Answer = std::function<void(Address caller, const Attach&)>;

  SpareGateway(const Config& config, Network& network, ParentFinder& finder, Children& children)
      : config_(config), network_(network), finder_(finder), children_(children) {}

  /// The spare gateways of the member's site. Hosts with no site are near the root, and need none.
  static std::vector<Address> choose(const Ledger& ledger, const Member& member);

  void appoint(bool is_spare) { is_spare_ = is_spare; }
  /// Keeps the request until this host is under the root, and has all that the caller has.
  void note_call(Address caller, Attach attach, Time now);
  void poll(PollClock& clock, const LogPoint& head, const Answer& answer);

 private:
  struct Call {
    Attach attach;
    Time at;
  };

  void keep_links_open(PollClock& clock);

  const Config& config_;
  Network& network_;
  ParentFinder& finder_;
  Children& children_;

  bool is_spare_ = false;
  Time greeted_at_ = kLongAgo;
  std::map<Address, Call> calls_;
  std::set<Address> adopted_;
};

}  // namespace gracetree::protocol
