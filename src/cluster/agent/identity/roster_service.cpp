// A client sends its request again and again until it is done, and names can be used again. So it first reads
// each name's last removal, and every request carries that. A request that is sent again thus neither removes
// a later host of the name, nor adds one that has been removed since.
#include "cluster/agent/identity/roster_service.hpp"

#include "cluster/agent/checkpoints/log_check.hpp"
#include "cluster/agent/context.hpp"
#include "cluster/client/roster_client.hpp"
#include "cluster/client/wire.hpp"
#include "cluster/config/keys.hpp"
#include "cluster/config/newcomers.hpp"
#include "cluster/protocol/coordinator/coordinator.hpp"
#include "cluster/protocol/log/ledger.hpp"

namespace gracetree::cluster {
namespace {

using nlohmann::json;
using protocol::Coordinator;

/// A host of the root's cluster file may not have joined yet, and the roster has no coordinators.
void check_against_file(const Config& config, const protocol::Roster& roster, const protocol::Listing& host) {
  const auto ids = config.ids();
  for (MemberIndex place = 0; place < ids.size(); ++place) {
    const Member& other = config.members[place];
    const bool is_neighbour = other.port == host.port && other.address == host.location;
    if ((other.name != host.name && !is_neighbour) || ids[place] >= protocol::kFirstAddedId ||
        roster.is_removed(ids[place], other.name))
      continue;
    throw Error(describe_rival(other.name, other.address, other.port));
  }
}

/// The id of the last host of that name to be removed, or null.
json last_removed(const protocol::Roster& roster, const std::string& name) {
  const protocol::Unlist* last = roster.last_removal(name);
  return last != nullptr ? json(last->id) : json();
}

const json& bounded(const json& hosts) {
  if (hosts.size() > kHostsInRequest) throw Error("too many hosts in one request");
  return hosts;
}

void require_whole_log(const Coordinator& coordinator) {
  if (!coordinator.status(now()).lost_copies.empty())
    throw Error("the log has lost changes; `gracetree status` says who has them");
}

/// Null until every host is listed.
json add_hosts(const Context& context, Coordinator& coordinator, const json& hosts, protocol::SkipIds known) {
  const protocol::Roster& roster = coordinator.ledger()->roster();
  auto listed = json::array();
  std::vector<protocol::Listing> missing;
  for (const json& each : hosts) {
    const Member member{.name = each.at("name"),
                        .address = each.at("address"),
                        .port = each.at("port"),
                        .site = each.at("site")};
    validate_address(member);
    if (last_removed(roster, member.name) != each.at("after"))
      throw Error(member.name +
                  " was removed while this command ran; run it again to add a new host of that name");
    protocol::Listing host{member.name, member.address, member.port, member.site};
    check_against_file(context.config, roster, host);
    for (const CoordinatorList list = context.directory().coordinator_list();
         const auto& other : list.listed) {
      if (other.name == host.name ||
          (list.version != 0 && other.location == host.location && other.port == host.port))
        throw Error(describe_rival(other.name, other.location, other.port));
    }
    const auto* rival = roster.rival_of(host);
    if (rival == nullptr) {
      missing.push_back(std::move(host));
      continue;
    }
    const auto& [id, other] = *rival;
    if (other.name != host.name || other.location != host.location || other.has_joined)
      throw Error(describe_rival(other.name, other.location, other.port));
    listed.push_back({{"id", id}, {"port", other.port}});
  }
  if (missing.empty()) return listed;
  require_whole_log(coordinator);
  if (context.coordinators().all().size() + roster.hosts().size() + missing.size() > kMaxMembers)
    throw Error(fmt::format("a cluster has at most {} members", kMaxMembers));
  if (known.through + missing.size() > kMaxMemberId)
    throw Error("the cluster file's ids leave none for a new host");
  if (roster.accepts(known)) {
    coordinator.propose(known);
    return nullptr;
  }
  for (protocol::Listing& host : missing) coordinator.propose(protocol::Enlist{std::move(host)});
  return nullptr;
}

json result_of(const protocol::Unlist& removal) {
  return {{"id", removal.id}, {"time", removal.revoked_through}};
}

/// Null until the host is removed.
json remove_host(const Context& context, Coordinator& coordinator, const std::string& name,
                 std::uint64_t time, const json& after) {
  const protocol::Ledger& ledger = *coordinator.ledger();
  const protocol::Roster& roster = ledger.roster();
  if (context.directory().coordinator_list().find(name) != nullptr)
    throw Error(name + " is a coordinator; see `gracetree coordinators remove`");
  const protocol::Unlist* last = roster.last_removal(name);
  if (last != nullptr && after != last->id) return result_of(*last);
  if (!ledger.namesakes(name, {}).empty() ||
      std::ranges::count(coordinator.status(now()).lost_copies, name, &protocol::LostCopy::name) > 0) {
    throw Error(
        fmt::format("{0} may still have readers; run `gracetree host leave` there, or `gracetree host fence "
                    "{0}` once its "
                    "power is off",
                    name));
  }
  std::optional<MemberId> id;
  for (const Member& host : context.directory().hosts()) {
    if (host.name == name && !roster.is_removed(host.id, name)) id = host.id;
  }
  // The directory may be a moment behind.
  if (const auto* listed = roster.rival_of({.name = name})) id = listed->first;
  if (id) {
    require_whole_log(coordinator);
    coordinator.propose(protocol::Unlist{*id, name, time});
    return nullptr;
  }
  if (last == nullptr) throw Error(fmt::format("the cluster has no host named {:?}", name));
  return result_of(*last);
}

/// Null until the log has the address.
json set_address(const Context& context, Coordinator& coordinator, const std::string& name,
                 const std::string& address) {
  const protocol::Ledger& ledger = *coordinator.ledger();
  if (ledger.feature_level() < FeatureLevel::k0_8) throw Error(std::string(describe(Outcome::kNeedsUpgrade)));
  const auto& listed = ledger.roster().hosts();
  const auto host = std::ranges::find(listed, name, [](const auto& each) { return each.second.name; });
  if (host == listed.end())
    throw Error(
        fmt::format("the log has no host named {:?}. A host of the cluster file must join once first", name));
  const Member moved{.name = name, .address = address, .port = host->second.port};
  validate_address(moved);
  refuse_misspelt_address(moved);
  refuse_unprotected_address(moved, !context.config.tls_directory.empty());
  const protocol::Readdress change{host->first, address};
  if (!ledger.accepts(change)) return true;
  std::vector<Member> others = context.directory().hosts();
  for (const auto coordinators = context.coordinators(); const MemberId id : coordinators.all())
    others.push_back(context.directory().find(id).value_or(Member{}));
  for (const Member& other : others) {
    if (other.name != name && other.address == address && other.port == moved.port)
      throw Error(describe_rival(other.name, other.address, other.port));
  }
  require_whole_log(coordinator);
  coordinator.propose(change);
  return nullptr;
}

json first_hosts(const Config& config, const protocol::Roster& roster) {
  auto hosts = json::array();
  for (const Member& host : first_hosts_in(config)) {
    if (roster.is_removed(host.id, host.name)) continue;
    hosts.push_back({{"name", host.name},
                     {"address", host.address},
                     {"port", host.port},
                     {"domain", host.domain},
                     {"id", host.id},
                     {"site", host.site}});
  }
  return hosts;
}

json result_of(const Context& context, Coordinator& coordinator, const json& request) {
  if (request.contains("first_hosts")) return first_hosts(context.config, coordinator.ledger()->roster());
  if (request.contains("move"))
    return set_address(context, coordinator, request.at("move"), request.at("to"));
  if (request.contains("add"))
    return add_hosts(context, coordinator, bounded(request.at("add")),
                     {request.at("highest_id").get<MemberId>()});
  if (request.contains("remove"))
    return remove_host(context, coordinator, request.at("remove"), request.at("time"), request.at("after"));
  if (request.contains("has_host")) {
    const std::string name = request.at("has_host");
    return coordinator.ledger()->roster().rival_of({.name = name}) != nullptr ||
           std::ranges::count(context.directory().hosts(), name, &Member::name) != 0;
  }
  auto ids = json::array();
  for (const json& name : bounded(request.at("last_removed")))
    ids.push_back(last_removed(coordinator.ledger()->roster(), name));
  return ids;
}

json answer(const Context& context, Coordinator& coordinator, std::string_view text) try {
  return {{"result", result_of(context, coordinator, json::parse(text))}};
} catch (const json::exception&) {
  return {{"error", "the root does not know this request; is it of another release?"}};
} catch (const Error& error) {
  return {{"error", error.what()}};
}

}  // namespace

void serve_roster(Context& context, Coordinator& coordinator, VoterChanges& voters) {
  context.requests.serve(Service::kRoster, [&](std::string_view request, const Requests::Respond& respond) {
    if (voters.serve(request, respond)) return;
    // A root that has been replaced would answer from an old ledger.
    answer_when_confirmed(context, coordinator, respond,
                          [&, text = std::string(request)]() -> Requests::Reply {
                            if (coordinator.ledger() == nullptr) return std::nullopt;
                            context.poll_soon();
                            return to_text(answer(context, coordinator, text));
                          });
  });
}

}  // namespace gracetree::cluster
