#include "cluster/config/relative_paths.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/agent/folder.hpp"
#include "cluster/files/manifest.hpp"

namespace gracetree::cluster {
namespace {

/// As many as the kernel follows.
constexpr std::size_t kMostLinks = 40;

/// The folder of each link on the way, and last that of the file.
std::vector<fs::path> folders_to(fs::path file) {
  file = fs::absolute(file);
  std::vector folders{file.parent_path()};
  while (fs::is_symlink(file) && folders.size() <= kMostLinks) {
    file = folders.back() / fs::read_symlink(file);
    folders.push_back(fs::canonical(file.parent_path()));
  }
  return folders;
}

/// A folder that cannot be read may be this cluster's.
bool may_hold_data(const Config& config, const fs::path& state) {
  return std::ranges::any_of(config.members, [&](const Member& member) {
    try {
      const auto identity = FolderIdentity::read(state / member.name);
      return identity && identity->cluster == config.id;
    } catch (const Error&) {
      std::error_code unknown;
      return fs::is_directory(state, unknown) || unknown;
    }
  });
}

std::optional<fs::path> folder_with_data(const Config& config, const std::vector<fs::path>& folders) {
  std::optional<fs::path> found;
  for (const auto& folder : folders) {
    const auto state = folder / config.state_directory;
    if (!may_hold_data(config, state)) continue;
    const auto other = found.value_or(folder) / config.state_directory;
    std::error_code unknown;
    if (other != state && !fs::equivalent(other, state, unknown)) {
      throw Error(fmt::format(
          "through a link, state_directory may be {} or {}, and both hold folders of this cluster; "
          "give it as an absolute path",
          other.string(), state.string()));
    }
    found = folder;
  }
  return found;
}

/// The name holds the folder's own path, so that a copy of the folder does not lead to the original's data.
fs::path signpost_in(const fs::path& folder, const Config& config) {
  std::error_code unknown;
  const auto place = to_hex(digest_of(fs::canonical(folder, unknown).native()));
  return folder / fmt::format(".gracetree-{:016x}-{:.16}", config.id, place);
}

fs::path folder_of_data(const Config& config, const std::vector<fs::path>& folders) {
  std::vector<fs::path> signposted;
  for (const auto& folder : folders) {
    std::error_code none;
    auto target = fs::read_symlink(signpost_in(folder, config), none);
    if (!none) signposted.push_back(folder / target);
  }
  if (folders.size() == 1 && signposted.empty()) return folders.front();
  if (const auto found = folder_with_data(config, folders)) return *found;
  return folder_with_data(config, signposted).value_or(folders.front());
}

/// A folder of configurations may be read-only, which must not keep an agent from starting.
void leave_signposts(const Config& config, const std::vector<fs::path>& folders, const fs::path& data) {
  for (const auto& folder : folders) {
    const auto signpost = signpost_in(folder, config);
    std::error_code ignored;
    if (fs::equivalent(folder, data, ignored) || fs::equivalent(signpost, data, ignored)) continue;
    if (fs::is_symlink(signpost, ignored)) fs::remove(signpost, ignored);
    fs::create_directory_symlink(data, signpost, ignored);
  }
}

}  // namespace

void resolve_paths(Config& config, const fs::path& file, Signposts signposts) {
  auto folders = folders_to(file);
  if (config.state_directory.is_relative()) {
    const auto folder = folder_of_data(config, folders);
    if (signposts == Signposts::kLeave) leave_signposts(config, folders, folder);
    config.state_directory = folder / config.state_directory;
    folders.insert(folders.begin(), folder);
  }
  const auto find = [&](const fs::path& path) {
    for (const auto& folder : folders) {
      std::error_code unknown;
      if (fs::exists(folder / path, unknown) || unknown) return folder / path;
    }
    return folders.front() / path;
  };
  const auto program = [&](const fs::path& name) { return name.has_parent_path() ? find(name) : name; };
  if (!config.tls_directory.empty()) config.tls_directory = find(config.tls_directory);
  config.etcd_program = program(config.etcd_program);
  if (!config.fence_program.empty()) config.fence_program[0] = program(config.fence_program[0]);
}

void remove_signposts(const Config& config, const fs::path& file) {
  for (const auto& folder : folders_to(file)) {
    std::error_code ignored;
    fs::remove(signpost_in(folder, config), ignored);
  }
}

void refuse_broken_link(const fs::path& file) {
  if (!fs::is_symlink(file) || fs::exists(file)) return;
  throw Error(fmt::format("{} is a link to {}, which is missing; to make a new cluster, remove the link",
                          file.string(), fs::read_symlink(file).string()));
}

}  // namespace gracetree::cluster
