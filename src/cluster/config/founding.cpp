#include "cluster/config/founding.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>

#include "cluster/agent/identity/folder.hpp"
#include "cluster/config/certificates.hpp"
#include "cluster/io/x509.hpp"

namespace gracetree::cluster {
namespace {

/// The folder's path follows in hexadecimal, since a name may not hold every character.
constexpr std::string_view kIssuingFolder = "gracetree:folder:";

/// This member's, and the one in which the authority was made. The second is often on another machine.
std::vector<fs::path> certificate_folders(const Config& config) {
  std::vector folders{config.certificate_directory()};
  for (const auto& authority : x509::read_certificates(folders.front() / "ca.crt")) {
    for (const auto& uri : x509::uris_of(*authority)) {
      if (uri.starts_with(kIssuingFolder))
        folders.emplace_back(boost::algorithm::unhex(uri.substr(kIssuingFolder.size())));
    }
  }
  return folders;
}

std::optional<fs::path> find_record_of_log(const Config& config, MemberIndex member) {
  const auto own = config.directory_of(member);
  const auto identity = FolderIdentity::read(own);
  if ((identity && identity->cluster == config.id && identity->application) || fs::exists(own / kHasLogFile))
    return own;
  for (const auto& folder : certificate_folders(config)) {
    std::error_code out_of_reach;
    if (fs::exists(folder / founded_file(config), out_of_reach)) return folder / founded_file(config);
  }
  return std::nullopt;
}

/// The operator's own authority may be of any age, so the member's certificate stands in for it.
bool has_old_authority(const Config& config, MemberIndex member) {
  const auto files = config.credentials_of(member);
  auto dated = x509::read_certificates(files.authority);
  if (!dated.empty() && !is_made_here(*dated.front())) dated = x509::read_certificates(files.certificate);
  return !dated.empty() &&
         x509::issued_at(*dated.front()) + kFoundingPeriod < std::chrono::system_clock::now();
}

}  // namespace

std::string founded_file(const Config& config) { return fmt::format("founded-{:016x}", config.id); }

std::string name_of_issuing_folder(const Config& config) {
  return fmt::format("URI:{}{}", kIssuingFolder,
                     boost::algorithm::hex(fs::canonical(config.certificate_directory()).string()));
}

std::optional<std::string> why_not_found_log(const Config& config, MemberIndex member) {
  const auto record = find_record_of_log(config, member);
  if (!record && !has_old_authority(config, member)) return std::nullopt;
  return fmt::format(
      "the coordinators' data is missing from {}, and no new log is begun, since {}. Put their folders back. "
      "Or save what a running host has with `gracetree rules list --local`, run `gracetree down --erase`, "
      "and "
      "make a new cluster with `gracetree up`, or with `gracetree init` in a new folder",
      config.state_directory.string(),
      record ? record->string() + " shows that this cluster has had one"
             : "the cluster's authority is over a day old and may have revoked keys");
}

void note_founded_log(const Config& config, MemberIndex coordinator) {
  const auto note = [](const fs::path& file) {
    if (fs::exists(file)) return;
    File(file, O_RDONLY | O_CREAT, 0644).sync();  // With no draft, since coordinators may share the folder.
    sync_directory(file.parent_path());
  };
  for (const auto& folder : certificate_folders(config)) {
    try {
      note(folder / founded_file(config));
    } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): kFoundingPeriod covers this
    }
  }
  note(config.directory_of(coordinator) / kHasLogFile);
}

}  // namespace gracetree::cluster
