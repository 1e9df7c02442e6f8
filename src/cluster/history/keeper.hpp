// Keeps the log that a coordinator's replica is given, and some of its checkpoints, in the folder `history`.
//
// - The history is one unbroken span that ends at the live log. After a gap that the store cannot fill, or a
//   log that forks from it, it starts again. The other coordinators have histories of their own.
// - Nothing waits for it. The event loop only queues each batch, and one background thread does the rest.
// - It takes at most `history_bytes`, and leaves the disk the room that the log and checkpoints may need.
#pragma once

#include <deque>

#include "cluster/files/member_files.hpp"
#include "cluster/history/recording.hpp"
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
  /// The time by which the history had that point, if it has it.
  [[nodiscard]] std::optional<std::uint64_t> time_at(const LogPoint& point) const;
  void add_base(std::uint64_t limit);
  [[nodiscard]] std::uint64_t find_limit();
  void give_up(const std::string& problem);
  void publish();

  Context& context_;
  MemberFiles& files_;
  Store& store_;
  const fs::path folder_;
  const std::function<void(const BatchPointer&)> earlier_listener_;
  StopFlag stop_;

  mutable std::mutex mutex_;  // Guards the next four.
  std::condition_variable arrived_;
  std::deque<Queued> queue_;
  std::uint64_t queued_bytes_ = 0;
  View view_;

  // These belong to the thread.
  std::optional<Recording> recording_;
  bool is_of_live_log_ = false;
  std::optional<protocol::Epoch> checked_epoch_;  // Of the batches that the replica is given a second time.
  LogPoint tried_base_;
  std::string problem_;
  Clock::time_point saved_at_, retry_at_;

  std::thread thread_;
};

}  // namespace gracetree::cluster::history
