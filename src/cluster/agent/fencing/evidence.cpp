#include "cluster/agent/fencing/evidence.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <set>
#include <sstream>

#include "cluster/agent/fencing/mappings.hpp"
#include "cluster/protocol/types.hpp"
#include "gracetree/cluster_config.hpp"
#include "host/os/os.hpp"
#include "host/segment/attachment.hpp"

namespace gracetree::cluster {
namespace {

/// Empty if the file is absent or is not this user's to read. Any other failure throws Error.
std::string first_word(const fs::path& path) {
  if (::access(path.c_str(), R_OK) != 0 && (errno == ENOENT || errno == ENOTDIR || errno == EACCES))
    return {};
  constexpr std::size_t kLongest = 256;
  std::string word;
  std::istringstream(File(path, O_RDONLY).read_at(0, kLongest)) >> word;
  return word;
}

/// Firmware that has no UUID reports one of zeros or of ones, or this one.
bool is_placeholder(std::string_view uuid) {
  return uuid.find_first_not_of("0f-") == std::string_view::npos ||
         uuid == "03000200-0400-0500-0006-000700080009";
}

constexpr const char* kNone = "-";
constexpr const char* kMachineId = "/etc/machine-id";
constexpr const char* kDestroyedFile = "destroyed-domains";

IdSource id_source() {
  constexpr std::uint64_t kFirstPidNamespace = 0xEFFFFFFC;  // The kernel fixes this number.
  if (host::own_id_space() == kFirstPidNamespace) return IdSource::kMachine;
  struct statx file {};
  const bool mounted =
      ::statx(AT_FDCWD, kMachineId, 0, 0, &file) == 0 && (file.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
  return mounted ? IdSource::kMachine : IdSource::kContainerImage;
}

/// The device, as /proc writes it, and the inode of the mount that `path` is under, or would be if it
/// existed.
std::string mount_above(fs::path path) {
  for (;; path = path.parent_path()) {
    struct statx file {};
    if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO, &file) != 0) {
      if (errno != ENOENT || !path.has_relative_path()) throw_errno("examine", path);
    } else if ((file.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 || !path.has_relative_path()) {
      return fmt::format("{:02x}:{:02x}:{}", file.stx_dev_major, file.stx_dev_minor, file.stx_ino);
    }
  }
}

std::string_view device_of(std::string_view file) { return file.substr(0, file.rfind(':')); }

std::string lock_of(const DomainId& domain) { return std::to_string(host::identity_lock_offset(domain)); }

}  // namespace

bool identifies_machine(std::string_view machine_id, IdSource source) {
  constexpr std::size_t kDigits = 32;
  return source == IdSource::kMachine && machine_id.size() == kDigits &&
         machine_id.find_first_not_of("0123456789abcdef") == std::string_view::npos &&
         machine_id.find_first_not_of('0') != std::string_view::npos;
}

std::string hardware_identity(const fs::path& sysfs) {
  if (auto uuid = first_word(sysfs / "class/dmi/id/product_uuid"); !is_placeholder(uuid)) return uuid;
  const auto cards = sysfs / "class/net";
  if (!fs::exists(cards)) return {};
  std::set<std::string> addresses;
  for (const auto& card : fs::directory_iterator(cards)) {
    const bool permanent = first_word(card.path() / "addr_assign_type") == "0";
    if (permanent && fs::exists(card.path() / "device"))
      addresses.insert(first_word(card.path() / "address"));
  }
  std::erase_if(addresses,
                [](const std::string& each) { return each.find_first_not_of("0:") == std::string::npos; });
  return addresses.empty() ? "" : *addresses.begin();
}

std::chrono::milliseconds uptime() {
  auto seconds = first_word("/proc/uptime");
  if (seconds.empty()) throw Error("cannot read /proc/uptime");
  // The uptime has two decimals, and is rounded down.
  std::erase(seconds, '.');
  return std::chrono::milliseconds(10 * (std::stoll(seconds) + 1));
}

std::vector<std::string> destroyed_domains(const fs::path& folder) {
  if (!fs::exists(folder / kDestroyedFile)) return {};
  std::istringstream in(read_file(folder / kDestroyedFile));
  return {std::istream_iterator<std::string>(in), {}};
}

void note_destroyed(const fs::path& folder, const DomainId& domain) {
  constexpr std::size_t kRemembered = 16;
  auto locks = destroyed_domains(folder);
  locks.insert(locks.begin(), lock_of(domain));
  locks.resize(std::min(locks.size(), kRemembered));
  replace_file(folder / kDestroyedFile, fmt::format("{}\n", fmt::join(locks, "\n")));
}

std::string boot_id() {
  auto boot = first_word("/proc/sys/kernel/random/boot_id");
  if (boot.empty()) throw Error("cannot read /proc/sys/kernel/random/boot_id");
  return boot;
}

Evidence Evidence::gather(const Domain& domain, std::uint64_t folder_token) {
  const auto machine_id = first_word(kMachineId);
  const auto directory = directory_of(domain);
  return {.machine = fmt::format("{:016x}/{:.32}", folder_token, machine_id),
          .boot = boot_id(),
          .segment = segment_of(domain),
          .hardware = hardware_identity(),
          .identified = identifies_machine(machine_id, id_source()),
          .lock = lock_of(domain.id()),
          .directory = directory,
          .mount = mount_above(directory),
          .home = host::Attachment::of(domain).tracker.segment.rely_on_home()};
}

Evidence Evidence::parse(const std::string& text) {
  Evidence evidence;
  std::istringstream in(text);
  in >> evidence.machine >> evidence.boot >> evidence.segment >> evidence.hardware >> evidence.lock >>
      evidence.mount >> evidence.directory;
  if (host::FileId home; in >> home.device >> home.inode) evidence.home = home;
  if (evidence.hardware == kNone) evidence.hardware.clear();
  return evidence;
}

std::string Evidence::text() const {
  std::ostringstream out;
  out << fmt::format("{} {} {} {} {} {} ", machine, boot, segment, hardware.empty() ? kNone : hardware, lock,
                     mount);
  const std::string placeless = out.str();
  out << directory;
  if (home) out << ' ' << home->device << ' ' << home->inode;
  return out.view().size() <= protocol::kMaxTextBytes ? out.str() : placeless;
}

bool Evidence::knows_destroyed(const Evidence& earlier) const {
  return std::ranges::count(destroyed, earlier.lock) > 0;
}

std::optional<std::string> Evidence::doubt_of_reboots() const {
  if (!identified) return "/etc/machine-id is empty or from a container's image";
  if (is_unique() || (on_one_machine && !hardware.empty())) return std::nullopt;
  if (!never_cloned)
    return "a reboot looks like a clone, and the cluster file does not say machines_are_never_cloned";
  return "the agent can read no UUID in /sys/class/dmi/id/product_uuid that would tell this machine from a "
         "clone";
}

std::optional<std::string> Evidence::doubt(const Evidence& earlier, const Closer& close) const {
  if (knows_destroyed(earlier)) return std::nullopt;
  if (earlier.machine != machine || earlier.segment.empty()) return "it had another folder or machine";
  if (earlier.boot != boot) {
    if (auto why = doubt_of_reboots()) return why;
    if (earlier.hardware != hardware) return "it knew its hardware by another identity";
    return std::nullopt;
  }
  // Either it is this domain, or the kernel has given out the numbers again, which it does only once the
  // earlier file has no name and no mapping.
  if (earlier.segment == segment) return std::nullopt;
  try {
    return doubt_of_segment(earlier, close);
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

// The name is dealt with first. Otherwise a reader could come just after the look at the locks.
std::optional<std::string> Evidence::doubt_of_segment(const Evidence& earlier, const Closer& close) const {
  const fs::path place = earlier.mount.empty() ? directory : earlier.directory;
  const bool in_sight = earlier.mount.empty() ? device_of(earlier.segment) == device_of(segment)
                                              : !place.empty() && mount_above(place) == earlier.mount;
  if (!in_sight)
    return "its domain is on a mount that this agent does not see, where readers may still open it";
  if (const auto names = names_of(earlier.segment, place); !names.empty()) {
    const auto& name = names.front();
    {
      const auto domain = Domain::open(name, {.directory = place, .create = false, .housekeeping = false});
      // Another domain has the numbers by now.
      if (!earlier.lock.empty() && lock_of(domain.id()) != earlier.lock) return std::nullopt;
      if (const auto why = close(domain))
        return fmt::format("its domain {} {}, and cannot be closed", name, *why);
    }
    const auto all = Domain::list(place);
    const auto found = std::ranges::find(all, name, &SegmentInfo::name);
    if (found != all.end() && !found->in_use) return std::nullopt;
    return fmt::format("a process still has its domain {} open", name);
  }
  if (!earlier.home)
    return "its removed domain may have readers that do not lock its directory, as an earlier release's";
  if (host::Home::is_locked(place, *earlier.home, std::strtoll(earlier.lock.c_str(), nullptr, 10)))
    return "a process still has its removed domain open";
  return std::nullopt;
}

}  // namespace gracetree::cluster
