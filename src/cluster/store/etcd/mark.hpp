// Proves a stopped member's folder whole to the next agent on the same machine, with no other coordinator's
// help.
//
// A mark says how etcd left the files of its log. It is a file in shared memory, which a reboot empties, and
// it counts only in the inode in which it was made, so no backup brings it back. It is removed before etcd
// starts again. So a folder that is as a mark says has been through nothing since.
//
// etcd acknowledges and votes without its agent, so a mark must be made after etcd has ended. An agent that
// stops cleanly does that itself. For one that is killed, a keeper does: a process that holds the files open
// beside the agent, outlives etcd by a moment, and then ends.
#pragma once

#include "cluster/io/child.hpp"
#include "cluster/store/etcd/disk.hpp"
#include "gracetree/types.hpp"

namespace gracetree::cluster::etcd {

struct MarkOptions {
  fs::path file;       ///< In shared memory. If it is empty, no mark is made or read.
  std::string domain;  ///< The id of the member's domain. A mark ends with it, as at a reboot.
  fs::path keeper;     ///< A `gracetree` program. Without one, only a clean stop leaves a mark.
};

/// Where the coordinator with that domain has its mark.
fs::path mark_file(const fs::path& directory, std::string_view domain);

/// The keeper's whole life. It prints the end of the mark, unless it cannot vouch for the folder.
void keep_until_exit(pid_t etcd, const fs::path& folder);

class Mark {
 public:
  using Tokens = std::map<Coordinator, Token>;

  explicit Mark(MarkOptions options) : options_(std::move(options)) {}
  ~Mark() { end_keeper(); }
  Mark(const Mark&) = delete;
  Mark& operator=(const Mark&) = delete;

  /// While etcd is stopped: waits for an earlier agent's keeper, and returns what is in the file. Removes it.
  [[nodiscard]] std::string take();
  /// Notes in `summary` what that text proves of the folder that `disk` has just inspected.
  static void apply(const std::string& text, const Disk& disk, DiskSummary& summary);
  /// While etcd runs: has a keeper ready. Its mark counts only after a call with `tokens`.
  void keep(pid_t etcd, const Disk& disk, const std::optional<Tokens>& tokens);
  /// Once etcd has ended for good, and the disk is whole.
  void write(const Disk& disk, const Tokens& tokens, bool is_sealed);
  /// Before etcd starts, or its folder is changed. Throws if a mark may remain.
  void clear();

 private:
  void begin();
  void write_head(const Disk& disk, const std::optional<Tokens>& tokens);
  [[nodiscard]] std::string place_of(const File& file) const;
  void end_keeper();

  MarkOptions options_;
  std::optional<File> file_;
  std::string head_;  // As last written.
  std::optional<Child> keeper_;
};

}  // namespace gracetree::cluster::etcd
