// Making and checking a cluster's configuration.
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <map>
#include <ranges>
#include <set>

#include "cluster/config/domains.hpp"
#include "cluster/config/keys.hpp"
#include "cluster/config/ports.hpp"
#include "cluster/io/address.hpp"
#include "cluster/io/files.hpp"
#include "cluster/protocol/coordinators.hpp"
#include "cluster/protocol/log/seating.hpp"
#include "gracetree/cluster_config.hpp"
#include "host/os/memory_limits.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::size_t kMaxName = 63;
constexpr std::size_t kMaxAddress = 253;
constexpr unsigned kPortsOfCoordinator = 3;

bool made_of(std::string_view text, std::string_view punctuation, std::size_t longest) {
  return !text.empty() && text.size() <= longest && text[0] != '-' && text[0] != '.' &&
         std::all_of(text.begin(), text.end(), [&](unsigned char c) {
           return (c < 128 && std::isalnum(c) != 0) || punctuation.find(static_cast<char>(c)) != text.npos;
         });
}

// A member's certificate bears its address, beside the name that says what the member may do.
bool is_reserved_address(const std::string& address) {
  const std::string name = '.' + address.substr(0, address.find_last_not_of('.') + 1);
  return boost::algorithm::iends_with(name, ".gracetree.invalid", std::locale::classic());
}

void require(bool condition, const std::string& problem) {
  if (!condition) throw Error(problem);
}

void check_range(const Key& key, std::unsigned_integral auto value) {
  if (key.omit_if_empty && value == 0) return;
  require(value >= key.least && value <= key.most,
          key.most == Key::kUnbounded
              ? fmt::format("{} must be at least {}", key.name, key.spell(key.least))
              : fmt::format("{} must be from {} to {}", key.name, key.spell(key.least), key.spell(key.most)));
}

template <typename Rep, typename Period>
void check_range(const Key& key, std::chrono::duration<Rep, Period> time) {
  require(time.count() >= 0, fmt::format("{} must not be negative", key.name));
  check_range(key, static_cast<std::uint64_t>(time.count()));
}

void check_range(const Key&, const std::ranges::range auto&) {}
void check_range(const Key&, Reclaim) {}

void validate_member(const Member& member, bool uses_etcd, bool has_tls_directory) {
  validate_address(member);
  refuse_unprotected_address(member, has_tls_directory);
  require(!member.domain.empty(), fmt::format("domain of {} is empty", member.name));
  require(member.port != 0, fmt::format("port of {} is missing", member.name));
  require(!uses_etcd || (member.etcd_client_port != 0 && member.etcd_peer_port != 0),
          fmt::format("{} needs etcd_client_port and etcd_peer_port", member.name));
}

// At most half of the memory that a full heap would leave.
std::uint64_t cache_bytes(std::uint64_t heap_bytes, const std::filesystem::path& directory) {
  std::error_code ignored;  // opening the domain reports it
  const std::uint64_t memory = std::min<std::uint64_t>(std::filesystem::space(directory, ignored).available,
                                                       host::MemoryLimits().room());
  return std::min(most_cache_bytes(heap_bytes) + most_tally_bytes(),
                  (memory - std::min(memory, heap_bytes)) / 2);
}

}  // namespace

bool is_plain_name(std::string_view name) { return made_of(name, "-_.", kMaxName); }

void validate_address(const Member& member) {
  require(is_plain_name(member.name) && member.name != "ca",
          fmt::format("name {:?} must be up to {} letters, digits, '-', '_' and '.', and not \"ca\"",
                      member.name, kMaxName));
  require(
      made_of(member.address, "-_.:", kMaxAddress),
      fmt::format("address {:?} of {} is neither an IP address nor a DNS name", member.address, member.name));
  require(!is_reserved_address(member.address),
          fmt::format("address {} of {} is under gracetree.invalid, whose names give rights in a certificate",
                      member.address, member.name));
  asio::error_code invalid;
  asio::ip::make_address_v6(member.address, invalid);
  require(!is_ipv6(member.address) || !invalid,
          fmt::format("address {:?} of {} must not include a port", member.address, member.name));
  require(member.site.empty() || is_plain_name(member.site),
          fmt::format("site {:?} of {} must be up to {} letters, digits, '-', '_' and '.'", member.site,
                      member.name, kMaxName));
}

void refuse_unprotected_address(const Member& member, bool has_tls_directory) {
  require(has_tls_directory || loopback_address(member.address),
          fmt::format("address {} of {} is not on loopback, so tls_directory must be set", member.address,
                      member.name));
}

void refuse_misspelt_address(const Member& member) {
  require(!is_misspelt_ipv4(member.address),
          fmt::format("address {} of {} must be four numbers from 0 to 255, with no leading zeros",
                      member.address, member.name));
  asio::error_code is_name;
  const auto address = asio::ip::make_address(member.address, is_name);
  require(is_name || !(address.is_unspecified() || address.is_multicast()),
          fmt::format("address {} of {} is not that of one machine", member.address, member.name));
}

Config Config::loopback(std::size_t hosts, const fs::path& directory, std::size_t coordinators) {
  require(hosts <= kMaxMembers && coordinators <= kMaxMembers,
          fmt::format("a cluster has at most {} members", kMaxMembers));
  const std::vector<std::string> coordinator_addresses(coordinators, "127.0.0.1");
  const std::vector<std::string> host_addresses(hosts, "127.0.0.1");
  auto config = machines(coordinator_addresses, host_addresses,
                         find_free_ports(coordinators * kPortsOfCoordinator + hosts), directory);
  config.tls_directory.clear();
  return config;
}

Config Config::machines(std::span<const std::string> coordinators, std::span<const std::string> hosts,
                        std::uint16_t port, const fs::path& directory) {
  Config config;
  config.id = random_id();
  config.state_directory = fs::absolute(directory) / "state";
  config.tls_directory = fs::absolute(directory) / "tls";
  std::map<std::string, unsigned> ports_used;
  const auto next_port = [&](const std::string& address) {
    const unsigned next = port + ports_used[address]++;
    require(next <= UINT16_MAX, fmt::format("port {} leaves too few ports for {}", port, address));
    return static_cast<std::uint16_t>(next);
  };
  const auto add = [&](std::string name, Role role, const std::string& address) {
    Member member{.name = std::move(name), .role = role, .address = address, .port = next_port(address)};
    if (role == Role::kCoordinator) {
      member.etcd_client_port = next_port(address);
      member.etcd_peer_port = next_port(address);
    }
    member.domain = fmt::format("{}-{:08x}", member.name, config.id >> 32);
    config.members.push_back(std::move(member));
  };
  for (std::size_t i = 0; i < coordinators.size(); ++i) {
    add(fmt::format("coordinator{}", i), Role::kCoordinator, coordinators[i]);
  }
  for (std::size_t i = 0; i < hosts.size(); ++i) add(fmt::format("host{}", i), Role::kHost, hosts[i]);
  config.validate();
  return config;
}

void Config::validate() const {
  const auto coordinators = coordinator_count();
  require(id != 0, "id is missing");
  require(!state_directory.empty(), "state_directory is empty");
  require(members.size() <= kMaxMembers, fmt::format("a cluster has at most {} members", kMaxMembers));
  const auto founders = founder_count();
  require(coordinators != 0 && (founders == 1 || founders == 3 || founders == 5),
          fmt::format("a cluster begins with 1, 3 or 5 coordinators; this has {}. Change their number with "
                      "`gracetree coordinators add` and `remove`",
                      coordinators == 0 ? 0 : founders));
  for_each_setting(*this, [](const Key& key, const auto& value) { check_range(key, value); });
  require(checkpoint_bytes <= log_limit_bytes / 2,
          "checkpoint_bytes must be at most half of log_limit_bytes");

  const auto all_ids = ids();
  std::set<MemberId> used_ids;
  std::set<std::string> names;
  std::set<std::pair<std::string, std::uint16_t>> ports;
  std::set<std::pair<std::string, std::string>> domains;
  for (std::size_t i = 0; i < members.size(); ++i) {
    const auto& member = members[i];
    validate_member(member, coordinators > 1 && i < coordinators, !tls_directory.empty());
    require((member.role == Role::kCoordinator) == (i < coordinators), "coordinators must come before hosts");
    require(i < coordinators ? all_ids[i] < founders || protocol::is_added_coordinator(all_ids[i])
                             : founders <= all_ids[i] && all_ids[i] <= kMaxMemberId,
            fmt::format("id {} of {} is out of range", all_ids[i], member.name));
    require(used_ids.insert(all_ids[i]).second,
            fmt::format("id {} of {} is used twice", all_ids[i], member.name));
    require(names.insert(member.name).second, fmt::format("name {} is used twice", member.name));
    require(domains.emplace(member.address, member.domain).second,
            fmt::format("domain {} is used twice on {}", member.domain, member.address));
    for (const auto port : {member.port, member.etcd_client_port, member.etcd_peer_port}) {
      require(port == 0 || ports.emplace(member.address, port).second,
              fmt::format("port {} is used twice on {}", port, member.address));
    }
  }
}

std::uint32_t Config::tree_fanout() const {
  return fanout != 0 ? fanout : protocol::shape_for(members.size() - coordinator_count()).fanout;
}

std::size_t Config::coordinator_count() const {
  return static_cast<std::size_t>(std::count_if(members.begin(), members.end(), [](const Member& member) {
    return member.role == Role::kCoordinator;
  }));
}

std::uint32_t Config::founder_count() const {
  if (first_coordinators != 0) return first_coordinators;
  return static_cast<std::uint32_t>(std::ranges::count_if(members, [](const Member& member) {
    return member.role == Role::kCoordinator && !protocol::is_added_coordinator(member.id);
  }));
}

MemberIndex Config::index_of(std::string_view name) const {
  for (MemberIndex i = 0; i < members.size(); ++i) {
    if (members[i].name == name) return i;
  }
  throw Error(fmt::format("the cluster file has no member named {:?}", name));
}

std::vector<MemberId> Config::ids() const {
  std::vector<MemberId> all;
  all.reserve(members.size());
  MemberId next = 0;
  for (const Member& member : members) {
    if (member.role == Role::kHost) next = std::max(next, first_coordinators);
    all.push_back(member.id != 0 ? member.id : next);
    if (all.back() < protocol::kFirstAddedId) next = all.back() + 1;
  }
  return all;
}

fs::path Config::directory_of(MemberIndex member) const { return state_directory / members.at(member).name; }

// The id keeps apart two clusters that were given one state_directory.
fs::path Config::certificate_directory() const {
  return tls_directory.empty() ? state_directory / fmt::format("tls-{:016x}", id) : tls_directory;
}

Credentials Config::credentials_of(MemberIndex member) const {
  const auto& name = members.at(member).name;
  const auto folder = certificate_directory();
  return {folder / "ca.crt", folder / (name + ".crt"), folder / (name + ".key")};
}

bool Config::is_on_loopback() const {
  return std::ranges::all_of(
      members, [](const Member& member) { return loopback_address(member.address).has_value(); });
}

Domain Config::open_domain(MemberIndex member, Options options) const {
  const auto& own = members.at(member);
  // A coordinator cannot tell whether hosts will run handlers, so it always has their region, beside the
  // heap.
  const std::uint64_t beside =
      own.role == Role::kCoordinator ? kBarredHandlersBytes : cache_bytes(heap_bytes, options.directory);
  options.heap_bytes = std::min(heap_bytes + beside, kHeapKey.most);
  options.retired_limit = retired_limit_bytes;
  options.max_processors =
      (max_processors != 0 ? max_processors : kDefaultProcessors) + kProcessorsForCommands;
  options.housekeeping_cores = own.housekeeping_cores.empty() ? housekeeping_cores : own.housekeeping_cores;
  options.membership = {Membership::State::joining};
  auto domain = Domain::open(own.domain, options);
  // A reader may have made it first. One that holds data stays as it is until an agent has checked whose that
  // is.
  if (domain.membership() == Membership{} && is_blank(domain))
    domain.change_membership({}, options.membership);
  const auto found = domain.snapshot();
  const auto honour = [&](std::string_view key, std::uint64_t wanted, std::uint64_t room) {
    require(
        room >= wanted,
        fmt::format(
            "{} is {}, but domain {} exists and has room for {}; stop its readers and run "
            "`gracetree down`, so that it is made anew, or lower {}. If no member can start, `down` "
            "keeps the domain unless it is given --drop-replicas, and the next start rebuilds it from disk",
            key, wanted, own.domain, room, key));
  };
  honour("heap_bytes", heap_bytes, found.counters.heap_bytes);
  honour("max_processors", max_processors,
         found.max_processors - std::min(found.max_processors, kProcessorsForCommands));
  return domain;
}

fs::path default_cluster_file() {
  const auto unless_empty = [](const char* variable) {
    const char* value = std::getenv(variable);
    return value != nullptr && *value != '\0' ? value : nullptr;
  };
  if (const char* file = unless_empty("GRACETREE_CLUSTER")) return file;
  if (const char* state = unless_empty("XDG_STATE_HOME")) return fs::path(state) / "gracetree/cluster.toml";
  const char* home = unless_empty("HOME");
  return fs::path(home != nullptr ? home : ".") / ".local/state/gracetree/cluster.toml";
}

}  // namespace gracetree::cluster
