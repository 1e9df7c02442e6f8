#include "cluster/io/known_coordinators.hpp"

#include "cluster/io/bytes.hpp"
#include "cluster/io/files.hpp"
#include "cluster/protocol/log/log_store.hpp"

namespace gracetree::cluster {
namespace {

constexpr const char* kFile = "coordinators";

}  // namespace

Member member_of(const ListedCoordinator& coordinator) {
  return {.name = coordinator.name,
          .role = Role::kCoordinator,
          .address = coordinator.location,
          .port = coordinator.port,
          .etcd_client_port = coordinator.etcd_client_port,
          .etcd_peer_port = coordinator.etcd_peer_port,
          .id = coordinator.id,
          .site = coordinator.site};
}

ListedCoordinator listing_of(const Member& member, MemberId id, bool votes) {
  return {
      id,          member.name, member.address, member.port, member.etcd_client_port, member.etcd_peer_port,
      member.site, votes};
}

CoordinatorList coordinators_in(const Config& config) {
  CoordinatorList list;
  const auto ids = config.ids();
  for (MemberIndex place = 0; place < config.coordinator_count(); ++place)
    list.listed.push_back(listing_of(config.members[place], ids[place], true));
  std::ranges::sort(list.listed, {}, &ListedCoordinator::id);
  return list;
}

bool has_first_coordinators(const Config& config) {
  const auto is_added = [](const Member& member) { return protocol::is_added_coordinator(member.id); };
  return config.coordinator_count() == config.founder_count() &&
         std::ranges::none_of(config.members, is_added);
}

std::optional<CoordinatorList> read_coordinators(const fs::path& folder, std::uint64_t cluster) {
  std::error_code out_of_reach;
  if (!fs::exists(folder / kFile, out_of_reach)) return std::nullopt;
  const std::string bytes = read_file(folder / kFile);
  if (!bytes.starts_with(pack(cluster))) return std::nullopt;
  try {
    auto list = protocol::decode_stored<CoordinatorList>(std::string_view(bytes).substr(sizeof cluster));
    return list.is_sound() ? std::optional(std::move(list)) : std::nullopt;
  } catch (const protocol::Malformed&) {
    return std::nullopt;  // The other coordinators send it again.
  }
}

void store_coordinators(const fs::path& folder, std::uint64_t cluster, const CoordinatorList& list) {
  replace_file(folder / kFile, pack(cluster) + protocol::with_checksum(protocol::encode(list)));
}

CoordinatorList known_coordinators(const Config& config, MemberIndex member) {
  auto stored = read_coordinators(config.directory_of(member), config.id);
  return stored ? std::move(*stored) : coordinators_in(config);
}

CoordinatorList known_coordinators(const Config& config) {
  CoordinatorList newest = coordinators_in(config);
  for (MemberIndex member = 0; member < config.members.size(); ++member) {
    auto stored = read_coordinators(config.directory_of(member), config.id);
    if (stored && stored->version > newest.version) newest = std::move(*stored);
  }
  return newest;
}

Member member_of(const ListedCoordinator& coordinator, const Config& config) {
  const auto in_file = std::ranges::find(config.members, coordinator.name, &Member::name);
  Member member = in_file != config.members.end() ? *in_file : member_of(coordinator);
  member.id = coordinator.id;
  return member;
}

std::vector<Member> coordinators_to_dial(const Config& config, MemberIndex member) {
  std::vector<Member> all;
  for (const ListedCoordinator& each : known_coordinators(config, member).listed)
    all.push_back(member_of(each, config));
  return all;
}

}  // namespace gracetree::cluster
