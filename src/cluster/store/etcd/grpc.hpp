// Blocking gRPC calls to one coordinator's etcd, over HTTP/2. One thread may use a channel at a time.
#pragma once

#include <chrono>
#include <functional>
#include <memory>

#include "cluster/io/stream.hpp"
#include "cluster/store/etcd/grpc_session.hpp"

namespace gracetree::cluster::etcd {

/// The call failed on this side, as for want of descriptors, so it says nothing about etcd.
class LocalFailure : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

/// Says how much to add to each timeout just now. It may be empty.
using Allowance = std::function<std::chrono::milliseconds()>;

class GrpcChannel {
 public:
  /// Connects at the first call, and again after a failure. Only a benchmark's own etcd needs no
  /// `credentials`.
  GrpcChannel(Member target, std::optional<Credentials> credentials, ShouldCancel should_cancel = {},
              Allowance allowance = {});
  ~GrpcChannel();
  GrpcChannel(const GrpcChannel&) = delete;
  GrpcChannel& operator=(const GrpcChannel&) = delete;

  /// `method` is like "KV/Range". Connecting, if need be, has a `timeout` of its own.
  std::string call(std::string_view method, std::string_view request, std::chrono::milliseconds timeout);

  using Receive = GrpcSession::Receive;
  /// Sends one request and passes on each message of the response, until it ends or the time is up.
  void stream(std::string_view method, std::string_view request, std::chrono::milliseconds timeout,
              const Receive& receive);
  /// The next call connects again.
  void disconnect();

 private:
  class Link;

  Member target_;
  std::optional<Credentials> credentials_;
  std::optional<TlsSource> tls_;
  ShouldCancel should_cancel_;
  Allowance allowance_;
  std::unique_ptr<Link> link_;
};

}  // namespace gracetree::cluster::etcd
