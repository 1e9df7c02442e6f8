#include "cluster/protocol/coordinator/lag_watch.hpp"

#include "cluster/protocol/coordinator/coverage.hpp"

namespace gracetree::protocol {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSlowAfter = 700ms;
/// A host that returns from silence has this long to work off what it missed, before its lag is blamed on it.
constexpr Duration kCatchUpTime = 2s;
constexpr Duration kStillFor = 2s;
constexpr Duration kSlowUntil = 5s;
constexpr std::size_t kHostsForEachSlowOne = 10;

}  // namespace

LagWatch::LagWatch(RootState& root, const MemberWatch& members)
    : root_(root),
      members_(members),
      meter_(root.config),
      inherited_(root.ledger.point().position),
      current_(std::max(root.ledger.healthy_through(), root.ledger.reclaimed_through())),
      healthy_(root.ledger.healthy_through()) {}

Standing LagWatch::standing(const Member& member) const {
  const auto found = proposed_.find(member.identity.incarnation);
  return found != proposed_.end() ? found->second : root_.ledger.standing(member.identity.incarnation);
}

// One at a time, so that a return which is on its way to the log is never forgotten.
void LagWatch::propose(const Member& member, bool Standing::*name, bool value) {
  Standing next = standing(member);
  if (next.*name == value) return;
  next.*name = value;
  proposed_.try_emplace(next.incarnation, next);
  listed_at_.reset();
}

void LagWatch::list_behind() {
  const Ledger& ledger = root_.ledger;
  const Position changed_at = std::max(ledger.standings_changed_at(), ledger.members_changed_at());
  if (listed_at_ == changed_at) return;
  listed_at_ = changed_at;
  excusable_ = {};
  behind_ = 0;
  for (const auto& [incarnation, logged] : ledger.standings()) {
    if (!logged.behind) continue;
    const Member& member = *ledger.find(incarnation);
    ++behind_;
    if (standing(member).behind) excusable_.insert(member.slot);
  }
}

// A silent member's claim is dropped before the member is named. Without this, a wait would last through each
// further failure that began before the last was named, though that member had passed the position.
void LagWatch::remember_claims() {
  const auto note = [this](const Claim& claim) {
    claim.cover.for_each_not_in({}, [&](MemberBit slot) {
      if (slot >= passed_.size()) passed_.resize(slot + 1);
      passed_[slot] = std::max(passed_[slot], claim.passed);
      return true;
    });
  };
  for (const Child& child : root_.children.all()) {
    if (child.has_claim()) note(child.report.healthy_claim());
  }
  remembered_ = {.passed = root_.ledger.point().position};
  root_.ledger.slots().for_each_not_in(excusable_, [this](MemberBit slot) {
    if (slot >= passed_.size()) return true;
    remembered_.cover.insert(slot);
    remembered_.passed = std::min(remembered_.passed, passed_[slot]);
    return true;
  });
}

void LagWatch::measure(const Claim& all, const Progress& progress, Position complete, PollClock& clock) {
  const Ledger& ledger = root_.ledger;
  report_.claim = all;
  report_.progress = progress;
  report_.lag = {};
  meter_.measure(ledger, root_.log.head(), root_.children, std::nullopt, clock, report_);

  list_behind();
  const Position before = std::exchange(current_, std::max(current_, complete));
  if (behind_ > 0) {
    // A member that keeps up again is waited for, or it might never be level with the others.
    Claim excused{.passed = ledger.point().position};
    excusable_.for_each_not_in(claim().cover, [&](MemberBit slot) {
      excused.cover.insert(slot);
      return true;
    });
    std::vector<const Claim*> claims{&excused, &remembered_};
    for (const Child& child : root_.children.all()) {
      if (child.has_claim()) claims.push_back(&child.report.healthy_claim());
    }
    current_ = complete_through(ledger, std::move(claims), current_);
  }
  healthy_ = std::max(healthy_, 2 * behind_ < ledger.members().size() ? current_ : complete);
  if (current_ != before || current_ == ledger.point().position) moved_at_ = clock.now();
}

std::vector<Standing> LagWatch::poll(Pacing pacing, Time now) {
  const std::optional<std::uint64_t> least = slowest();
  if (pacing.has_runs && least && *least + pacing.window <= root_.ledger.point().offset) held_at_ = now;
  if (now - polled_at_ < root_.config.heartbeat / 4) return {};
  const Duration elapsed = std::min(now - std::exchange(polled_at_, now), root_.config.heartbeat);
  std::erase_if(proposed_, [this](const auto& each) { return !root_.ledger.accepts(each.second); });
  remember_claims();
  name_silent(now);
  name_late(now);
  const bool flooded = is_flooded(pacing.window, now);
  if (flooded) {
    blamed_for_.clear();
  } else {
    blame_pacesetter(pacing.window, elapsed, now);
    name_losing();
  }
  follows_lead_ = root_.config.reclaims_by_host && !flooded && count_trailing() <= most_slow();
  clear_names(now);
  if (root_.ledger.feature_level() == FeatureLevel::k0_7) route_round_laggards(now);
  std::vector<Standing> lacking;
  for (const auto& [incarnation, next] : proposed_) lacking.push_back(next);
  return lacking;
}

std::size_t LagWatch::count_answering(bool Standing::*name) const {
  const auto answers = [this](Incarnation incarnation) {
    const Member* member = root_.ledger.find(incarnation);
    return member != nullptr && report_.claim.cover.contains(member->slot);
  };
  std::size_t count = 0;
  for (const auto& [incarnation, next] : proposed_) count += next.*name && answers(incarnation) ? 1 : 0;
  for (const auto& [incarnation, logged] : root_.ledger.standings())
    count += logged.*name && !proposed_.contains(incarnation) && answers(incarnation) ? 1 : 0;
  return count;
}

void LagWatch::name_silent(Time now) {
  const Ledger& ledger = root_.ledger;
  std::erase_if(silent_at_, [now](const auto& each) { return now - each.second >= kCatchUpTime; });
  answering_ = ledger.members().size();
  ledger.slots().for_each_not_in(report_.claim.cover, [&](MemberBit slot) {
    const Member& member = ledger.in_slot(slot);
    --answering_;
    if (!members_.silent_for(member.identity.incarnation, root_.store.confirmed_at())) return true;
    silent_at_[member.identity.incarnation] = now;
    propose(member, &Standing::behind, true);
    return true;
  });
}

bool LagWatch::lags_alone(const Member& member) const {
  return standing(member).slow || (follows_lead_ && report_.lag.trailing.contains(member.slot));
}

// A member's delays can add up to over a second, though no step of them takes that long.
MemberSet LagWatch::late_members(Time now) const {
  const Ledger& ledger = root_.ledger;
  const Position overdue = meter_.head_before(now - LagMeter::kLate).position;
  MemberSet late = report_.lag.late;
  for (const Child& child : root_.children.all()) {
    const Claim& claim = child.report.healthy_claim();
    if (child.has_claim() && claim.cover.contains(claim.slowest) && claim.passed < overdue &&
        ledger.slots().contains(claim.slowest) && lags_alone(ledger.in_slot(claim.slowest)))
      late.insert(claim.slowest);
  }
  return late;
}

// The wait lets the reports of a flood's other late hosts come in, and a host that has just moved catch up.
void LagWatch::name_late(Time now) {
  const Ledger& ledger = root_.ledger;
  std::map<Incarnation, Time> late;
  late_members(now).for_each_not_in({}, [&](MemberBit slot) {
    if (!ledger.slots().contains(slot) || standing(ledger.in_slot(slot)).behind) return true;
    const Incarnation incarnation = ledger.in_slot(slot).identity.incarnation;
    late[incarnation] = late_since_.try_emplace(incarnation, now).first->second;
    return true;
  });
  late_since_ = std::move(late);
  if (late_since_.empty()) return;
  const std::size_t left_out = late_since_.size() + count_answering(&Standing::behind);
  const bool are_few = 2 * left_out <= answering_;
  if (left_out >= answering_) return;
  for (const auto& [incarnation, since] : late_since_) {
    const Member& member = *ledger.find(incarnation);
    const Duration wait = lags_alone(member) ? 0s : 2 * root_.config.heartbeat;
    if (are_few ? now - since >= wait : now - std::max(since, moved_at_) >= kStillFor)
      propose(member, &Standing::behind, true);
  }
}

// Most replicas are busy, or the root's own link is what is slow.
bool LagWatch::is_flooded(std::uint64_t window, Time now) const {
  const std::uint64_t sent = meter_.head_before(now - root_.config.heartbeat).offset;
  std::size_t links = 0;
  std::size_t full = 0;
  for (const Child& child : root_.children.all()) {
    if (!child.has_claim() || root_.ledger.standing(child.incarnation).named()) continue;
    ++links;
    if (child.report.offset < sent && child.report.offset + window / 4 < root_.log.head().offset) ++full;
  }
  return 2 * std::size_t{report_.progress.strained} > answering_ || (full > 1 && 2 * full > links);
}

std::size_t LagWatch::most_slow() const {
  return std::max(answering_ / kHostsForEachSlowOne, std::min<std::size_t>(2, answering_ / 2));
}

// A member that is only behind is catching up, which is no sign of a flood.
std::size_t LagWatch::count_trailing() const {
  std::size_t count = 0;
  report_.lag.trailing.for_each_not_in({}, [&](MemberBit slot) {
    if (!root_.ledger.slots().contains(slot)) return true;
    const Standing named = standing(root_.ledger.in_slot(slot));
    if (named.slow || !named.behind) ++count;
    return true;
  });
  return count;
}

void LagWatch::blame_pacesetter(std::uint64_t window, Duration elapsed, Time now) {
  const Ledger& ledger = root_.ledger;
  const Progress& progress = report_.progress;
  const std::uint64_t pace = progress.pace.value_or(ledger.point().offset);
  const bool lags = pace + window / 2 <= ledger.point().offset &&
                    pace < meter_.head_before(now - root_.config.heartbeat - progress.way()).offset;
  if (!lags || !ledger.slots().contains(progress.pacesetter)) {
    // A replica that stops for a moment drops out of the pace, so blame only fades.
    for (auto& [incarnation, time] : blamed_for_) time -= elapsed;
    std::erase_if(blamed_for_, [](const auto& each) { return each.second <= 0s; });
    return;
  }
  const Member& member = ledger.in_slot(progress.pacesetter);
  if (silent_at_.contains(member.identity.incarnation)) return;
  const Duration blamed_for = blamed_for_[member.identity.incarnation] += elapsed;
  if (blamed_for >= kSlowAfter && now - held_at_ <= root_.config.heartbeat) name_slow(member);
}

// Blame misses a member that was behind first, which sets no pace, and any member under a light load.
void LagWatch::name_losing() {
  report_.lag.losing.for_each_not_in({}, [this](MemberBit slot) {
    if (root_.ledger.slots().contains(slot)) name_slow(root_.ledger.in_slot(slot));
    return true;
  });
}

void LagWatch::name_slow(const Member& member) {
  const Identity& host = member.identity;
  if (standing(member).slow || proposed_.contains(host.incarnation)) return;
  if (count_answering(&Standing::slow) >= most_slow()) return;
  propose(member, &Standing::slow, true);
  root_.driver.alert({"slow-host", host.name, host.incarnation, host.name,
                      root_.config.reclaims_by_host
                          ? "its link or its replica cannot keep up, and writers no longer wait for it"
                          : "its link or its replica sets the pace of every writer; mend it, have it leave, "
                            "or set reclaim to host"});
}

void LagWatch::clear_names(Time now) {
  std::map<Incarnation, Time> keeping_up;
  for (const auto& [incarnation, logged] : root_.ledger.standings()) {
    const Member& member = *root_.ledger.find(incarnation);
    if (!claim().cover.contains(member.slot) || report_.lag.lagging.contains(member.slot)) continue;
    if (logged.behind) {
      // Until it hears of its name, a late member does not count itself as lagging.
      if (report_.lag.late.contains(member.slot)) continue;
      const auto is_level = [&](const Child& child) {
        const Claim& claim = child.report.healthy_claim();
        return child.has_claim() && claim.cover.contains(member.slot) &&
               claim.passed >= std::max(current_, inherited_);
      };
      if (std::ranges::any_of(root_.children.all(), is_level)) propose(member, &Standing::behind, false);
      continue;
    }
    const Time since = keeping_up[incarnation] =
        keeping_up_since_.try_emplace(incarnation, now).first->second;
    if (now - since >= kSlowUntil) propose(member, &Standing::slow, false);
  }
  keeping_up_since_ = std::move(keeping_up);
}

// Only while members of release 0.7.0 may run, which neither have backups nor serve as one. The hosts under a
// relay with a slow link would hear of its name only through that link.
void LagWatch::route_round_laggards(Time now) {
  const Ledger& ledger = root_.ledger;
  if (now - routed_at_ < 3 * root_.config.heartbeat) return;
  routed_at_ = now;
  const Position awaited = std::exchange(routed_at_head_, ledger.point().position);
  if (current_ >= awaited || report_.lag.lagging.empty()) return;
  for (const Member& member : ledger.members()) {
    if (standing(member).behind) continue;
    Invite invite{root_.store.head().epoch};
    for (const Member* above : ledger.ancestors(member, root_.config)) {
      if (report_.lag.lagging.contains(above->slot)) invite.avoid.push_back(above->identity.address);
    }
    if (!invite.avoid.empty()) root_.driver.send(member.identity.address, to_frame(invite));
  }
}

}  // namespace gracetree::protocol
