#include "cluster/store/etcd/release.hpp"

#include <fmt/format.h>

#include <array>
#include <charconv>

#include "cluster/io/files.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster::etcd {
namespace {

/// Earlier ones cannot restart alone from a log that adds a learner (3.4 and 3.6), or can lose data at a
/// crash (3.5).
constexpr std::array<Version, 3> kEarliest{{{Release::k3_4, 16}, {Release::k3_5, 6}, {Release::k3_6, 6}}};

/// The database stores each value straight after its key, and has this one once every member runs 3.6.
bool is_of_3_6(const fs::path& database) {
  return read_file(database).find("clusterVersion3.6.") != std::string::npos;
}

}  // namespace

Version parse_version(std::string_view output) {
  for (const Version earliest : kEarliest) {
    const auto heading = fmt::format("etcd Version: 3.{}.", static_cast<int>(earliest.release));
    const auto found = output.find(heading);
    if (found == output.npos) continue;
    Version version{earliest.release};
    std::from_chars(output.data() + found + heading.size(), output.data() + output.size(), version.patch);
    if (version >= earliest) return version;
  }
  throw Error(
      fmt::format("etcd_program must be etcd 3.4, 3.5 or 3.6, from 3.4.16, 3.5.6 and 3.6.6 on, but its "
                  "--version says {:?}",
                  output.substr(0, std::min<std::size_t>(output.find('\n'), 100))));
}

void UpgradePermit::check(Version version) const {
  if (version.release < Release::k3_6 || fs::exists(file())) return;
  for (const auto& name : list_directory(home_)) {
    const auto database = home_ / name / "member/snap/db";
    // gracetree 0.5.0 ran etcd 3.6 too, and kept no record.
    if (!name.starts_with("damaged-") && fs::exists(database) && !is_of_3_6(database))
      throw Error(std::string(kStepTo36));
  }
}

void UpgradePermit::grant() const {
  if (!fs::exists(file())) replace_file(file(), {});
}

void UpgradePermit::withdraw() const {
  if (fs::remove(file())) sync_directory(home_.parent_path());
}

}  // namespace gracetree::cluster::etcd
