#include "cluster/protocol/coordinator/straggler_watch.hpp"

#include "cluster/protocol/host/straggler_report.hpp"

namespace gracetree::protocol {
namespace {

using namespace std::chrono_literals;

/// These are added to the usual time of a wave. The first is for a few members that stand still.
constexpr Duration kMargin = 45ms;
/// For any number that do not answer. It outlasts the way of a failed rack's children to other relays, so
/// that they are not left out with it.
constexpr Duration kMarginOfMute = 85ms;
/// Members that still move, or many that still answer, are probably only busy.
constexpr Duration kMarginOfBusy = WaveTimer::kWidestMargin;
/// A wave that is slow everywhere, as after a load, must not end without whichever host happens to be last.
/// So a straggler gets one and a half times as long as half of the members took over that very wave, and this
/// much more.
constexpr Duration kLeastLead = 20ms;
/// A new root's members may be working off what the writers have saved up for this long.
constexpr Duration kBacklogTime = 500ms;
constexpr std::size_t kHostsForEachStraggler = 50;

}  // namespace

void StragglerWatch::receive(const Farewell& farewell, Time now) {
  const Member* member = root_.ledger.find(farewell.incarnation);
  if (member == nullptr || member->identity.session != farewell.session) return;
  stopping_.try_emplace(farewell.incarnation, Stopping{farewell.session, now});
  listed_at_.reset();
}

// A restarted agent is waited for again once it is level. One that stays away is soon named as behind.
void StragglerWatch::forget_returned(Time now) {
  const std::size_t returned = std::erase_if(stopping_, [&](const auto& each) {
    const Member* member = root_.ledger.find(each.first);
    if (member == nullptr || now - each.second.at > root_.config.unavailable_after) return true;
    const auto is_level = [&](const Claim* claim) {
      return claim->passed >= most_passed_ && claim->cover.contains(member->slot);
    };
    return member->identity.session != each.second.session && std::ranges::any_of(claims_, is_level);
  });
  if (returned > 0) listed_at_.reset();
}

void StragglerWatch::list_excused() {
  const Ledger& ledger = root_.ledger;
  const Position changed_at = std::max(ledger.standings_changed_at(), ledger.members_changed_at());
  if (std::exchange(listed_at_, changed_at) == changed_at) return;
  excused_ = {};
  for (const auto& [incarnation, standing] : ledger.standings()) {
    if (standing.behind) excused_.insert(ledger.find(incarnation)->slot);
  }
  for (const auto& [incarnation, stopping] : stopping_) excused_.insert(ledger.find(incarnation)->slot);
  // It may have waited for one of these. In a large fleet, nearly every wave does.
  all_.discard_wave();
}

void StragglerWatch::list_busy(Time now) {
  if (!began_at_) began_at_ = now;
  if (now - *began_at_ >= kBacklogTime) {
    busy_ = {};
    return;
  }
  for (const Claim* claim : claims_) {
    if (claim->passed > inherited_) busy_.merge(claim->cover);
  }
}

MemberSet StragglerWatch::unawaited() const {
  MemberSet slots = excused_;
  slots.merge(absent_);
  return slots;
}

std::size_t StragglerWatch::few() const {
  const std::size_t members = root_.ledger.members().size();
  return std::max<std::size_t>(members >= 5 ? 2 : 1, members / kHostsForEachStraggler);
}

MemberSet StragglerWatch::short_of(Position position, MemberSet spared) const {
  for (const Claim* claim : claims_) {
    if (claim->passed >= position) spared.merge(claim->cover);
  }
  MemberSet lacking;
  root_.ledger.slots().for_each_not_in(spared, [&](MemberBit slot) {
    if (root_.ledger.in_slot(slot).joined_at <= position) lacking.insert(slot);
    return true;
  });
  return lacking;
}

Position StragglerWatch::passed_but_for(MemberSet spared, std::size_t others) const {
  const Ledger& ledger = root_.ledger;
  for (const Claim* claim : claims_) {
    spared.merge(claim->cover);
    std::size_t lacking = ledger.slots().count_not_in(spared);
    // Newcomers owe nothing. They are looked for only where they could matter, since that takes longer.
    if (lacking > others && lacking <= others + few() && ledger.members_changed_at() > claim->passed) {
      ledger.slots().for_each_not_in(spared, [&](MemberBit slot) {
        if (ledger.in_slot(slot).joined_at > claim->passed) --lacking;
        return true;
      });
    }
    if (lacking <= others) return std::min(claim->passed, ledger.point().position);
  }
  return {};
}

void StragglerWatch::time_waves(Position current, PollClock& clock) {
  const Time now = clock.now();
  const Position head = root_.ledger.point().position;
  most_passed_ = std::max(most_passed_, passed_but_for(unawaited(), few()));
  all_.note(head, current, now);
  most_.note(head, most_passed_, now);
  if (const Position half = passed_but_for({}, root_.ledger.members().size() / 2); half > half_passed_) {
    half_passed_ = half;
    leads_.emplace_back(now + most_.age_of(half, now) / 2 + kLeastLead, half);
  }
  for (; !leads_.empty() && (leads_.front().second <= current || leads_.front().first <= now);
       leads_.pop_front())
    led_ = leads_.front().second;
  if (raise_floor()) floor_moved_at_ = now;
}

bool StragglerWatch::raise_floor() {
  Claim floor{.passed = passed_but_for(unawaited(), 0)};
  if (floor.passed <= floor_.passed) return false;
  for (const Claim* claim : claims_) {
    if (claim->passed >= floor.passed) floor.cover.merge(claim->cover);
  }
  floor_ = std::move(floor);
  list_claims();
  return true;
}

// A member that changes its parent is in no report for a moment, and must not seem to have passed nothing.
void StragglerWatch::list_claims() { claims_ = root_.children.claims_in_order(&floor_); }

Position StragglerWatch::overdue(Duration margin, Time now) const {
  return std::min({all_.overdue(margin, now), most_.overdue(margin, now), led_});
}

MemberSet StragglerWatch::long_gone(Time now) const {
  MemberSet slots = excused_;
  const Position long_overdue = std::min(all_.overdue(kMarginOfBusy, now), most_.overdue(kMarginOfBusy, now));
  short_of(long_overdue).for_each_not_in({}, [&](MemberBit slot) {
    if (absent_.contains(slot)) slots.insert(slot);
    return true;
  });
  return slots;
}

bool StragglerWatch::hangs_from(MemberBit slot, const MemberSet& relays) const {
  return std::ranges::any_of(root_.ledger.ancestors(root_.ledger.in_slot(slot), root_.config),
                             [&](const Member* above) { return relays.contains(above->slot); });
}

MemberSet StragglerWatch::answering() const {
  MemberSet slots = excused_;
  slots.merge(busy_);
  root_.children.claim().cover.for_each_not_in(root_.children.mute(), [&slots](MemberBit slot) {
    slots.insert(slot);
    return true;
  });
  return slots;
}

void StragglerWatch::find_absent(PollClock& clock) {
  const Time now = clock.now();
  const MemberSet late = short_of(overdue(kMargin, now), excused_);
  MemberSet(absent_).for_each_not_in(late, [this](MemberBit slot) {
    absent_.erase(slot);
    return true;
  });
  const std::size_t suspects = late.count_not_in(absent_);
  if (suspects == 0) return;
  const bool stand_still = clock.due(floor_moved_at_ + kMargin);
  if (suspects <= few() && stand_still) {
    late.for_each_not_in(MemberSet(absent_), [&](MemberBit slot) {
      if (!busy_.contains(slot) && !hangs_from(slot, late)) absent_.insert(slot);
      return true;
    });
  }
  // A new root cannot tell a distant site from a failed one.
  if (suspects > few() && !most_.knows_usual_time()) return;
  MemberSet more = absent_;
  if (stand_still || suspects <= few()) more.merge(short_of(overdue(kMarginOfBusy, now), excused_));
  if (stand_still) more.merge(short_of(overdue(kMarginOfMute, now), answering()));
  if (2 * more.count_not_in({}) < root_.ledger.members().size()) absent_ = std::move(more);
  raise_floor();
}

void StragglerWatch::measure(Position current, Position healthy, PollClock& clock) {
  const Ledger& ledger = root_.ledger;
  const Time now = clock.now();
  if (punctual_ && punctual_->through.position <= healthy) punctual_.reset();
  list_claims();
  forget_returned(now);
  list_excused();
  list_busy(now);
  time_waves(current, clock);
  if (current >= most_.overdue(StragglerReport::kMargin, now) && stopping_.empty()) {
    most_.wake_when_overdue(current, StragglerReport::kMargin, clock);
    absent_ = {};
    answered_ = {};
    return;
  }

  find_absent(clock);
  answered_ = most_passed_;
  if (!leads_.empty()) clock.wake_by(leads_.front().first);
  for (const WaveTimer* timer : {&all_, &most_}) {
    timer->wake_when_overdue(std::max(current, overdue(kMargin, now)), kMargin, clock);
    for (const Duration margin : {kMarginOfMute, kMarginOfBusy})
      timer->wake_when_overdue(floor_.passed, margin, clock);
  }
  const Position through = std::max(passed_but_for(long_gone(now), 0),
                                    std::min(passed_but_for(unawaited(), 0), overdue(kMargin, now)));
  const std::optional<LogPoint> point = root_.log.point_through(through);
  if (!point || point->position <= (punctual_ ? punctual_->through.position : healthy)) return;
  MemberSet left_out = short_of(point->position);
  if (2 * left_out.count_not_in({}) < ledger.members().size())
    punctual_ = Punctual{*point, std::move(left_out)};
}

bool StragglerWatch::has_unlogged() const {
  return punctual_ && logged_ < std::min(punctual_->through.position, root_.ledger.last_record());
}

std::optional<Punctual> StragglerWatch::take_unlogged() {
  if (!has_unlogged() || !punctual_) return std::nullopt;
  logged_ = punctual_->through.position;
  return punctual_;
}

}  // namespace gracetree::protocol
