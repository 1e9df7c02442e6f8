// A coordinator whose etcd abandons its folder for the others' history may have checkpoints of the abandoned
// one. It leaves a mark before its etcd serves, and they are all set aside. So a disk is known to be of the
// log once etcd has served and there is no mark.
#pragma once

#include "cluster/files/checkpoint_shelf.hpp"

namespace gracetree::cluster {

void note_abandoned_log(const fs::path& folder);
bool has_abandoned_log(const fs::path& folder);
/// Does nothing without the mark, and removes it.
void set_aside_checkpoints_of_abandoned_log(const fs::path& folder, CheckpointShelf& shelf);

}  // namespace gracetree::cluster
