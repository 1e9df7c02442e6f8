// A host's copy of a logged checkpoint and of the log after it, so that a reboot needs little from the
// network.
//
// - It is only a cache. Nothing waits for it to be written, and any failure merely shortens it.
// - Yet a cache that the log does not extend may be the last copy of accepted changes. It gives way only
//   after `down --drop-replicas`, and is then kept under another name. So is one that the root cannot judge.
// - Every host ends its stretches of the log at the same batches. So hosts that lose power together ask for
//   the rest from the same point, and can pass it on to each other.
// - It holds no switch. After a load it starts again from the next checkpoint.
#pragma once

#include <atomic>
#include <deque>

#include "cluster/files/cached_log.hpp"
#include "cluster/files/member_files.hpp"
#include "cluster/protocol/host/host.hpp"

namespace gracetree::cluster {

class HostCache {
 public:
  struct Contents {
    CheckpointFile checkpoint;
    protocol::LogPoint end;
  };

  /// Reads the names of what is there. Writing begins with the first call of note_checkpoint() or append().
  HostCache(Context& context, MemberFiles& files, const fs::path& folder);
  ~HostCache();

  /// What was there at the start.
  [[nodiscard]] const std::optional<Contents>& found() const { return found_; }
  /// As protocol::HostStart::stands_by_cache.
  [[nodiscard]] bool outranks_log() const { return !given_up_; }
  /// As protocol::HostStart::history, for a host that starts at `point`.
  [[nodiscard]] protocol::History history_of(const protocol::LogPoint& point) const {
    return found_ && found_->end == point ? found_history_ : protocol::History{};
  }
  /// Visits the batches after that checkpoint. Throws if one cannot be read.
  void replay(const std::function<void(const protocol::Delivery&)>& visit);

  // These return at once, and any thread may make them.

  /// The replica has applied this batch.
  void append(const protocol::Delivery& batch);
  /// The log names this checkpoint as its newest.
  void note_checkpoint(const CheckpointFile& checkpoint);
  /// The host's ledger has come this far.
  void note_seen(const CachedLog::Seen& seen);
  /// Whether the host is falling behind the log. No checkpoint is fetched meanwhile.
  void note_lag(bool lags) { lags_ = lags; }
  /// Whether the host holds only parts of the data. It then keeps no checkpoint, which has all of them.
  void note_partial(bool is_partial) { is_partial_ = is_partial; }
  /// The replica was restored from this checkpoint, so keeping it costs no fetch.
  void note_restored(const CheckpointFile& checkpoint);
  /// What is on the disk is of no use. It is deleted if the log extends it, and otherwise set aside.
  /// A last copy stays in place until the replica follows a log.
  void discard(protocol::CacheVerdict verdict);

 private:
  using Clock = std::chrono::steady_clock;

  /// What the other threads have asked for since the cache's own thread last looked.
  struct News {
    std::deque<CachedLog::Stretch> stretches;
    std::optional<CheckpointFile> restored;
    Pin restored_file;
    bool discard = false;
  };
  /// How the log stands.
  struct View {
    std::optional<CheckpointFile> newest;
    std::uint64_t last_switch = 0;  // Batches through it.
    std::uint64_t open_after = 0;   // Batches before those that are in no stretch yet.
  };
  struct Wanted {
    CheckpointFile checkpoint;
    Pin file;
    bool restored = false;  // All of it has arrived, though it may not be flushed yet.
    std::uint64_t arrivals = 0;
    Clock::time_point advanced_at = Clock::now();
  };

  [[nodiscard]] bool is_worth_keeping(const CheckpointFile& checkpoint) const;
  void end_stretch(std::uint64_t through);
  [[nodiscard]] unsigned turn() const;
  void run();
  void step(const News& news, const View& view);
  void set_aside();
  void name_history_through(protocol::Position position);
  void choose_checkpoint(const View& view, bool is_usable);
  void fetch_checkpoint();

  Context& context_;
  MemberFiles& files_;
  const fs::path folder_;
  std::optional<Contents> found_;
  protocol::History found_history_;

  std::atomic<bool> given_up_ = false;  // The folder has the mark of given_up_changes.hpp.
  std::atomic<bool> lags_ = false;
  std::atomic<bool> is_partial_ = false;
  std::atomic<protocol::CacheVerdict> verdict_{};  // As discard() was told.

  std::mutex disk_mutex_;         // Guards log_.
  std::optional<CachedLog> log_;  // Empty if the cache cannot be used.
  std::optional<Wanted> wanted_;  // These seven belong to the thread.
  protocol::Position cached_through_;
  protocol::Position named_through_;  // By this agent. An earlier one may have followed another log.
  Clock::time_point renewed_at_{};
  std::optional<Clock::time_point> renew_at_;  // This host's turn, once a renewal is due.
  bool must_discard_ = false;                  // Nothing is added until a discard has succeeded.
  std::string problem_;

  std::mutex mutex_;  // Guards the fields down to closing_.
  std::condition_variable changed_;
  CachedLog::Stretch open_;
  News news_;
  View view_;
  CachedLog::Seen seen_;
  bool stirred_ = false;
  bool closing_ = false;
  std::thread thread_;
};

}  // namespace gracetree::cluster
