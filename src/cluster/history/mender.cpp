#include "cluster/history/mender.hpp"

#include "cluster/files/background.hpp"

namespace gracetree::cluster::history {
namespace {

using namespace std::chrono_literals;

constexpr auto kPatience = 5s;
constexpr auto kFirstPause = 250ms, kLongestPause = 10'000ms;

/// What the span's files take between two of its points.
std::uint64_t bytes_between(Span span, const LogPoint& from, const LogPoint& to) {
  std::erase_if(span.bases, [&](const Base& base) {
    return base.checkpoint.point.batches < from.batches || base.checkpoint.point.batches > to.batches;
  });
  std::erase_if(span.log, [&](const Stretch& stretch) {
    return stretch.to.batches <= from.batches || stretch.from.batches >= to.batches;
  });
  return bytes_of(span);
}

}  // namespace

Mender::Mender(Context& context, fs::path folder, std::uint64_t stretch_bytes, LogPoint goal,
               std::uint64_t room, std::function<void()> finished)
    : context_(context),
      folder_(std::move(folder)),
      stretch_bytes_(stretch_bytes),
      goal_(goal),
      finished_(std::move(finished)),
      room_(room),
      has_work_(fs::exists(folder_)),
      thread_(start_thread("gt-mend", [this] { run(); })) {}

Mender::~Mender() {
  stop_.raise();
  thread_.join();
}

void Mender::run() {
  work_in_background(context_);
  std::string last_failure;
  for (auto pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
    try {
      if (step()) break;
    } catch (const std::exception& error) {
      recording_.reset();
      if (!stop_.raised() && std::exchange(last_failure, error.what()) != error.what())
        context_.log.info("cannot copy the earlier history yet: {}", error.what());
    }
    if (!stop_.sleep(pause)) return;
  }
  recording_.reset();
  is_finished_ = true;
  finished_();
}

bool Mender::step() {
  try {
    if (!recording_ && fs::exists(folder_)) recording_.emplace(folder_, context_.config, stretch_bytes_);
  } catch (const Malformed&) {
    discard();
  }
  if (recording_ && recording_->index().spans.size() != 1) discard();
  if (recording_) fit();
  if (recording_ && recording_->span().end == goal_) return true;
  if (recording_ && recording_->span().end.batches >= goal_.batches) discard();

  std::vector<Offer> offers;
  const bool have_all_answered = survey(offers);
  auto best = std::ranges::find_if(offers, [&](const Offer& offer) { return can_extend(offer); });
  if (best == offers.end()) {
    best = std::ranges::min_element(offers, {}, [&](const Offer& offer) {
      const Base* const start = start_in(offer);
      return start != nullptr ? start->checkpoint.point.batches : UINT64_MAX;
    });
    const Base* const start = best != offers.end() ? start_in(*best) : nullptr;
    if (start != nullptr || have_all_answered) discard();
    if (start == nullptr) return have_all_answered;
    has_work_ = true;
    is_inherited_ = false;
    recording_.emplace(folder_, context_.config, stretch_bytes_);
    recording_->start_again(start->checkpoint.point, start->time_ms);
  }
  try {
    copy(*best);
    return true;
  } catch (const NotKept&) {
    // The peer's history is damaged there, or else the span is of a log that was given up.
    if (!recording_) return false;
    if (is_inherited_) return discard(), false;
    broken_at_[best->peer] = recording_->span().end.batches;
    throw;
  }
}

bool Mender::survey(std::vector<Offer>& offers) const {
  bool have_all_answered = true;
  for (const auto coordinators = context_.coordinators(); const MemberId peer : coordinators.all()) {
    if (peer == context_.id()) continue;
    try {
      offers.push_back({peer, std::move(source_at(peer).index(goal_.position).spans.front())});
    } catch (const NotKept&) {  // NOLINT(bugprone-empty-catch): it has no history
    } catch (const Unavailable&) {
      have_all_answered = false;
    }
  }
  return have_all_answered;
}

CoordinatorSource Mender::source_at(MemberId peer) const {
  const auto is_cut_off = [this, peer] {
    return stop_.raised() || (context_.options.link_up && !context_.options.link_up(peer));
  };
  const auto dial = [this, peer](Deadline deadline, const ShouldCancel& should_cancel) {
    TlsSource tls(context_.config.credentials_of(context_.self));
    return context_.transport.open_stream(peer, StreamKind::kHistory, tls, deadline, should_cancel);
  };
  return {context_.directory().name_of(peer), dial, kPatience, is_cut_off};
}

bool Mender::can_extend(const Offer& offer) const {
  if (!recording_) return false;
  const std::uint64_t end = recording_->span().end.batches;
  const auto broken = broken_at_.find(offer.peer);
  return first_point_of(offer.span).batches <= end && (broken == broken_at_.end() || broken->second < end);
}

const Base* Mender::start_in(const Offer& offer) const {
  const auto broken = broken_at_.find(offer.peer);
  for (const Base& base : offer.span.bases) {
    const LogPoint& point = base.checkpoint.point;
    if (point.batches < goal_.batches && (broken == broken_at_.end() || broken->second < point.batches) &&
        bytes_between(offer.span, point, goal_) <= room_)
      return &base;
  }
  return nullptr;
}

void Mender::copy(const Offer& offer) {
  CoordinatorSource source = source_at(offer.peer);
  const auto copy_log = [&](const LogPoint& through) {
    source.read_log(recording_->span().end, through, [&](const protocol::Delivery& batch) {
      if (const auto& stage = batch.switches_to()) recording_->copy(source.open(stage->file));
      recording_->append(batch);
      is_inherited_ = false;
      fit();
      return recording_.has_value();
    });
    if (!recording_ || recording_->span().end != through)
      throw NotKept(context_.directory().name_of(offer.peer) + ": its history does not lead to ours");
  };
  for (const Base& base : offer.span.bases) {
    const LogPoint& point = base.checkpoint.point;
    const std::vector<Base>& own = recording_->span().bases;
    if (point.batches < recording_->span().end.batches || point.batches >= goal_.batches ||
        (!own.empty() && own.back().checkpoint.point == point))
      continue;
    copy_log(point);
    if (base.has_file()) recording_->copy(source.open(base.checkpoint.file));
    recording_->add_base(base);
  }
  copy_log(goal_);
  recording_->save();
}

void Mender::fit() {
  const std::uint64_t room = room_;
  recording_->trim_to(room);
  bytes_ = bytes_of(recording_->span());
  if (bytes_ > room) discard();
}

void Mender::discard() {
  recording_.reset();
  remove_recording(folder_);
  bytes_ = 0;
  has_work_ = false;
}

}  // namespace gracetree::cluster::history
