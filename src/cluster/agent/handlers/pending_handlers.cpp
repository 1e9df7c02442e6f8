#include "cluster/agent/handlers/pending_handlers.hpp"

#include "cluster/client/wire.hpp"
#include "cluster/protocol/host/host.hpp"

namespace gracetree::cluster {
namespace {

using nlohmann::json;

constexpr std::chrono::seconds kLookPeriod{1};

std::vector<HandlerBacklog> backlogs_in(const protocol::Ledger& ledger) {
  std::map<std::pair<std::uint32_t, protocol::Incarnation>, HandlerBacklog> by_owner;
  for (const auto& [ticket, handler] : ledger.handlers()) {
    auto& backlog = by_owner[{handler.kind, handler.owner}];
    if (backlog.count++ == 0) {
      backlog.kind = HandlerKind{handler.kind};
      backlog.oldest = to_public(ticket);
      if (const auto* owner = ledger.find(handler.owner)) backlog.host = owner->identity.name;
    }
    backlog.newest = to_public(ticket);
  }
  std::vector<HandlerBacklog> backlogs;
  backlogs.reserve(by_owner.size());
  for (auto& [key, backlog] : by_owner) backlogs.push_back(std::move(backlog));
  return backlogs;
}

}  // namespace

PendingHandlers::PendingHandlers(Context& context) : context_(context) {
  context.verbs["handlers"] = [this](const json&, const GiveResult& answer) {
    answer(backlogs_in(*member().ledger()));
  };
  context.verbs["drop-handlers"] = [this](const json& request, const GiveResult& answer) {
    answer(drop(request.at("kind"), request.at("first"), request.at("last")));
  };
}

protocol::Host& PendingHandlers::member() const {
  auto* host = context_.host();
  if (host == nullptr)
    throw Error(context_.member().name + " is not a host that has joined; ask one that is");
  return *host;
}

std::size_t PendingHandlers::drop(HandlerKind kind, Position first, Position last) {
  auto& host = member();
  const auto& ledger = *host.ledger();
  protocol::Handled dropped;
  for (const auto& [ticket, handler] : ledger.handlers()) {
    if (ticket > ledger.freed_through() || to_public(ticket) > last) break;
    if (HandlerKind{handler.kind} == kind && to_public(ticket) >= first) dropped.tickets.push_back(ticket);
  }
  const std::size_t count = dropped.tickets.size();
  if (count > 0) host.request(std::move(dropped));
  context_.poll_soon();
  return count;
}

void PendingHandlers::tick(protocol::Incarnation self, std::vector<protocol::Notice>& notices) {
  const auto* host = context_.host();
  if (host == nullptr || host->ledger()->members().front().identity.incarnation != self) return;
  if (now() - looked_at_ >= kLookPeriod) {
    looked_at_ = now();
    unowned_.clear();
    for (const auto& backlog : backlogs_in(*host->ledger())) {
      if (!backlog.host.empty()) continue;
      unowned_.push_back({"handler-failed",
                          fmt::format("handler {}", static_cast<std::uint32_t>(backlog.kind)),
                          "no member runs this kind; start one that does, or give its tickets up with "
                          "`gracetree handlers drop`"});
    }
  }
  notices.insert(notices.end(), unowned_.begin(), unowned_.end());
}

}  // namespace gracetree::cluster
