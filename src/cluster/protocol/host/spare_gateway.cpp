#include "cluster/protocol/host/spare_gateway.hpp"

namespace gracetree::protocol {
namespace {

/// The transport closes a link that has carried nothing for three times as long.
constexpr Duration kGreetingPeriod = std::chrono::seconds(3);
/// A spare gateway sends the log to no more callers than this. The others search as if there were none.
constexpr std::size_t kMostCallers = 24;

}  // namespace

// Hosts that join together get neighbouring seats, and may share a rack. So one is from each half of the
// site.
std::vector<Address> SpareGateway::choose(const Ledger& ledger, const Member& member) {
  if (member.identity.site.empty() || ledger.feature_level() == FeatureLevel::k0_7) return {};
  const std::span<const MemberBit> seats = ledger.seating().seats_of(member.identity.site);
  std::vector<Address> spares;
  for (const auto half : {seats.first(seats.size() / 2), seats.subspan(seats.size() / 2)}) {
    const auto last = std::find_if(half.rbegin(), half.rend(), [&ledger](MemberBit slot) {
      return !ledger.standing(ledger.in_slot(slot).identity.incarnation).named();
    });
    if (last != half.rend()) spares.push_back(ledger.in_slot(*last).identity.address);
  }
  return spares;
}

void SpareGateway::note_call(Address caller, Attach attach, Time now) {
  if (is_spare_ && calls_.size() + adopted_.size() < kMostCallers) calls_[caller] = {std::move(attach), now};
}

// A coordinator ignores this request.
void SpareGateway::keep_links_open(PollClock& clock) {
  if (!clock.every(greeted_at_, kGreetingPeriod)) return;
  const Frame greeting = to_frame(HeadRequest{});
  for (const Address coordinator : config_.coordinators.all()) network_.send(coordinator, greeting);
}

void SpareGateway::poll(PollClock& clock, const LogPoint& head, const Answer& answer) {
  if (is_spare_) keep_links_open(clock);
  if (finder_.parent() && !finder_.is_under_root())
    children_.dismiss_if([this](const Child& child) { return adopted_.contains(child.address); });
  std::erase_if(calls_, [&](const auto& each) {
    const auto& [caller, call] = each;
    if (clock.due(call.at + config_.unavailable_after)) return true;
    if (!finder_.is_under_root() || call.attach.have.batches > head.batches) return false;
    adopted_.insert(caller);
    answer(caller, call.attach);
    return true;
  });
  std::erase_if(adopted_, [this](Address caller) {
    return std::ranges::count(children_.all(), caller, &Child::address) == 0;
  });
  finder_.keep_to_root(!calls_.empty() || !adopted_.empty());
}

}  // namespace gracetree::protocol
