// A member's folder on disk, held by one agent at a time.
#pragma once

#include "cluster/io/files.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

class Folder {
 public:
  /// Makes the folder if it is new. Throws Error if it is in use, or belongs to another cluster or member.
  Folder(const Config& config, MemberIndex member);

  [[nodiscard]] const fs::path& path() const { return path_; }
  /// Drawn when the folder was made.
  [[nodiscard]] std::uint64_t token() const { return token_; }

  /// The process that holds a member's folder. Not to be asked by that process, whose lock it would drop.
  static std::optional<pid_t> holder(const Config& config, MemberIndex member);

 private:
  fs::path path_;
  File lock_;
  std::uint64_t token_ = 0;
};

}  // namespace gracetree::cluster
