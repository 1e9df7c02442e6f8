// A client's connection to one server.
//
// gRPC pings a server that has sent nothing for a while, and gives it up if no answer comes. That would take
// slowness for death in two ways. A ping waits behind the client's own upload. And an answer lies unread
// while no thread waits in gRPC, as when the output is blocked. A thread that reads the server's heartbeat
// cures both: while bytes arrive, no ping is sent.
#pragma once

#include <gracetree.grpc.pb.h>

#include <mutex>
#include <thread>

#include "cluster/config/client_rights.hpp"

namespace gracetree::remote {

// Any thread may call.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // An upload of fewer bytes holds up no ping for long.
  static constexpr std::size_t kShortUploadBytes = 4096;

  // Dials at the first call.
  Connection(const std::string& address, const cluster::ClientCredentials& files);

  grpc::Channel& channel() const { return *channel_; }
  v1::Rules::Stub& stub() const { return *stub_; }
  // To be called before a longer upload, or a download whose reader may pause. The heartbeat lasts until the
  // connection breaks.
  void follow_heartbeat();

 private:
  const std::shared_ptr<grpc::Channel> channel_;
  const std::unique_ptr<v1::Rules::Stub> stub_;
  std::mutex mutex_;  // Guards follower_.
  std::atomic<bool> follows_ = false;
  std::jthread follower_;
};

}  // namespace gracetree::remote
