// The upward side of a host: finding a parent, noticing its silence, and moving back to the proper one.
//
// A member asks only its ancestors by seat, nearest first, and then the coordinators. A guest, which is any
// host that is not a member, asks the coordinators and follows the root's redirection. Under load,
// Backups finds a member another parent long before this search would begin.
//
// A member that none of those takes may be cut off from them alone. It then takes a detour: any member that
// has a root and is itself in its proper place. It moves back as soon as it can. A host that has no ledger
// yet, or that a relay refers to the root, asks the root through a proxy.
//
// A child of the root asks the standbys as soon as it doubts the root, and stays with it meanwhile. The
// handshakes are then over, and the request is waiting, by the time one of them takes over.
#pragma once

#include <set>

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/host/proxies.hpp"
#include "cluster/protocol/poll_clock.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

class ParentFinder {
 public:
  ParentFinder(const Config& config, Network& network, const Identity& self, Time now);

  /// Makes this a member's or checkpointer's link, with these ancestors, nearest first.
  void seat(std::vector<Address> ancestors, Time now, std::vector<Address> detours = {},
            std::vector<Address> backups = {});
  /// Those that the root has not named. Under any other, the member would drop out of the healthy claims.
  void note_sound_backups(std::vector<Address> backups) { sound_backups_ = std::move(backups); }
  /// Asks this relay, once, to take the place of a parent that is late. Of several, the first to answer does.
  void prefer(Address relay) {
    preferred_.insert(relay);
    to_ask_ = relay;
  }
  /// The same for a spare gateway, which then counts as a backup. See spare_gateway.hpp.
  void call(Address spare) {
    preferred_.insert(spare);
    to_call_.push_back(spare);
  }
  void keep_parent() {
    preferred_.clear();
    to_ask_.reset();
    to_call_.clear();
  }
  /// While set, a member moves under the root, and stays there.
  void keep_to_root(bool keeps) { keeps_to_root_ = keeps; }
  [[nodiscard]] bool keeps_to_root() const { return keeps_to_root_; }
  /// While set, a member under a backup or its grandparent does not go back to its proper parent.
  void stay(bool stays) { stays_ = stays; }
  [[nodiscard]] bool prefers_any() const { return !preferred_.empty(); }
  [[nodiscard]] bool prefers(Address relay) const { return preferred_.contains(relay); }
  /// Leaves the parent, if any, and starts a new search.
  void drop(Time now);

  /// Returns whether the sender has become the parent.
  bool receive(Address from, const Welcome& welcome, Time now);
  /// Returns whether it answers the current search.
  bool receive(Address from, const Refuse& refuse, Time now);
  /// Returns whether it is from the parent.
  bool receive(Address from, const Heartbeat& heartbeat, Time now);
  void receive(Address from, const Dismiss& dismiss, Time now);
  /// `newer` says that the sender's epoch is later than any that this host has seen.
  void invited(Address from, bool newer, Time now);
  /// Notes any other message. Returns whether it is from the parent.
  bool heard(Address from, Time now);
  void arriving(Address peer, Time now);
  void unreachable(Address peer, Time now);

  /// Gives up a silent parent, and asks candidates when it is time to.
  /// `attach` has what this host holds and wants; the rest is filled in.
  void poll(PollClock& clock, Attach attach);
  /// Asks every coordinator at once, and after a few calls a proxy too.
  void ask_coordinators(const LogPoint& have);
  /// Dropped if there is no parent.
  void send(const Message& message) { send(parent_, message); }
  void send(const std::optional<Address>& to, const Message& message);

  [[nodiscard]] Duration stagger() const { return stagger_; }
  [[nodiscard]] Link link() const { return link_; }
  [[nodiscard]] const std::optional<Address>& parent() const { return parent_; }
  /// The parent, or the proxy in between.
  [[nodiscard]] std::optional<Address> next_hop() const { return parent_ && proxy_ != 0 ? proxy_ : parent_; }
  [[nodiscard]] bool rooted() const { return parent_ && parent_depth_ != kUnrooted; }
  [[nodiscard]] bool is_under_root() const { return parent_ && config_.coordinators.is_one(*parent_); }
  [[nodiscard]] Depth depth() const { return rooted() ? static_cast<Depth>(parent_depth_ + 1) : kUnrooted; }
  [[nodiscard]] Duration unrooted_for(Time now) const { return rooted() ? Duration(0) : now - unrooted_at_; }
  /// Whether the parent is an ancestor, a backup or the root. Only then is it safe to adopt members without a
  /// cycle.
  [[nodiscard]] bool settled() const { return parent_ && !is_stranger(*parent_); }
  [[nodiscard]] Duration allowance(const std::optional<Address>& peer) const {
    return peer ? network_.allowance(*peer) : Duration(0);
  }
  [[nodiscard]] bool is_sending(const std::optional<Address>& peer) const {
    return peer && network_.is_sending(*peer);
  }
  [[nodiscard]] Position parent_head() const { return parent_head_; }
  [[nodiscard]] Time heard_at() const { return heard_at_; }

 private:
  /// 0 for the proper parent, 1 for a backup, ancestors_.size() for a coordinator, and more for a stranger.
  [[nodiscard]] std::size_t rank(Address address) const;
  [[nodiscard]] bool is_backup(Address address) const {
    return std::ranges::count(backups_, address) != 0 || (address == parent_ && is_under_spare_);
  }
  [[nodiscard]] bool is_stranger(Address address) const {
    return rank(address) > ancestors_.size() && !is_backup(address);
  }
  [[nodiscard]] bool stays() const {
    return keeps_to_root_ || (stays_ && parent_ && rank(*parent_) == 1 && settled());
  }
  /// When a parent that stays silent has missed two heartbeats.
  [[nodiscard]] Time doubted_at() const { return heard_at_ + 2 * config_.heartbeat + allowance(parent_); }
  [[nodiscard]] std::vector<Address> standbys() const;
  void lose_parent(Time now);
  void restart_search(Time now, std::size_t reach);
  [[nodiscard]] std::vector<Address> member_candidates(PollClock& clock);
  [[nodiscard]] std::vector<Address> guest_candidates(PollClock& clock);
  /// Notes that `from` would be the parent. Returns whether the proper parents have had time to say so too.
  bool weigh_detour(Address from, Time now);
  [[nodiscard]] std::optional<Address> next_detour(PollClock& clock);
  void ask(Address peer, Attach attach);
  void note_for_proxies(Address from, const Refuse& refuse, Time now);
  void redirect_search(Address from, const Refuse& refuse, Time now);
  void note_unanswered(Address peer, Time now);

  const Config& config_;
  Network& network_;
  const Identity& self_;
  Duration stagger_;  ///< This host's own offset, which keeps hosts from asking all at once.

  bool seated_ = false;
  std::vector<Address> ancestors_;
  std::vector<Address> detours_;
  std::vector<Address> backups_;
  std::vector<Address> sound_backups_;
  Link link_;
  std::optional<Address> parent_;
  Address proxy_ = 0;  ///< As in the parent's Welcome.
  Depth parent_depth_ = kUnrooted;
  Position parent_head_;
  Time heard_at_;
  Time unrooted_at_;

  // The search.
  std::size_t reach_ = 0;  ///< The highest rank being asked.
  Time widened_at_;
  Time asked_at_ = kLongAgo;
  Position asked_after_;  ///< Where this host's log ended at its last request.
  Time asked_standbys_at_ = kLongAgo;
  Time asked_detour_at_ = kLongAgo;
  std::size_t detours_asked_ = 0;
  std::size_t backups_asked_ = 0;
  Address offerer_ = 0;         ///< The last member that offered a detour.
  Time offered_at_ = kLongAgo;  ///< When the present run of such offers began.
  Time last_offer_at_ = kLongAgo;
  Proxies proxies_;
  unsigned announcements_ = 0;  ///< Calls of ask_coordinators().
  bool invited_ = false;
  std::optional<Address> successor_;  ///< A new root to move to, though there is a parent.
  std::set<Address> preferred_;
  std::optional<Address> to_ask_;  ///< The last of them, until it has been asked.
  std::vector<Address> to_call_;
  std::set<Address> called_;  ///< Since it last took a parent.
  bool is_under_spare_ = false;
  bool keeps_to_root_ = false;
  Time asked_root_at_ = kLongAgo;
  bool stays_ = false;
  std::map<Address, Time> unanswered_since_;
  std::map<Address, Time> refused_at_;
  std::optional<Address> root_hint_;
  std::optional<Address> asked_alone_;  ///< The supposed root, if a guest's last round asked no other.
  Duration rest_{};  ///< Between a guest's requests to coordinators, as one of them last asked.
  Time asked_coordinator_at_ = kLongAgo;
  std::optional<Address> redirect_;
  Time redirected_at_;
  unsigned failed_redirects_ = 0;
};

}  // namespace gracetree::protocol
