// A log is of no use without the loaded files and checkpoints that it names. So a folder of etcd that has
// been set aside gets hard links to the coordinator's files, and gives them back if the operator brings it
// into use again.
#pragma once

#include "cluster/io/files.hpp"

namespace gracetree::cluster {

/// To be called before any file of the member's folder is collected. Throws if a call fails.
void keep_files_of_set_aside_logs(const fs::path& folder);
/// To be called before the member's files are listed. Throws if a call fails.
void take_back_files(const fs::path& folder);

}  // namespace gracetree::cluster
