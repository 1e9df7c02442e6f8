#include "cluster/client/roster_client.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>
#include <thread>

#include "cluster/client/session.hpp"
#include "cluster/config/certificates.hpp"
#include "cluster/io/requests.hpp"
#include "cluster/protocol/wire/codec.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using Clock = std::chrono::steady_clock;

constexpr auto kCoordinatorTimeout = 2s;
constexpr auto kRetryPause = 20ms;

/// The key never reaches a disk.
TlsContext operators_context(const Config& config) {
  const File file = File::in_memory();
  file.write_at(0, issue_passing_credentials(config, std::string(kOperatorName)));
  const auto path = fmt::format("/proc/self/fd/{}", file.fd());
  return TlsContext({config.credentials_of(0).authority, path, path});
}

json ask_directly(const Config& config, const TlsContext& tls, const ListedCoordinator& coordinator,
                  const json& request) {
  const auto deadline = Clock::now() + kCoordinatorTimeout;
  const auto stream = open_stream(config.id, {.name = std::string(kOperatorName), .id = kOperatorId},
                                  member_of(coordinator, config), StreamKind::kOperator, tls, deadline);
  return json::parse(
      Requests::call_on(*stream, Service::kRoster, to_text(request), deadline).value_or("null"));
}

json ask_through(Session& session, const ListedCoordinator& coordinator, const json& request) {
  return session.call(
      {{"verb", "ask"}, {"to", coordinator.id}, {"service", Service::kRoster}, {"request", request}});
}

MemberId highest_host_id(const Config& config) {
  MemberId highest = 0;
  for (const MemberId id : config.ids())
    highest = std::max(highest, protocol::is_added_coordinator(id) ? 0 : id);
  return highest;
}

}  // namespace

std::string describe_rival(std::string_view name, std::string_view address, std::uint16_t port) {
  return fmt::format("the cluster already has {}, at {} port {}", name, address, port);
}

RosterClient::RosterClient(const Config& config, std::chrono::milliseconds timeout)
    : ask_(std::bind_front(ask_directly, config, operators_context(config))),
      coordinators_(known_coordinators(config)),
      highest_id_(highest_host_id(config)),
      timeout_(timeout) {}

RosterClient::RosterClient(const Config& config, MemberIndex through, std::chrono::milliseconds timeout)
    : ask_([session = std::make_shared<Session>(config, through, ClientOptions{.timeout = timeout})](
               const ListedCoordinator& to, const json& request) {
        return ask_through(*session, to, request);
      }),
      coordinators_(known_coordinators(config)),
      highest_id_(highest_host_id(config)),
      timeout_(timeout) {}

RosterClient::RosterClient(Session& session)
    : ask_(std::bind_front(ask_through, std::ref(session))),
      coordinators_(session.coordinators()),
      timeout_(session.options().timeout) {}

void RosterClient::add(std::span<Member> hosts, const std::function<void()>& before_asking) {
  while (!hosts.empty()) {
    const auto group = hosts.first(std::min(hosts.size(), kHostsInRequest));
    hosts = hosts.subspan(group.size());
    auto names = json::array();
    for (const Member& host : group) names.push_back(host.name);
    const json removed = ask_root({{"last_removed", names}});
    auto list = json::array();
    for (const Member& host : group) {
      list.push_back({{"name", host.name},
                      {"address", host.address},
                      {"port", host.port},
                      {"site", host.site},
                      {"after", removed.at(list.size())}});
    }
    const json listed = ask_root({{"add", list}, {"highest_id", highest_id_}}, before_asking);
    for (std::size_t i = 0; i < group.size(); ++i) {
      listed.at(i).at("id").get_to(group[i].id);
      listed.at(i).at("port").get_to(group[i].port);
    }
  }
}

RosterClient::Removed RosterClient::remove(const std::string& name) {
  const json removed = ask_root({{"last_removed", json::array({name})}});
  const auto time = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  const json result =
      ask_root({{"remove", name}, {"time", time.time_since_epoch().count()}, {"after", removed.at(0)}});
  std::this_thread::sleep_until(time + 1020ms);
  return {result.at("id").get<MemberId>(),
          std::chrono::sys_seconds(std::chrono::seconds(result.at("time").get<std::int64_t>()))};
}

// A root of 0.7.0 sees only the empty question about removals, and answers it with an empty list.
void RosterClient::set_address(std::string_view name, std::string_view address) {
  if (ask_root({{"move", name}, {"to", address}, {"last_removed", json::array()}}) != true)
    throw Error(std::string(describe(Outcome::kNeedsUpgrade)));
}

void Client::set_host_address(std::string_view host, std::string_view address) {
  RosterClient(*session_).set_address(host, address);
}

// The root may be a coordinator that was added after the cluster file was written.
void RosterClient::learn_coordinators(const ListedCoordinator& asked) {
  const json answer = ask_(asked, {{"coordinators", json::object()}, {"last_removed", json::array()}});
  if (!answer.contains("result") || !answer.at("result").contains("list")) return;
  const auto bytes = answer.at("result").at("list").get<std::vector<std::uint8_t>>();
  const auto list = protocol::decode<CoordinatorList>(std::string(bytes.begin(), bytes.end()));
  if (list.version > coordinators_.version && list.is_sound()) coordinators_ = list;
}

// A root of 0.7.0 sees only the empty question about removals, and answers it with an empty list.
json RosterClient::change_coordinators(const json& request, const std::function<void()>& before_asking) {
  json result = ask_root({{"coordinators", request}, {"last_removed", json::array()}}, before_asking);
  if (result.is_array()) throw Error(std::string(describe(Outcome::kNeedsUpgrade)));
  return result;
}

void RosterClient::add_coordinator(Member& newcomer, const std::function<void()>& before_asking) {
  const json listed = change_coordinators({{"add",
                                            {{"name", newcomer.name},
                                             {"address", newcomer.address},
                                             {"port", newcomer.port},
                                             {"etcd_client_port", newcomer.etcd_client_port},
                                             {"etcd_peer_port", newcomer.etcd_peer_port},
                                             {"site", newcomer.site}}}},
                                          before_asking);
  listed.at("id").get_to(newcomer.id);
  listed.at("port").get_to(newcomer.port);
  listed.at("site").get_to(newcomer.site);
  newcomer.etcd_client_port = static_cast<std::uint16_t>(newcomer.port + 1);
  newcomer.etcd_peer_port = static_cast<std::uint16_t>(newcomer.port + 2);
}

// A root of 0.7.0 sees only the empty question about removals, and answers it with an empty list.
std::vector<Member> RosterClient::first_hosts() {
  std::vector<Member> hosts;
  for (const json& each : ask_root({{"first_hosts", true}, {"last_removed", json::array()}})) {
    hosts.push_back({.name = each.at("name"),
                     .address = each.at("address"),
                     .port = each.at("port"),
                     .domain = each.at("domain"),
                     .id = each.at("id"),
                     .site = each.at("site")});
  }
  return hosts;
}

const CoordinatorList& RosterClient::coordinators() try {
  learn_coordinators(coordinators_.listed[root_ % coordinators_.listed.size()]);
  return coordinators_;
} catch (const std::runtime_error&) {
  return coordinators_;
}

void RosterClient::remove_coordinators(std::span<const std::string> names) {
  if (names.empty()) throw Error("name a coordinator");
  try {
    change_coordinators({{"remove", std::vector(names.begin(), names.end())}});
  } catch (const Unconfirmed& refusal) {
    const CoordinatorList& list = coordinators();
    std::set<std::string> gone;
    for (const std::string& name : names) {
      if (list.has_removed(name)) gone.insert(name);
    }
    if (gone.empty()) throw;
    throw Unconfirmed(fmt::format("removed {}, but {}", fmt::join(gone, " and "), refusal.what()));
  }
}

bool RosterClient::has_host(const std::string& name) { return ask_root({{"has_host", name}}).get<bool>(); }

json RosterClient::ask_root(const json& request, const std::function<void()>& before_asking) {
  std::string failure;
  bool waits = false;
  for (const auto deadline = Clock::now() + timeout_; Clock::now() < deadline;
       std::this_thread::sleep_for(kRetryPause)) {
    if (before_asking) before_asking();
    json answer;
    try {
      const ListedCoordinator asked = coordinators_.listed[root_ % coordinators_.listed.size()];
      answer = ask_(asked, request);
      if (answer.is_null()) learn_coordinators(asked);
    } catch (const std::runtime_error& error) {
      if (!waits) failure = fmt::format(" ({})", error.what());
    }
    if (answer.is_null()) {
      ++root_;
    } else if (answer.contains("refused")) {
      throw Unconfirmed(answer.at("refused").get<std::string>());
    } else if (answer.contains("waits")) {
      waits = true;
      failure = fmt::format(" ({})", answer.at("waits").get<std::string>());
    } else if (answer.contains("error")) {
      throw Error(answer.at("error").get<std::string>());
    } else if (!answer.at("result").is_null()) {
      return answer.at("result");
    }
  }
  throw Unconfirmed(fmt::format("no root has confirmed that in time{}; {}run the command again", failure,
                                waits ? "" : "see `gracetree status`, and "));
}

}  // namespace gracetree::cluster
