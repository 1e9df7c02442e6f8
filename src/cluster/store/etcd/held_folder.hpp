// Holds the log of one etcd member open. An open file keeps its file system from being unmounted and its
// inode from being reused, and is told of each write that fails.
#pragma once

#include <map>

#include "cluster/io/files.hpp"

namespace gracetree::cluster::etcd {

class HeldFolder {
 public:
  /// Holds nothing if `folder` is empty.
  explicit HeldFolder(fs::path folder = {});

  [[nodiscard]] const fs::path& path() const { return folder_; }
  [[nodiscard]] fs::path log() const { return folder_ / "member/wal"; }
  [[nodiscard]] bool has_log() const { return !held_.empty() && newest().extension() == ".wal"; }
  /// The file to which etcd writes, if has_log().
  [[nodiscard]] const fs::path& newest() const { return held_.rbegin()->first; }
  /// While etcd runs: holds the files that it has made since the last call. Returns whether there were any.
  bool follow();
  /// Whether the folder or its log has been deleted or replaced.
  [[nodiscard]] bool has_lost_a_file() const;
  /// While etcd is stopped: whether the folder's path still leads to the files that are held, with every
  /// write to them on the disk.
  [[nodiscard]] bool is_in_place();
  /// One word, which changes with any write to the log's files, and if they are copied or put back. The
  /// part after its last slash is about the newest file.
  [[nodiscard]] std::string fingerprint() const;

 private:
  [[nodiscard]] bool holds_each_file() const;

  fs::path folder_;
  std::map<fs::path, File> held_;  // The folder, the folder of its log, and each file of the log.
  bool spoiled_ = false;
};

}  // namespace gracetree::cluster::etcd
