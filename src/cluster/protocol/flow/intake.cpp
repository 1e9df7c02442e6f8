#include "cluster/protocol/flow/intake.hpp"

#include <queue>

#include "cluster/protocol/invariant.hpp"

namespace gracetree::protocol {
namespace {

constexpr std::size_t kMaxQueuedControls = 4 * kMaxMembers;
constexpr std::size_t kMaxControlBytesPerBatch = 1 << 20;
/// An origin that is catching up sends more within this time of a commit.
constexpr Duration kRefillTime = std::chrono::milliseconds(20);
/// An origin with less work waiting has caught up.
constexpr std::uint64_t kBacklogWork = 32 << 10;

}  // namespace

void Intake::clear(Origin& origin) {
  for (const auto& [first, queued] : origin.runs) bytes_ -= queued.run.size();
  origin.expected = {};
  origin.runs.clear();
}

void Intake::add(Run&& run, Time now) {
  const Member* member = ledger_.find(run.origin);
  if (member == nullptr || run.session != member->identity.session || run.first <= member->accepted) return;
  // When the queue is full, each origin may still add the one run that lets it advance.
  if (bytes_ >= 4 * config_.pending_limit && run.first != member->accepted.next()) return;
  Origin& origin = origins_[run.origin];
  if (origin.runs.empty()) origin.served = std::max(origin.served, served_);
  if (origin.session != run.session) clear(origin);
  origin.session = run.session;
  const std::size_t size = run.size();
  const bool expedited = run.expedited;
  const Sequence first = run.first;
  if (!origin.runs.try_emplace(first, Queued{std::move(run), now}).second) return;
  bytes_ += size;
  unstick();
  urgent_ = urgent_ || expedited;
}

void Intake::add(Control control) {
  if (controls_.size() < kMaxQueuedControls && ledger_.accepts(control) &&
      encoded_.insert(encode(control)).second)
    controls_.push_back(std::move(control));
}

bool Intake::add_own(const Record& record, Address root) {
  // A run is logged whole, so one that has gathered at the cap must not outgrow it.
  if (own_ &&
      (own_->size() >= kRunBytes || own_->load().retired + record.retired_bytes > config_.retired_limit / 8))
    return false;
  bytes_ -= own_ ? own_->size() : 0;
  Run& run = own_ ? *own_ : own_.emplace();
  run.member = root;
  run.append(record);
  bytes_ += run.size();
  unstick();
  return true;
}

bool Intake::reserve(Room& room, const Run& run, bool may_close) const {
  const auto fits = [may_close](std::uint64_t wanted, std::uint64_t held, std::uint64_t limit, bool& closed) {
    const bool too_large = wanted > 0 && held > 0 && held + wanted > limit;
    closed = closed || (too_large && may_close);
    return wanted == 0 || !(too_large || closed);
  };
  const Load& load = run.load();
  const bool retired = fits(load.retired, room.total.retired, usable(config_.retired_limit, run.emergency),
                            run.emergency ? room.reserve_closed : room.retired_closed);
  // There is room for what a few origins have admitted at once, each just under the cap. Past that they
  // withdraw.
  const bool handlers =
      fits(load.handlers, room.total.handlers, 2 * config_.handler_limit, room.handlers_closed);
  // Origins bound their empty records themselves.
  const bool log = run.changes() == 0 || room.total.log - (run.emergency ? room.log_spared_emergencies : 0) <
                                             usable(config_.log_limit, run.emergency);
  if (!retired || !handlers || !log) return false;
  room.total += load;
  return true;
}

bool Intake::has_next(Origin& origin) {
  for (; !origin.runs.empty() && origin.runs.begin()->first < origin.expected;
       origin.runs.erase(origin.runs.begin())) {
    bytes_ -= origin.runs.begin()->second.run.size();
  }
  return !origin.runs.empty() && origin.runs.begin()->first == origin.expected;
}

void Intake::find_namesakes() {
  successors_.clear();
  for (const std::string& name : ledger_.seating().shared_names()) {
    const std::vector<Identity> namesakes = ledger_.namesakes(name, {});
    for (auto a = namesakes.begin(); a != namesakes.end(); ++a) {
      for (auto b = namesakes.begin(); b != a; ++b) {
        const bool is_later =
            ledger_.find(a->incarnation)->joined_at > ledger_.find(b->incarnation)->joined_at;
        successors_.emplace((is_later ? b : a)->incarnation, (is_later ? a : b)->incarnation);
      }
    }
  }
}

// A successor that has done nothing but join may be a dead one, whose Join was late.
bool Intake::is_superseded(Incarnation incarnation) const {
  const auto [begin, end] = successors_.equal_range(incarnation);
  return std::any_of(begin, end, [this](const auto& each) {
    const Member* later = ledger_.find(each.second);
    return later != nullptr && (later->accepted != Sequence{} || later->identity.session > Session{1} ||
                                origins_.contains(each.second));
  });
}

std::uint64_t Intake::Origin::small_work() const {
  std::uint64_t work = 0;
  for (const auto& [first, queued] : runs) {
    if (queued.run.size() > kLargeRunBytes) break;
    work += queued.run.work();
  }
  return work;
}

Time Intake::yields_until(Incarnation origin) const {
  if (last_behind_.first == origin) return kLongAgo;
  return std::min(large_ended_at_.value_or(kLongAgo) + kLongestYield, last_behind_.second + kRefillTime);
}

std::optional<Time> Intake::take_runs(BatchBody& batch, std::uint64_t bytes, Time now) {
  const bool follows_large = !large_ended_at_ && bytes > 0;
  if (follows_large) large_ended_at_ = now;
  reopens_at_ = Time::max();
  std::optional<Time> oldest;
  using Place = std::pair<std::uint64_t, Incarnation>;
  std::priority_queue<Place, std::vector<Place>, std::greater<>> line;
  for (auto& [incarnation, origin] : origins_) {
    const Member* member = ledger_.find(incarnation);
    if (member == nullptr || member->identity.session != origin.session || is_superseded(incarnation)) {
      clear(origin);
      continue;
    }
    origin.expected = member->accepted.next();
    if (!has_next(origin)) continue;
    line.emplace(origin.served, incarnation);
    if (origin.small_work() >= (follows_large ? 1 : kBacklogWork)) last_behind_ = {incarnation, now};
  }
  Room room{ledger_.load_with_files(config_)};
  room.log_spared_emergencies = room.total.log - ledger_.load_with_files(config_, true).log;
  if (own_ && bytes > 0 && reserve(room, *own_, false)) {
    bytes_ -= batch.runs.emplace_back(*std::move(own_)).size();
    own_.reset();
  }
  for (std::uint64_t size = 0; !line.empty() && size < bytes;) {
    const Incarnation incarnation = line.top().second;
    line.pop();
    Origin& origin = origins_.at(incarnation);
    auto& [run, since] = origin.runs.begin()->second;
    const bool is_large = run.size() > kLargeRunBytes;
    if (const Time until = yields_until(incarnation); is_large && now < until) {
      reopens_at_ = std::min(reopens_at_, until);
      continue;
    }
    if (const Time closes_until = since + config_.link_timeout; !reserve(room, run, now < closes_until)) {
      if (now < closes_until) reopens_at_ = std::min(reopens_at_, closes_until);
      continue;
    }
    if (is_large) large_ended_at_.reset();
    oldest = std::min(since, oldest.value_or(since));
    // Newcomers start behind every run that was passed over.
    served_ = std::max(served_, origin.served + 1);
    origin.served += run.size();
    origin.expected = run.last().next();
    size += run.size();
    bytes_ -= run.size();
    batch.runs.push_back(std::move(run));
    origin.runs.erase(origin.runs.begin());
    if (has_next(origin)) line.emplace(origin.served, incarnation);
  }
  if (line.empty()) {
    last_take_ = batch.runs.empty() ? Take::kStuck : Take::kOpen;
  } else {
    last_take_ = Take::kOverflowed;
  }
  return oldest;
}

std::optional<Time> Intake::take(BatchBody& batch, std::uint64_t bytes, Time now) {
  urgent_ = false;
  if (members_may_differ_) find_namesakes();
  take_controls(batch);
  members_may_differ_ = !batch.controls.empty();
  return take_runs(batch, bytes, now);
}

void Intake::note_commit() {
  unstick();
  std::erase_if(origins_, [](const auto& each) { return each.second.runs.empty(); });
  ensure((bytes_ == 0) == (origins_.empty() && !own_), "the intake counts bytes exactly while it holds runs");
}

Sequence Intake::received(const Member& member) const {
  const auto found = origins_.find(member.identity.incarnation);
  if (found == origins_.end() || found->second.session != member.identity.session) return member.accepted;
  Sequence next = std::max(member.accepted.next(), found->second.expected);
  for (const auto& [first, queued] : found->second.runs) {
    if (first == next) next = queued.run.last().next();
  }
  return next.previous();
}

std::optional<Time> Intake::oldest_arrival() const {
  std::optional<Time> oldest;
  for (const auto& [incarnation, origin] : origins_) {
    if (origin.runs.empty()) continue;
    const Time since = origin.runs.begin()->second.since;
    oldest = std::min(since, oldest.value_or(since));
  }
  return oldest;
}

void Intake::take_controls(BatchBody& batch) {
  for (std::size_t size = 0; !controls_.empty() && size < kMaxControlBytesPerBatch; controls_.pop_front()) {
    const std::string encoded = encode(controls_.front());
    encoded_.erase(encoded);
    if (!ledger_.accepts(controls_.front())) continue;
    size += encoded.size();
    batch.controls.push_back(std::move(controls_.front()));
  }
  ensure(encoded_.size() == controls_.size(), "only a control that is queued bars its repeats");
}

}  // namespace gracetree::protocol
