#include "cluster/config/relative_paths.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "cluster/agent/identity/folder.hpp"
#include "cluster/files/manifest.hpp"
#include "cluster/io/files.hpp"

namespace gracetree::cluster {
namespace {

/// As many as the kernel follows.
constexpr std::size_t kMostLinks = 40;

/// Clients follow signposts too, and may be other users.
constexpr auto kReadableByAll = static_cast<fs::perms>(0644);

/// What a signpost leads to.
constexpr std::string_view kData = "state";
constexpr std::string_view kCertificates = "tls";
/// The file that leads back to a folder with signposts.
constexpr std::string_view kWayBack = "from";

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

std::string signpost_prefix(const Config& config, std::string_view kind = {}) {
  return fmt::format(".gracetree-{:016x}-{}", config.id, kind);
}

/// `way` is relative, so a move or copy of both folders together keeps it true. The name holds the way back,
/// so that a copy of `folder` alone does not lead to the original's files.
fs::path signpost_in(const fs::path& folder, const std::string& prefix, const fs::path& way) {
  std::error_code unknown;
  auto above = fs::canonical(folder, unknown);
  std::string way_back;
  for (auto steps = std::ranges::count(way, fs::path("..")); steps > 0; --steps, above = above.parent_path())
    way_back += above.filename().string() + "/";
  return folder / fmt::format("{}-{:.16}", prefix, to_hex(digest_of(way_back)));
}

struct Signpost {
  fs::path file;
  std::optional<fs::path> target;  ///< Empty if that is missing, or if the file was left in another folder.
};

/// Empty if it cannot be read.
fs::path read_way(const fs::path& signpost) {
  try {
    return read_file(signpost);
  } catch (const Error&) {
    return {};
  }
}

std::vector<Signpost> signposts_in(const std::vector<fs::path>& folders, const std::string& prefix) {
  std::vector<Signpost> found;
  for (const auto& folder : folders) {
    std::error_code unreadable;
    for (const auto& entry : fs::directory_iterator(folder, unreadable)) {
      if (!entry.path().filename().string().starts_with(prefix)) continue;
      const auto way = read_way(entry);
      std::error_code failed;
      auto target = fs::canonical(folder / way, failed);
      const bool leads = !way.empty() && !failed && signpost_in(folder, prefix, way) == entry.path();
      found.push_back({entry, leads ? std::optional(std::move(target)) : std::nullopt});
    }
  }
  return found;
}

std::vector<fs::path> signposted(const std::vector<fs::path>& folders, const std::string& prefix) {
  std::vector<fs::path> targets;
  for (const auto& signpost : signposts_in(folders, prefix)) {
    if (signpost.target) targets.push_back(*signpost.target);
  }
  return targets;
}

/// A folder of configurations may be read-only, which must not keep an agent from starting.
void write_way(const Config& config, const fs::path& signpost, const fs::path& way) {
  // Agents start at once, so each has a draft of its own.
  const auto draft = signpost.parent_path() / signpost_prefix(config, fmt::format("draft-{:x}", random_id()));
  std::error_code ignored;
  try {
    replace_file(draft, way.string());
    fs::permissions(draft, kReadableByAll, ignored);
    rename_durably(draft, signpost);
  } catch (const Error&) {
    fs::remove(draft, ignored);
    fs::remove(fs::path(draft) += ".new", ignored);
  }
}

/// Lets an erasure by another name of the cluster file find the signposts in `folder`.
void leave_way_back(const Config& config, const fs::path& folder, const fs::path& to) {
  std::error_code ignored;
  const auto way = fs::relative(folder, to, ignored);
  const auto file =
      to / fmt::format("{}-{:.16}", signpost_prefix(config, kWayBack), to_hex(digest_of(way.string())));
  if (read_way(file) != way) write_way(config, file, way);
}

void leave_signposts(const Config& config, const std::vector<fs::path>& folders, std::string_view kind,
                     const fs::path& to) {
  const auto prefix = signpost_prefix(config, kind);
  for (const auto& folder : folders) {
    std::error_code ignored;
    const auto way = fs::relative(to, folder, ignored);
    if (way.empty() || fs::equivalent(folder, to, ignored)) continue;
    const auto file = signpost_in(folder, prefix, way);
    leave_way_back(config, folder, to);
    if (read_way(file) != way) write_way(config, file, way);
    for (const auto& other : signposts_in({folder}, prefix)) {
      if (other.target && !fs::equivalent(*other.target, to, ignored)) fs::remove(other.file, ignored);
    }
  }
}

/// Whether `path` has what a signpost of that kind stands for.
bool is_there(const Config& config, std::string_view kind, const fs::path& path) {
  std::error_code unknown;
  return kind == kData ? may_hold_data(config, path) : fs::exists(path, unknown) || unknown;
}

/// A signpost is left only to what is there, so it shows that this is no first start.
void refuse_if_lost(const Config& config, const fs::path& file, std::string_view kind, const fs::path& path) {
  if (is_there(config, kind, path)) return;
  const auto signposts = signposts_in(folders_to(file), signpost_prefix(config, kind));
  if (signposts.empty()) return;
  throw Error(fmt::format(
      "{} has nothing of this cluster, but {} shows that it had a {} folder, which may have been moved. "
      "Give that folder's absolute path in {}; or, to start without it, remove that hidden file",
      path.string(), signposts.front().file.string(), kind, file.string()));
}

/// Removes the signposts that lead to `home`. A way back may have been copied from a folder that keeps its
/// data.
void remove_signposts_to(const Config& config, const fs::path& home, std::string_view kind) {
  std::error_code ignored;
  for (const auto& back : signposts_in({home}, signpost_prefix(config, kWayBack))) {
    const auto way = read_way(back.file);
    if (way.empty()) continue;
    for (const auto& signpost : signposts_in({home / way}, signpost_prefix(config, kind))) {
      if (signpost.target && fs::equivalent(*signpost.target, home, ignored))
        fs::remove(signpost.file, ignored);
    }
  }
}

fs::path folder_of_data(const Config& config, const std::vector<fs::path>& folders) {
  const auto others = signposted(folders, signpost_prefix(config, kData));
  if (folders.size() == 1 && others.empty()) return folders.front();
  if (const auto found = folder_with_data(config, folders)) return *found;
  return folder_with_data(config, others).value_or(folders.front());
}

fs::path folder_with(const fs::path& path, const std::vector<fs::path>& folders) {
  const auto found = std::ranges::find_if(folders, [&](const fs::path& folder) {
    std::error_code unknown;
    return fs::exists(folder / path, unknown) || unknown;
  });
  return found != folders.end() ? *found : folders.front();
}

}  // namespace

void resolve_paths(Config& config, const fs::path& file, Signposts signposts) {
  const auto on_the_way = folders_to(file);
  const auto settle = [&](fs::path& path, std::string_view kind, const fs::path& folder) {
    path = folder / path;
    if (signposts == Signposts::kLeave && is_there(config, kind, path))
      leave_signposts(config, on_the_way, kind, folder);
  };
  auto folders = on_the_way;
  if (config.state_directory.is_relative()) {
    folders.insert(folders.begin(), folder_of_data(config, on_the_way));
    settle(config.state_directory, kData, folders.front());
  }
  const auto program = [&](const fs::path& name) {
    return name.has_parent_path() ? folder_with(name, folders) / name : name;
  };
  config.etcd_program = program(config.etcd_program);
  for (auto* words : {&config.fence_program, &config.fence_replaced_program}) {
    if (!words->empty()) words->front() = program(words->front());
  }
  if (config.tls_directory.empty() || config.tls_directory.is_absolute()) return;
  std::ranges::copy(signposted(on_the_way, signpost_prefix(config, kCertificates)),
                    std::back_inserter(folders));
  settle(config.tls_directory, kCertificates, folder_with(config.tls_directory, folders));
}

void refuse_lost_data(const Config& config, const fs::path& file) {
  refuse_if_lost(config, file, kData, config.state_directory);
}

void refuse_lost_certificates(const Config& config, const fs::path& file) {
  if (config.tls_directory.empty()) return refuse_lost_data(config, file);
  refuse_if_lost(config, file, kCertificates, config.tls_directory);
}

void refuse_shared_disk(const Config& config, const fs::path& file, MemberIndex member) {
  const auto has_folder = [&](const Member& each) { return fs::exists(config.state_directory / each.name); };
  const auto coordinators = std::span(config.members).first(config.coordinator_count());
  if (member >= coordinators.size() || has_folder(coordinators[member]) ||
      std::ranges::none_of(coordinators, has_folder))
    return;
  const auto on_the_way = folders_to(file);
  for (const auto& target : signposted(on_the_way, signpost_prefix(config, kData))) {
    const auto is_target = [&](const fs::path& folder) { return fs::equivalent(folder, target); };
    if (std::ranges::any_of(on_the_way, is_target) ||
        !config.state_directory.string().starts_with((target / "").string()))
      continue;
    throw Error(fmt::format(
        "{} has no folder yet, and another name of {} leads to {}, where another coordinator has its data. "
        "To share that disk, make the folder {}; for a disk of its own, make that a link to a folder there",
        config.members[member].name, file.string(), config.state_directory.string(),
        config.directory_of(member).string()));
  }
}

void remove_signposts(const Config& config, const fs::path& file) {
  const auto on_the_way = folders_to(file);
  std::vector<fs::path> homes = on_the_way;
  for (const auto kind : {kData, kCertificates})
    std::ranges::copy(signposted(on_the_way, signpost_prefix(config, kind)), std::back_inserter(homes));
  for (const auto& home : homes) {
    if (!is_there(config, kData, config.state_directory)) remove_signposts_to(config, home, kData);
    if (!is_there(config, kCertificates, config.tls_directory))
      remove_signposts_to(config, home, kCertificates);
  }
  // The signposts on the way go last, so an erasure that is cut short finds the others again.
  auto left = signposts_in(homes, signpost_prefix(config, kWayBack));
  std::ranges::copy(signposts_in(on_the_way, signpost_prefix(config)), std::back_inserter(left));
  std::error_code ignored;
  for (const auto& signpost : left) fs::remove(signpost.file, ignored);
}

void refuse_broken_link(const fs::path& file) {
  if (!fs::is_symlink(file) || fs::exists(file)) return;
  throw Error(fmt::format("{} is a link to {}, which is missing; to make a new cluster, remove the link",
                          file.string(), fs::read_symlink(file).string()));
}

}  // namespace gracetree::cluster
