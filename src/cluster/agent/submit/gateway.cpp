#include "cluster/agent/submit/gateway.hpp"

#include <fcntl.h>

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// A stopped client is told of progress only when it reads again, and is dropped if verdicts pile up.
constexpr std::size_t kDropAbove = 64 << 20;
constexpr auto kWatchTime = 1s;
/// A client that neither writes nor waits is not woken for each batch.
constexpr auto kIdleNewsPeriod = 100ms;

}  // namespace

Gateway::Gateway(Context& context, const fs::path& folder) : context_(context) {
  const File directory(folder, O_PATH | O_DIRECTORY);
  const auto endpoint = socket_in(directory);
  fs::remove(endpoint.path());
  listener_.emplace(context.io, endpoint,
                    Listener::Handlers{.accepted = std::bind_front(&Gateway::adopt, this),
                                       .failed = [this](const std::string& reason) {
                                         context_.log.warn("cannot accept a client: {}", reason);
                                       }});
}

Gateway::~Gateway() {
  for (auto& [key, client] : clients_) client.connection->close();
}

void Gateway::adopt(Connection::Socket socket) {
  const auto connection =
      std::make_shared<Connection>(std::move(socket), std::nullopt, kMaxRequestFrameBytes);
  auto& client = clients_[connection.get()] = {connection};
  connection->start({.frame = [this, &client](Connection&, Frame frame) { receive(client, frame); },
                     .caught_up = context_.poll_soon,
                     .closed =
                         [this](Connection& closed, const std::string& fault) {
                           if (!fault.empty()) context_.log.warn("dropped a client: {}", fault);
                           clients_.erase(&closed);
                         }});
  tell(client, now());
}

void Gateway::receive(Client& client, Frame frame) {
  const auto type = static_cast<Local>(frame.type);
  if (client.connection->queued_bytes() > kDropAbove) throw Malformed("it does not read its answers");
  if (!client.source) {
    if (type != Local::kHello || take<std::uint32_t>(frame.body) != kLocalWireVersion) {
      throw Malformed("it speaks another version of the protocol");
    }
    const auto id = take<std::uint64_t>(frame.body);
    const std::chrono::milliseconds wait(take<std::int64_t>(frame.body));
    client.source = std::make_shared<Submissions::Source>(client.connection, id,
                                                          std::clamp(wait, 0ms, cluster::Client::kForever));
    return;
  }
  if (type == Local::kRequests)
    return submissions_.receive(client.source, frame, state_.value_or(AgentState{}).incarnation);
  if (type == Local::kShed) return submissions_.note_shed(*client.source, take<std::uint64_t>(frame.body));
  if (type == Local::kWatch) {
    client.watches_until = now() + kWatchTime;
    return;
  }
  if (type == Local::kCall) return call(client, frame.body);
  if (type == Local::kCheckLog) return check_log(client, frame.body);
  throw Malformed("a frame of an unknown type");
}

void Gateway::ask_again() {
  for (const auto& connection : submissions_.take_unaccepted()) {
    connection->flush();
    connection->close();
    clients_.erase(connection.get());
  }
}

void Gateway::check_log(Client& client, std::string_view body) const {
  const protocol::History history{take<std::uint64_t>(body)};
  const protocol::Position position{take<std::uint64_t>(body)};
  if (const auto* ledger = context_.current_ledger()) {
    client.connection->send(code(Local::kLogCheck),
                            pack(static_cast<std::uint8_t>(ledger->includes(history, position)),
                                 static_cast<std::uint8_t>(ledger->has_forgotten_root_of(position))));
  }
}

void Gateway::call(Client& client, std::string_view body) {
  const auto request = take<std::uint64_t>(body);
  const auto send = [request, weak = std::weak_ptr(client.connection)](const nlohmann::json& answer) {
    if (const auto to = weak.lock()) to->send(code(Local::kAnswer), pack(request), to_text(answer));
  };
  try {
    const auto json = nlohmann::json::parse(body);
    const std::string name = json.at("verb");
    const auto verb = context_.verbs.find(name);
    if (verb == context_.verbs.end()) throw Error("this agent does not know the request " + name);
    verb->second(json, [send](const nlohmann::json& result) { send({{"result", result}}); });
  } catch (const std::exception& error) {
    send({{"error", error.what()}});
  }
}

void Gateway::publish(const AgentState& state) {
  const auto time = now();
  const bool more_than_progress = !state_ || !state.same_but_for_progress(*state_);
  state_ = state;
  // A client must know a position's history before it gets a receipt with that position.
  if (more_than_progress) {
    for (auto& [key, client] : clients_) tell(client, time);
  }
  const protocol::Position applied{static_cast<std::uint64_t>(state.progress.applied)};
  submissions_.applied(applied);
  context_.verdicts.answered(applied);
  submissions_.freed({static_cast<std::uint64_t>(state.progress.freed)});
  for (auto& [key, client] : clients_) {
    if (wants_progress(client, time)) tell(client, time);
  }
}

bool Gateway::wants_progress(const Client& client, protocol::Time now) const {
  if (!client.told || !state_ || client.connection->is_backed_up()) return false;
  const bool watched =
      now < client.watches_until && (client.told->progress.in_force != state_->progress.in_force ||
                                     client.told->progress.healthy != state_->progress.healthy ||
                                     client.told->punctual.through != state_->punctual.through);
  const bool woken_anyway = client.connection->queued_bytes() > 0;
  return watched || woken_anyway || now - client.told_at >= kIdleNewsPeriod;
}

void Gateway::tell(Client& client, protocol::Time now) {
  if (!state_ || client.told == state_) return;
  client.told = state_;
  client.told_at = now;
  client.connection->send(code(Local::kState), state_->encode());
}

}  // namespace gracetree::cluster
