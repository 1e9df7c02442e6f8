#include "cluster/agent/identity/revoking.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>
#include <thread>

#include "cluster/agent/context.hpp"
#include "cluster/client/session.hpp"
#include "cluster/config/client_rights.hpp"
#include "cluster/config/keys.hpp"
#include "cluster/protocol/coordinator/coordinator.hpp"
#include "cluster/protocol/log/ledger.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "host/os/clock.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr auto kCoordinatorTimeout = 2s;
constexpr auto kRetryPause = 100ms;

/// Returns whether it is on this member's disk.
bool revoke_here(Context& context, const std::string& host, std::int64_t time) {
  if (!may_be_revoked(context.config, host)) return false;
  try {
    context.transport.revoke(host, std::chrono::sys_seconds(std::chrono::seconds(time)));
    return true;
  } catch (const Error&) {
    return false;  // The transport goes on trying, and its warning says why.
  }
}

/// Answers with the coordinators that have stored it.
void ask_coordinators(Context& context, const std::string& host, std::int64_t time,
                      const GiveResult& answer) {
  const std::vector<MemberId> voters = context.coordinators().voters();
  const auto awaited = std::make_shared<std::size_t>(voters.size());
  const auto stored = std::make_shared<std::vector<MemberIndex>>();
  for (const MemberId to : voters) {
    context.requests.call(to, Service::kRevoke, pack(time) + host, kCoordinatorTimeout,
                          [=](const Requests::Reply& reply) {
                            if (reply) stored->push_back(to);
                            if (--*awaited == 0) answer(*stored);
                          });
  }
}

}  // namespace

void serve_revocations(Context& context) {
  context.requests.serve(
      Service::kRevoke, [&context](std::string_view request, const Requests::Respond& respond) {
        const auto time = take<std::int64_t>(request);
        respond(revoke_here(context, std::string(request), time) ? Requests::Reply("") : std::nullopt);
      });
  context.verbs["revoke"] = [&context](const json& request, const GiveResult& answer) {
    const std::string host = request.at("host");
    if (!is_a_clients(host) && std::ranges::count(context.directory().hosts(), host, &Member::name) == 0)
      throw Error(fmt::format("the cluster has no member named {:?}", host));
    const std::int64_t time = request.at("time");
    revoke_here(context, host, time);
    ask_coordinators(context, host, time, answer);
  };
  context.verbs["revoked-clients"] = [&context](const json&, const GiveResult& answer) {
    auto times = json::object();
    for (const auto& [name, time] : context.transport.revocations().times()) {
      if (is_a_clients(name)) times[name] = time.time_since_epoch().count();
    }
    answer(times);
  };
}

std::optional<std::string> answer_revoked(Context& context, protocol::Coordinator& coordinator, MemberId from,
                                          const std::string& name, std::string_view message) {
  const auto* ledger = context.current_ledger();
  if (!context.is_root || ledger == nullptr) return std::nullopt;
  protocol::Message decoded;
  try {
    decoded = protocol::from_frame(message);
  } catch (const protocol::Malformed&) {
    return std::nullopt;
  }
  const auto* attach = std::get_if<protocol::Attach>(&decoded);
  if (attach == nullptr || attach->name != name) return std::nullopt;
  if (ledger->departure(attach->incarnation).value_or(protocol::Departure::kLeft) ==
      protocol::Departure::kLeft) {
    // With a new domain, a host that has left asks again. The log has nothing to add, if it waits for nobody
    // of that name.
    if (!attach->leaving || !ledger->namesakes(attach->name, {}).empty()) return std::nullopt;
    return *protocol::to_frame(protocol::Refuse{.link = attach->link, .reason = protocol::Reason::kLeft});
  }
  coordinator.receive(from, protocol::share(std::string(message)), now());
  context.poll_soon();
  return *protocol::to_frame(protocol::Refuse{.link = attach->link, .reason = protocol::Reason::kFenced});
}

std::optional<std::string> revoke_certificates(const Config& config, MemberIndex through,
                                               const std::string& name, std::chrono::milliseconds timeout) {
  if (is_plain_name(name) && !may_name_a_host(config, name)) {
    throw Error(
        fmt::format("{} is a coordinator, whose certificate etcd would still accept; replace the authority "
                    "with `gracetree certificates rotate`",
                    name));
  }
  if (config.members.at(through).name == name)
    throw Error(
        fmt::format("the others would not hear of this from {}; name another member with --host", name));
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  const auto time = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  const json request{{"verb", "revoke"}, {"host", name}, {"time", time.time_since_epoch().count()}};
  Session session(config, through, {.timeout = timeout + kCoordinatorTimeout + 1s});
  std::map<MemberId, std::string> voters;
  std::set<std::string> lacking;
  for (const ListedCoordinator& each : session.coordinators().listed) {
    if (each.votes) lacking.insert(voters[each.id] = each.name);
  }
  const std::size_t count = lacking.size();
  for (;; host::sleep_for(kRetryPause)) {
    for (const MemberIndex each : session.call(request)) lacking.erase(voters[each]);
    if (2 * lacking.size() < count) break;
    if (std::chrono::steady_clock::now() < deadline) continue;
    return fmt::format(
        "the revocation of {} is not confirmed, since {} did not tell {} that they have stored it; it may "
        "still take effect. Run `gracetree certificates revoke {}` on a member that reaches the coordinators",
        name, fmt::join(lacking, ", "), config.members[through].name,
        is_a_clients(name) ? "--" + name : name);
  }
  keep_with_certificates(config, name, time);
  std::this_thread::sleep_until(time + 1020ms);  // The next certificate is not covered.
  return std::nullopt;
}

}  // namespace gracetree::cluster
