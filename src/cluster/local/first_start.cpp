#include "cluster/local/first_start.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cluster/io/files.hpp"

namespace gracetree::cluster {
namespace {

/// Root, if that cannot be told.
uid_t owner_of(const fs::path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 ? status.st_uid : 0;
}

}  // namespace

void refuse_first_start_as_root(const Config& config, const fs::path& file, MemberIndex member) {
  const uid_t owner = owner_of(file);
  if (::geteuid() != 0 || owner == 0 || fs::exists(config.directory_of(member))) return;
  fs::path place = fs::absolute(config.state_directory);
  if (!fs::exists(place) && !config.is_on_loopback()) return;
  while (!fs::exists(place)) place = place.parent_path();
  if (owner_of(place) != owner) return;
  throw Error(
      fmt::format("{} belongs to user {}, and this is user 0; run this as that user, or change its owner",
                  file.string(), owner));
}

}  // namespace gracetree::cluster
