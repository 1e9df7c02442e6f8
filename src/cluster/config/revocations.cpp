#include "cluster/config/revocations.hpp"

#include <fmt/format.h>

#include <thread>

#include "cluster/io/files.hpp"

namespace gracetree::cluster {

Revocations::Revocations(const Config& config, MemberIndex self)
    : folder_(config.directory_of(self) / "revoked") {
  refresh();
}

bool Revocations::refresh() {
  bool news = false;
  if (!fs::exists(folder_)) return news;
  for (const fs::path& file : fs::directory_iterator(folder_)) {
    const std::string name = file.filename();
    const auto at = name.find('@');
    if (at == std::string::npos) continue;
    const std::chrono::seconds time(std::strtoll(name.c_str() + at + 1, nullptr, 10));
    news |= raise(name.substr(0, at), std::chrono::sys_seconds(time));
  }
  return news;
}

bool Revocations::add(const std::string& member, std::chrono::sys_seconds time) {
  if (!raise(member, time)) return false;
  make_directory(folder_);
  replace_file(folder_ / fmt::format("{}@{}", member, time.time_since_epoch().count()), {});
  return true;
}

bool Revocations::covers(const X509& certificate) const {
  const auto found = times_.find(x509::common_name(certificate));
  return found != times_.end() && x509::issued_at(certificate) <= found->second;
}

bool Revocations::raise(const std::string& member, std::chrono::sys_seconds time) {
  auto& known = times_[member];
  return std::exchange(known, std::max(known, time)) < time;
}

void revoke_certificates(const Config& config, MemberIndex through, const std::string& member) {
  if (config.members[config.index_of(member)].role != Role::kHost) {
    throw Error(
        fmt::format("{} is a coordinator, whose certificate etcd would still accept; replace the authority "
                    "with `gracetree certificates rotate`",
                    member));
  }
  if (config.members.at(through).name == member)
    throw Error(
        fmt::format("the others would not hear of this from {}; name another member with --host", member));
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  Revocations(config, through).add(member, now);
  std::this_thread::sleep_until(now +
                                std::chrono::milliseconds(1020));  // The next certificate is not covered.
}

}  // namespace gracetree::cluster
