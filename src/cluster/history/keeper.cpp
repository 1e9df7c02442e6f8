#include "cluster/history/keeper.hpp"

#include <fmt/format.h>

#include "cluster/files/background.hpp"
#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::cluster::history {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kDefaultBytes = std::uint64_t{4} << 30;
/// History is given up in about this many steps, and a replay starts at most one step before its goal.
constexpr std::uint64_t kSteps = 16;
constexpr std::uint64_t kMostStretchBytes = 32 << 20;
/// Left free beside the log and the checkpoints, for etcd and for loads.
constexpr std::uint64_t kSpareBytes = std::uint64_t{1} << 30;
/// If the disk hangs, later batches are dropped. The store may still have them afterwards.
constexpr std::uint64_t kMostQueuedBytes = 32 << 20;
constexpr std::uint64_t kBatchesInRead = 32;

constexpr auto kGatherPeriod = 50ms;
constexpr auto kSavePeriod = 2s;
/// Other programs may fill the disk while the log is quiet.
constexpr auto kIdlePeriod = 10s;
constexpr auto kRetryPeriod = 10s;
constexpr auto kLoadedFilePatience = 30s;

std::uint64_t budget_of(const Config& config) {
  return config.history_bytes != 0 ? config.history_bytes : kDefaultBytes;
}

std::uint64_t stretch_bytes_of(const Config& config) {
  return std::min(budget_of(config) / kSteps, kMostStretchBytes);
}

/// 0 unless a replay can start in the folder.
std::uint64_t useful_bytes_in(const fs::path& folder) try {
  const auto index = read_index(folder);
  return index && !index->spans.empty() && !index->spans.back().bases.empty() ? bytes_of(index->spans.back())
                                                                              : 0;
} catch (const Malformed&) {
  return 0;
}

/// The last batch that an earlier agent has flushed. With no history, there is nothing to wait for.
std::uint64_t stored_end_in(const fs::path& folder) try {
  const auto index = read_index(folder);
  return index && !index->spans.empty() ? index->spans.back().end.batches : UINT64_MAX;
} catch (const std::runtime_error&) {
  return UINT64_MAX;
}

/// About what a replay reads from the last base to that point.
std::uint64_t bytes_since_last_base(const Span& span, const LogPoint& point) {
  const LogPoint& base = span.bases.back().checkpoint.point;
  if (point.batches <= base.batches) return 0;
  std::uint64_t bytes = point.offset - base.offset;
  for (const Stretch& stretch : span.log)
    bytes += stretch.from.batches >= base.batches ? stretch.loaded_bytes() : 0;
  return bytes;
}

}  // namespace

Keeper::Keeper(Context& context, MemberFiles& files, Store& store)
    : context_(context),
      files_(files),
      store_(store),
      folder_(context.config.directory_of(context.self) / "history"),
      earlier_folder_(context.config.directory_of(context.self) / "history-earlier"),
      flushed_through_(stored_end_in(folder_)),
      thread_(start_thread("gt-history", [this] { run(); })) {
  context_.keep_delivery = std::bind_front(&Keeper::enqueue, this);
  context_.history_must_flush = [this](const LogPoint& point) {
    // The first batch has the keeper take from the log what the last agent had not flushed. A lone
    // coordinator begins its epoch with one. Any other may have restored the end of an idle log, and must not
    // wait for it.
    if (queued_through_ == 0) return context_.coordinators().is_lone() && flushed_through_ < point.batches;
    return flushed_through_ < std::min(queued_through_, point.batches);
  };
}

Keeper::~Keeper() {
  context_.keep_delivery = nullptr;
  context_.history_must_flush = nullptr;
  {
    const std::lock_guard lock(mutex_);
    stop_.raise();
  }
  arrived_.notify_one();
  thread_.join();
}

Keeper::View Keeper::view() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

void Keeper::describe(NodeStatus& status) const {
  const View now = view();
  status.history_problem = now.problem;
  if (!now.index) return;
  const Span& span = now.index->spans.back();
  status.history_bytes = bytes_of(span);
  if (!span.bases.empty()) status.history_since_ms = span.bases.front().time_ms;
}

void Keeper::enqueue(const BatchPointer& batch) {
  Pin loaded = batch->switches_to ? files_.store.pin(batch->switches_to->file) : nullptr;
  const std::lock_guard lock(mutex_);
  if (queued_bytes_ > kMostQueuedBytes) return;
  if (std::exchange(queued_through_, batch->point.batches) == 0)
    flushed_through_ = std::min(flushed_through_.load(), batch->previous.batches);
  queued_bytes_ += batch->frame->size();
  queue_.push_back({batch, std::move(loaded)});
  if (queue_.size() == 1) arrived_.notify_one();
}

void Keeper::run() {
  work_in_background(context_);
  for (bool goes_on = true; goes_on;) {
    std::unique_lock lock(mutex_);
    const bool is_saved = !recording_ || recording_->is_saved();
    arrived_.wait_for(lock, is_saved ? kIdlePeriod : kGatherPeriod, [this] {
      return !queue_.empty() || std::exchange(has_mended_, false) || stop_.raised();
    });
    lock.unlock();
    goes_on = stop_.sleep(kGatherPeriod);
    lock.lock();
    const auto batches = std::exchange(queue_, {});
    queued_bytes_ = 0;
    lock.unlock();
    try {
      if (Clock::now() >= retry_at_) work(batches);
    } catch (const std::exception& error) {
      mender_.reset();
      recording_.reset();
      problem_ = error.what();
      retry_at_ = Clock::now() + kRetryPeriod;
    }
    if (!batches.empty()) taken_through_ = batches.back().batch->point.batches;
    if (taken_through_ != 0 && (!recording_ || recording_->is_saved())) flushed_through_ = taken_through_;
    publish();
  }
  mender_.reset();
}

void Keeper::work(const std::deque<Queued>& batches) {
  if (!recording_ && !batches.empty() && fs::exists(folder_)) open();
  if (!recording_ && batches.empty()) return;
  const std::uint64_t limit = find_limit();
  if (limit == 0) return give_up("the disk is too full to keep any");
  if (!recording_) open();
  for (const Queued& each : batches) record(each.batch);
  if (recording_->index().spans.empty()) return;
  if (is_of_live_log_) add_base(limit);
  recording_->trim_to(limit);
  if (is_of_live_log_ && !stop_.raised()) mend(limit);
  const bool has_given_way = limit < budget_of(context_.config) && recording_->span().end.offset > limit;
  problem_ = has_given_way ? "it is kept shorter than history_bytes, since the disk is filling" : "";
  if (mender_ && mender_->has_work())
    problem_ = "its earlier part has yet to be copied from another coordinator";
  const auto held = files_.shelf.held();
  if (!has_given_way && !held.empty() && held.front().checkpoint.file.bytes > limit / 2 &&
      recording_->span().bases.empty()) {
    problem_ = fmt::format(
        "it has no checkpoint to start from, since one takes over half of its {} MiB; {}", limit >> 20,
        limit < budget_of(context_.config) ? "free some of the disk" : "raise history_bytes");
  }
  const bool holds_up_trim = !held.empty() && held.front().checkpoint.point.batches > flushed_through_ &&
                             held.front().checkpoint.point.batches <= recording_->span().end.batches;
  const bool is_due = Clock::now() - saved_at_ >= kSavePeriod || holds_up_trim || stop_.raised();
  if (recording_->is_saved() || !is_due) return;
  recording_->save();
  saved_at_ = Clock::now();
}

void Keeper::open() {
  is_of_live_log_ = false;
  checked_epoch_.reset();
  tried_base_ = {};
  may_lack_earlier_ = true;
  const auto stretch_bytes = stretch_bytes_of(context_.config);
  try {
    recording_.emplace(folder_, context_.config, stretch_bytes);
  } catch (const Malformed& damage) {
    context_.log.warn("its history starts again: {}", damage.what());
    remove_recording(folder_);
    recording_.emplace(folder_, context_.config, stretch_bytes);
  }
}

void Keeper::record(const BatchPointer& batch) {
  if (recording_->index().spans.empty()) start_again(*batch);
  if (batch->point.batches <= recording_->span().end.batches) {
    // Only a new root can fork the log.
    const bool is_checked = std::exchange(checked_epoch_, batch->epoch) == batch->epoch;
    const bool is_last = batch->point.batches == recording_->span().end.batches;
    if (batch->point.batches < first_point_of(recording_->span()).batches) return checked_epoch_.reset();
    if ((is_checked && !is_last) || time_at(batch->point)) {
      is_of_live_log_ = is_last;
      return;
    }
    start_again(*batch);
  } else if (!fill_from_store(batch->previous)) {
    start_again(*batch);
  }
  if (!append(batch)) begin_at(batch->point, batch->time_ms);
  is_of_live_log_ = true;
}

// False if the batch switches to a file that this coordinator does not get.
bool Keeper::append(const BatchPointer& batch) {
  if (const auto& stage = batch->switches_to) {
    const Pin file = files_.store.pin(stage->file);
    for (const auto deadline = Clock::now() + kLoadedFilePatience; !files_.store.is_flushed(*file);) {
      if (files_.store.has_copy(*file) && files_.store.verify(*file) && files_.store.is_flushed(*file)) break;
      // A replica that has a later checkpoint never fetches the file.
      const auto held = files_.shelf.held();
      const bool is_passed = !held.empty() && held.front().checkpoint.point.batches >= batch->point.batches;
      if (Clock::now() > deadline || (is_passed && !files_.store.has_copy(*file))) return false;
      if (!stop_.sleep(kGatherPeriod)) throw Error("the agent is stopping");
    }
    files_.store.link(*file, recording_->path_of(*file));
  }
  recording_->append(protocol::Delivery(batch));
  return true;
}

// Returns whether the history then ends at that point.
bool Keeper::fill_from_store(const LogPoint& through) {
  while (recording_->span().end.batches < through.batches) {
    const std::uint64_t after = recording_->span().end.batches;
    const auto range = protocol::batches_between(after, std::min(after + kBatchesInRead, through.batches));
    std::vector<BatchPointer> batches;
    for (int failures = 0;;) {
      try {
        for (const protocol::Frame& frame : store_.execute({.read = range}).values)
          batches.push_back(protocol::open_batch(frame));
        break;
      } catch (const protocol::Malformed&) {
        return false;
      } catch (const std::runtime_error&) {
        // A coordinator that has just started gets batches before its store serves.
        if (++failures > kLoadedFilePatience / 1s) return false;
        if (!stop_.sleep(1s)) throw;
      }
    }
    if (batches.empty()) return false;
    for (const BatchPointer& batch : batches) {
      if (batch->previous != recording_->span().end || !append(batch)) return false;
    }
  }
  return recording_->span().end == through;
}

// The store has the log from the newest checkpoint on, unless this coordinator is behind.
void Keeper::start_again(const protocol::Batch& next) {
  LogPoint start;
  for (const auto& held : files_.shelf.held()) {
    const LogPoint& point = held.checkpoint.point;
    if (point.batches <= next.previous.batches && point.batches > start.batches) start = point;
  }
  begin_at(start, 0);
  if (!fill_from_store(next.previous)) begin_at(next.previous, 0);
}

// The mender goes on from the history so far, or from the part that it already has if that is larger.
void Keeper::begin_at(const LogPoint& start, std::uint64_t time_ms) {
  if (!recording_->index().spans.empty())
    context_.log.info("its history does not lead to position {}, and starts again", start.position.value);
  mender_.reset();
  is_of_live_log_ = false;
  publish();
  recording_->save();
  recording_.reset();
  if (useful_bytes_in(folder_) > useful_bytes_in(earlier_folder_)) {
    remove_recording(earlier_folder_);
    rename_durably(folder_, earlier_folder_);
  }
  open();
  recording_->start_again(start, time_ms);
}

// After each part that it has joined on, it asks again, since another coordinator may have more.
void Keeper::mend(std::uint64_t limit) {
  const LogPoint first = first_point_of(recording_->span());
  if (mender_ && (mender_->is_finished() || mender_->goal() != first)) {
    // If the history has given up its beginning, it has no room for more.
    const bool is_wanted = mender_->goal() == first;
    mender_.reset();
    const auto earlier = is_wanted ? read_index(earlier_folder_) : std::nullopt;
    may_lack_earlier_ = earlier.has_value();
    try {
      if (earlier) recording_->prepend(earlier_folder_, *earlier);
    } catch (const fs::filesystem_error&) {
      remove_recording(earlier_folder_);
      throw;
    }
    remove_recording(earlier_folder_);
    if (earlier) {
      context_.log.info("its history now goes back to position {}",
                        first_point_of(recording_->span()).position.value);
    }
  }
  const std::uint64_t room = limit - std::min(limit, bytes_of(recording_->span()));
  if (mender_) mender_->set_room(room);
  if (!std::exchange(may_lack_earlier_, false)) return;
  const LogPoint goal = first_point_of(recording_->span());
  if (goal == LogPoint{}) return remove_recording(earlier_folder_);
  mender_.emplace(context_, earlier_folder_, stretch_bytes_of(context_.config), goal, room, [this] {
    const std::lock_guard lock(mutex_);
    has_mended_ = true;
    arrived_.notify_one();
  });
}

std::optional<std::uint64_t> Keeper::time_at(const LogPoint& point) const try {
  FolderSource source(folder_, recording_->index().id, recording_->span());
  return history::time_at(source, recording_->span(), point);
} catch (const Error&) {
  return std::nullopt;
}

void Keeper::add_base(std::uint64_t limit) {
  const Span& span = recording_->span();
  if (span.bases.empty() && first_point_of(span) == LogPoint{})
    recording_->add_base({.time_ms = time_at({}).value_or(0)});
  const auto held = files_.shelf.held();
  // With no base yet, the oldest checkpoint gives the longest history.
  for (std::size_t i = held.size(); i-- > 0;) {
    const CheckpointFile& checkpoint = held[i].checkpoint;
    const std::uint64_t bytes = checkpoint.file.bytes;
    if (checkpoint.point.batches <= tried_base_.batches || checkpoint.point.batches > span.end.batches ||
        bytes > limit / 2 || !files_.store.is_flushed(checkpoint.file))
      continue;
    // Checkpoints take at most a third of the room, unless one has to make way for the next.
    const bool is_due =
        span.bases.empty() ||
        bytes_since_last_base(span, checkpoint.point) >=
            (bytes_of(span) > limit && span.bases.size() == 1 ? 1 : std::max(limit / kSteps, 2 * bytes));
    if (!is_due) continue;
    tried_base_ = checkpoint.point;
    const auto time_ms = time_at(checkpoint.point);
    if (!time_ms) continue;
    files_.store.link(checkpoint.file, recording_->path_of(checkpoint.file));
    recording_->add_base({checkpoint, *time_ms});
  }
}

std::uint64_t Keeper::find_limit() {
  const auto held = files_.shelf.held();
  // The lone log keeps two copies, and a coordinator may hold three checkpoints and two images.
  const std::uint64_t needed = 3 * context_.logged.log_limit_bytes +
                               5 * (held.empty() ? 0 : held.front().checkpoint.file.bytes) + kSpareBytes;
  const bool has_span = recording_ && !recording_->index().spans.empty();
  const std::uint64_t room = fs::space(folder_.parent_path()).available +
                             (has_span ? bytes_of(recording_->span()) : 0) + (mender_ ? mender_->bytes() : 0);
  return std::min(budget_of(context_.config), room - std::min(room, needed));
}

void Keeper::give_up(const std::string& problem) {
  mender_.reset();
  recording_.reset();
  remove_recording(earlier_folder_);
  remove_recording(folder_);
  problem_ = problem;
}

void Keeper::publish() {
  const bool is_known = recording_ && is_of_live_log_;
  View next{is_known ? std::make_shared<const Index>(recording_->index()) : nullptr, problem_};
  std::unique_lock lock(mutex_);
  std::swap(view_, next);
  lock.unlock();
  if (!problem_.empty() && problem_ != next.problem && !stop_.raised())
    context_.log.info("history: {}", problem_);
}

}  // namespace gracetree::cluster::history
