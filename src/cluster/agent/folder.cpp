#include "cluster/agent/folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <charconv>

namespace gracetree::cluster {

namespace {

/// A folder of version 1 lacks only the archive. Its release must not open one whose log has left etcd.
constexpr int kVersion = 2;

}  // namespace

Folder::Folder(const Config& config, MemberIndex member) : path_(config.directory_of(member)) {
  make_directory(path_);
  fs::permissions(path_, fs::perms::others_all, fs::perm_options::remove);
  lock_ = File(path_ / "lock", O_RDWR | O_CREAT);
  const auto& name = config.members[member].name;
  if (!lock_.try_lock()) {
    throw Error(fmt::format("{} is already running, as process {}", name, lock_.lock_holder().value_or(0)));
  }
  const auto file = path_ / "identity";
  const auto heading = [&](int version) {
    return fmt::format("gracetree folder {}\ncluster {:016x}\nmember {}\ntoken ", version, config.id, name);
  };
  const auto write = [&](std::uint64_t token) {
    replace_file(file, fmt::format("{}{:016x}\n", heading(kVersion), token));
  };
  if (!fs::exists(file)) write(random_id());
  const auto text = read_file(file);
  for (int version = 1; version <= kVersion; ++version) {
    const auto start = heading(version);
    if (!text.starts_with(start)) continue;
    std::from_chars(text.data() + start.size(), text.data() + text.size(), token_, 16);
    if (token_ != 0 && version != kVersion) write(token_);
  }
  if (token_ == 0) {
    throw Error(fmt::format("{} holds the files of another cluster, member or release; see {}",
                            path_.string(), file.string()));
  }
}

std::optional<pid_t> Folder::holder(const Config& config, MemberIndex member) {
  const auto file = config.directory_of(member) / "lock";
  if (!fs::exists(file)) return std::nullopt;
  return File(file, O_RDONLY).lock_holder();
}

}  // namespace gracetree::cluster
