#include "cluster/protocol/coordinator/straggler_watch.hpp"

#include "cluster/protocol/host/backups.hpp"
#include "cluster/protocol/host/straggler_report.hpp"

namespace gracetree::protocol {
namespace {

/// Added to the usual time of a wave, after which a straggler is left out. It outlasts the move of a silent
/// relay's children to their backups, so that they are not left out with it.
constexpr Duration kMargin = std::chrono::milliseconds(45);
static_assert(kMargin <= WaveTimer::kWidestMargin);
/// A straggler must also be this far behind the others. Otherwise a wave that is slow everywhere, as after a
/// load, would end without whichever host happened to be last.
constexpr Duration kLeastLead = std::chrono::milliseconds(20);
constexpr std::size_t kHostsForEachStraggler = 50;

std::size_t count_not_in(const MemberSet& set, const MemberSet& other) {
  std::size_t count = 0;
  set.for_each_not_in(other, [&count](MemberBit /*slot*/) { return ++count != 0; });
  return count;
}

}  // namespace

void StragglerWatch::receive(const Farewell& farewell, Time now) {
  const Member* member = root_.ledger.find(farewell.incarnation);
  if (member != nullptr && member->identity.session == farewell.session)
    stopping_.try_emplace(farewell.incarnation, Stopping{farewell.session, now});
}

MemberSet StragglerWatch::excused() const {
  MemberSet slots;
  for (const auto& [incarnation, standing] : root_.ledger.standings()) {
    if (standing.behind) slots.insert(root_.ledger.find(incarnation)->slot);
  }
  for (const auto& [incarnation, stopping] : stopping_) slots.insert(root_.ledger.find(incarnation)->slot);
  return slots;
}

MemberSet StragglerWatch::short_of(Position position, std::span<const Claim* const> claims) const {
  MemberSet cover;
  for (const Claim* claim : claims) {
    if (claim->passed >= position) cover.merge(claim->cover);
  }
  MemberSet lacking;
  root_.ledger.slots().for_each_not_in(cover, [&](MemberBit slot) {
    if (root_.ledger.in_slot(slot).joined_at <= position) lacking.insert(slot);
    return true;
  });
  return lacking;
}

Position StragglerWatch::passed_but_for(MemberSet excused, std::size_t others,
                                        std::span<const Claim* const> claims) const {
  for (const Claim* claim : claims) {
    excused.merge(claim->cover);
    std::size_t lacking = 0;
    root_.ledger.slots().for_each_not_in(excused, [&](MemberBit slot) {
      if (root_.ledger.in_slot(slot).joined_at <= claim->passed) ++lacking;
      return lacking <= others;
    });
    if (lacking <= others) return std::min(claim->passed, root_.ledger.point().position);
  }
  return {};
}

// A restarted agent is waited for again once it is level. One that stays away is soon named as behind.
void StragglerWatch::forget_returned(std::span<const Claim* const> claims, Time now) {
  std::erase_if(stopping_, [&](const auto& each) {
    const Member* member = root_.ledger.find(each.first);
    if (member == nullptr || now - each.second.at > root_.config.unavailable_after) return true;
    const auto is_level = [&](const Claim* claim) {
      return claim->passed >= most_answered_ && claim->cover.contains(member->slot);
    };
    return member->identity.session != each.second.session && std::ranges::any_of(claims, is_level);
  });
}

void StragglerWatch::measure(Position current, Position healthy, PollClock& clock) {
  const Ledger& ledger = root_.ledger;
  const Time now = clock.now();
  timer_.note(ledger.point().position, current, now);
  if (std::exchange(last_record_, ledger.last_record()) != last_record_)
    last_record_batch_ = ledger.point().batches;
  if (punctual_ && punctual_->through.position <= healthy) punctual_.reset();
  wants_empty_batch_ = false;
  const Position suspect = timer_.overdue(StragglerReport::kMargin, now);
  if (current >= suspect) {
    timer_.wake_when_overdue(current, StragglerReport::kMargin, clock);
    if (stopping_.empty()) {
      answered_ = {};
      return;
    }
  }

  const std::vector<const Claim*> claims = root_.children.claims_in_order();
  forget_returned(claims, now);
  const MemberSet spared = excused();
  const std::size_t members = ledger.members().size();
  answered_ = passed_but_for(spared, std::max<std::size_t>(1, members / kHostsForEachStraggler), claims);
  wants_empty_batch_ = !claims.empty() && current < std::min(suspect, last_record_) &&
                       ledger.point().batches < last_record_batch_ + Backups::kLongestTurn &&
                       count_not_in(short_of(std::min(suspect, last_record_), claims), spared) > 1;

  most_answered_ = std::max(most_answered_, answered_);
  answers_.note(most_answered_, most_answered_, now);
  const Position overdue = std::min(timer_.overdue(kMargin, now), answers_.overdue(kLeastLead, now));
  timer_.wake_when_overdue(std::max(current, overdue), kMargin, clock);
  answers_.wake_when_overdue(std::max(current, overdue), kLeastLead, clock);
  const Position through = std::max(passed_but_for(spared, 0, claims), std::min(answered_, overdue));
  const std::optional<LogPoint> point = root_.log.point_through(through);
  if (!point || point->position <= (punctual_ ? punctual_->through.position : healthy)) return;
  MemberSet left_out = short_of(point->position, claims);
  if (2 * count_not_in(left_out, {}) < members) punctual_ = Punctual{*point, std::move(left_out)};
}

bool StragglerWatch::has_unlogged() const {
  return punctual_ && logged_ < std::min(punctual_->through.position, last_record_);
}

std::optional<Punctual> StragglerWatch::take_unlogged() {
  if (!has_unlogged() || !punctual_) return std::nullopt;
  logged_ = punctual_->through.position;
  return punctual_;
}

}  // namespace gracetree::protocol
