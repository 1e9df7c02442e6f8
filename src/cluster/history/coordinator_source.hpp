// A command's side of wire.hpp. It dials one coordinator, with the certificate of a member on this machine.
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

/// Failures throw Unavailable.
class CoordinatorSource final : public Source {
 public:
  /// `patience` is how long the coordinator may be silent.
  CoordinatorSource(const Config& config, MemberIndex self, MemberIndex coordinator,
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

  const std::uint64_t cluster_;
  Member self_, coordinator_;
  const Credentials credentials_;  // Read for each request, since they may be renewed.
  const std::chrono::milliseconds patience_;
  const ShouldCancel should_cancel_;
};

}  // namespace gracetree::cluster::history
