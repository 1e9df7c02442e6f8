#include "cluster/protocol/host/checkpoint_policy.hpp"

#include <algorithm>
#include <numeric>

namespace gracetree::protocol {
namespace {

/// An early checkpoint waits this many times as long as the last one cost.
constexpr int kRest = 50;
/// A byte of log takes about this many times as long to replay as a byte of a checkpoint does to restore.
constexpr std::uint64_t kReplayCost = 2;
/// The pause between two checkpoints may use up one part in this many of the log's room.
constexpr std::uint64_t kPausesInLog = 8;
/// A checkpoint is logged, and so is the trim to it. Those batches must not call for the next.
constexpr std::uint64_t kBytesOfUpkeep = 4 << 10;
/// A tail this short bars no record even from a log of 4 MiB, the least that a cluster may have.
constexpr std::uint64_t kHarmlessTail = idle_log_bytes(4 << 20) / 4 * 3;
constexpr Duration kCopyAgainAfter = std::chrono::seconds(5);
/// A coordinator whose snapshot never returns must not stop trimming for good.
constexpr Duration kLongestWrite = std::chrono::seconds(120);

bool is_newer(const CheckpointFile& checkpoint, const std::optional<CheckpointFile>& than) {
  return !than ||
         std::tie(checkpoint.point.batches, checkpoint.file) > std::tie(than->point.batches, than->file);
}

}  // namespace

CheckpointPolicy::CheckpointPolicy(const Config& config, Address self) : config_(config), self_(self) {}

void CheckpointPolicy::heard(Address checkpointer, const CheckpointerNews& news, Time now) {
  if (checkpointer != self_) peers_[checkpointer] = {news, now};
}

bool CheckpointPolicy::counts(const Peer& peer, Time now) const {
  return peer.news.follows && now - peer.heard_at < 2 * config_.link_timeout;
}

// A peer whose disk hangs, or whose link is slow, is waited for only until half of the log's remaining room
// has gone.
bool CheckpointPolicy::can_wait(std::uint64_t tail) const {
  return tail < std::midpoint(config_.checkpoint_bytes, config_.log_limit);
}

bool CheckpointPolicy::awaits_copy(const Ledger& ledger, Time now) {
  if (running_.empty()) return false;
  config_.adopt(ledger.settings());
  const auto& logged = ledger.files().checkpoints();
  const std::uint64_t tail = ledger.point().offset - (logged.empty() ? 0 : logged.back().point.offset);
  for (RunningCopy& each : running_)
    each.overdue = each.overdue || (!can_wait(tail) && now - each.began_at >= 2 * config_.link_timeout);
  return !std::ranges::all_of(running_, &RunningCopy::overdue);
}

std::optional<CheckpointPolicy::Copy> CheckpointPolicy::to_copy(const CheckpointerNews& own,
                                                                const Ledger& ledger, Time now) const {
  std::optional<Copy> best;
  const auto consider = [&](const CheckpointFile& checkpoint, std::optional<Address> from) {
    const auto failed = failed_.find(checkpoint.file);
    if (failed != failed_.end() && now - failed->second < kCopyAgainAfter) return;
    const auto overlaps = [&](const RunningCopy& each) {
      return each.copy.from == from || each.copy.checkpoint.file == checkpoint.file;
    };
    if (std::ranges::any_of(running_, overlaps)) return;
    if (is_newer(checkpoint, best ? best->checkpoint : own.newest)) best = {checkpoint, from};
  };
  for (const auto& [checkpointer, peer] : peers_) {
    if (counts(peer, now) && peer.news.newest) consider(*peer.news.newest, checkpointer);
  }
  if (!ledger.files().checkpoints().empty()) consider(ledger.files().checkpoints().back(), std::nullopt);
  return best;
}

CheckpointPolicy::Need CheckpointPolicy::need(const CheckpointerNews& own, const Ledger& ledger,
                                              const LogPoint& applied) const {
  const CheckpointFile last = own.newest.value_or(CheckpointFile{});
  // A half-restored host can join only after a restore, and the log may stay empty until it has joined.
  if (ledger.point().batches == 0 && !own.newest && needed_ != Position{}) return Need::kUrgent;
  if (applied.batches <= last.point.batches || applied.batches < ledger.trimmed().batches) return Need::kNone;
  if (last.point.batches < ledger.trimmed().batches) return Need::kUrgent;
  if (last.point.position < needed_ && needed_ <= applied.position) return Need::kUrgent;

  std::uint64_t loaded = 0;
  for (const auto& [position, file] : ledger.files().switches()) {
    if (last.point.position < position && position <= applied.position) loaded += file.bytes;
  }
  const std::uint64_t tail = applied.offset - last.point.offset;
  if (loaded == 0 && tail < kBytesOfUpkeep && ledger.last_record() <= last.point.position) return Need::kNone;
  const std::uint64_t outgrown = std::max(last.file.bytes / kReplayCost, config_.early_checkpoint_bytes);
  // A start would otherwise build the large state that a small load has replaced, and need the memory for it.
  const bool replaced = loaded != 0 && last.file.bytes >= config_.early_checkpoint_bytes;
  if (tail >= config_.checkpoint_bytes || loaded >= outgrown || replaced) return Need::kUrgent;
  // No record may come that would make a checkpoint due, if the next does not fit.
  const bool bars_a_record = tail >= std::max(idle_log_bytes(config_.log_limit) / 2, kHarmlessTail) &&
                             tail + kMaxRecordBytes > usable(config_.log_limit, false);
  return tail + loaded >= outgrown || bars_a_record ? Need::kEarly : Need::kNone;
}

bool CheckpointPolicy::should_write(const CheckpointerNews& own, const Ledger& ledger,
                                    const LogPoint& applied, Time now) {
  config_.adopt(ledger.settings());
  bool any_resting = resting(now);
  bool any_writing = false;
  int rank = 0;
  for (const auto& [checkpointer, peer] : peers_) {
    const CheckpointerNews& news = peer.news;
    if (!counts(peer, now)) continue;
    any_resting = any_resting || news.resting;
    any_writing = any_writing || news.writing;
    if (std::tie(news.is_root, checkpointer) < std::tie(own.is_root, self_)) ++rank;
  }
  const Need wanted = need(own, ledger, applied);
  if (wanted == Need::kNone || (wanted == Need::kEarly && any_resting)) {
    due_since_.reset();
    return false;
  }
  if (!due_since_) due_since_ = now;
  const std::uint64_t tail = applied.offset - own.newest.value_or(CheckpointFile{}).point.offset;
  const Duration delay = any_writing && can_wait(tail) ? kLongestWrite : 2 * rank * config_.link_timeout;
  const bool pauses = now - started_at_ < config_.link_timeout &&
                      applied.offset < started_offset_ + config_.log_limit / kPausesInLog;
  if (now - *due_since_ < delay || pauses) return false;
  started_at_ = now;
  started_offset_ = applied.offset;
  due_since_.reset();
  return true;
}

void CheckpointPolicy::wrote(Duration cost, Time now) {
  rested_at_ = now + kRest * cost;
  needed_ = {};
}

void CheckpointPolicy::copy_ended(const FileId& file, bool failed, Time now) {
  std::erase_if(running_, [&](const RunningCopy& each) { return each.copy.checkpoint.file == file; });
  if (!failed) return;
  std::erase_if(failed_, [&](const auto& each) { return now - each.second >= kCopyAgainAfter; });
  failed_[file] = now;
}

}  // namespace gracetree::protocol
