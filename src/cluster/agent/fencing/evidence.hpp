// Proof that an earlier incarnation's readers are gone.
//
// A proof needs the same folder, by its token, on the same machine. There the readers are gone if their
// segment is closed to readers or has no name, and no process has it open; or if the machine has rebooted.
// Anything else, an empty disk included, proves nothing. A clone of the machine can have all of its
// identities, and then looks just like its reboot. So a reboot counts only if the whole cluster is on this
// kernel, or on the operator's word that no clone has the firmware's UUID. Even then the root refuses it if
// it has heard the incarnation since that boot.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "gracetree/domain.hpp"
#include "host/segment/mapping_record.hpp"

namespace gracetree::cluster {

/// Where an incarnation's readers run. It travels in the log as text.
struct Evidence {
  std::string machine;
  std::string boot;
  std::string segment;   ///< Device and inode, as /proc writes them.
  std::string hardware;  ///< See hardware_identity(). Empty if there is none, and in an earlier release's.
  /// Whether the machine-id tells this machine from others. It does not travel.
  bool identified = false;
  /// The offset of the lock that names the domain, whatever numbers its file has. Empty in an earlier
  /// release's.
  std::string lock;
  /// The segment's directory, and the device and inode of the mount that it is under. Empty in an earlier
  /// release's.
  std::filesystem::path directory;
  std::string mount;
  /// That directory, if every process with a processor locks it: see host/segment/home.hpp.
  std::optional<host::FileId> home;
  /// Whether every member of the cluster has a loopback address. It does not travel.
  bool on_one_machine = false;
  /// Config::machines_are_never_cloned. It does not travel.
  bool never_cloned = false;
  /// The `lock` of each domain that is known to be destroyed: see note_destroyed(). It does not travel.
  std::vector<std::string> destroyed;

  /// Closes an earlier domain to readers, or else says why it may not.
  using Closer = std::function<std::optional<std::string>(const Domain& earlier)>;

  /// Throws Error if a call fails.
  static Evidence gather(const Domain& domain, std::uint64_t folder_token);
  static Evidence parse(const std::string& text);
  [[nodiscard]] std::string text() const;

  /// Why the machine that this was gathered on, just now, cannot vouch that `earlier` has no reader and will
  /// have none. Nothing if it can. The caller's own domain must have had no reader since its last incarnation
  /// ended.
  [[nodiscard]] std::optional<std::string> doubt(const Evidence& earlier, const Closer& close) const;
  /// Whether that takes a look at another segment, which can be slow.
  [[nodiscard]] bool needs_look(const Evidence& earlier) const {
    return !knows_destroyed(earlier) && earlier.machine == machine && earlier.boot == boot &&
           earlier.segment != segment;
  }
  /// Whether the proof would be a reboot.
  [[nodiscard]] bool needs_reboot(const Evidence& earlier) const {
    return !knows_destroyed(earlier) && earlier.boot != boot;
  }
  /// Why this machine could not prove a reboot. Nothing if it could.
  [[nodiscard]] std::optional<std::string> doubt_of_reboots() const;
  /// Whether no other machine can have this one's identities.
  [[nodiscard]] bool is_unique() const { return never_cloned && has_firmware_uuid(); }
  /// Whether this is another boot of that machine, or of a clone with its firmware's UUID.
  [[nodiscard]] bool looks_like_reboot_of(const Evidence& other) const {
    return machine == other.machine && has_firmware_uuid() && hardware == other.hardware &&
           boot != other.boot;
  }

 private:
  [[nodiscard]] bool has_firmware_uuid() const {
    return !hardware.empty() && hardware.find(':') == std::string::npos;
  }
  [[nodiscard]] bool knows_destroyed(const Evidence& earlier) const;
  [[nodiscard]] std::optional<std::string> doubt_of_segment(const Evidence& earlier,
                                                            const Closer& close) const;
};

/// Records, in a member's folder, that this domain's name was removed while no process had it open. That is
/// proof enough on any machine. Throws Error if a call fails.
void note_destroyed(const std::filesystem::path& folder, const DomainId& domain);
/// The latest few.
std::vector<std::string> destroyed_domains(const std::filesystem::path& folder);

/// Where /etc/machine-id comes from.
enum class IdSource : std::uint8_t {
  kMachine,         ///< The machine's own file, or one mounted into a container.
  kContainerImage,  ///< Every container of that image has the same.
};

bool identifies_machine(std::string_view machine_id, IdSource source);

/// The firmware's UUID, if this user may read it, and otherwise the lowest
/// address that is burnt into a network card. Empty if there is neither.
std::string hardware_identity(const std::filesystem::path& sysfs = "/sys");

/// Names this run of the kernel. Throws Error if that cannot be read.
std::string boot_id();

/// How long this kernel has run. Throws Error if that cannot be read.
std::chrono::milliseconds uptime();

}  // namespace gracetree::cluster
