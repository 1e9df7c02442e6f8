#include "cluster/files/set_aside_files.hpp"

#include <fcntl.h>

#include "cluster/files/file_copy.hpp"
#include "cluster/store/etcd/folder_names.hpp"

namespace gracetree::cluster {
namespace {

constexpr const char* kKept = "kept";
constexpr const char* kDraft = "kept.new";

/// `etcd/` may be a disk of its own, which takes only copies.
void share_file(const fs::path& from, const fs::path& to) {
  if (fs::exists(to)) return;
  std::error_code failed;
  fs::create_hard_link(from, to, failed);
  if (!failed) return;
  const fs::path draft = to.parent_path() / kDraft;
  fs::copy_file(from, draft, fs::copy_options::overwrite_existing);
  File(draft, O_RDONLY).sync();
  fs::rename(draft, to);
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
  for (const std::string& name : list_directory(folder / "etcd")) {
    const fs::path aside = folder / "etcd" / name;
    if (!name.starts_with(etcd::kSetAsidePrefix) || !fs::exists(aside / "member") ||
        fs::exists(aside / kKept))
      continue;
    share_files(folder, aside / kDraft);
    rename_durably(aside / kDraft, aside / kKept);
  }
}

void take_back_files(const fs::path& folder) {
  for (const fs::path& member : etcd::member_folders(folder / "etcd")) {
    if (!fs::exists(member / kKept)) continue;
    share_files(member / kKept, folder);
    fs::remove_all(member / kKept);
  }
}

}  // namespace gracetree::cluster
