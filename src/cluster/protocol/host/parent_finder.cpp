#include "cluster/protocol/host/parent_finder.hpp"

namespace gracetree::protocol {
namespace {

/// No tree is this deep, so a depth that counts up to it reveals a cycle.
constexpr Depth kMaxDepth = 24;
constexpr unsigned kMaxFailedRedirects = 3;
constexpr unsigned kDirectAnnouncements = 3;
constexpr std::uint64_t kLongestRestUs = 8'000'000;

/// A parent must not take a restarted child for the one it knew, even a checkpointer, which has no
/// incarnation.
Link first_link(const Identity& self, Time now) {
  const auto ticks = static_cast<std::uint64_t>(now.time_since_epoch().count());
  return {(self.incarnation.value + (self.session.value << 40) + ticks) * 0x9e3779b97f4a7c15 >> 16};
}

}  // namespace

ParentFinder::ParentFinder(const Config& config, Network& network, const Identity& self, Time now)
    : config_(config),
      network_(network),
      self_(self),
      stagger_(config.heartbeat * (self.address * 37 % 64) / 64),
      link_(first_link(self, now)),
      unrooted_at_(now),
      widened_at_(now),
      proxies_(config, self.address) {}

std::size_t ParentFinder::rank(Address address) const {
  if (config_.coordinators.is_one(address)) return ancestors_.size();
  const auto found = std::find(ancestors_.begin(), ancestors_.end(), address);
  if (found != ancestors_.end()) return static_cast<std::size_t>(found - ancestors_.begin());
  return is_backup(address) ? 1 : ancestors_.size() + 1;
}

void ParentFinder::restart_search(Time now, std::size_t reach) {
  reach_ = std::min(reach, ancestors_.size());
  widened_at_ = now;
  asked_at_ = kLongAgo;
}

void ParentFinder::seat(std::vector<Address> ancestors, Time now, std::vector<Address> detours,
                        std::vector<Address> backups) {
  // An earlier incarnation of this host may still hold a seat above it.
  std::erase(ancestors, self_.address);
  proxies_.choose_among(detours);
  detours_ = std::move(detours);
  backups_ = std::move(backups);
  for (const Address ancestor : ancestors) std::erase(detours_, ancestor);
  if (seated_ && ancestors == ancestors_) return;
  seated_ = true;
  ancestors_ = std::move(ancestors);
  restart_search(now, 0);
}

void ParentFinder::lose_parent(Time now) {
  if (rooted()) unrooted_at_ = now;
  restart_search(now, parent_ && settled() ? rank(*parent_) + 1 : 0);
  parent_.reset();
  redirect_.reset();
  link_ = link_.next();
}

void ParentFinder::drop(Time now) {
  send(Detach{link_});
  lose_parent(now);
}

void ParentFinder::send(const std::optional<Address>& to, const Message& message) {
  if (!to) return;
  if (to != parent_ || proxy_ == 0) return network_.send(*to, to_frame(message));
  network_.send(proxy_, to_frame(Tunnel{*to, self_.address, {*to_frame(message)}}));
}

// After a heal or a change of root, another member may merely have found the root first.
bool ParentFinder::weigh_detour(Address from, Time now) {
  if (now - std::exchange(last_offer_at_, now) > config_.unavailable_after) offered_at_ = now;
  offerer_ = from;
  return now - offered_at_ >= 3 * config_.heartbeat;
}

bool ParentFinder::receive(Address from, const Welcome& welcome, Time now) {
  unanswered_since_.erase(from);
  if (welcome.link == link_ && from == parent_) return false;
  const bool wants_this_root = is_under_root() ? now > doubted_at() : keeps_to_root_;
  const bool succeeds =
      from == successor_ || prefers(from) || (config_.coordinators.is_one(from) && wants_this_root);
  // A relay that resumes answers requests from long ago, and is far behind.
  const bool better = !parent_ || !rooted() || succeeds ||
                      (rank(from) < rank(*parent_) && !stays() && welcome.head >= asked_after_);
  const bool is_detour = seated_ && is_stranger(from) && !prefers(from);
  const bool is_early = better && is_detour && !weigh_detour(from, now);
  if (welcome.link != link_ || welcome.depth >= kMaxDepth || !better || is_early) {
    network_.send(from, to_frame(Detach{welcome.link}));
    return false;
  }
  send(Detach{link_});
  parent_ = from;
  proxy_ = welcome.proxy;
  parent_depth_ = welcome.depth;
  parent_head_ = welcome.head;
  heard_at_ = now;
  successor_.reset();
  is_under_spare_ = std::exchange(called_, {}).contains(from) && prefers(from);
  keep_parent();
  redirect_.reset();
  failed_redirects_ = 0;
  detours_asked_ = 0;
  proxies_.stand_down();
  unanswered_since_.clear();
  return true;
}

bool ParentFinder::receive(Address from, const Refuse& refuse, Time now) {
  unanswered_since_.erase(from);
  refused_at_[from] = now;
  if (refuse.link != link_) return false;
  if (config_.coordinators.is_one(from) && refuse.rest_us != 0)
    rest_ = Duration(std::min(refuse.rest_us, kLongestRestUs));
  if (from == parent_ && refuse.reason == Reason::kLogDiffers) {
    lose_parent(now);
    asked_at_ = now;
    return true;
  }
  if (parent_) return true;
  note_for_proxies(from, refuse, now);
  redirect_search(from, refuse, now);
  return true;
}

void ParentFinder::note_for_proxies(Address from, const Refuse& refuse, Time now) {
  if (!config_.coordinators.is_one(from)) {
    // After a redirection the next proxy gets its turn, in case this one cannot be the parent.
    if (refuse.asker != 0 ? refuse.reason != Reason::kRedirect
                          : seated_ && refuse.reason == Reason::kNotCached)
      proxies_.suggest(from);
    if (refuse.reason == Reason::kNeedCheckpoint) failed_redirects_ = 0;
  } else if (refuse.reason != Reason::kNotRoot) {
    proxies_.stand_down();
  } else if (config_.coordinators.is_one(refuse.redirect)) {
    proxies_.note_no_root(now);
  } else if (!seated_) {
    proxies_.suggest(refuse.redirect);
  }
}

void ParentFinder::redirect_search(Address from, const Refuse& refuse, Time now) {
  if (config_.coordinators.is_one(from) && refuse.reason != Reason::kNotRoot) root_hint_ = from;
  if (seated_) {
    if (rank(from) == reach_ && reach_ < ancestors_.size()) restart_search(now, reach_ + 1);
  } else if (refuse.reason == Reason::kRedirect && (!redirect_ || (from == redirect_ && refuse.asker == 0))) {
    redirect_ = refuse.redirect;
    redirected_at_ = now;
    asked_at_ = kLongAgo;
  } else if (from == redirect_ && refuse.asker == 0) {
    redirect_.reset();
    if (refuse.reason == Reason::kBusy) return;
    // Waiting will not give that relay an older log, and after a few such the root takes this guest itself.
    ++failed_redirects_;
    asked_at_ = kLongAgo;
  } else if (from == asked_alone_ && refuse.reason == Reason::kNotRoot && !redirect_) {
    // The root has changed hands, and its successor does not have this request.
    asked_alone_.reset();
    asked_at_ = kLongAgo;
  }
}

bool ParentFinder::heard(Address from, Time now) {
  if (from != parent_) return false;
  heard_at_ = now;
  return true;
}

bool ParentFinder::receive(Address from, const Heartbeat& heartbeat, Time now) {
  if (heartbeat.link != link_ || !heard(from, now)) return false;
  if (heartbeat.depth >= kMaxDepth && heartbeat.depth != kUnrooted) {
    drop(now);
    return false;
  }
  if (rooted()) unrooted_at_ = now;
  parent_depth_ = heartbeat.depth;
  parent_head_ = heartbeat.head;
  return true;
}

void ParentFinder::receive(Address from, const Dismiss& dismiss, Time now) {
  if (from == parent_ && dismiss.link == link_) lose_parent(now);
}

void ParentFinder::invited(Address from, bool newer, Time now) {
  if (!config_.coordinators.is_one(from) || !parent_) return;
  const bool parent_in_doubt = is_under_root() || now > doubted_at();
  if (newer && parent_in_doubt && *parent_ != from) successor_ = from;
  invited_ = !rooted() || successor_ == from;
}

void ParentFinder::arriving(Address peer, Time now) {
  unanswered_since_.erase(peer);
  heard(peer, now);
}

void ParentFinder::unreachable(Address peer, Time now) {
  if (peer == next_hop()) {
    lose_parent(now);
  } else if (!parent_) {
    unanswered_since_.erase(peer);
    redirect_search(peer, Refuse{link_, Reason::kNotRoot}, now);
  }
  refused_at_.erase(peer);
}

std::vector<Address> ParentFinder::standbys() const {
  std::vector<Address> others;
  for (const Address coordinator : config_.coordinators.all()) {
    if (coordinator != parent_) others.push_back(coordinator);
  }
  return others;
}

std::vector<Address> ParentFinder::member_candidates(PollClock& clock) {
  const std::size_t top = ancestors_.size();
  std::size_t end = top + 1;
  if (!parent_) {
    if (reach_ < top && clock.due(widened_at_ + config_.heartbeat)) restart_search(clock.now(), reach_ + 1);
    const bool fresh = unrooted_for(clock.now()) < 2 * config_.unavailable_after;
    if (!clock.every(asked_at_, fresh ? config_.heartbeat : 2 * config_.heartbeat + stagger_)) return {};
    end = reach_ + 1;
  } else if (rooted()) {
    if (successor_ && std::exchange(invited_, false)) return {*successor_};
    if (is_under_root() && !config_.coordinators.is_lone() && clock.due(doubted_at()) &&
        clock.every(asked_standbys_at_, config_.heartbeat))
      return standbys();
    // Moving is not urgent, and in a rush of joins the proper parent may not be ready yet.
    if (rank(*parent_) == 0 || stays()) return {};
    if (reach_ < top && clock.due(widened_at_ + 4 * config_.link_timeout))
      restart_search(clock.now(), reach_ + 1);
    if (!clock.every(asked_at_, 3 * config_.heartbeat + stagger_)) return {};
    end = std::min(reach_ + 1, rank(*parent_));
  } else if (!std::exchange(invited_, false)) {
    // Usually the root is changing hands, and the whole tree must not descend on the coordinators.
    const Duration patience = config_.unavailable_after + 8 * stagger_;
    if (!clock.due(unrooted_at_ + patience) || !clock.every(asked_at_, patience)) return {};
  }
  std::vector<Address> candidates;
  for (std::size_t i = 0; i < std::min(end, top); ++i) {
    if (ancestors_[i] != parent_) candidates.push_back(ancestors_[i]);
  }
  // Under a relay further up, a member takes a place that is meant for a whole branch. Its
  // proper parent gets the first chance.
  if (parent_ && rooted() && clock.now() > widened_at_ + config_.heartbeat && rank(*parent_) > 1 &&
      !sound_backups_.empty())
    candidates.push_back(sound_backups_[backups_asked_++ % sound_backups_.size()]);
  if (end > top) std::ranges::copy(config_.coordinators.all(), std::back_inserter(candidates));
  return candidates;
}

std::optional<Address> ParentFinder::next_detour(PollClock& clock) {
  if (rooted() || settled() || detours_.empty() || !clock.due(unrooted_at_ + 2 * config_.heartbeat))
    return std::nullopt;
  const bool has_offer = clock.now() - last_offer_at_ < config_.link_timeout;
  const bool is_eager = has_offer || detours_asked_ < detours_.size();
  if (!clock.every(asked_detour_at_, (is_eager ? 1 : 3) * config_.heartbeat)) return std::nullopt;
  return has_offer ? offerer_ : detours_[detours_asked_++ % detours_.size()];
}

std::vector<Address> ParentFinder::guest_candidates(PollClock& clock) {
  if (parent_) {
    if (!rooted() && clock.due(unrooted_at_ + config_.unavailable_after)) drop(clock.now());
    if (parent_) return {};
  }
  if (redirect_ && clock.due(redirected_at_ + 2 * (config_.link_timeout + allowance(redirect_)))) {
    redirect_.reset();
    ++failed_redirects_;
  }
  // A crowd that started together spreads out over the second half of its rest.
  const Duration rest = rest_ - rest_ * stagger_.count() / (2 * config_.heartbeat.count());
  if (!redirect_ && !clock.due(asked_coordinator_at_ + rest)) return {};
  if (!clock.every(asked_at_, 3 * config_.heartbeat + stagger_)) return {};
  if (redirect_) return {*redirect_};
  asked_coordinator_at_ = clock.now();
  // The hint lasts one round unless the root answers again.
  asked_alone_ = std::exchange(root_hint_, std::nullopt);
  if (asked_alone_) return {*asked_alone_};
  return config_.coordinators.all();
}

void ParentFinder::note_unanswered(Address peer, Time now) {
  // A fresh connection escapes the transport's backoff after a heal. Guests allow for a root that is busy
  // shaking hands with all of them.
  Time& since = unanswered_since_.try_emplace(peer, now).first->second;
  if (now - since < allowance(peer) + (seated_ ? 3 * config_.link_timeout / 2 : 16 * config_.link_timeout))
    return;
  network_.reset(peer);
  since = now;
}

void ParentFinder::ask(Address peer, Attach attach) {
  attach.cluster_id = config_.cluster_id;
  attach.link = link_;
  asked_after_ = attach.have.position;
  attach.name = self_.name;
  attach.site = self_.site;
  attach.incarnation = self_.incarnation;
  attach.insist = attach.insist || failed_redirects_ >= kMaxFailedRedirects || (seated_ && attach.asker != 0);
  attach.application = config_.application;
  network_.send(peer, to_frame(std::move(attach)));
}

void ParentFinder::ask_coordinators(const LogPoint& have) {
  for (const Address coordinator : config_.coordinators.all()) ask(coordinator, {.have = have});
  if (++announcements_ <= kDirectAnnouncements) return;
  if (const std::optional<Address> proxy = proxies_.next())
    ask(*proxy, {.have = have, .asker = self_.address});
}

void ParentFinder::poll(PollClock& clock, Attach attach) {
  if (parent_ && clock.due(heard_at_ + config_.link_timeout + allowance(parent_))) {
    network_.reset(*parent_);
    drop(clock.now());
  }
  if (const std::optional<Address> relay = std::exchange(to_ask_, std::nullopt)) ask(*relay, attach);
  for (const Address spare : std::exchange(to_call_, {})) {
    Attach call = attach;
    call.insist = true;
    called_.insert(spare);
    ask(spare, std::move(call));
  }
  if (keeps_to_root_ && !is_under_root() && clock.every(asked_root_at_, 3 * config_.heartbeat)) {
    for (const Address coordinator : config_.coordinators.all()) ask(coordinator, attach);
  }
  // Of the others that are asked, several may answer. Only the proper parent is sure to be taken. A distant
  // root may send at once too, since waiting for the first report would cost a round trip.
  const std::uint64_t window_end = std::exchange(attach.window_end, 0);
  if (const std::optional<Address> detour = next_detour(clock)) {
    note_unanswered(*detour, clock.now());
    ask(*detour, attach);
  }
  for (const Address peer : seated_ ? member_candidates(clock) : guest_candidates(clock)) {
    note_unanswered(peer, clock.now());
    const auto refused = refused_at_.find(peer);
    attach.hears_you = refused != refused_at_.end() && clock.now() - refused->second < config_.link_timeout;
    const bool is_proper = rooted() && !ancestors_.empty() && peer == ancestors_.front();
    const bool is_distant_root =
        seated_ && config_.coordinators.is_one(peer) && network_.round_trip(peer) > Duration(0);
    attach.window_end = is_proper || is_distant_root ? window_end : 0;
    ask(peer, attach);
    if (config_.coordinators.is_one(peer) && !parent_) proxies_.note_root_asked(clock.now());
  }
  if (parent_ || redirect_) return;
  if (const std::optional<Address> proxy = proxies_.poll(clock, rest_ + allowance(self_.address), !seated_)) {
    note_unanswered(*proxy, clock.now());
    attach.asker = self_.address;
    ask(*proxy, attach);
  }
}

}  // namespace gracetree::protocol
