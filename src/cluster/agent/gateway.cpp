#include "cluster/agent/gateway.hpp"

#include <fcntl.h>

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using protocol::Refusal;

/// A stopped client is told of progress only when it reads again, and is dropped if verdicts pile up.
constexpr std::size_t kDropAbove = 64 << 20;
constexpr std::size_t kMaxRequestBytes = kMaxRecordBytes + 64;

Outcome outcome_of(Refusal refusal) {
  switch (refusal) {
    case Refusal::kNone:
      return Outcome::kOk;
    case Refusal::kNotMember:
      return Outcome::kNotMember;
    case Refusal::kUnavailable:
      return Outcome::kNoQuorum;
    case Refusal::kRetiredLimit:
      return Outcome::kRetiredLimit;
    case Refusal::kLogFull:
      return Outcome::kStoreFull;
    case Refusal::kHandlerLimit:
    case Refusal::kBusy:
      return Outcome::kBusy;
    case Refusal::kTooLarge:
      return Outcome::kTooLarge;
    case Refusal::kForgotten:
      break;
  }
  return Outcome::kUnknown;
}

void send_verdict(Connection& to, std::uint64_t request, const Receipt& receipt) {
  to.send(static_cast<std::uint8_t>(Local::kVerdict),
          pack(request, receipt.outcome, receipt.position, receipt.verdict.cause, receipt.verdict.value));
}

}  // namespace

Gateway::Gateway(Context& context, const fs::path& folder)
    : context_(context), acceptor_(context.io), accept_pause_(context.io) {
  const File directory(folder, O_PATH | O_DIRECTORY);
  const auto endpoint = socket_in(directory);
  fs::remove(endpoint.path());
  acceptor_ = {context.io, endpoint};
  ::fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
  context.when_applied = std::bind_front(&Gateway::when_applied, this);
  publish(Standing::kCatchingUp, {});
  accept();
}

Gateway::~Gateway() {
  for (auto& [key, client] : clients_) client.connection->close();
}

void Gateway::accept() {
  acceptor_.async_accept([this](asio::error_code error, asio::local::stream_protocol::socket socket) {
    if (error == asio::error::operation_aborted) return;
    if (error) {
      context_.log.warn("cannot accept a client: {}", error.message());
      accept_pause_.expires_after(500ms);
      return accept_pause_.async_wait([this](asio::error_code cancelled) {
        if (!cancelled) accept();
      });
    }
    const auto connection = std::make_shared<Connection>(std::move(socket), std::nullopt, kMaxRequestBytes);
    auto& client = clients_[connection.get()] = {connection};
    connection->start({.frame = [this, &client](Connection&, Frame frame) { receive(client, frame); },
                       .caught_up = context_.poll_soon,
                       .closed =
                           [this](Connection& closed, const std::string& fault) {
                             if (!fault.empty()) context_.log.warn("dropped a client: {}", fault);
                             clients_.erase(&closed);
                           }});
    tell(client);
    accept();
  });
}

void Gateway::receive(Client& client, Frame frame) {
  const auto type = static_cast<Local>(frame.type);
  if (client.connection->queued_bytes() > kDropAbove) throw Malformed("it does not read its answers");
  if (client.id == 0) {
    if (type != Local::kHello || take<std::uint32_t>(frame.body) != kLocalWireVersion) {
      throw Malformed("it speaks another version of the protocol");
    }
    client.id = take<std::uint64_t>(frame.body);
    return;
  }
  const auto request = take<std::uint64_t>(frame.body);
  if (type == Local::kCall) return call(client, request, frame.body);
  if (type != Local::kSubmit && type != Local::kSynchronize) throw Malformed("a frame of an unknown type");
  admit(client, type, request, frame.body);
}

void Gateway::admit(Client& client, Local type, std::uint64_t request, std::string_view body) {
  auto* host = context_.host();
  // The client sent this before it heard that the host takes no records, and will deal with it when it does.
  if (host == nullptr) return;
  const bool resent = take<std::uint8_t>(body) != 0;
  protocol::Admission admission;
  bool has_update = false;
  if (type == Local::kSynchronize) {
    admission = host->synchronize(take<Urgency>(body) == Urgency::kExpedited, now());
  } else {
    protocol::Record record{.client = client.id, .client_sequence = request, .resent = resent};
    record.retired_bytes = take<std::uint32_t>(body);
    record.handler_kind = take<std::uint32_t>(body);
    const auto update_bytes = take<std::uint32_t>(body);
    record.update = take_bytes(body, update_bytes);
    record.handler_payload = body;
    has_update = update_bytes != 0;
    admission = host->submit(record, now());
  }
  const Waiter waiter{client.connection, request, has_update};
  if (admission.refusal != Refusal::kNone) {
    send_verdict(*client.connection, request, {outcome_of(admission.refusal)});
  } else if (admission.position.value == 0) {
    waiting_.emplace_hint(waiting_.end(), admission.sequence, waiter);
  } else {
    answer_when_applied(waiter, admission.position);
  }
}

Receipt Gateway::receipt_of(protocol::Position position) const {
  const auto verdict = context_.verdicts.find(position);
  if (!verdict) return {Outcome::kUnknown, to_public(position)};
  return {verdict->took_effect() ? Outcome::kOk : Outcome::kRejected, to_public(position), *verdict};
}

void Gateway::when_applied(protocol::Position position, std::function<void(Receipt)> done) {
  if (position <= applied_) return done(receipt_of(position));
  unapplied_.emplace_hint(unapplied_.end(), position, std::move(done));
}

void Gateway::answer_when_applied(const Waiter& waiter, protocol::Position position) {
  when_applied(position, [waiter](const Receipt& receipt) {
    if (const auto to = waiter.connection.lock())
      send_verdict(*to, waiter.request,
                   waiter.has_update ? receipt : Receipt{Outcome::kOk, receipt.position});
  });
}

void Gateway::call(Client& client, std::uint64_t request, std::string_view body) {
  const auto send = [request, weak = std::weak_ptr(client.connection)](const nlohmann::json& answer) {
    if (const auto to = weak.lock())
      to->send(static_cast<std::uint8_t>(Local::kAnswer), pack(request), to_text(answer));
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

void Gateway::accepted(protocol::Sequence first, std::uint32_t count, protocol::Position position) {
  const auto begin = waiting_.lower_bound(first);
  const auto end = waiting_.lower_bound({first.value + count});
  for (auto each = begin; each != end; ++each) {
    answer_when_applied(each->second, {position.value + each->first.value - first.value});
  }
  waiting_.erase(begin, end);
}

void Gateway::forget_waiting() { waiting_.clear(); }

void Gateway::publish(Standing standing, const Progress& progress) {
  applied_ = {static_cast<std::uint64_t>(progress.applied)};
  while (!unapplied_.empty() && unapplied_.begin()->first <= applied_) {
    const auto waiter = unapplied_.extract(unapplied_.begin());
    waiter.mapped()(receipt_of(waiter.key()));
  }
  progress_ = pack(standing, progress.accepted, progress.applied, progress.in_force, progress.freed);
  for (auto& [key, client] : clients_) tell(client);
}

void Gateway::tell(Client& client) {
  if (client.told == progress_) return;
  const bool same_standing = !client.told.empty() && client.told.front() == progress_.front();
  if (same_standing && client.connection->is_backed_up()) return;
  client.told = progress_;
  client.connection->send(static_cast<std::uint8_t>(Local::kProgress), progress_);
}

}  // namespace gracetree::cluster
