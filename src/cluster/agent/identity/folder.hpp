// A member's folder on disk, held by one agent at a time. Nothing in it is changed until its identity file
// shows it to be this member's.
#pragma once

#include "cluster/io/files.hpp"
#include "cluster/io/timed_write.hpp"
#include "gracetree/cluster_config.hpp"
#include "gracetree/feature_level.hpp"

namespace gracetree::cluster {

/// How long a host's last leave holds, unless it is asked to join.
struct LeaveTerm {
  MemberId id =
      0;  ///< While the host has this id, so not once it has been removed and added again. 0 is any.
  std::string boot;  ///< While the machine runs under this boot. Empty is any.

  [[nodiscard]] bool has_ended(MemberId own_id, std::string_view own_boot) const {
    return (id != 0 && id != own_id) || (!boot.empty() && boot != own_boot);
  }
  friend bool operator==(const LeaveTerm&, const LeaveTerm&) = default;
};

/// Whose a folder is.
struct FolderIdentity {
  std::uint64_t cluster = 0;
  std::string member;
  /// Drawn when the folder was made.
  std::uint64_t token = 0;
  /// The domain that the last agent used. Empty in a folder of an earlier version.
  std::string domain;
  /// Unknown until the cluster has confirmed it to this member.
  std::optional<std::string> application;
  /// The protocol::Lineage of the log that confirmed it, or 0.
  std::uint64_t lineage = 0;
  /// The host has left the cluster, and has not been asked to join since.
  bool left = false;
  LeaveTerm leave_term;
  /// Of the file that this was read from.
  int version = 0;

  /// The level whose formats the folder may hold. A release that lacks that level refuses the folder.
  [[nodiscard]] FeatureLevel feature_level() const;

  /// Empty if the folder has no identity file. Throws Error if the file cannot be read or understood.
  static std::optional<FolderIdentity> read(const fs::path& folder);
  /// As read(), of a member's folder. Also throws Error, naming the owner, if the folder is another's.
  static std::optional<FolderIdentity> read_own(const Config& config, MemberIndex member);
  static std::optional<FolderIdentity> read_own(const fs::path& folder, std::uint64_t cluster,
                                                const std::string& name);

  /// Throws Error, naming both, if the folder is known to hold another application's data.
  void check_application(std::string_view name, const fs::path& folder) const;

  friend bool operator==(const FolderIdentity&, const FolderIdentity&) = default;
};

class Folder {
 public:
  /// Makes the folder if it is new. Throws Error if it is in use, or belongs to another cluster, member or
  /// application.
  Folder(const Config& config, MemberIndex member, std::string_view application);

  [[nodiscard]] const fs::path& path() const { return path_; }
  [[nodiscard]] const FolderIdentity& identity() const { return identity_; }
  /// Records these durably, which also brings a folder of an earlier version up to date. On a host,
  /// set_domain() does not fail for the sake of that alone.
  void set_domain(std::string_view domain);
  void set_application(std::string_view application, std::uint64_t lineage);
  void set_left(bool left);
  /// Does not wait for the disk. It throws Error until a later call finds the write done.
  void note_newest_feature_level();
  /// If this cannot be written now, it is written with the leave itself.
  void set_leave_term(const LeaveTerm& term);

  /// The process that holds a member's folder.
  static std::optional<pid_t> holder(const Config& config, MemberIndex member);
  static std::optional<pid_t> holder(const fs::path& folder);

 private:
  /// A process loses its lock on a file when it closes any descriptor of that file. So each process keeps a
  /// list of the folders that it holds, and never opens their lock files a second time.
  class Lock {
   public:
    Lock(const fs::path& folder, std::string_view member);
    ~Lock();
    Lock(const Lock&) = delete;
    Lock& operator=(const Lock&) = delete;

   private:
    std::string key_;
    File file_;
  };

  /// A host that is leaving still holds frees, so its agent must not hang with the disk.
  enum class Wait : std::uint8_t { kUntilWritten, kUnlessDiskHangs, kNever };

  void save(FolderIdentity identity, Wait wait = Wait::kUntilWritten);
  void write(FolderIdentity identity, Wait wait);

  fs::path path_;
  bool is_hosts_;
  std::optional<Lock> lock_;
  FolderIdentity identity_;
  TimedWrite timed_write_;
  bool may_say_left_ = false;  // The write of a leave was given up, and may have taken effect since.
};

/// A folder's device and inode, which a copy does not share.
std::string inode_of(const fs::path& folder);

}  // namespace gracetree::cluster
