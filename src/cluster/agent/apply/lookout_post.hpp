// Runs a replica's Lookout, so that the root goes on proposing while its applier is slow to make a switch.
#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <thread>

#include "cluster/agent/context.hpp"
#include "cluster/protocol/log/record.hpp"

namespace gracetree::cluster {

/// Leaves the hosts most of their time for writers.
inline constexpr std::chrono::milliseconds kGapBetweenProposals{2};

class LookoutPost {
 public:
  explicit LookoutPost(Context& context) : context_(context) {}

  /// These follow the applier's queue of batches. Any thread may call them.
  void note_waiting(const protocol::Delivery& batch);
  void note_done();
  /// The lookout runs until the result is dropped. For the applier's thread, while the first batch that waits
  /// is the switch. It may give no thread.
  [[nodiscard]] std::jthread run(std::unique_ptr<Lookout> lookout);
  [[nodiscard]] bool is_running() const { return is_running_; }

  /// Called on the event loop, and belongs to it. False if the root cannot take the proposal yet.
  std::function<bool(const Proposal&)> on_proposal;

 private:
  void watch(Lookout& lookout, const std::stop_token& stop);
  std::optional<protocol::Delivery> waiting(std::size_t index);
  /// The result gives the proposal back if it was not taken.
  std::future<std::optional<Proposal>> offer(Proposal proposal);

  Context& context_;
  std::atomic<bool> is_running_ = false;
  std::mutex mutex_;
  std::deque<protocol::Delivery> waiting_;
};

}  // namespace gracetree::cluster
