#include "remote/link.hpp"

#include <fmt/format.h>
#include <grpcpp/channel.h>

#include <set>

#include "classifier/cluster/client/host_tables.hpp"
#include "host/os/clock.hpp"
#include "remote/convert.hpp"

namespace gracetree::remote {
namespace {

using namespace classifier;
using grpc::StatusCode;

constexpr std::chrono::seconds kCredentialsLast{1};
// After a longer pause the server may be gone, and it is better to learn that before a change is sent.
constexpr std::chrono::seconds kRouteLasts{1};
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

bool ends_watch(const grpc::Status& status, const grpc::ClientContext& context) {
  return status.error_code() == StatusCode::OUT_OF_RANGE &&
         context.GetServerTrailingMetadata().count(kForgottenTrailer) == 0;
}

ChangeReceipt refusal_for_no_route() try { throw; } catch (const NoTable& error) {
  return {.effect = Effect::kRefused, .rejection = Rejection::kNoTable, .reason = error.what()};
} catch (const InputError& error) {
  return {.effect = Effect::kRefused, .rejection = Rejection::kMalformed, .reason = error.what()};
} catch (const std::exception& error) {
  return {.effect = Effect::kRefused, .reason = error.what()};
}

// A server answers all that it has passed on before it blames the caller.
std::optional<Rejection> rejection_of(const grpc::Status& status, const grpc::ClientContext& context) {
  const auto& trailers = context.GetServerTrailingMetadata();
  const auto named = trailers.find(kRejectionTrailer);
  v1::Receipt::Rejection rejection{};
  if (named != trailers.end() &&
      v1::Receipt::Rejection_Parse(std::string(named->second.data(), named->second.size()), &rejection))
    return static_cast<Rejection>(rejection);
  if (is_mistake(status)) return Rejection::kMalformed;
  if (status.error_code() == StatusCode::UNIMPLEMENTED) return Rejection::kNone;
  return std::nullopt;
}

Link::Link(Servers target, std::chrono::milliseconds timeout, const RuleScope& scope)
    : target_(std::move(target)) {
  scope_.set_table(scope.table);
  scope_.set_author(scope.author);
  scope_.set_timeout_ms(static_cast<std::uint32_t>(timeout.count()));
  if (scope.table == kMainTableName) scope_.set_table_id(kMainTable);
  dial(cluster::ClientCredentials::read(target_.credentials));
}

void Link::dial(cluster::ClientCredentials files) {
  files_ = std::move(files);
  connections_.clear();
  for (const std::string& address : target_.addresses)
    connections_.push_back(std::make_shared<Connection>(address, files_));
}

void Link::follow_credentials(Clock::duration fresh) try {
  if (Clock::now() - files_read_at_ < fresh) return;
  files_read_at_ = Clock::now();
  auto files = cluster::ClientCredentials::read(target_.credentials);
  files.server_name = files_.server_name;  // It names the cluster, whose table and session this client has.
  if (files.authority != files_.authority || files.certificate != files_.certificate) dial(std::move(files));
} catch (const cluster::Error&) {  // NOLINT(bugprone-empty-catch): the folder is being written
}

std::shared_ptr<Connection> Link::connection_at(std::size_t place) {
  const std::lock_guard lock(mutex_);
  follow_credentials(kCredentialsLast);
  return connections_[place];
}

bool Link::is_outdated(const Route& route) {
  const std::lock_guard lock(mutex_);
  follow_credentials(kCredentialsLast);
  return std::ranges::count(connections_, route.connection) == 0;
}

v1::Scope Link::scope() const {
  const std::lock_guard lock(mutex_);
  return scope_;
}

void Link::bind(TableId table) {
  const std::lock_guard lock(mutex_);
  if (!scope_.has_table_id()) scope_.set_table_id(table);
}

void Link::ask(const Attempt& attempt, std::size_t rounds) {
  const auto deadline = Clock::now() + std::chrono::milliseconds(scope().timeout_ms());
  std::set<std::size_t> have_forgotten;
  grpc::Status too_old;
  for (std::size_t tries = 1;; ++tries) {
    std::size_t place = current_;
    const std::shared_ptr<Connection> connection = connection_at(place);
    grpc::ClientContext context;
    const grpc::Status status = attempt(*connection, context);
    if (status.ok()) return;
    if (status.error_code() == StatusCode::UNAUTHENTICATED) {
      const std::lock_guard lock(mutex_);
      follow_credentials({});
      if (connections_[place] != connection) continue;
    }
    if (is_mistake(status) || ends_watch(status, context)) fail(status);
    if (status.error_code() == StatusCode::OUT_OF_RANGE) {
      too_old = status;
      have_forgotten.insert(place);
      if (have_forgotten.size() == servers()) fail(too_old);
    }
    const std::string& address = target_.addresses[place];
    current_.compare_exchange_strong(place, (place + 1) % servers());
    if (tries >= rounds * servers() && Clock::now() >= deadline) {
      if (!too_old.ok()) fail(too_old);
      const bool lacks_call = status.error_code() == StatusCode::UNIMPLEMENTED;
      throw cluster::Error(fmt::format("no server can answer; {}: {}", address,
                                       lacks_call ? "its release lacks this call" : status.error_message()));
    }
    // A channel makes its connection again only while some thread waits in gRPC.
    if (tries >= servers()) {
      const auto until = std::chrono::system_clock::now() + kRetryPause;
      if (connection_at(current_)->channel().WaitForConnected(until)) host::sleep_for(kRetryPause);
    }
  }
}

Link::Route Link::route_for(const std::string& table) {
  const std::lock_guard lock(session_mutex_);
  const auto scope_with = [&](std::uint64_t session) {
    v1::Scope made = scope();
    made.set_table(table);
    made.set_session(session);
    return made;
  };
  std::shared_ptr<Connection> connection = connection_at(current_);
  const bool has_session = connection == session_began_at_.lock();
  const bool moves = wants_to_move_.exchange(false) && has_session;
  if (moves) move();
  const bool must_bind = !table.empty() && !scope().has_table_id();
  if (moves || !has_session || has_unknown_ || must_bind || Clock::now() - routed_at_ > kRouteLasts ||
      connection->channel().GetState(false) != GRPC_CHANNEL_READY) {
    session_began_at_.reset();
    const v1::Scope ending = scope_with(has_unknown_ ? session_ : 0);
    v1::Session session;
    ask([&](Connection& tried, grpc::ClientContext& context) {
      connection = tried.shared_from_this();
      return tried.stub().Begin(&context, ending, &session);
    });
    session_ = session.id();
    session_began_at_ = connection;
    has_unknown_ = false;
    if (session.no_table()) refuse_table(table);
    bind_to_table_of(session);
  }
  routed_at_ = Clock::now();
  return {connection, scope_with(session_)};
}

ChangeReceipt Link::receive(const v1::Receipt& receipt) {
  const bool judged =
      receipt.effect() == v1::Receipt::APPLIED || receipt.rejection() != v1::Receipt::NOT_JUDGED;
  if (!judged || receipt.rejection() == v1::Receipt::SESSION_ENDED ||
      receipt.rejection() == v1::Receipt::NOT_HELD)
    wants_to_move_ = true;
  if (receipt.effect() == v1::Receipt::UNKNOWN) has_unknown_ = true;
  return value_of(receipt);
}

ChangeReceipt Link::lose(const grpc::Status& status, const grpc::ClientContext& context) {
  wants_to_move_ = true;
  if (const std::optional<Rejection> rejection = rejection_of(status, context))
    return {.effect = Effect::kRefused, .rejection = *rejection, .reason = status.error_message()};
  has_unknown_ = true;
  return {.reason = "contact with the server was lost: " + status.error_message()};
}

}  // namespace gracetree::remote
