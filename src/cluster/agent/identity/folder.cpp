#include "cluster/agent/identity/folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <iomanip>
#include <map>
#include <mutex>
#include <sstream>

#include "cluster/protocol/types.hpp"

namespace gracetree::cluster {
namespace {

/// Version 2 added the archive, 3 the domain, the application and the log's second format, 4 the leave
/// and the log's third format, 5 the lone log's segments, the leave's term and the log's lineage, and 6
/// records in pieces and etcd's ancestry. An earlier release refuses a later version.
constexpr int kVersion = 6;
/// The same file, on a coordinator of a cluster that has reached feature level 0.8.
constexpr int kNewestVersion = 7;
constexpr const char* kIdentityFile = "identity";
constexpr const char* kLockFile = "lock";

std::mutex held_mutex;
/// By inode_of(), with the process that took each: a forked child holds none of its parent's.
std::map<std::string, pid_t> held_folders;

bool held_here(const std::string& key) {
  const auto found = held_folders.find(key);
  return found != held_folders.end() && found->second == ::getpid();
}

bool skip(std::istream& in, std::string_view expected) {
  std::string word;
  return in >> word && word == expected;
}

std::string text_of(const FolderIdentity& identity) {
  std::ostringstream out;
  out << fmt::format("gracetree folder {}\ncluster {:016x}\nmember {}\ntoken {:016x}\n",
                     std::max(identity.version, kVersion), identity.cluster, identity.member, identity.token);
  out << "domain " << std::quoted(identity.domain) << '\n';
  out << "left " << identity.left << '\n';
  out << "term " << std::hex << identity.leave_term.id << ' ' << std::quoted(identity.leave_term.boot)
      << '\n';
  out << "lineage " << identity.lineage << '\n';
  if (identity.application) out << "application " << std::quoted(*identity.application) << '\n';
  return out.str();
}

}  // namespace

std::string inode_of(const fs::path& folder) {
  struct stat status {};
  if (::stat(folder.c_str(), &status) != 0) throw_errno("examine", folder);
  return fmt::format("{}:{}", status.st_dev, status.st_ino);
}

std::optional<FolderIdentity> FolderIdentity::read(const fs::path& folder) {
  const auto file = folder / kIdentityFile;
  if (::access(file.c_str(), F_OK) != 0 && errno == ENOENT) return std::nullopt;
  std::istringstream in(read_file(file));
  FolderIdentity identity;
  int& version = identity.version;
  bool sound = skip(in, "gracetree") && skip(in, "folder") && in >> version;
  if (sound && version > kNewestVersion)
    throw Error(fmt::format("{} is of a later release", folder.string()));
  sound = sound && skip(in, "cluster") && in >> std::hex >> identity.cluster && skip(in, "member") &&
          in >> identity.member && skip(in, "token") && in >> identity.token && identity.token != 0;
  if (sound && version >= 3) {
    sound = skip(in, "domain") && in >> std::quoted(identity.domain);
    if (sound && version >= 4) sound = skip(in, "left") && in >> identity.left;
    if (sound && version >= 5)
      sound = skip(in, "term") && in >> identity.leave_term.id >> std::quoted(identity.leave_term.boot) &&
              skip(in, "lineage") && in >> identity.lineage;
    if (sound && !(in >> std::ws).eof())
      sound = skip(in, "application") && in >> std::quoted(identity.application.emplace());
  }
  if (version < 5 && identity.application) identity.lineage = protocol::kEarlierLineage.value;
  if (!sound) throw Error(fmt::format("{} is damaged, or is not gracetree's", file.string()));
  return identity;
}

std::optional<FolderIdentity> FolderIdentity::read_own(const Config& config, MemberIndex member) {
  return read_own(config.directory_of(member), config.id, config.members.at(member).name);
}

std::optional<FolderIdentity> FolderIdentity::read_own(const fs::path& folder, std::uint64_t cluster,
                                                       const std::string& name) {
  auto identity = read(folder);
  if (identity && (identity->cluster != cluster || identity->member != name)) {
    throw Error(fmt::format(
        "{} holds the files of another cluster or member: {:?} of cluster {:016x}, not {} of {:016x}",
        folder.string(), identity->member, identity->cluster, name, cluster));
  }
  return identity;
}

FeatureLevel FolderIdentity::feature_level() const {
  return version == kNewestVersion ? FeatureLevel::k0_8 : FeatureLevel::k0_7;
}

void FolderIdentity::check_application(std::string_view name, const fs::path& folder) const {
  if (!application || *application == name) return;
  throw Error(
      fmt::format("{} holds the data of the application {:?}, and this agent's is {:?}; start that "
                  "application's own agent",
                  folder.string(), *application, name));
}

Folder::Lock::Lock(const fs::path& folder, std::string_view member) : key_(inode_of(folder)) {
  const std::lock_guard lock(held_mutex);
  if (held_here(key_)) throw Error(fmt::format("{} is already running, in this process", member));
  File file(folder / kLockFile, O_RDWR | O_CREAT);
  if (!file.try_lock()) {
    throw Error(fmt::format("{} is already running, as process {}", member, file.lock_holder().value_or(0)));
  }
  held_folders[key_] = ::getpid();
  file_ = std::move(file);
}

Folder::Lock::~Lock() {
  const std::lock_guard lock(held_mutex);
  file_ = {};
  held_folders.erase(key_);
}

Folder::Folder(const Config& config, MemberIndex member, std::string_view application)
    : path_(config.directory_of(member)), is_hosts_(config.members.at(member).role == Role::kHost) {
  const auto& name = config.members[member].name;
  if (const auto found = FolderIdentity::read_own(config, member))
    found->check_application(application, path_);
  make_private_directory(path_);
  lock_.emplace(path_, name);
  // A rival may have made the file between the first reading and the lock.
  if (auto found = FolderIdentity::read_own(config, member)) {
    identity_ = std::move(*found);
  } else {
    save({.cluster = config.id,
          .member = name,
          .token = random_id(),
          .domain = config.members[member].domain});
  }
}

void Folder::save(FolderIdentity identity, Wait wait) {
  identity.version = std::max(identity.version, kVersion);
  if (identity != identity_) write(std::move(identity), wait);
}

void Folder::write(FolderIdentity identity, Wait wait) {
  const auto replace = [file = path_ / kIdentityFile, text = text_of(identity)] { replace_file(file, text); };
  if (wait != Wait::kUntilWritten) {
    timed_write_.run(text_of(identity), replace, wait == Wait::kUnlessDiskHangs);
  } else {
    timed_write_.finish();
    replace();
  }
  may_say_left_ = false;
  identity_ = std::move(identity);
}

void Folder::set_domain(std::string_view domain) {
  auto identity = identity_;
  identity.domain = domain;
  try {
    save(identity);
  } catch (const Error&) {
    // A host runs without a disk. Its version stays the earlier one, so the next call writes the file.
    if (!is_hosts_ || (!identity_.domain.empty() && identity_.domain != domain)) throw;
    identity_.domain = domain;
  }
}

void Folder::set_application(std::string_view application, std::uint64_t lineage) {
  auto identity = identity_;
  identity.application = application;
  identity.lineage = lineage;
  save(std::move(identity));
}

void Folder::set_left(bool left) {
  auto identity = identity_;
  identity.left = left;
  if (!left)
    return may_say_left_ ? write(std::move(identity), Wait::kUnlessDiskHangs) : save(std::move(identity));
  try {
    save(std::move(identity), Wait::kUnlessDiskHangs);
  } catch (const Error&) {
    may_say_left_ = may_say_left_ || timed_write_.has_left_one_behind();
    throw;
  }
}

void Folder::note_newest_feature_level() {
  auto identity = identity_;
  identity.version = kNewestVersion;
  save(std::move(identity), Wait::kNever);
}

void Folder::set_leave_term(const LeaveTerm& term) {
  auto identity = identity_;
  identity.leave_term = term;
  try {
    save(std::move(identity), Wait::kUnlessDiskHangs);
  } catch (const Error&) {
    identity_.leave_term = term;
  }
}

std::optional<pid_t> Folder::holder(const Config& config, MemberIndex member) {
  return holder(config.directory_of(member));
}

std::optional<pid_t> Folder::holder(const fs::path& folder) {
  if (!fs::exists(folder / kLockFile)) return std::nullopt;
  const std::lock_guard lock(held_mutex);
  if (held_here(inode_of(folder))) return ::getpid();
  return File(folder / kLockFile, O_RDONLY).lock_holder();
}

}  // namespace gracetree::cluster
