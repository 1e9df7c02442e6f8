#include "cluster/agent/identity/ownership.hpp"

#include <algorithm>
#include <climits>

#include "cluster/agent/identity/folder_place.hpp"
#include "cluster/agent/identity/membership.hpp"
#include "cluster/config/domains.hpp"

namespace gracetree::cluster {
namespace {

/// Beside FolderBinding, whose size is fixed.
struct BirthBinding {
  static constexpr const char* kRegion = "gracetree.agent.birth";

  std::atomic<std::uint32_t> written;
  FolderBirth birth;

  static void write(const Domain& domain, const fs::path& folder) {
    const auto birth = FolderBirth::of(folder);
    auto& binding = *reinterpret_cast<BirthBinding*>(domain.region(kRegion, sizeof(BirthBinding)).data());
    binding.written = 0;
    binding.birth = birth;
    binding.written = 1;
  }

  static bool names(const Domain& domain, const fs::path& folder) {
    const auto* binding = reinterpret_cast<const BirthBinding*>(domain.find_region(kRegion).data());
    return binding != nullptr && binding->written != 0 &&
           FolderBirth::of(folder).is_remount_of(binding->birth);
  }
};

/// The folder that a domain goes with. A folder that is replaced keeps its path. One that is moved keeps its
/// inode, or else is no longer where it was. A copy has none of these.
struct FolderBinding {
  static constexpr const char* kRegion = "gracetree.agent.folder";

  std::atomic<std::uint32_t> written;
  std::array<char, 64> inode;
  std::array<char, PATH_MAX> path;

  static FolderBinding* find(const Domain& domain) {
    auto* binding = reinterpret_cast<FolderBinding*>(domain.find_region(kRegion).data());
    return binding != nullptr && binding->written != 0 ? binding : nullptr;
  }

  static void write(const Domain& domain, const fs::path& folder) {
    const auto inode = inode_of(folder);
    const auto path = fs::canonical(folder).string();
    auto& binding = *reinterpret_cast<FolderBinding*>(domain.region(kRegion, sizeof(FolderBinding)).data());
    if (binding.written != 0 && inode == binding.inode.data() && path == binding.path.data()) return;
    binding.written = 0;
    binding.inode[inode.copy(binding.inode.data(), binding.inode.size() - 1)] = 0;
    binding.path[path.copy(binding.path.data(), binding.path.size() - 1)] = 0;
    binding.written = 1;
  }

  [[nodiscard]] bool is_original(const Domain& domain, const fs::path& folder) const {
    return inode_of(folder) == inode.data() || BirthBinding::names(domain, folder);
  }

  [[nodiscard]] bool matches(const Domain& domain, const fs::path& folder) const {
    if (fs::weakly_canonical(fs::absolute(folder)) == fs::weakly_canonical(path.data())) return true;
    if (!fs::exists(folder)) return false;
    if (is_original(domain, folder)) return true;
    const auto found = FolderIdentity::read(folder);
    const auto original = FolderIdentity::read(path.data());
    return found && (!original || original->cluster != found->cluster || original->member != found->member);
  }
};

/// The operator's word that the original of this folder is gone. It counts for one start.
constexpr const char* kMovedFile = "moved";

/// Tells whether the bound folder's place is in sight. If mounts hide it, a copy looks just like a move.
struct PlaceBinding {
  static constexpr const char* kRegion = "gracetree.agent.place";

  std::atomic<std::uint64_t> token;  // The folder's, which a copy shares. Zero while `place` is written.
  FolderPlace place;

  static void write(const Domain& domain, const Folder& folder) {
    const auto place = FolderPlace::of(fs::canonical(folder.path()));
    auto& binding = *reinterpret_cast<PlaceBinding*>(domain.region(kRegion, sizeof(PlaceBinding)).data());
    binding.token = 0;
    binding.place = place;
    binding.token = folder.identity().token;
    if (fs::exists(folder.path() / kMovedFile)) fs::remove(folder.path() / kMovedFile);
  }

  static const PlaceBinding* find(const Domain& domain) {
    return reinterpret_cast<const PlaceBinding*>(domain.find_region(kRegion).data());
  }

  static bool may_be_copy(const Domain& domain, const fs::path& folder) {
    const auto* binding = find(domain);
    const auto* bound = FolderBinding::find(domain);
    const auto identity = FolderIdentity::read(folder);
    return binding != nullptr && bound != nullptr && identity && identity->token == binding->token &&
           !bound->is_original(domain, folder) && !fs::exists(folder / kMovedFile) &&
           !FolderPlace::of(bound->path.data()).is_same(binding->place);
  }
};

std::string cluster_name(std::uint64_t id) { return fmt::format("{:016x}", id); }

bool holds_data(const Domain& domain) {
  const ResumeState* resume = ResumeState::find(domain);
  return resume != nullptr && (resume->started != 0 || resume->restoring != 0);
}

constexpr const char* kHasAgent = "is in use by another agent, perhaps on a copy of the member's folder";
constexpr const char* kHasOwnData = "holds data that no agent put there";

/// A domain that no agent has used is anybody's.
std::optional<std::string> other_member(const Domain& domain, const Config& config, MemberIndex member) {
  const auto owner = domain.owner();
  if (owner && (owner->cluster != cluster_name(config.id) || owner->member != config.members[member].name)) {
    return fmt::format("holds the replica of {:?} of cluster {:?}", owner->member, owner->cluster);
  }
  if (owner && owner->domain != domain.id())
    return "is a copy of a member's domain, whose original may be in use";
  if (const ResumeState* resume = ResumeState::find(domain)) {
    if (resume->version != ResumeState::kVersion) return "holds the replica of another release";
    if (resume->cluster != config.id || resume->member != config.ids()[member]) {
      return fmt::format("holds the replica of member number {} of cluster {}", resume->member,
                         cluster_name(resume->cluster));
    }
  }
  if (const auto* binding = FolderBinding::find(domain);
      binding != nullptr && !binding->matches(domain, config.directory_of(member))) {
    return fmt::format("goes with the folder {:?}, not with {:?}", std::string_view(binding->path.data()),
                       config.directory_of(member).string());
  }
  if (PlaceBinding::may_be_copy(domain, config.directory_of(member)))
    return fmt::format(
        "goes with a folder that other mounts show, of which {:?} may be a copy (if you moved it and the "
        "original is gone, create the file {:?})",
        config.directory_of(member).string(), (config.directory_of(member) / kMovedFile).string());
  return std::nullopt;
}

/// Whether an agent has the domain, other than the one that holds the member's folder.
bool has_other_agent(const Domain& domain, const Config& config, MemberIndex member) {
  return !Folder::holder(config, member) && AgentLock::is_held(domain);
}

[[noreturn]] void refuse(const Member& member, std::string_view why) {
  throw Error(fmt::format(
      "domain {} {}; give {} another domain in the cluster file, or remove this one if nothing needs it",
      member.domain, why, member.name));
}

// A coordinator that ran without its folder has followed a log that was begun on empty disks. If that log had
// no record, the replica is as good as new, and must not count as a copy of lost changes.
void forget_empty_log_of_other_folder(const Domain& domain, const Folder& folder) {
  ResumeState* resume = ResumeState::find(domain);
  const auto* binding = PlaceBinding::find(domain);
  const FolderIdentity& identity = folder.identity();
  if (resume == nullptr || binding == nullptr || binding->token == identity.token || identity.lineage == 0)
    return;
  if (resume->started == 0 && resume->restoring == 0) resume->set_point({});
}

// If this fails, the proof that the earlier incarnation is gone fails too, and says why.
void close_by_name(const std::string& name, const Config& config, MemberIndex member) {
  if (std::ranges::count(Domain::list(), name, &SegmentInfo::name) == 0) return;
  close_earlier_domain(Domain::open(name, {.create = false, .housekeeping = false}), config, member);
}

}  // namespace

std::optional<std::string> other_owner(const Domain& domain, const Config& config, MemberIndex member) {
  if (auto other = other_member(domain, config, member)) return other;
  if (has_other_agent(domain, config, member)) return kHasAgent;
  const bool unclaimed = domain.membership().state == Membership::State::standalone && !domain.owner() &&
                         ResumeState::find(domain) == nullptr;
  if (unclaimed && !is_blank(domain)) return kHasOwnData;
  return std::nullopt;
}

void check_domain(const Domain& domain, const Config& config, MemberIndex member,
                  std::string_view application, bool has_data) {
  const auto& self = config.members[member];
  if (const auto other = other_member(domain, config, member)) refuse(self, *other);
  if (has_other_agent(domain, config, member)) refuse(self, kHasAgent);
  if (const auto owner = domain.owner(); owner && owner->application != application && holds_data(domain)) {
    refuse(self, fmt::format("holds the data of the application {:?}, and this agent's is {:?}",
                             owner->application, application));
  }
  if (has_data && ResumeState::find(domain) == nullptr) refuse(self, kHasOwnData);
}

std::optional<fs::path> folder_of(const Domain& domain) {
  const auto* binding = FolderBinding::find(domain);
  return binding != nullptr ? std::optional<fs::path>(binding->path.data()) : std::nullopt;
}

std::optional<std::string> close_earlier_domain(const Domain& domain, const Config& config,
                                                MemberIndex member) {
  if (ResumeState::find(domain) == nullptr) return "is no member's";
  if (auto other = other_member(domain, config, member)) return other;
  const auto lock = AgentLock::take(domain);
  if (!lock) return kHasAgent;
  HostMembership::supersede(domain);
  return std::nullopt;
}

DomainClaim claim_domain(const Domain& domain, const Config& config, MemberIndex member,
                         const Replica& replica, Folder& folder) {
  const auto& self = config.members[member];
  const auto application = replica.application();
  auto lock = AgentLock::take(domain);
  const auto found = domain.owner();
  check_domain(domain, config, member, application, replica.has_data());
  if (!lock) refuse(self, kHasAgent);
  // The history is the resume state's point, whose hash covers every batch that the replica has applied.
  const Owner owner{.cluster = cluster_name(config.id),
                    .application = std::string(application),
                    .member = self.name,
                    .domain = domain.id()};
  if (found != owner && !domain.set_owner(found, owner))
    throw Error(fmt::format("another agent is using domain {}", self.domain));
  if (self.role == Role::kCoordinator) forget_empty_log_of_other_folder(domain, folder);
  BirthBinding::write(domain, folder.path());
  FolderBinding::write(domain, folder.path());
  PlaceBinding::write(domain, folder);
  auto& resume =
      *reinterpret_cast<ResumeState*>(domain.region(ResumeState::kRegion, sizeof(ResumeState)).data());
  resume.member = config.ids()[member];
  resume.cluster = config.id;
  // Another member's heap may be smaller, so only the ledger raises it; see RosterFollower::follow().
  if (resume.heap_bytes == 0 || resume.heap_bytes > config.heap_bytes) resume.heap_bytes = config.heap_bytes;
  resume.cache_bytes = std::min(std::max(domain.counters().heap_bytes, config.heap_bytes) - config.heap_bytes,
                                most_cache_bytes(config.heap_bytes));
  resume.version = ResumeState::kVersion;

  if (const auto& earlier = folder.identity().domain; !earlier.empty() && earlier != self.domain) {
    close_by_name(earlier, config, member);
    HostMembership::supersede(domain);
  }
  folder.set_domain(self.domain);
  return {std::move(*lock), resume};
}

}  // namespace gracetree::cluster
