#include "cluster/history/backup_writer.hpp"

#include <fmt/format.h>

#include "cluster/agent/apply/resume_state.hpp"
#include "cluster/client/settings.hpp"
#include "cluster/config/settings.hpp"
#include "cluster/io/known_coordinators.hpp"
#include "gracetree/domain.hpp"
#include "host/os/clock.hpp"

namespace gracetree::cluster::history {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// Few and large files keep the index small.
constexpr std::uint64_t kStretchBytes = 256 << 20;
/// Longer than a coordinator waits for its own event loop.
constexpr auto kCheckpointPatience = 3s;
constexpr auto kRetryPause = 50ms;
/// These two together keep a follower within a second of the log. A needless change of coordinator costs only
/// a connection.
constexpr auto kFollowPatience = 300ms;
constexpr auto kSavePeriod = 200ms;

std::uint64_t now_ms() { return ms_of(std::chrono::system_clock::now()); }

}  // namespace

BackupWriter::BackupWriter(const Config& config, MemberIndex member, const fs::path& folder,
                           std::chrono::milliseconds timeout)
    : config_(config), member_(member), timeout_(timeout), recording_(folder, config, kStretchBytes) {
  // A restore refuses a folder with any damage, so nothing that was added to one could be restored.
  try {
    check_files(folder, recording_.index());
  } catch (const Error& damage) {
    throw Error(fmt::format("{}; name a new folder", damage.what()));
  }
}

Status BackupWriter::confirmed_status() try {
  Session session(config_, member_, {.timeout = timeout_});
  Status status = cluster::confirmed_status(session, Clock::now() + timeout_);
  if (!status.log_lost.empty()) throw Error("the log has lost changes; see `gracetree status`");
  return status;
} catch (const Error& error) {
  throw Unavailable(error.what());
}

std::vector<Member> BackupWriter::coordinators_in_order(const Status& status) const {
  std::vector<Member> order = coordinators_to_dial(config_, member_);
  std::ranges::stable_sort(order, {}, [&](const Member& each) {
    const std::string& name = each.name;
    return std::pair(std::ranges::count(status.silent_coordinators, name), status.local.name == name);
  });
  return order;
}

void BackupWriter::add_checkpoint() {
  std::optional<Clock::time_point> deadline;
  for (;; host::sleep_for(kRetryPause)) {
    const std::uint64_t time_ms = now_ms();
    const Status status = confirmed_status();
    std::string failures;
    for (const Member& coordinator : coordinators_in_order(status)) {
      try {
        return copy_checkpoint(coordinator, status, time_ms);
      } catch (const Unavailable& failure) {
        failures += fmt::format("; {}", failure.what());
      }
    }
    if (!deadline) deadline = Clock::now() + timeout_;
    if (Clock::now() > *deadline) throw Unavailable("no coordinator gives a checkpoint" + failures);
  }
}

// A checkpoint does not hold the settings. If they are the same before and after it, they are those of its
// point.
void BackupWriter::copy_checkpoint(const Member& coordinator, const Status& status, std::uint64_t time_ms) {
  CoordinatorSource source(config_, member_, coordinator, kCheckpointPatience);
  const auto [checkpoint, file] =
      source.checkpoint({static_cast<std::uint64_t>(status.local.progress.accepted)});
  Base base{checkpoint, now_ms(), {}, status.settings_version};
  if (confirmed_status().settings_version != status.settings_version)
    throw Unavailable("the settings keep changing");
  for (const auto& [key, value] : status.settings) base.settings[key] = parse_setting(key, value);
  recording_.copy(file);
  // The checkpoint may have changes that came after `time_ms`, and only the history knows when.
  try {
    const Index kept = source.index(checkpoint.point.position);
    if (const auto exact = time_at(source, kept.spans.front(), checkpoint.point))
      base.time_ms = time_ms = std::max(time_ms, *exact);
  } catch (const Unavailable&) {  // NOLINT(bugprone-empty-catch): the two times still bound it
  }
  recording_.begin_span(checkpoint.point, time_ms);
  recording_.add_base(std::move(base));
}

/// A coordinator that is cut off from the root answers, and sends nothing. The local member shows that.
class BackupWriter::Follower {
 public:
  Follower(BackupWriter& writer, std::stop_token stop, Listener listener)
      : writer_(writer),
        recording_(writer.recording_),
        stop_(std::move(stop)),
        listener_(std::move(listener)) {}

  void run() {
    std::size_t lacking = 0;
    for (MemberIndex next = 0; !stop_.stop_requested(); host::sleep_for(kRetryPause)) {
      const LogPoint before = recording_.span().end;
      const std::vector<Member> coordinators = coordinators_to_dial(writer_.config_, writer_.member_);
      try {
        follow(coordinators[next++ % coordinators.size()]);
      } catch (const NotKept& lack) {
        if (recording_.span().end != before) lacking = 0;
        // Each has been asked twice, and the others could not answer or lacked it too.
        if (++lacking >= 2 * coordinators.size()) {
          bridge_gap(lack);
          lacking = 0;
        }
      } catch (const Unavailable& failure) {
        if (Clock::now() - told_at_ > writer_.timeout_) {
          listener_.stalled(failure.what());
          told_at_ = Clock::now();
        }
        if (recording_.span().end != before) lacking = 0;
      }
      // A distant coordinator needs longer for its first batch.
      if (recording_.span().end == before)
        patience_ = std::min<Clock::duration>(patience_ * 3 / 2, kCheckpointPatience);
      if (failure_) std::rethrow_exception(failure_);
      save();
    }
  }

 private:
  /// The local member had every change that was accepted before `time_ms` when it was at `applied`.
  struct Goal {
    std::uint64_t time_ms = 0;
    LogPoint applied;
  };

  void follow(const Member& coordinator) {
    moved_at_ = Clock::now();
    CoordinatorSource log(writer_.config_, writer_.member_, coordinator, kCheckpointPatience,
                          [this] { return !goes_on(); });
    log.follow_log(recording_.span().end, [&](const protocol::Delivery& batch) {
      if (const auto& stage = batch.switches_to())
        recording_.copy(CoordinatorSource(writer_.config_, writer_.member_, coordinator, kCheckpointPatience)
                            .open(stage->file));
      recording_.append(batch);
      patience_ = kFollowPatience;
      moved_at_ = Clock::now();
      return true;
    });
  }

  /// Is called between frames, and while the stream waits. The stream would take a failure for its own.
  bool goes_on() try {
    if (Clock::now() - looked_at_ >= kSavePeriod) {
      looked_at_ = Clock::now();
      if (!goal_) set_goal();
      // Only an equal point proves anything, since the member may follow a log that has lost the backup's
      // end.
      if (goal_ && goal_->applied == recording_.span().end) recording_.note_current(goal_->time_ms);
      if (goal_ && goal_->applied.position <= recording_.span().end.position) goal_.reset();
      if (!goal_) moved_at_ = Clock::now();
      save();
      moved_at_ += Clock::now() - std::exchange(looked_at_, Clock::now());
    }
    return !stop_.stop_requested() && Clock::now() - moved_at_ < patience_;
  } catch (const Error&) {
    failure_ = std::current_exception();
    return false;
  }

  void set_goal() try {
    const Config& config = writer_.config_;
    const auto domain =
        Domain::open(config.members[writer_.member_].domain, {.create = false, .housekeeping = false});
    const auto asked_at = std::chrono::system_clock::now();
    const auto staleness = Staleness(domain).get();
    if (const ResumeState* resume = ResumeState::find(domain))
      goal_ = {staleness ? ms_of(asked_at - *staleness) : 0, resume->point()};
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the member is being restarted
  }

  void save() {
    if (recording_.is_saved()) return;
    recording_.save();
    note_saved();
  }

  void note_saved() {
    told_at_ = Clock::now();
    listener_.saved();
  }

  void bridge_gap(const NotKept& lack) try {
    if (std::exchange(bridged_to_, {}) == recording_.span().end)
      throw Error(fmt::format("no coordinator keeps the log for a backup to follow ({})", lack.what()));
    const std::uint64_t before_ms = recording_.span().end_time_ms;
    writer_.add_checkpoint();
    listener_.skipped(time_of(before_ms));
    bridged_to_ = recording_.span().end;
    goal_.reset();
    note_saved();
  } catch (const Unavailable&) {  // NOLINT(bugprone-empty-catch): the next round tries again
  }

  BackupWriter& writer_;
  Recording& recording_;
  const std::stop_token stop_;
  const Listener listener_;
  Clock::time_point told_at_ = Clock::now();
  std::optional<Goal> goal_;
  std::optional<LogPoint> bridged_to_;
  std::exception_ptr failure_;
  Clock::duration patience_ = kFollowPatience;
  Clock::time_point moved_at_, looked_at_;
};

void BackupWriter::follow(const std::stop_token& stop, const Listener& listener) {
  Follower(*this, stop, listener).run();
}

}  // namespace gracetree::cluster::history
