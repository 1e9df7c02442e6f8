#include "cluster/agent/checkpoints/host_cache.hpp"

#include "cluster/agent/checkpoints/checkpoints.hpp"
#include "cluster/agent/checkpoints/given_up_changes.hpp"
#include "cluster/files/background.hpp"
#include "cluster/files/unused_name.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

constexpr const char* kLogFolder = CachedLog::kFolder;
/// A stretch ends where the log's size passes a multiple of this.
constexpr std::uint64_t kStretchBytes = 1 << 20;
/// A disk that falls this far behind leaves a gap.
constexpr std::size_t kMaxStretchesWaiting = 32;
/// A cached checkpoint is renewed no oftener than this, nor than its size at this rate.
constexpr auto kShortestRenewal = 10s;
constexpr std::uint64_t kRenewalBytesPerSecond = 4 << 20;
/// A fetch slows the host's other work, so fetches fill at most one part in this many of its time. That needs
/// no longer rest than this, since a large file is fetched faster. See journal/fleet-second-profile.md.
constexpr int kPartsOfTime = 3;
constexpr std::chrono::seconds kLongestSparingRest{120};
/// Fetching a new checkpoint is quicker than replaying a log of more than this and twice the old one's size.
constexpr std::uint64_t kLongLogBytes = 32 << 20;
/// Hosts that wrote or fetched at the same moment would slow one wave all together, and they may share cores,
/// disks or links. So they take turns. See journal/a-hundred-hosts.md.
constexpr unsigned kTurns = 100;
constexpr auto kTurnToWrite = 8ms;
constexpr auto kTurnToRenew = 60ms;
constexpr auto kLongestStall = 10s;
constexpr auto kFetchPoll = 50ms;
constexpr auto kIdlePoll = 2s;

}  // namespace

HostCache::HostCache(Context& context, MemberFiles& files, const fs::path& folder)
    : context_(context), files_(files), folder_(folder), given_up_(has_given_up_lost_changes(folder)) {
  try {
    files.shelf.open();
    log_.emplace(folder / kLogFolder);
    if (const auto held = files.shelf.held(); !held.empty()) view_.newest = held.front().checkpoint;
    if (view_.newest) found_ = {*view_.newest, log_->reach(view_.newest->point)};
    if (found_) cached_through_ = found_->end.position;
    if (cached_through_ <= log_->seen().position) found_history_ = log_->seen().history;
  } catch (const Error& error) {
    context.log.warn("doing without a cache: {}", error.what());
    return;
  }
  thread_ = start_thread("gt-cache", [this] { run(); });
}

HostCache::~HostCache() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  changed_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void HostCache::replay(const std::function<void(const protocol::Delivery&)>& visit) {
  const std::lock_guard lock(disk_mutex_);
  log_->read(found_->checkpoint.point, found_->end, visit);
}

// A small one, and the little log after it, come over the network as quickly.
bool HostCache::is_worth_keeping(const CheckpointFile& checkpoint) const {
  return !is_partial_ && checkpoint.file.bytes >= context_.logged.early_checkpoint_bytes;
}

void HostCache::append(const protocol::Delivery& batch) {
  const protocol::LogPoint& point = batch.point();
  const std::lock_guard lock(mutex_);
  if (batch.switches_to()) view_.last_switch = point.batches;
  const auto& newest = view_.newest;
  const bool may_serve =
      (newest && is_worth_keeping(*newest)) || view_.last_switch > (newest ? newest->point.batches : 0);
  if (point.batches != open_.after + open_.batches.size() + 1) open_ = {point.batches - 1};
  if (batch.switches_to() || !may_serve) {
    open_ = {point.batches};
  } else {
    const std::uint64_t began_at = point.offset - batch.frame()->size() - protocol::kBatchOverheadBytes;
    open_.batches.push_back(batch);
    const bool ends_checkpoint = newest && newest->point == point;
    if (began_at / kStretchBytes != point.offset / kStretchBytes || ends_checkpoint)
      end_stretch(point.batches);
  }
  view_.open_after = open_.after;
}

void HostCache::end_stretch(std::uint64_t through) {
  if (through <= open_.after || through > open_.after + open_.batches.size()) return;
  const auto end = open_.batches.begin() + static_cast<std::ptrdiff_t>(through - open_.after);
  if (news_.stretches.size() < kMaxStretchesWaiting)
    news_.stretches.push_back({open_.after, {open_.batches.begin(), end}});
  open_.batches.erase(open_.batches.begin(), end);
  view_.open_after = open_.after = through;
  stirred_ = true;
  changed_.notify_one();
}

void HostCache::note_checkpoint(const CheckpointFile& checkpoint) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(view_.newest, checkpoint) == checkpoint) return;
  // The log may now be trimmed to it, and a cache that ends before that is of no use.
  end_stretch(checkpoint.point.batches);
  stirred_ = true;
  changed_.notify_one();
}

void HostCache::note_restored(const CheckpointFile& checkpoint) {
  if (!is_worth_keeping(checkpoint)) return;
  const std::lock_guard lock(mutex_);
  news_.restored = checkpoint;
  news_.restored_file = files_.store.pin(checkpoint.file);
  view_.newest = checkpoint;
  stirred_ = true;
  changed_.notify_one();
}

void HostCache::note_seen(const CachedLog::Seen& seen) {
  const std::lock_guard lock(mutex_);
  seen_ = seen;
}

void HostCache::discard(protocol::CacheVerdict verdict) {
  const std::lock_guard lock(mutex_);
  verdict_ = verdict;
  news_ = {.discard = true};
  view_ = {};
  stirred_ = true;
  changed_.notify_one();
}

unsigned HostCache::turn() const { return context_.id() % kTurns; }

void HostCache::run() {
  work_in_background(context_);
  for (;;) {
    std::unique_lock lock(mutex_);
    const auto look_at = std::min(Clock::now() + (wanted_ ? kFetchPoll : kIdlePoll),
                                  renew_at_ > Clock::now() ? *renew_at_ : Clock::time_point::max());
    changed_.wait_until(lock, look_at, [this] { return stirred_ || closing_; });
    if (!news_.stretches.empty() && !wanted_) {
      changed_.wait_for(lock, turn() * kTurnToWrite, [this] {
        return closing_ || news_.discard || news_.restored ||
               news_.stretches.size() >= kMaxStretchesWaiting / 8;
      });
    }
    if (closing_) return;
    stirred_ = false;
    const News news = std::exchange(news_, {});
    const View view = view_;
    lock.unlock();
    try {
      step(news, view);
    } catch (const std::exception& error) {
      wanted_.reset();
      if (std::exchange(problem_, error.what()).empty())
        context_.log.warn("cannot write the cache: {}", problem_);
    }
  }
}

void HostCache::step(const News& news, const View& view) {
  const std::lock_guard lock(disk_mutex_);
  must_discard_ = must_discard_ || news.discard;
  const bool follows_log = news.restored || view.open_after != 0;
  if (must_discard_) {
    if (verdict_ == protocol::CacheVerdict::kLastCopy && !follows_log) return;
    wanted_.reset();
    cached_through_ = {};
    if (verdict_ != protocol::CacheVerdict::kConfirmed) set_aside();
    files_.shelf.clear();
    log_->drop_through(UINT64_MAX);
    must_discard_ = false;
  }
  if (given_up_ && (!found_ || view.open_after != 0)) {
    keep_later_changes(folder_);
    given_up_ = false;
  }
  if (news.restored) {
    wanted_ = {.checkpoint = *news.restored, .file = news.restored_file, .restored = true};
    renewed_at_ = Clock::now();
  }
  if (follows_log) name_history_through(cached_through_);
  for (const CachedLog::Stretch& stretch : news.stretches) {
    name_history_through(stretch.batches.back().point().position);
    log_->add(stretch);
  }
  // Until it has applied a batch, the replica may yet be restored from what is here.
  if (!view.newest || (view.open_after == 0 && !wanted_)) return;

  auto held = files_.shelf.held();
  // Restoring a checkpoint that the log has left behind would only put off fetching the new one.
  if (!held.empty() && held.front().checkpoint.point.batches < view.last_switch) {
    files_.shelf.clear();
    held.clear();
  }
  std::uint64_t needed_after = view.newest->point.batches;
  bool is_usable = false;
  if (!held.empty()) {
    const CheckpointFile& base = held.front().checkpoint;
    const protocol::LogPoint end = log_->reach(base.point);
    is_usable = end.batches >= view.open_after &&
                end.offset - base.point.offset <= std::max(2 * base.file.bytes, kLongLogBytes);
    if (is_usable) needed_after = std::min(needed_after, base.point.batches);
  }
  // On a link that cannot carry the log, a fetch would hold up the heartbeats until the host seemed silent.
  const bool lags = lags_;
  if (lags && wanted_ && !wanted_->restored && !files_.store.is_whole(wanted_->checkpoint.file))
    wanted_.reset();
  if (!lags && !wanted_) choose_checkpoint(view, is_usable);
  if (wanted_) needed_after = std::min(needed_after, wanted_->checkpoint.point.batches);
  log_->drop_through(needed_after);
  if (wanted_) fetch_checkpoint();
}

// The ledger may be behind a checkpoint that was restored. A later step then tries again.
void HostCache::name_history_through(protocol::Position position) {
  cached_through_ = std::max(cached_through_, position);
  if (cached_through_ <= named_through_) return;
  std::unique_lock lock(mutex_);
  const CachedLog::Seen seen = seen_;
  lock.unlock();
  if (seen.position <= named_through_) return;
  log_->set_seen(seen);
  named_through_ = seen.position;
}

void HostCache::set_aside() {
  const protocol::Position position = found_.value().checkpoint.point.position;
  if (fs::exists(folder_ / kLogFolder)) {
    rename_durably(folder_ / kLogFolder,
                   unused_name(files_.shelf.path_of(position).replace_extension("abandoned-log")));
    log_.emplace(folder_ / kLogFolder);
  }
  files_.shelf.abandon(position);
}

void HostCache::choose_checkpoint(const View& view, bool is_usable) {
  const CheckpointFile& newest = *view.newest;
  const auto held = files_.shelf.held();
  const protocol::LogPoint base = held.empty() ? protocol::LogPoint{} : held.front().checkpoint.point;
  if (newest.point.batches <= base.batches || newest.point.batches < view.last_switch) return;
  if (!is_worth_keeping(newest)) {
    if (!held.empty()) files_.shelf.clear();
    return;
  }
  const std::chrono::seconds paced(newest.file.bytes / kRenewalBytesPerSecond);
  const auto rest = std::max({kShortestRenewal, paced, std::min(kPartsOfTime * paced, kLongestSparingRest)});
  const bool rested = renewed_at_ == Clock::time_point{} || Clock::now() - renewed_at_ >= rest;
  const bool is_stale = !is_usable || newest.point.offset - base.offset >= newest.file.bytes / 4;
  // A load has made the cache useless.
  const bool follows_load = view.last_switch > base.batches && problem_.empty();
  if (!follows_load && !(rested && is_stale)) return;
  if (!renew_at_) renew_at_ = Clock::now() + turn() * kTurnToRenew;
  if (is_usable && Clock::now() < *renew_at_) return;
  renew_at_.reset();
  wanted_ = {newest, files_.store.pin(newest.file)};
  renewed_at_ = Clock::now();
}

void HostCache::fetch_checkpoint() {
  const FileId& file = wanted_->checkpoint.file;
  if (files_.store.is_flushed(file)) {
    name_history_through(wanted_->checkpoint.point.position);
    shelve(files_, wanted_->checkpoint, StopFlag());
    wanted_.reset();
    problem_.clear();
    return;
  }
  if (files_.store.is_whole(file)) throw Error("the disk does not take the checkpoint");
  files_.fetcher.fetch(file, FileFetcher::Pace::kBackground);
  if (const std::uint64_t now = files_.store.arrivals(file); std::exchange(wanted_->arrivals, now) != now)
    wanted_->advanced_at = Clock::now();
  wanted_->advanced_at = std::max(wanted_->advanced_at, files_.fetcher.part_came_at(file));
  if (Clock::now() - wanted_->advanced_at > kLongestStall) throw Error("no member sends the checkpoint");
}

}  // namespace gracetree::cluster
