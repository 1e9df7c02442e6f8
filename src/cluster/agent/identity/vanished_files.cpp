#include "cluster/agent/identity/vanished_files.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/store/growing_store.hpp"
#include "cluster/store/lone/lone_log.hpp"

namespace gracetree::cluster {
namespace {

bool has_etcd_data(const fs::path& home) {
  return std::ranges::any_of(list_directory(home), [&](const std::string& name) {
    const auto member = home / name / "member";
    return !name.starts_with("damaged-") && fs::exists(member / "snap/db") &&
           std::ranges::any_of(list_directory(member / "wal"),
                               [](const auto& each) { return each.ends_with(".wal"); });
  });
}

}  // namespace

std::string find_vanished_file(const Config& config, MemberIndex self, const MemberFiles& files,
                               bool is_learner) {
  const auto folder = config.directory_of(self);
  const bool is_alone = !has_moved_lone_log(folder) && config.founder_count() == 1 && config.ids()[self] == 0;
  auto needed = files.store.pinned_paths();
  needed.push_back(folder / "identity");
  if (!is_alone) needed.push_back(folder / "archive/log.sqlite");
  if (const auto held = files.shelf.held(); !held.empty())
    needed.push_back(files.shelf.path_of(held.front().checkpoint.point.position));
  try {
    for (const auto& path : needed) {
      if (!fs::exists(path)) return fmt::format("{} has gone from its disk", path.string());
    }
    if (is_alone) return find_vanished_segment(folder);
    if (is_learner || has_etcd_data(folder / "etcd")) return {};
    return fmt::format("the data in {} has gone from its disk", (folder / "etcd").string());
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

}  // namespace gracetree::cluster
