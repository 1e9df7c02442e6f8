#include "cluster/config/newcomers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <iterator>
#include <numeric>
#include <set>
#include <sstream>

#include "cluster/config/certificates.hpp"
#include "cluster/config/host_list.hpp"
#include "cluster/config/keys.hpp"
#include "cluster/config/line_ends.hpp"
#include "cluster/config/ports.hpp"
#include "cluster/config/spreadsheet.hpp"
#include "cluster/io/address.hpp"
#include "cluster/io/files.hpp"
#include "cluster/protocol/types.hpp"

namespace gracetree::cluster {
namespace {

Member parse_line(std::span<const std::string> words) {
  if (words.size() < 2) throw Error("write NAME ADDRESS [PORT] [SITE]");
  Member host{.name = words[0], .address = words[1]};
  words = words.subspan(2);
  if (!words.empty() && words[0].find_first_not_of("0123456789") == std::string::npos) {
    std::from_chars(words[0].data(), words[0].data() + words[0].size(), host.port);
    if (host.port == 0) throw Error("a port is from 1 to 65535");
    words = words.subspan(1);
  }
  if (words.size() > 1) throw Error("write NAME ADDRESS [PORT] [SITE]");
  if (!words.empty()) host.site = words[0];
  validate_address(host);
  return host;
}

/// An address, a port, or a site as the last word.
bool begins_with_hosts_cell(std::string_view text) {
  const std::string_view word = text.substr(0, text.find_first_of(" \t"));
  return word.find_first_of(".:0123456789") != word.npos ||
         text.find_first_not_of(" \t", word.size()) == text.npos;
}

void choose_ports(const Config& config, std::span<Member> hosts) {
  std::set<std::pair<std::string, unsigned>> taken;
  for (const Member& member : config.members) {
    for (const auto port : {member.port, member.etcd_client_port, member.etcd_peer_port})
      taken.emplace(member.address, port);
  }
  for (const Member& host : hosts) taken.emplace(host.address, host.port);
  const unsigned first =
      config.is_on_loopback() ? find_free_ports(hosts.size()) : config.members.front().port;
  for (Member& host : hosts) {
    for (unsigned port = first; host.port == 0 && port <= UINT16_MAX; ++port) {
      if (!taken.contains({host.address, port})) host.port = static_cast<std::uint16_t>(port);
    }
    taken.emplace(host.address, host.port);
  }
}

std::string domain_for(const Config& config, const Member& member) {
  const auto suffix = static_cast<std::uint32_t>(config.id ^ std::hash<std::string>()(member.name));
  return fmt::format("{:.54}-{:08x}", member.name, suffix);
}

Config with_only(Config config, std::span<const Member> hosts) {
  config.members.resize(config.coordinator_count());
  config.members.insert(config.members.end(), hosts.begin(), hosts.end());
  return config;
}

/// Leaves out the hosts, and any coordinator among `newcomers`.
Config with_coordinators(Config config, const CoordinatorList& list, std::span<const Member> newcomers) {
  if (list.version == 0) return config;
  std::vector<Member> current;
  for (const ListedCoordinator& each : list.listed) {
    if (std::ranges::count(newcomers, each.name, &Member::name) != 0) continue;
    Member& member = current.emplace_back(member_of(each, config));
    if (member.domain.empty()) member.domain = domain_for(config, member);
  }
  if (!list.removed.empty()) config.first_coordinators = config.founder_count();
  config.members = std::move(current);
  return config;
}

}  // namespace

std::vector<Member> parse_newcomers(std::string_view text) {
  if (text.find('\0') != text.npos) throw Error("this is not UTF-8 text; was it saved as UTF-16?");
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  std::vector<Member> hosts;
  std::string ended(text);
  if (text.find('\n') == text.npos) end_lines_at_carriage_returns(ended);
  std::istringstream lines(ended);
  std::size_t number = 1;
  for (std::string whole; std::getline(lines, whole); ++number) {
    try {
      const auto sole_part = without_carriage_returns(whole);
      if (!sole_part) throw Error(kStrayCarriageReturn);
      const std::string_view line = *sole_part;
      const std::size_t comment = line.find('#');
      if (comment != line.npos && hides_line(line.substr(comment))) throw Error(kRemarkHidesLine);
      std::istringstream in{std::string(line.substr(0, comment))};
      const std::vector<std::string> words(std::istream_iterator<std::string>(in), {});
      if (comment != line.npos && is_spreadsheet_error(line, comment, begins_with_hosts_cell))
        throw Error(kSpreadsheetError);
      if (!words.empty()) hosts.push_back(parse_line(words));
    } catch (const Error& error) {
      throw Error(fmt::format("line {}: {}", number, error.what()));
    }
  }
  if (hosts.empty()) throw Error("it lists no host");
  return hosts;
}

void complete_newcomers(const Config& config, std::span<Member> hosts) {
  if (hosts.size() > kMaxMembers) throw Error(fmt::format("a cluster has at most {} members", kMaxMembers));
  choose_ports(config, hosts);
  for (Member& host : hosts) {
    validate_address(host);
    refuse_misspelt_address(host);
    host.domain = domain_for(config, host);
  }
  with_only(config, hosts).validate();
  for (const Member& member : config.members) {
    const auto takes_its_port = [&](const Member& host) {
      return host.address == member.address && host.name != member.name &&
             (host.port == member.port || host.port == member.etcd_client_port ||
              host.port == member.etcd_peer_port);
    };
    if (const auto host = std::ranges::find_if(hosts, takes_its_port); host != hosts.end())
      throw Error(
          fmt::format("the cluster file gives {} port {} to {}", host->address, host->port, member.name));
  }
}

void complete_coordinator(const Config& config, Member& newcomer) {
  const auto is_free = [&](unsigned first) {
    return std::ranges::none_of(config.members, [&](const Member& member) {
      const auto is_among = [first](unsigned port) { return first <= port && port < first + 3; };
      return member.address == newcomer.address && member.name != newcomer.name &&
             (is_among(member.port) || is_among(member.etcd_client_port) || is_among(member.etcd_peer_port));
    });
  };
  validate_address(newcomer);
  refuse_misspelt_address(newcomer);
  unsigned port = newcomer.port;
  if (port == 0) port = config.is_on_loopback() ? find_free_ports(3) : config.members.front().port;
  while (newcomer.port == 0 && !is_free(port)) ++port;
  if (port + 2 > UINT16_MAX || !is_free(port))
    throw Error(
        fmt::format("a coordinator needs port {} and the next two to be free on {}", port, newcomer.address));
  if (config.tls_directory.empty() && !loopback_address(newcomer.address))
    throw Error(fmt::format("address {} of {} is not on loopback, so tls_directory must be set",
                            newcomer.address, newcomer.name));
  newcomer.role = Role::kCoordinator;
  newcomer.port = static_cast<std::uint16_t>(port);
  newcomer.etcd_client_port = static_cast<std::uint16_t>(port + 1);
  newcomer.etcd_peer_port = static_cast<std::uint16_t>(port + 2);
  newcomer.domain = domain_for(config, newcomer);
}

void prepare_folder(const Config& config, const fs::path& out) {
  const auto file = out / "cluster.toml";
  const auto authority = out / "tls/ca.crt";
  const bool is_foreign =
      fs::exists(file)
          ? Config::load(file).id != config.id
          : fs::exists(authority) && read_file(authority) != read_file(config.credentials_of(0).authority);
  if (is_foreign) throw Error(fmt::format("{} has another cluster's files; name a new folder", out.string()));
  make_directory(out / "tls");
}

void write_newcomers(const Config& config, const CoordinatorList& coordinators, const fs::path& source,
                     std::span<const Member> hosts, const fs::path& out) {
  const Config issuer = with_only(with_coordinators(config, coordinators, hosts), hosts);
  std::vector<MemberIndex> places(hosts.size());
  std::iota(places.begin(), places.end(), issuer.members.size() - hosts.size());
  renew_certificates(issuer, places);

  Config theirs = issuer;
  theirs.tls_directory = fs::absolute(out) / "tls";
  // A folder beside the operator's cluster file means nothing on another machine.
  const auto state = config.state_directory.lexically_relative(fs::absolute(source).parent_path());
  if (!issuer.is_on_loopback() && !state.empty() && *state.begin() != "..")
    theirs.state_directory = fs::absolute(out) / state;
  replace_file(theirs.credentials_of(0).authority, read_file(issuer.credentials_of(0).authority), 0644);
  for (const MemberIndex place : places) {
    const Credentials from = issuer.credentials_of(place);
    const Credentials to = theirs.credentials_of(place);
    replace_file(to.key, read_file(from.key));
    replace_file(to.certificate, read_file(from.certificate), 0644);
  }
  const auto file = out / "cluster.toml";
  const bool adds_hosts = hosts.empty() || hosts.front().role == Role::kHost;
  if (!fs::exists(file)) return theirs.save(file);
  adds_hosts ? edit_hosts(file, {}, hosts) : edit_coordinators(file, {}, hosts);
}

std::vector<Member> first_hosts_in(const Config& config) {
  const auto ids = config.ids();
  std::vector<Member> hosts;
  for (std::size_t place = config.coordinator_count(); place < ids.size(); ++place) {
    if (ids[place] < protocol::kFirstAddedId) hosts.emplace_back(config.members[place]).id = ids[place];
  }
  return hosts;
}

void add_first_hosts(const fs::path& file, const Config& config, std::span<const Member> of_root) {
  const Config theirs = Config::load(file);
  const auto known_ids = theirs.ids();
  std::set<MemberId> ids(known_ids.begin(), known_ids.end());
  std::set<std::string> names;
  std::set<std::pair<std::string, unsigned>> ports;
  const auto note = [&](const Member& member) {
    names.insert(member.name);
    for (const auto port : {member.port, member.etcd_client_port, member.etcd_peer_port})
      ports.emplace(member.address, port);
  };
  std::ranges::for_each(theirs.members, note);
  std::vector<Member> candidates = first_hosts_in(config);
  candidates.insert(candidates.end(), of_root.begin(), of_root.end());
  std::vector<Member> added;
  for (const Member& host : candidates) {
    if (names.contains(host.name) || ports.contains({host.address, host.port}) || !ids.insert(host.id).second)
      continue;
    note(added.emplace_back(host));
  }
  if (!added.empty()) edit_hosts(file, {}, added);
}

}  // namespace gracetree::cluster
