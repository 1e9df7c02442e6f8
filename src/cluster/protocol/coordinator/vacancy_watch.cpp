#include "cluster/protocol/coordinator/vacancy_watch.hpp"

namespace gracetree::protocol {

void VacancyWatch::note_root(Address root, Epoch epoch) {
  // Another standby's word may overtake the last messages of the root that it is about.
  if (std::exchange(epoch_, epoch) != epoch) found_gone_at_.clear();
  found_gone_at_[self_] = kLongAgo;
  root_ = root;
  resigned_ = false;
  failures_ = 0;
  vacant_.reset();
}

void VacancyWatch::note_unreachable(Time now) {
  if (!root_ || vacant_) return;
  if (++failures_ == 1) return network_.send(*root_, to_frame(Lead{epoch_, Lead::Kind::kAnswer}));
  if (now - found_gone_at_[self_] < config_.heartbeat / 4) return;
  found_gone_at_[self_] = now;
  const Frame word = to_frame(Lead{.epoch = epoch_, .kind = Lead::Kind::kAnswer, .vacancy = Vacancy{}});
  for (const Address other : config_.coordinators.all()) {
    if (other != self_ && other != root_) network_.send(other, word);
  }
  count_witnesses(now);
}

void VacancyWatch::note_unreachable_standby(Address standby, Time now) {
  unreachable_at_[standby] = now;
  if (!root_ || !vacant_ || resigned_) return;
  const Vacant place = place_among_standbys(*root_, *root_ + 1, Summons::kByElection, now);
  if (place.rank < vacant_->rank) vacant_ = Vacant{vacant_->since, place.rank, place.summons};
}

void VacancyWatch::receive(Address from, Epoch epoch, const Vacancy& vacancy, Time now) {
  if (epoch != epoch_ || resigned_) return;
  if (vacancy.successor) {
    if (!config_.coordinators.votes(*vacancy.successor)) return;
    resigned_ = true;
    // A leader whose disk is slow would be slow to give way too, and one that has stopped never would.
    const bool gives_way = vacancy.flush_us == 0 && !vacancy.store_stopped;
    vacant_ = place_among_standbys(from, *vacancy.successor,
                                   gives_way ? Summons::kByTransfer : Summons::kByElection, now);
  } else {
    found_gone_at_[from] = now;
    count_witnesses(now);
  }
}

bool VacancyWatch::is_witness(Address each, Time now) const {
  return found_gone_at_.contains(each) && now - found_gone_at_.at(each) < config_.link_timeout;
}

void VacancyWatch::count_witnesses(Time now) {
  const std::size_t witnesses = std::ranges::count_if(config_.coordinators.voters(),
                                                      [&](Address each) { return is_witness(each, now); });
  if (root_ && !vacant_ && is_witness(self_, now) && witnesses >= config_.coordinators.majority())
    vacant_ = place_among_standbys(*root_, *root_ + 1, Summons::kByElection, now);
}

VacancyWatch::Vacant VacancyWatch::place_among_standbys(Address root, Address first, Summons summons,
                                                        Time now) const {
  const auto has_gone = [&](Address each) {
    return !resigned_ && !is_witness(each, now) && unreachable_at_.contains(each) &&
           now - unreachable_at_.at(each) < config_.link_timeout;
  };
  std::uint32_t rank = 0;
  for (const Address each : config_.coordinators.round_from(first)) {
    if (each == self_) break;
    rank += each != root && !has_gone(each) ? 1 : 0;
  }
  return {now, rank, rank == 0 ? summons : Summons::kIfLeaderless};
}

}  // namespace gracetree::protocol
