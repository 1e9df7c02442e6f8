// Which processes have a domain mapped, and the means to stop a fenced incarnation's readers.
#pragma once

#include <string>

#include "gracetree/domain.hpp"

namespace gracetree::cluster {

/// The device and inode of the domain's file, as /proc writes them. Throws Error if they cannot be read.
std::string segment_of(const Domain& domain);

/// Kills every other process that has a reader busy or in a section, and returns how many. A process is known
/// by its pid namespace, its number there, and its mapping of the domain. One that this process cannot see is
/// left running, and stays in Domain::readers().
std::size_t kill_readers(const Domain& domain);

}  // namespace gracetree::cluster
