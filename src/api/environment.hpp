// What the environment says of the default domain. A value that cannot be used is named on standard error,
// and the default takes its place: regions have no way to fail.
#pragma once

#include <optional>

#include "gracetree/domain.hpp"

namespace gracetree::compat {

// The defaults, with GRACETREE_HOUSEKEEPING_CORES and GRACETREE_RETIRED_LIMIT.
Options options_from_environment();

// The domain that GRACETREE_DOMAIN names, or NAME.PID if that name is taken. No two processes share one,
// since a reader in one may be waiting for the other. The name is removed at exit.
std::optional<Domain> open_named_by_environment(Options options);

}  // namespace gracetree::compat
