// Proof that an earlier incarnation's readers are gone, and the means to stop a fenced one's.
//
// A proof needs the same machine: the same machine-id and the same folder token, since clones of one image
// share the first and may even share a boot id. On that machine the readers are gone if it has rebooted, or
// if no process has their segment mapped. Anything else, an empty disk included, proves nothing. A folder can
// move, so a reboot is told from another machine only by an id that is the machine's own.
#pragma once

#include <cstdint>
#include <string>

#include "gracetree/domain.hpp"

namespace gracetree::cluster {

/// Where an incarnation's readers run. It travels in the log as text.
struct Evidence {
  std::string machine;
  std::string boot;
  std::string segment;  ///< Device and inode, as /proc/locks writes them.
  /// Whether the machine-id tells this machine from others. It does not travel.
  bool identified = false;

  static Evidence gather(const Domain& domain, std::uint64_t folder_token);
  static Evidence parse(const std::string& text);
  [[nodiscard]] std::string text() const;

  /// Whether the machine that this was gathered on, just now, can vouch that `earlier` has no reader left.
  [[nodiscard]] bool proves_gone(const Evidence& earlier) const;
  /// Whether that takes reading /proc/locks, which can be slow.
  [[nodiscard]] bool needs_locks(const Evidence& earlier) const {
    return earlier.machine == machine && earlier.boot == boot;
  }
};

/// Where /etc/machine-id comes from.
enum class IdSource : std::uint8_t {
  kMachine,         ///< The machine's own file, or one mounted into a container.
  kContainerImage,  ///< Every container of that image has the same.
};

bool identifies_machine(std::string_view machine_id, IdSource source);

/// An offline processor counts too while it is under a guard or in an interrupt.
bool may_be_reading(const ProcessorInfo& processor);

/// Kills every other process that has a processor online in the domain. Returns how many.
std::size_t kill_readers(const Domain& domain);

}  // namespace gracetree::cluster
