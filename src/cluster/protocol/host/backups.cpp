#include "cluster/protocol/host/backups.hpp"

namespace gracetree::protocol {
namespace {

using namespace std::chrono_literals;

/// Added to the usual time between a backup's news and the parent's batch.
constexpr Duration kMargin = 8ms;
/// Records that were sent up the tree have usually come back in a batch by then,
constexpr Duration kWaitForBatch = 15ms;
/// and a busy log has had one.
constexpr Duration kLongestGap = 40ms;
/// A gap after fewer batches than this is not worth a question.
constexpr std::uint64_t kBatchesOfBusyLog = 16;
/// A long time for applying a batch is forgotten in so many times its length.
constexpr int kFadeRatio = 4;
constexpr unsigned kMostDoublings = 6;
constexpr Duration kRenewalPeriod = 3s;

}  // namespace

void Backups::choose_among(std::vector<Address> relays, bool proper_parent_lags) {
  relays_ = std::move(relays);
  proper_parent_lags_ = proper_parent_lags;
  chosen_under_.reset();
}

void Backups::resign() {
  for (const Address relay : std::exchange(sources_, {})) network_.send(relay, to_frame(HeadRequest{}));
}

void Backups::note_arrival(Duration took) {
  if (took <= usual_.allowance(kMargin)) tried_.clear();
  usual_.note(took);
}

void Backups::receive(Address from, const HeadNews& news, const LogPoint& head, Time now) {
  if (news.beckons) {
    if (!doubt_) doubt_ = {.parent = finder_.parent()};
    doubt_->beckoner = from;
    return;
  }
  if (from == finder_.parent()) {
    answered_at_ = now;
    if (parent_ == Parent::kAsked && awaited_ && news.head.batches < awaited_->head.batches)
      parent_ = Parent::kLacksIt;
    return;
  }
  if (std::ranges::count(sources_, from) == 0) return;
  if (news.head.batches > head.batches) {
    newest_ = {from, news.head, now};
  } else if (!awaited_) {
    note_arrival({});
  }
}

// A backup that has restarted has forgotten this member. Its members take turns to ask again, since all their
// handshakes together would hold up its waves.
void Backups::unreachable(Address peer, Time now) {
  if (std::ranges::count(sources_, peer) == 0) return;
  renew_at_ = std::min(renew_at_, now + 3 * config_.heartbeat + 4 * finder_.stagger());
}

void Backups::subscribe(PollClock& clock) {
  if (finder_.parent() && std::exchange(chosen_under_, finder_.parent()) != finder_.parent()) {
    const std::vector<Address> before = std::exchange(sources_, relays_);
    std::erase(sources_, *finder_.parent());
    sources_.resize(std::min<std::size_t>(sources_.size(), kMostSources));
    for (const Address relay : before) {
      if (std::ranges::count(sources_, relay) == 0) network_.send(relay, to_frame(HeadRequest{}));
    }
    if (sources_ != before) renew_at_ = kLongAgo;
  }
  if (sources_.empty() || !clock.due(renew_at_, config_.link_timeout)) return;
  renew_at_ = clock.now() + kRenewalPeriod;
  HeadRequest turn{.every = kBatchesForEachNews * static_cast<std::uint32_t>(sources_.size())};
  for (const Address relay : sources_) {
    network_.send(relay, to_frame(turn));
    turn.phase += kBatchesForEachNews;
  }
}

void Backups::note_applying(Duration took, Time now) {
  const bool is_news = std::exchange(last_applying_, took) != took;
  applying_ = std::max(is_news ? std::min(took, config_.heartbeat) : 0us,
                       applying_ - (now - std::exchange(applying_at_, now)) / kFadeRatio);
}

Duration Backups::patience(std::uint64_t lacking_bytes) const {
  return std::min(usual_.allowance(kMargin) * (1 << recent_tries_) + 2 * applying_, 3 * config_.heartbeat) +
         time_to_send(network_, finder_.parent().value_or(newest_.by), lacking_bytes);
}

bool Backups::blames_parent(PollClock& clock, Duration patience) {
  const std::optional<Address> parent = finder_.parent();
  if (!parent || parent_ == Parent::kLacksIt || clock.due(finder_.heard_at() + patience)) return true;
  if (std::exchange(parent_, Parent::kAsked) == Parent::kUnasked)
    network_.send(*parent, to_frame(HeadRequest{}));
  return false;
}

void Backups::turn_to(Address relay, Time now) {
  if (!finder_.prefers_any()) tried_.clear();
  tried_.insert(relay);
  finder_.prefer(relay);
  parent_ = Parent::kUnasked;
  recent_tries_ = std::min(recent_tries_ + 1, kMostDoublings);
  tried_at_ = eased_at_ = now;
}

Time Backups::missed_at() const {
  return heard_at() + config_.heartbeat + config_.heartbeat_slack() + kMargin;
}

bool Backups::has_cause_for_doubt(PollClock& clock, const LogPoint& head, Time runs_sent_at) const {
  if (finder_.parent() && runs_sent_at >= heard_at() && runs_sent_at > doubted_at_ &&
      clock.due(std::max(runs_sent_at + kWaitForBatch, heard_at() + kLongestGap)))
    return true;
  if (heard_at() < doubt_began_at_) return false;
  // The links to the backups are open already, and the one to the next ancestor is not.
  if (!finder_.parent()) return true;
  if (spares_.empty() || finder_.is_under_root()) return false;
  return clock.due(head.batches >= doubt_began_after_ + kBatchesOfBusyLog ? heard_at() + kLongestGap
                                                                          : missed_at());
}

void Backups::poll_doubt(PollClock& clock, const LogPoint& head, Time runs_sent_at) {
  const std::optional<Address> parent = finder_.parent();
  if (!doubt_ && has_cause_for_doubt(clock, head, runs_sent_at)) {
    doubt_ = {.parent = parent};
    doubt_began_at_ = clock.now();
    doubt_began_after_ = head.batches;
  }
  if (!doubt_) return;
  doubted_at_ = clock.now();
  const bool is_answered = doubt_->asked_at && heard_at() > *doubt_->asked_at;
  if (is_answered || (parent && (parent != doubt_->parent || config_.coordinators.is_one(*parent)))) {
    if (!awaited_) finder_.keep_parent();
    return doubt_.reset();
  }
  if (parent && !doubt_->asked_at) {
    network_.send(*parent, to_frame(HeadRequest{}));
    doubt_->asked_at = clock.now();
  }
  const Time asked_at = doubt_->asked_at.value_or(kLongAgo);
  // A distant parent's heartbeat may be missed sooner than its answer.
  const Time answer_due_at =
      std::min(asked_at + (parent ? network_.round_trip(*parent) : 0ms), std::max(asked_at, missed_at()));
  if (!clock.due(std::max(answer_due_at, tried_at_) + patience(0))) return;
  if (doubt_->beckoner) {
    turn_to(*std::exchange(doubt_->beckoner, std::nullopt), clock.now());
  } else if (doubt_->sources_tried < sources_.size()) {
    turn_to(sources_[doubt_->sources_tried++], clock.now());
  } else {
    for (const Address spare : spares_) finder_.call(spare);
    return doubt_.reset();
  }
  clock.wake_by(clock.now() + patience(0));
}

void Backups::poll(PollClock& clock, const LogPoint& head, Time runs_sent_at, bool may_move) {
  const Time now = clock.now();
  subscribe(clock);
  for (; recent_tries_ > 0 && now - eased_at_ >= config_.link_timeout; --recent_tries_)
    eased_at_ += config_.link_timeout;
  if (awaited_ && (head.batches >= awaited_->head.batches || !may_move)) {
    if (may_move) note_arrival(now - awaited_->at);
    awaited_.reset();
    parent_ = Parent::kUnasked;
    finder_.keep_parent();
  }
  if (!may_move) newest_ = {};
  if (!awaited_ && newest_.head.batches > head.batches) awaited_ = newest_;
  if (may_move) {
    poll_doubt(clock, head, runs_sent_at);
  } else {
    doubt_.reset();
  }
  finder_.stay(proper_parent_lags_ || has_moved());
  if (!awaited_ || has_moved() || newest_.by == finder_.parent()) return;

  const Duration wait = patience(awaited_->head.offset - std::min(awaited_->head.offset, head.offset));
  const Time since = finder_.parent() ? std::max(awaited_->at, tried_at_) : tried_at_;
  // Each try needs fresh news, since the backup may have failed as well.
  if (newest_.at <= tried_at_ || !clock.due(since + wait) || !blames_parent(clock, wait)) return;
  turn_to(newest_.by, now);
}

void Subscribers::receive(Address from, const HeadRequest& request, const LogPoint& head, Time now) {
  if (request.every == 0) {
    forget(from);
    return network_.send(from, to_frame(HeadNews{head}));
  }
  Subscriber& subscriber = subscribers_.try_emplace(from, Subscriber{.told = head.batches}).first->second;
  subscriber.turn = request;
  subscriber.asked_at = now;
}

void Subscribers::poll(const LogPoint& head, Time now) {
  if (std::exchange(polled_batches_, head.batches) == head.batches) return;
  std::erase_if(subscribers_,
                [now](const auto& each) { return now - each.second.asked_at > 3 * kRenewalPeriod; });
  Frame news;
  for (auto& [address, subscriber] : subscribers_) {
    const auto turn = [&turn = subscriber.turn](std::uint64_t batches) {
      return (batches + turn.phase) / turn.every;
    };
    if (turn(head.batches) == turn(subscriber.told)) continue;
    subscriber.told = head.batches;
    if (!news) news = to_frame(HeadNews{head});
    network_.send(address, news);
  }
}

}  // namespace gracetree::protocol
