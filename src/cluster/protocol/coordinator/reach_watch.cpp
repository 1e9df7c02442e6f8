#include "cluster/protocol/coordinator/reach_watch.hpp"

namespace gracetree::protocol {

void Seekers::note(Address from, const Attach& attach, Time now) {
  if (!config_.coordinators.is_one(from) && attach.hears_you) asked_[from] = {attach.incarnation, now};
}

std::vector<Incarnation> Seekers::current(Time now) const {
  std::vector<Incarnation> seekers;
  for (const auto& [address, last] : asked_) {
    if (now - last.second < kept_for_) seekers.push_back(last.first);
  }
  return seekers;
}

void ReachWatch::poll(const MemberSet& cover, const std::map<Address, LostCopy>& refused, Time now) {
  const Ledger& ledger = root_.ledger;
  const auto is_unreached = [&](Incarnation incarnation) {
    const Member* member = ledger.find(incarnation);
    return member != nullptr && !cover.contains(member->slot) && !refused.contains(member->identity.address);
  };
  std::ptrdiff_t most = 0;
  for (const auto& [standby, answer] : standbys_) {
    if (now - answer.at < root_.config.link_timeout)
      most = std::max(most, std::ranges::count_if(answer.seekers, is_unreached));
  }
  const auto is_covered = [&](const Member& member) { return cover.contains(member.slot); };
  if (most > 0 && most > std::ranges::count_if(ledger.members(), is_covered)) {
    outdone_since_ = outdone_since_.value_or(now);
  } else {
    outdone_since_.reset();
  }
}

}  // namespace gracetree::protocol
