// Keeps the log that a coordinator's replica is given, and some of its checkpoints, in the folder `history`.
//
// - The history is one unbroken span that ends at the live log. After a gap that the store cannot fill, or a
//   log that forks from it, it starts again, and a Mender fills in what comes before.
// - No commit waits for it. The event loop only queues each batch, and one background thread does the rest.
// - While the log has room, it is trimmed only as far as the history is flushed, so a kill or a power
//   cut leaves no gap.
// - It takes at most `history_bytes`, and leaves the disk the room that the log and checkpoints may need.
#pragma once

#include <deque>

#include "cluster/files/member_files.hpp"
#include "cluster/history/mender.hpp"
#include "cluster/store/store.hpp"

namespace gracetree::cluster::history {

class Keeper {
 public:
  struct View {
    /// Null unless the history is known to be of the live log. It has one span.
    std::shared_ptr<const Index> index;
    /// Why it is shorter than `history_bytes` allows, if it is.
    std::string problem;
  };

  /// Make it after the store, and destroy it first.
  Keeper(Context& context, MemberFiles& files, Store& store);
  ~Keeper();

  [[nodiscard]] const fs::path& folder() const { return folder_; }
  /// Any thread may call it.
  [[nodiscard]] View view() const;
  void describe(NodeStatus& status) const;

 private:
  using Clock = std::chrono::steady_clock;
  using BatchPointer = std::shared_ptr<const protocol::Batch>;
  struct Queued {
    BatchPointer batch;
    Pin loaded;
  };

  void enqueue(const BatchPointer& batch);
  void run();
  void work(const std::deque<Queued>& batches);
  void open();
  void record(const BatchPointer& batch);
  bool append(const BatchPointer& batch);
  bool fill_from_store(const LogPoint& through);
  void start_again(const protocol::Batch& next);
  void begin_at(const LogPoint& start, std::uint64_t time_ms);
  void mend(std::uint64_t limit);
  /// The time by which the history had that point, if it has it.
  [[nodiscard]] std::optional<std::uint64_t> time_at(const LogPoint& point) const;
  void add_base(std::uint64_t limit);
  [[nodiscard]] std::uint64_t find_limit();
  void give_up(const std::string& problem);
  void publish();

  Context& context_;
  MemberFiles& files_;
  Store& store_;
  const fs::path folder_, earlier_folder_;
  StopFlag stop_;

  mutable std::mutex mutex_;  // Guards the next five.
  std::condition_variable arrived_;
  std::deque<Queued> queue_;
  std::uint64_t queued_bytes_ = 0;
  bool has_mended_ = false;
  View view_;

  // In batches: the last that the event loop has queued, and the last that needs no more flushing.
  std::uint64_t queued_through_ = 0;
  std::atomic<std::uint64_t> flushed_through_;

  // These belong to the thread.
  std::optional<Recording> recording_;
  std::optional<Mender> mender_;
  bool may_lack_earlier_ = false;  // Other coordinators have yet to be asked for what comes before.
  bool is_of_live_log_ = false;
  std::optional<protocol::Epoch> checked_epoch_;  // Of the batches that the replica is given a second time.
  LogPoint tried_base_;
  std::uint64_t taken_through_ = 0;
  std::string problem_;
  Clock::time_point saved_at_, retry_at_;

  std::thread thread_;
};

}  // namespace gracetree::cluster::history
