// Deletes the files that etcd has done with. etcd itself does so only every 30 s, and only while it runs.
#pragma once

#include "cluster/io/files.hpp"

namespace gracetree::cluster::etcd {

/// For an etcd that has started: the oldest files of its log, which it has unlocked since a snapshot covers
/// them. The list holds only if that etcd is seen to run afterwards, since its end unlocks every file.
std::vector<fs::path> find_released_logs(const fs::path& data_directory);

/// Returns the files, open and locked. etcd ends if it locks a file and then cannot delete it, so they are to
/// be kept for a moment.
[[nodiscard]] std::vector<File> remove_released_logs(const std::vector<fs::path>& released);

/// While etcd is stopped: deletes what it would not read as it starts. Leaves a damaged folder as it is.
void remove_spent_files(const fs::path& data_directory);

/// For a folder that is set aside: frees what etcd had reserved for its log, if it can. The log reads as
/// before.
void give_back_unused_room(const fs::path& data_directory);

}  // namespace gracetree::cluster::etcd
