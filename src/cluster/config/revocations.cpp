#include "cluster/config/revocations.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "cluster/config/client_rights.hpp"
#include "cluster/config/keys.hpp"
#include "cluster/io/files.hpp"

namespace gracetree::cluster {
namespace {

Revocations::Times read_folder(const fs::path& folder) {
  Revocations::Times times;
  for (const auto& name : list_directory(folder)) {
    const auto at = name.find('@');
    if (at == std::string::npos) continue;
    const std::chrono::seconds time(std::strtoll(name.c_str() + at + 1, nullptr, 10));
    auto& latest = times[name.substr(0, at)];
    latest = std::max(latest, std::chrono::sys_seconds(time));
  }
  return times;
}

std::string file_name(const std::string& name, std::chrono::sys_seconds time) {
  return fmt::format("{}@{}", name, time.time_since_epoch().count());
}

void write_into(const fs::path& folder, const std::string& name, std::chrono::sys_seconds time) {
  make_directory(folder);
  // With no draft, since a command and several members may write the same file at once.
  File(folder / file_name(name, time), O_RDONLY | O_CREAT, 0644).sync();
  sync_directory(folder);
}

void write_beside_certificates(const fs::path& folder, const std::string& name,
                               std::chrono::sys_seconds time) {
  write_into(folder, name, time);
  // The agent's user must be able to list a folder that root has made.
  fs::permissions(folder, fs::perms(0755));
}

void offer_to_certificates(const fs::path& folder, const std::string& name,
                           std::chrono::sys_seconds time) try {
  if (fs::exists(folder.parent_path()) && !fs::exists(folder / file_name(name, time)))
    write_beside_certificates(folder, name, time);
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): an agent often may not write there
}

}  // namespace

bool may_name_a_host(const Config& config, std::string_view name) {
  const auto coordinators = std::span(config.members).first(config.coordinator_count());
  return is_plain_name(name) && std::ranges::count(coordinators, name, &Member::name) == 0;
}

bool may_be_revoked(const Config& config, std::string_view name) {
  return may_name_a_host(config, name) || is_a_clients(name);
}

void keep_with_certificates(const Config& config, const std::string& name,
                            std::chrono::sys_seconds time) try {
  write_beside_certificates(config.certificate_directory() / Revocations::kFolder, name, time);
} catch (const std::runtime_error& error) {
  fmt::print(stderr, "gracetree: the members have the revocation, but a cluster on new disks will not: {}\n",
             error.what());
}

Revocations::Revocations(const Config& config, MemberIndex self)
    : folder_(config.directory_of(self) / kFolder),
      beside_certificates_(config.certificate_directory() / kFolder) {
  refresh();
  for (const auto& [name, time] : times_) offer_to_certificates(beside_certificates_, name, time);
  for (const auto& [name, time] : read_folder(beside_certificates_)) add(name, time);
}

bool Revocations::refresh() {
  bool news = false;
  for (const auto& [name, time] : read_folder(folder_)) news |= raise(name, time);
  return news;
}

bool Revocations::add(const std::string& member, std::chrono::sys_seconds time) {
  if (!raise(member, time)) return false;
  unwritten_.insert(member);
  return true;
}

void Revocations::write(const std::string& member) {
  const auto time = times_.at(member);
  timed_write_.run(file_name(member, time), [folder = folder_, beside = beside_certificates_, member, time] {
    write_into(folder, member, time);
    offer_to_certificates(beside, member, time);
  });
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
