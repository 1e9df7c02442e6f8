#include "cluster/agent/evidence.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <set>
#include <sstream>

#include "cluster/agent/mappings.hpp"
#include "cluster/io/files.hpp"
#include "gracetree/cluster_config.hpp"
#include "host/os/os.hpp"
#include "host/segment/segment.hpp"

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

IdSource id_source() {
  constexpr std::uint64_t kFirstPidNamespace = 0xEFFFFFFC;  // The kernel fixes this number.
  if (host::own_id_space() == kFirstPidNamespace) return IdSource::kMachine;
  struct statx file {};
  const bool mounted =
      ::statx(AT_FDCWD, kMachineId, 0, 0, &file) == 0 && (file.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
  return mounted ? IdSource::kMachine : IdSource::kContainerImage;
}

/// A domain is mapped through a file that holds an open-file-description lock. The kernel lists such a lock
/// until the last mapping ends, whatever its process's user or namespace, and even if the file is unlinked.
/// A failed reading shows nothing, and nor does a list that lacks `own`, this process's word of the same
/// kind.
bool is_unlocked(const std::string& sought, const std::string& own) {
  // The list is read a page at a time, so one reading can miss an entry while others come and go.
  constexpr int kReadings = 8;
  bool lists_own = false;
  for (int reading = 0; reading < kReadings; ++reading) {
    std::ifstream locks("/proc/locks");
    for (std::string word; locks >> word;) {
      if (word == sought) return false;
      lists_own = lists_own || word == own;
    }
    if (!locks.eof() || locks.bad()) return false;
  }
  return lists_own;
}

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
  // It has two decimals, and is rounded down.
  std::erase(seconds, '.');
  return std::chrono::milliseconds(10 * (std::stoll(seconds) + 1));
}

Evidence Evidence::gather(const Domain& domain, std::uint64_t folder_token) {
  auto boot = first_word("/proc/sys/kernel/random/boot_id");
  if (boot.empty()) throw Error("cannot read /proc/sys/kernel/random/boot_id");
  const auto machine_id = first_word(kMachineId);
  return {fmt::format("{:016x}/{:.32}", folder_token, machine_id),
          std::move(boot),
          segment_of(domain),
          hardware_identity(),
          identifies_machine(machine_id, id_source()),
          std::to_string(host::identity_lock_offset(domain.id()))};
}

Evidence Evidence::parse(const std::string& text) {
  Evidence evidence;
  std::istringstream(text) >> evidence.machine >> evidence.boot >> evidence.segment >> evidence.hardware >>
      evidence.lock;
  if (evidence.hardware == kNone) evidence.hardware.clear();
  return evidence;
}

std::string Evidence::text() const {
  return fmt::format("{} {} {} {} {}", machine, boot, segment, hardware.empty() ? kNone : hardware, lock);
}

bool Evidence::proves_gone(const Evidence& earlier) const {
  if (earlier.machine != machine || earlier.segment.empty()) return false;
  if (earlier.boot != boot) return can_prove_reboot() && earlier.hardware == hardware;
  // Either it is this domain, or the kernel has given out the numbers again, which it does only once the last
  // mapping of the earlier file has ended.
  if (earlier.segment == segment) return true;
  // Another container's new file may have those numbers by now.
  return earlier.lock.empty() ? is_unlocked(earlier.segment, segment) : is_unlocked(earlier.lock, lock);
}

}  // namespace gracetree::cluster
