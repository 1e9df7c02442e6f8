// Sends checkpoint files from coordinators to members that are too far behind for the log.
#pragma once

#include <asio/thread_pool.hpp>
#include <deque>
#include <future>
#include <map>

#include "cluster/agent/context.hpp"
#include "cluster/io/files.hpp"
#include "cluster/io/stop_flag.hpp"

namespace gracetree::cluster {

/// Serves a few members at a time, or more if the file is small, which bounds its memory. The root serves
/// only if no other can.
class CheckpointServer {
 public:
  struct Files {
    std::function<std::optional<protocol::Position>()> newest;
    std::function<fs::path(protocol::Position)> path_of;
  };

  CheckpointServer(Context& context, Files files);

 private:
  using Clock = std::chrono::steady_clock;

  /// Kept open, so that a slow member can finish a file that has been replaced.
  struct Reading {
    protocol::Position position;
    File file;
    std::uint64_t size = 0;
    Clock::time_point used;
  };

  void serve(Service service, std::string (CheckpointServer::*answer)(std::string_view));
  std::string offer(std::string_view request);
  std::string read_block(std::string_view request);
  Reading& open(MemberIndex member, protocol::Position position);

  Context& context_;
  Files files_;
  std::map<MemberIndex, Reading> readings_;  // Belongs to thread_.
  std::optional<asio::thread_pool> thread_;
};

/// One file's bytes, with the next few blocks always on their way. Calls block, and throw Error.
class CheckpointDownload {
 public:
  /// Waits its turn while the coordinators that have such a checkpoint are busy.
  CheckpointDownload(Context& context, protocol::Position at_least, const StopFlag& stop);

  [[nodiscard]] protocol::Position position() const { return position_; }
  /// Empty at the end.
  std::string next_block();

 private:
  bool find_source(protocol::Position at_least);
  std::future<Requests::Reply> ask(std::uint64_t offset);

  Context& context_;
  const StopFlag& stop_;
  MemberIndex source_ = 0;
  protocol::Position position_;
  std::uint64_t size_ = 0;
  std::uint64_t offset_ = 0;
  std::deque<std::future<Requests::Reply>> asked_;  // For the blocks from offset_ on.
  std::chrono::milliseconds timeout_;
};

}  // namespace gracetree::cluster
