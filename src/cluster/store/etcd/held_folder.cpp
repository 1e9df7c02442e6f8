#include "cluster/store/etcd/held_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "cluster/files/leads_to.hpp"

namespace gracetree::cluster::etcd {

HeldFolder::HeldFolder(fs::path folder) : folder_(std::move(folder)) {
  if (folder_.empty()) return;
  held_.emplace(folder_, File(folder_, O_RDONLY));
  follow();
}

bool HeldFolder::follow() {
  const auto log = folder_ / "member/wal";
  if (folder_.empty() || !fs::exists(log)) return false;
  const std::size_t before = held_.size();
  if (!held_.contains(log)) held_.emplace(log, File(log, O_RDONLY));
  fs::path oldest;
  for (const fs::path& file : fs::directory_iterator(log)) {
    if (file.extension() != ".wal") continue;
    if (oldest.empty() || file < oldest) oldest = file;
    if (!held_.contains(file)) held_.emplace(file, File(file, O_RDONLY));
  }
  const bool has_more = held_.size() > before;
  // etcd deletes its oldest files.
  std::erase_if(held_,
                [&](const auto& each) { return each.first.parent_path() == log && each.first < oldest; });
  return has_more;
}

// etcd deletes its oldest files, but never its newest, and never uses a name twice.
bool HeldFolder::has_lost_a_file() const {
  return std::ranges::any_of(held_, [this](const auto& each) {
    const auto& [path, file] = each;
    return !leads_to(path, file) && (path == held_.rbegin()->first || fs::exists(path));
  });
}

// A descriptor is told of a failed write only once, so a failure is remembered.
bool HeldFolder::is_in_place() {
  spoiled_ = spoiled_ || folder_.empty() || !holds_each_file();
  return !spoiled_;
}

bool HeldFolder::holds_each_file() const {
  // A write to a file that was not held may have failed unseen.
  if (const auto log = folder_ / "member/wal"; fs::exists(log)) {
    for (const fs::path& file : fs::directory_iterator(log)) {
      if (file.extension() == ".wal" && !held_.contains(file)) return false;
    }
  }
  for (const auto& [path, file] : held_) {
    // etcd deletes its oldest files. The log's length shows if a newer one is gone.
    if (path.extension() == ".wal" && !fs::exists(path)) continue;
    // A failed write is reported to each descriptor that was open at the time, and its data is lost.
    if (!leads_to(path, file) || ::fsync(file.fd()) != 0) return false;
  }
  return true;
}

// No program can set a file's time of change.
std::string HeldFolder::fingerprint() const {
  std::string word = folder_.filename();
  for (const std::string& name : list_directory(log())) {
    if (!name.ends_with(".wal")) continue;
    struct stat found {};
    if (::stat((log() / name).c_str(), &found) != 0) throw_errno("examine", log() / name);
    word += fmt::format("/{}:{}:{}:{}.{}", name, found.st_ino, found.st_size, found.st_ctim.tv_sec,
                        found.st_ctim.tv_nsec);
  }
  return word;
}

}  // namespace gracetree::cluster::etcd
