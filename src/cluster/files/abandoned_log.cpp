#include "cluster/files/abandoned_log.hpp"

#include "cluster/files/set_aside_files.hpp"

namespace gracetree::cluster {
namespace {

constexpr const char* kMark = "log-abandoned";

}  // namespace

void note_abandoned_log(const fs::path& folder) { replace_file(folder / kMark, {}); }

bool has_abandoned_log(const fs::path& folder) {
  std::error_code unreadable;
  return fs::exists(folder / kMark, unreadable);
}

void set_aside_checkpoints_of_abandoned_log(const fs::path& folder, CheckpointShelf& shelf) {
  if (!has_abandoned_log(folder)) return;
  keep_files_of_set_aside_logs(folder);
  shelf.abandon_all();
  remove_file(folder / kMark);
  sync_directory(folder);
}

}  // namespace gracetree::cluster
