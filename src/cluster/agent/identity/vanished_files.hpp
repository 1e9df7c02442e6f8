// A coordinator and its etcd run on with files that have been deleted, and would find them gone only at the
// next start.
#pragma once

#include "cluster/files/member_files.hpp"

namespace gracetree::cluster {

/// Says which file that this coordinator's next start needs has no name, or cannot be looked for. Empty if
/// none.
std::string find_vanished_file(const Config& config, MemberIndex self, const MemberFiles& files,
                               bool is_learner);

}  // namespace gracetree::cluster
