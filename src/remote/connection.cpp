#include "remote/connection.hpp"

#include <grpcpp/create_channel.h>

#include "remote/convert.hpp"

namespace gracetree::remote {
namespace {

// The silence before a ping, and the wait for its answer.
constexpr int kPingMilliseconds = 2000;
// A server that is paused takes connections, and never answers.
constexpr int kConnectMilliseconds = 3000;

std::shared_ptr<grpc::Channel> dial(const std::string& address, const cluster::ClientCredentials& files) {
  grpc::ChannelArguments arguments;
  arguments.SetSslTargetNameOverride(files.server_name);
  arguments.SetMaxReceiveMessageSize(kMaxMessageBytes);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, kPingMilliseconds);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kPingMilliseconds);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, kConnectMilliseconds);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 500);
  return grpc::CreateCustomChannel(
      "dns:///" + address, grpc::SslCredentials({files.authority, files.key, files.certificate}), arguments);
}

}  // namespace

Connection::Connection(const std::string& address, const cluster::ClientCredentials& files)
    : channel_(dial(address, files)), stub_(v1::Rules::NewStub(channel_)) {}

// The request is sent from the caller's thread, so that it goes before the upload.
void Connection::follow_heartbeat() {
  const std::lock_guard lock(mutex_);
  if (follows_) return;
  follower_ = {};
  struct Stream {
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientReader<v1::Beat>> reader;
  };
  auto stream = std::make_unique<Stream>();
  stream->reader = stub_->Heartbeat(&stream->context, {});
  follows_ = true;
  follower_ = std::jthread([this, beats = std::move(stream)](const std::stop_token& stop) {
    const std::stop_callback cancelling(stop, [&] { beats->context.TryCancel(); });
    for (v1::Beat beat; beats->reader->Read(&beat);) continue;
    beats->reader->Finish();
    follows_ = false;
  });
}

}  // namespace gracetree::remote
