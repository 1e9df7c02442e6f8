// Copies a running cluster's data into a Recording, from whichever coordinator answers.
#pragma once

#include <stop_token>

#include "cluster/history/coordinator_source.hpp"
#include "cluster/history/recording.hpp"

namespace gracetree::cluster::history {

/// Failures throw Error.
class BackupWriter {
 public:
  /// `member` runs on this machine. `timeout` is how long the cluster may fail to answer.
  BackupWriter(const Config& config, MemberIndex member, const fs::path& folder,
               std::chrono::milliseconds timeout);

  /// Begins a span with a checkpoint that has every change accepted before the call. Throws Unavailable if
  /// the cluster is at fault.
  void add_checkpoint();
  struct Listener {
    std::function<void()> saved;                      ///< More is on the disk.
    std::function<void(const std::string&)> stalled;  ///< Nothing has been saved for the timeout, and why.
    /// No coordinator had the log after this time, so a new span has been begun.
    std::function<void(LogTime)> skipped;
  };
  /// Adds the log as it grows, until `stop` is requested. It waits out every failure of the cluster.
  void follow(const std::stop_token& stop, const Listener& listener);
  [[nodiscard]] bool is_empty() const { return recording_.index().spans.empty(); }
  [[nodiscard]] const Span& span() const { return recording_.span(); }

 private:
  class Follower;

  /// The root comes last, so that it is spared the work.
  [[nodiscard]] std::vector<Member> coordinators_in_order(const Status& status) const;
  /// Throws Unavailable.
  void copy_checkpoint(const Member& coordinator, const Status& status, std::uint64_t time_ms);
  /// Its `local` is the root.
  Status confirmed_status();

  const Config& config_;
  const MemberIndex member_;
  const std::chrono::milliseconds timeout_;
  Recording recording_;
};

}  // namespace gracetree::cluster::history
