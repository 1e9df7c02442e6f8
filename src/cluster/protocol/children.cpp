#include "cluster/protocol/children.hpp"

#include "cluster/protocol/wave_timer.hpp"

namespace gracetree::protocol {
namespace {

/// Each member that is beckoned may cost a handshake. So the highest few go first, and then only those which
/// these have not brought along.
constexpr std::array<std::size_t, 2> kMostBeckoned{6, 48};
constexpr Duration kBetweenBeckonings = std::chrono::milliseconds(25);

void note_heard(Child& child, Time now) {
  child.heard_at = now;
  child.owes_since = child.report.batches < child.sent_batches ? std::optional(now) : std::nullopt;
}

}  // namespace

Child* Children::find(Address address) {
  const auto found = std::find_if(children_.begin(), children_.end(),
                                  [&](const Child& child) { return child.address == address; });
  return found == children_.end() ? nullptr : &*found;
}

void Children::erase_if(const std::function<bool(const Child&)>& gone) {
  std::erase_if(children_, [&](const Child& child) {
    if (!gone(child)) return false;
    if (child.findings != Findings{}) findings_changed_ = true;
    return true;
  });
}

void Children::arriving(Address from, Time now) {
  Child* child = find(from);
  if (child != nullptr && now <= silent_at(*child)) note_heard(*child, now);
}

void Children::forget(Address address) {
  erase_if([&](const Child& child) { return child.address == address; });
}

void Children::note_rerouted() {
  for (Child& child : children_) child.awaits_rerouted = true;
}

void Children::unreachable(Address peer) {
  erase_if([&](const Child& child) { return (child.proxy != 0 ? child.proxy : child.address) == peer; });
}

void Children::send(const Child& child, const Frame& frame) {
  if (child.proxy == 0) return network_.send(child.address, frame);
  network_.send(child.proxy, to_frame(Tunnel{root_, child.address, {*frame}}));
}

void Children::dismiss_if(const std::function<bool(const Child&)>& unwanted) {
  erase_if([&](const Child& child) {
    if (!unwanted(child)) return false;
    send(child, to_frame(Dismiss{child.link}));
    return true;
  });
}

void Children::adopt(Address from, const Attach& attach, Welcome welcome, Time now) {
  Child* child = find(from);
  if (child == nullptr || child->link != attach.link) {
    forget(from);
    child = &children_.emplace_back();
    child->address = from;
    child->link = attach.link;
    child->incarnation = attach.incarnation;
    child->adopted_at = now;
    child->cached = attach.cached;
    if (!log_.reaches(attach.have.batches)) child->unverified = attach.have;
    child->movable = !attach.insist || !log_.is_recent(attach.have.offset);
    child->sent_batches = child->report.batches = attach.have.batches;
    child->sent_offset = attach.have.offset;
    if (attach.window_end != 0) child->report.offset = attach.have.offset;
    child->report.window_end = attach.window_end;
  }
  child->told_depth = welcome.depth;
  child->told_log_lost = false;
  child->heard_at = child->spoke_at = child->heartbeat_at = now;
  welcome.link = attach.link;
  child->proxy = welcome.proxy;
  send(*child, to_frame(std::move(welcome)));
}

void Children::receive(Address from, ProgressAck report, Time now) {
  Child* child = find(from);
  if (child == nullptr || child->link != report.link) {
    network_.send(from, to_frame(Dismiss{report.link}));
    return;
  }
  if (report.batches < child->report.batches) return;  // Overtaken by a later one, so no sign of life.
  // This process has not run, and the report may have waited in its socket since before the child lost power.
  if (now > silent_at(*child)) return;
  if (!child->unverified && (report.resend || report.batches > child->sent_batches)) {
    child->sent_batches = report.batches;
    child->sent_offset = report.offset;
  }
  report.claim.made_at = report.claim.passed > child->report.claim.passed ? now : child->report.claim.made_at;
  child->round_trip = network_.round_trip(from);
  report.progress.way_us = static_cast<std::uint64_t>((report.progress.way() + child->round_trip).count());
  child->throttle.note_reported(report.offset, now);
  child->report = std::move(report);
  child->reported_at = now;
  note_heard(*child, now);
}

void Children::receive(Address from, Findings findings, Time now) {
  Child* child = find(from);
  if (child == nullptr) return;
  child->findings_at = now;
  if (child->findings == findings) return;
  child->findings = std::move(findings);
  findings_changed_ = true;
}

void Children::receive(Address from, const Detach& detach, Time /*now*/) {
  erase_if([&](const Child& child) { return child.address == from && child.link == detach.link; });
}

void Children::send_batch(Child& child, const LogPoint& point, const Frame& frame, Time now) {
  send(child, frame);
  child.sent_batches = point.batches;
  child.sent_offset = point.offset;
  child.spoke_at = now;
  if (!child.owes_since) child.owes_since = now;
}

// No wave waits for a checkpointer, and its packets would compete with the store's. So it gets the log in
// bundles. The root's own checkpointer takes them on the root's thread, so they are short.
Time Children::next_send(const Child& child) const {
  constexpr std::uint64_t kBundleBatches = 16;
  const bool bundled = config_.coordinators.is_one(child.address) &&
                       child.sent_batches < log_.head().batches &&
                       log_.head().batches - child.sent_batches < kBundleBatches &&
                       log_.head().offset - child.sent_offset < config_.window_bytes / 4;
  return bundled ? child.spoke_at + config_.heartbeat / 2 : kLongAgo;
}

void Children::note_standings(const Ledger& ledger) {
  for (Child& child : children_)
    child.throttle.apply(ledger.standing(child.incarnation).named(), child.report.window_end == 0);
}

// After a loss the child needs earlier batches, and these are read again.
void Children::send_held(Child& child, Time now) {
  for (; !child.held.empty() && !child.is_throttled(); child.held.pop_front()) {
    const Batch& batch = *child.held.front();
    if (batch.previous.batches == child.sent_batches) send_batch(child, batch.point, batch.frame, now);
  }
}

bool Children::can_stream(const Child& child) const {
  return child.sent_batches >= log_.base().batches && child.sent_batches < log_.head().batches &&
         child.has_room();
}

// No wave waits for a guest, so its backlog goes in slices, between which this machine passes the waves on.
void Children::stream(Time now) {
  constexpr std::uint64_t kSliceBatches = 4;
  for (Child& child : children_) {
    send_held(child, now);
    if (now < next_send(child)) continue;
    const bool is_sliced = !child.has_claim() && !config_.coordinators.is_one(child.address);
    const std::uint64_t end = is_sliced ? child.sent_batches + kSliceBatches : UINT64_MAX;
    while (child.sent_batches < end && can_stream(child)) {
      const LogCache::Entry entry = log_.after(child.sent_batches);
      send_batch(child, entry.point, entry.frame, now);
    }
  }
}

std::vector<Child> Children::feed(std::span<const std::shared_ptr<const Batch>> batches, Time now) {
  std::vector<Child> differing;
  for (Child& child : children_) {
    send_held(child, now);
    if (!child.has_room()) continue;
    for (const auto& batch : batches) {
      if (batch->previous.batches != child.sent_batches + child.held.size()) continue;
      if (child.unverified && *child.unverified != batch->previous) {
        differing.push_back(child);
        break;
      }
      child.unverified.reset();
      child.held.push_back(batch);
    }
    send_held(child, now);
  }
  for (const Child& child : differing) forget(child.address);
  return differing;
}

// The child sent its report before that arrived, so the time errs only towards the past.
std::optional<Current> Children::current_for(const Child& child) const {
  const auto& [time, head] = current_;
  const Duration there =
      Duration(std::min<std::uint64_t>(child.report.sent_at, 1ULL << 60)) + (time - child.reported_at);
  if (child.report.sent_at == 0 || there <= Duration(0)) return std::nullopt;
  return Current{static_cast<std::uint64_t>(there.count()), head};
}

void Children::keep_alive(Child& child, PollClock& clock, Depth depth, Position head) {
  // Batches show that the link works, so a child that is keeping up needs few heartbeats beside them.
  const bool keeping_up = child.has_claim() && child.sent_batches == log_.head().batches;
  const Time next =
      keeping_up ? std::min(child.spoke_at + config_.heartbeat, child.heartbeat_at + 2 * config_.heartbeat)
                 : child.heartbeat_at + config_.heartbeat;
  const bool has_news =
      child.told_depth != depth || child.told_log_lost != log_lost_ || child.awaits_rerouted;
  if (!has_news && !clock.due(next, config_.heartbeat_slack())) return;
  send(child, to_frame(Heartbeat{child.link, depth, child.sent_batches, head, current_for(child), log_lost_,
                                 std::exchange(child.awaits_rerouted, false)}));
  child.told_depth = depth;
  child.told_log_lost = log_lost_;
  child.spoke_at = child.heartbeat_at = clock.now();
  clock.wake_by(clock.now() + config_.heartbeat + config_.heartbeat_slack());
}

void Children::poll(PollClock& clock, Depth depth, Position head) {
  dismiss_if([&](const Child& child) {
    if (!clock.due(silent_at(child))) return false;
    network_.reset(child.address);
    return true;
  });
  stream(clock.now());
  for (Child& child : children_) {
    if (child.report.window_end != 0)
      child.throttle.note_sent(child.sent_offset, child.report.offset, clock.now());
    if (config_.reclaims_by_host && child.has_claim())
      child.throttle.stop_growth(child.sent_offset, child.report.offset, clock.now());
    child.is_quiet =
        child.report.batches < child.sent_batches &&
        clock.due(child.heard_at + 5 * config_.heartbeat / 4 + network_.allowance(child.address));
    child.is_mute = is_mute(child, clock);
    keep_alive(child, clock, depth, head);
    if (const Time next = next_send(child); next > clock.now() || can_stream(child))
      clock.wake_by(std::max(next, clock.now() + Duration(1)));
    if (child.findings != Findings{} && clock.due(child.findings_at + 2 * config_.link_timeout)) {
      child.findings = {};
      findings_changed_ = true;
    }
  }
}

std::vector<const Member*> Children::stranded_below(const Child& silent, const Ledger& ledger) const {
  MemberSet elsewhere = silent.beckoned;
  for (const Child& child : children_) {
    if (&child != &silent && child.reported_at > silent.reported_at)
      elsewhere.merge(child.report.claim.cover);
  }
  std::vector<const Member*> members;
  silent.report.claim.cover.for_each_not_in(elsewhere, [&](MemberBit slot) {
    if (ledger.slots().contains(slot) && ledger.in_slot(slot).identity.address != silent.address)
      members.push_back(&ledger.in_slot(slot));
    return true;
  });
  std::ranges::stable_sort(members, {},
                           [&](const Member* member) { return ledger.seating().seat_of(*member); });
  return members;
}

bool Children::is_mute(const Child& child, PollClock& clock) const {
  const std::uint64_t bytes = child.sent_offset - std::min(child.sent_offset, child.report.offset);
  return child.owes_since && child.has_claim() &&
         clock.due(*child.owes_since + 2 * kLongestAcknowledgement + child.round_trip +
                   time_to_send(network_, child.address, bytes));
}

void Children::beckon(const Ledger& ledger, PollClock& clock) {
  for (Child& child : children_) {
    if (!child.is_mute) continue;
    if (child.beckoned_at < child.heard_at) {
      // A child on a slow link is mute again and again.
      if (!clock.due(child.beckoned_at + config_.link_timeout)) continue;
      child.beckoned = {};
      child.beckonings = 0;
    } else if (child.beckonings == kMostBeckoned.size() ||
               !clock.due(child.beckoned_at + kBetweenBeckonings)) {
      continue;
    }
    std::vector<const Member*> members = stranded_below(child, ledger);
    members.resize(std::min(members.size(), kMostBeckoned.at(child.beckonings++)));
    child.beckoned_at = clock.now();
    clock.wake_by(clock.now() + kBetweenBeckonings);
    const Frame news = to_frame(HeadNews{.head = log_.head(), .beckons = true});
    for (const Member* member : members) {
      child.beckoned.insert(member->slot);
      network_.send(member->identity.address, news);
    }
  }
}

MemberSet Children::mute() const {
  MemberSet slots;
  for (const Child& child : children_)
    slots.merge(child.is_mute ? child.report.claim.cover : child.report.mute);
  return slots;
}

Claim Children::claim() const {
  Claim claim;
  for (const Child& child : children_) {
    if (child.has_claim()) claim.merge(child.report.claim);
  }
  return claim;
}

std::vector<const Claim*> Children::claims_in_order(const Claim* own) const {
  std::vector<const Claim*> claims;
  if (own != nullptr) claims.push_back(own);
  for (const Child& child : children_) {
    if (!child.has_claim()) continue;
    claims.push_back(&child.report.claim);
    if (child.report.lag.healthy) claims.push_back(&*child.report.lag.healthy);
    for (const Claim& claim : child.report.ahead) claims.push_back(&claim);
  }
  std::ranges::stable_sort(claims, std::greater<>(), &Claim::passed);
  return claims;
}

Readiness Children::readiness() const {
  Readiness readiness;
  for (const Child& child : children_) {
    if (!child.unverified) readiness.merge(child.report.readiness);
  }
  return readiness;
}

Progress Children::progress() const {
  Progress progress;
  for (const Child& child : children_) {
    if (child.has_claim() && !child.is_quiet) progress.merge(child.report.progress);
  }
  return progress;
}

std::size_t Children::count_guests(const Ledger& ledger, Address except) const {
  return static_cast<std::size_t>(std::count_if(children_.begin(), children_.end(), [&](const Child& child) {
    return child.address != except && is_guest(child, ledger);
  }));
}

void Children::append_findings(Findings& all) const {
  for (const Child& child : children_) {
    const auto& [findings, partial] = child.findings;
    all.findings.insert(all.findings.end(), findings.begin(), findings.end());
    all.partial = all.partial || partial;
  }
}

}  // namespace gracetree::protocol
