#include "cluster/config/revocations.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/config/client_rights.hpp"
#include "cluster/config/keys.hpp"
#include "cluster/io/files.hpp"

namespace gracetree::cluster {

bool may_name_a_host(const Config& config, std::string_view name) {
  const auto coordinators = std::span(config.members).first(config.coordinator_count());
  return is_plain_name(name) && std::ranges::count(coordinators, name, &Member::name) == 0;
}

bool may_be_revoked(const Config& config, std::string_view name) {
  return may_name_a_host(config, name) || is_a_clients(name);
}

Revocations::Revocations(const Config& config, MemberIndex self)
    : folder_(config.directory_of(self) / kFolder) {
  refresh();
}

bool Revocations::refresh() {
  bool news = false;
  for (const auto& name : list_directory(folder_)) {
    const auto at = name.find('@');
    if (at == std::string::npos) continue;
    const std::chrono::seconds time(std::strtoll(name.c_str() + at + 1, nullptr, 10));
    news |= raise(name.substr(0, at), std::chrono::sys_seconds(time));
  }
  return news;
}

bool Revocations::add(const std::string& member, std::chrono::sys_seconds time) {
  if (!raise(member, time)) return false;
  unwritten_.insert(member);
  return true;
}

void Revocations::write(const std::string& member) {
  make_directory(folder_);
  replace_file(folder_ / fmt::format("{}@{}", member, times_.at(member).time_since_epoch().count()), {});
  unwritten_.erase(member);
}

void Revocations::write_unwritten() {
  for (const auto& member : std::set(unwritten_)) write(member);
}

bool Revocations::covers(const X509& certificate) const {
  const auto found = times_.find(x509::common_name(certificate));
  return found != times_.end() && x509::issued_at(certificate) <= found->second;
}

bool Revocations::raise(const std::string& member, std::chrono::sys_seconds time) {
  auto& known = times_[member];
  return std::exchange(known, std::max(known, time)) < time;
}

}  // namespace gracetree::cluster
