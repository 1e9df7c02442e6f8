#include "remote/link.hpp"

#include <fmt/format.h>
#include <grpcpp/create_channel.h>

#include "cluster/config/client_rights.hpp"
#include "host/os/clock.hpp"
#include "remote/convert.hpp"

namespace gracetree::remote {
namespace {

using namespace classifier;
using grpc::StatusCode;

// A server that is paused takes connections, and never answers.
constexpr int kPatienceMilliseconds = 3 * kPingMilliseconds;
constexpr std::chrono::milliseconds kRetryPause{100};

bool is_mistake(const grpc::Status& status) {
  const StatusCode code = status.error_code();
  return code == StatusCode::INVALID_ARGUMENT || code == StatusCode::PERMISSION_DENIED ||
         code == StatusCode::UNAUTHENTICATED;
}

}  // namespace

void fail(const grpc::Status& status) {
  if (is_mistake(status)) throw InputError(status.error_message());
  throw cluster::Error(status.error_message());
}

Link::Link(const Servers& target, std::chrono::milliseconds timeout, const RuleScope& scope) {
  scope_.set_table(scope.table);
  scope_.set_author(scope.author);
  scope_.set_timeout_ms(static_cast<std::uint32_t>(timeout.count()));
  const auto files = cluster::ClientCredentials::read(target.credentials);
  const auto credentials = grpc::SslCredentials({files.authority, files.key, files.certificate});
  grpc::ChannelArguments arguments;
  arguments.SetSslTargetNameOverride(files.server_name);
  arguments.SetMaxReceiveMessageSize(kMaxMessageBytes);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, kPingMilliseconds);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kPatienceMilliseconds);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, kPatienceMilliseconds);  // the time to connect in
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 500);
  for (const std::string& address : target.addresses) {
    const auto channel = grpc::CreateCustomChannel("dns:///" + address, credentials, arguments);
    servers_.push_back({address, channel, v1::Rules::NewStub(channel)});
  }
}

void Link::ask(const Call& call) {
  using Clock = std::chrono::steady_clock;
  const auto deadline = Clock::now() + std::chrono::milliseconds(scope_.timeout_ms());
  for (std::size_t tries = 1;; ++tries) {
    std::size_t place = current_;
    grpc::ClientContext context;
    const grpc::Status status = call(*servers_[place].stub, context);
    if (status.ok()) return;
    if (is_mistake(status) || status.error_code() == StatusCode::OUT_OF_RANGE) fail(status);
    const std::string& address = servers_[place].address;
    current_.compare_exchange_strong(place, (place + 1) % servers_.size());
    if (tries >= servers_.size() && Clock::now() >= deadline)
      throw cluster::Error(fmt::format("no server can answer; {}: {}", address, status.error_message()));
    // A channel makes its connection again only while some thread waits in gRPC.
    if (tries >= servers_.size()) {
      const auto until = std::chrono::system_clock::now() + kRetryPause;
      if (servers_[current_].channel->WaitForConnected(until)) host::sleep_for(kRetryPause);
    }
  }
}

Link::Route Link::route_for(const std::string& table) {
  const std::lock_guard lock(session_mutex_);
  v1::Scope scope = scope_;
  scope.set_table(table);
  const Server& server = servers_[current_];
  const bool moves = wants_to_move_.exchange(false) && server.stub.get() == session_began_at_;
  if (moves) current_ = (current_ + 1) % servers_.size();
  if (moves || server.stub.get() != session_began_at_ ||
      server.channel->GetState(false) != GRPC_CHANNEL_READY) {
    session_began_at_ = nullptr;
    scope.set_session(has_unknown_ ? session_ : 0);
    ask([&](Stub& stub, grpc::ClientContext& context) {
      v1::Session session;
      grpc::Status status = stub.Begin(&context, scope, &session);
      if (status.ok()) std::tie(session_, session_began_at_) = std::pair(session.id(), &stub);
      return status;
    });
    has_unknown_ = false;
  }
  scope.set_session(session_);
  return {*session_began_at_, std::move(scope)};
}

ChangeReceipt Link::receive(const v1::Receipt& receipt) {
  const bool judged =
      receipt.effect() == v1::Receipt::APPLIED || receipt.rejection() != v1::Receipt::NOT_JUDGED;
  if (!judged || receipt.rejection() == v1::Receipt::SESSION_ENDED) wants_to_move_ = true;
  if (receipt.effect() == v1::Receipt::UNKNOWN) has_unknown_ = true;
  return value_of(receipt);
}

// A server answers all that it has passed on before it blames the caller.
ChangeReceipt Link::lose(const grpc::Status& status) {
  wants_to_move_ = true;
  if (is_mistake(status))
    return {.effect = Effect::kRefused, .rejection = Rejection::kMalformed, .reason = status.error_message()};
  has_unknown_ = true;
  return {.reason = "contact with the server was lost: " + status.error_message()};
}

}  // namespace gracetree::remote
