// One coordinator's etcd process.
#pragma once

#include "cluster/io/child.hpp"
#include "cluster/io/tls.hpp"
#include "cluster/store/etcd/command_line.hpp"

namespace gracetree::cluster::etcd {

class Process {
 public:
  /// Throws Error if etcd_program is missing, or is a release that must not run on this data.
  Process(const Config& config, MemberIndex self);
  ~Process() { stop(); }

  /// While it is stopped: throws Error if the program has been replaced by such a release, or if something
  /// else listens on its ports.
  void require_startable();
  /// The process ends with the calling thread at the latest.
  void start(const Launch& launch);
  /// Returns once it has ended.
  void stop();

  [[nodiscard]] bool running() { return child_ && !child_->exit_status(); }
  [[nodiscard]] pid_t pid() { return running() ? child_->pid() : 0; }
  [[nodiscard]] Release release() const { return version_.release; }
  [[nodiscard]] Version version() const { return version_; }
  [[nodiscard]] const UpgradePermit& permit() const { return permit_; }
  /// Gives the running process the certificate that the agent now uses. Returns whether the agent has other
  /// authorities than those that the process has read, which only a restart changes.
  [[nodiscard]] bool follow_certificates();
  /// How long its threads, together, have waited for a core since the last call.
  std::chrono::nanoseconds take_wait_for_cores();
  /// Empties its log file if that has grown large.
  void bound_log() const;

 private:
  void check_release();

  const Config& config_;
  MemberIndex self_;
  std::filesystem::path log_;
  std::optional<std::filesystem::file_time_type> checked_;  // The program's time of change.
  Version version_;
  UpgradePermit permit_;
  TlsSource tls_;
  std::string trusted_;
  std::chrono::nanoseconds waited_{};
  std::optional<Child> child_;
};

}  // namespace gracetree::cluster::etcd
