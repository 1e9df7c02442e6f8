// Proof that an earlier incarnation's readers are gone.
//
// A proof needs the same folder, by its token, on the same machine. There the readers are gone if no process
// has their segment mapped, or if the machine has rebooted. Anything else, an empty disk included, proves
// nothing. A copy of the disk has the token and the machine-id too, so a reboot is told from a clone only by
// an identity of the hardware. The root also refuses it if it has heard the incarnation since that boot.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>

#include "gracetree/domain.hpp"

namespace gracetree::cluster {

/// Where an incarnation's readers run. It travels in the log as text.
struct Evidence {
  std::string machine;
  std::string boot;
  std::string segment;   ///< Device and inode, as /proc/locks writes them.
  std::string hardware;  ///< See hardware_identity(). Empty if there is none, and in an earlier release's.
  /// Whether the machine-id tells this machine from others. It does not travel.
  bool identified = false;
  /// The offset of the lock that names the domain, whatever numbers its file has. Empty in an earlier
  /// release's.
  std::string lock;

  /// Throws Error if a call fails.
  static Evidence gather(const Domain& domain, std::uint64_t folder_token);
  static Evidence parse(const std::string& text);
  [[nodiscard]] std::string text() const;

  /// Whether the machine that this was gathered on, just now, can vouch that `earlier` has no reader left.
  /// The caller's own domain must have had no reader since its last incarnation ended.
  [[nodiscard]] bool proves_gone(const Evidence& earlier) const;
  /// Whether that takes reading /proc/locks, which can be slow.
  [[nodiscard]] bool needs_locks(const Evidence& earlier) const {
    return earlier.machine == machine && earlier.boot == boot && earlier.segment != segment;
  }
  [[nodiscard]] bool can_prove_reboot() const { return identified && !hardware.empty(); }
};

/// Where /etc/machine-id comes from.
enum class IdSource : std::uint8_t {
  kMachine,         ///< The machine's own file, or one mounted into a container.
  kContainerImage,  ///< Every container of that image has the same.
};

bool identifies_machine(std::string_view machine_id, IdSource source);

/// What a copy of the disk lacks: the firmware's UUID, if this user may read it, and otherwise the lowest
/// address that is burnt into a network card. Empty if there is neither.
std::string hardware_identity(const std::filesystem::path& sysfs = "/sys");

/// How long this kernel has run. Throws Error if that cannot be read.
std::chrono::milliseconds uptime();

}  // namespace gracetree::cluster
