// The side of wire.hpp that asks. It dials one coordinator for each request.
#pragma once

#include "cluster/history/source.hpp"
#include "cluster/io/greeting.hpp"

namespace gracetree::cluster::history {

/// The coordinator failed, refused or fell silent. Another may do better.
class Unavailable : public Error {
 public:
  using Error::Error;
};

/// The coordinator's history lacks what was asked for.
class NotKept : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

/// That member of the cluster file, with its id set.
Member identified_member(const Config& config, MemberIndex member);

/// Failures throw Unavailable.
class CoordinatorSource final : public Source {
 public:
  /// Opens a stream of StreamKind::kHistory.
  using Dial = std::function<std::unique_ptr<Stream>(Deadline, const ShouldCancel&)>;

  /// `patience` is how long the coordinator may be silent.
  CoordinatorSource(std::string name, Dial dial, std::chrono::milliseconds patience,
                    ShouldCancel should_cancel = {});
  /// For a command, which has the certificate of `self`. The coordinator's id must be set.
  CoordinatorSource(const Config& config, MemberIndex self, const Member& coordinator,
                    std::chrono::milliseconds patience, ShouldCancel should_cancel = {});

  /// Waits until the coordinator has a checkpoint that covers the position.
  std::pair<protocol::CheckpointFile, FileReader> checkpoint(protocol::Position at_least);
  /// Waits until the history has reached the position. It has one span.
  Index index(protocol::Position at_least);
  FileReader open(const FileId& file) override;
  void read_log(const LogPoint& after, const LogPoint& end, const Visit& visit) override;
  /// Visits each batch as the coordinator gets it, until `visit` returns false.
  void follow_log(LogPoint after, const Visit& visit);

 private:
  class Exchange;

  const std::string name_;
  const Dial dial_;
  const std::chrono::milliseconds patience_;
  const ShouldCancel should_cancel_;
};

}  // namespace gracetree::cluster::history
