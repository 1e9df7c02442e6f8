#include "cluster/files/set_aside_files.hpp"

#include <fcntl.h>

#include "cluster/files/file_copy.hpp"
#include "cluster/store/etcd/folder_names.hpp"

namespace gracetree::cluster {
namespace {

/// Has a folder for each member of etcd. It is not in `etcd/`, which may be a disk of its own.
constexpr const char* kKept = "set-aside-files";

// No link leads to another disk, or to another user's file.
void share_file(const fs::path& from, const fs::path& to) {
  if (fs::exists(to) || !fs::is_regular_file(from)) return;
  std::error_code refused;
  fs::create_hard_link(from, to, refused);
  if (!refused) return;
  const fs::path draft = to.parent_path() / (std::string(DraftFile::kPrefix) + "copy");
  fs::copy_file(from, draft, fs::copy_options::overwrite_existing);
  File(draft, O_RDONLY).sync();
  rename_durably(draft, to);
}

void share_files(const fs::path& from, const fs::path& to) {
  make_directory(to / "files");
  for (const std::string& name : list_directory(from / "files")) {
    if (!name.starts_with(DraftFile::kPrefix)) share_file(from / "files" / name, to / "files" / name);
  }
  for (const std::string& name : list_directory(from)) {
    if (name.ends_with(".checkpoint")) share_file(from / name, to / name);
  }
  sync_directory(to / "files");
  sync_directory(to);
}

}  // namespace

void keep_files_of_set_aside_logs(const fs::path& folder) {
  const std::string_view prefix = etcd::kSetAsidePrefix;
  for (const std::string& name : list_directory(folder / "etcd")) {
    if (!name.starts_with(prefix) || !fs::exists(folder / "etcd" / name / "member")) continue;
    const fs::path kept = folder / kKept / name.substr(prefix.size(), etcd::kFolderNameDigits);
    if (fs::exists(kept)) continue;
    const fs::path draft = kept.string() + ".new";
    share_files(folder, draft);
    rename_durably(draft, kept);
  }
}

void take_back_files(const fs::path& folder) {
  for (const fs::path& member : etcd::member_folders(folder / "etcd")) {
    const fs::path kept = folder / kKept / member.filename();
    if (!fs::exists(kept)) continue;
    share_files(kept, folder);
    fs::remove_all(kept);
  }
}

}  // namespace gracetree::cluster
