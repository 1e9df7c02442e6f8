#include "cluster/agent/fencing/mappings.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <set>
#include <sstream>

#include "cluster/io/files.hpp"
#include "gracetree/cluster_config.hpp"
#include "host/os/clock.hpp"
#include "host/os/os.hpp"
#include "host/segment/segment.hpp"

namespace gracetree::cluster {
namespace {

/// A pid namespace, and a process's number in it.
using ProcessId = std::pair<std::uint64_t, int>;

struct Mapping {
  std::uintptr_t begin = 0, end = 0;
  std::string file;
  std::uint64_t inode = 0;
  std::string path;
};

std::vector<Mapping> mappings_of(const fs::path& process) {
  std::vector<Mapping> all;
  std::ifstream maps(process / "maps");
  for (std::string line; std::getline(maps, line);) {
    Mapping mapping;
    char dash = 0;
    std::string skipped;
    std::string device;
    std::string inode;
    std::istringstream in(line);
    in >> std::hex >> mapping.begin >> dash >> mapping.end >> skipped >> skipped >> device >> inode;
    std::getline(in >> std::ws, mapping.path);
    mapping.inode = std::strtoull(inode.c_str(), nullptr, 10);
    mapping.file = fmt::format("{}:{}", device, inode);
    all.push_back(std::move(mapping));
  }
  return all;
}

/// As the process knows itself. Zero if it cannot be read.
ProcessId own_id_of(const fs::path& process) {
  struct stat space {};
  if (::stat((process / "ns/pid").c_str(), &space) != 0) return {};
  std::ifstream status(process / "status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("NSpid:")) return {space.st_ino, std::stoi(line.substr(line.rfind('\t')))};
  }
  return {};
}

/// A thread that has ended shows no mappings, and the first is listed as long as any other runs.
bool has_mapped(const fs::path& process, const std::string& segment) {
  std::error_code gone;
  for (fs::directory_iterator thread(process / "task", gone), end; thread != end; thread.increment(gone)) {
    if (std::ranges::count(mappings_of(*thread), segment, &Mapping::file) > 0) return true;
  }
  return false;
}

bool kill_if_reader(const fs::path& entry, const std::set<ProcessId>& readers, const std::string& segment) {
  // The open folder stands for one process. If that ends and its number is used again, the signal fails.
  File process;
  try {
    process = File(entry, O_RDONLY | O_DIRECTORY);
  } catch (const Error&) {
    return false;
  }
  return readers.contains(own_id_of(entry)) && has_mapped(entry, segment) &&
         ::syscall(SYS_pidfd_send_signal, process.fd(), SIGKILL, nullptr, 0) == 0;
}

Mapping mapping_of(const Domain& domain) {
  const auto base = reinterpret_cast<std::uintptr_t>(domain.base());
  for (const auto& mapping : mappings_of("/proc/thread-self")) {
    if (mapping.begin <= base && base < mapping.end) return mapping;
  }
  throw Error("cannot find the domain in /proc/thread-self/maps");
}

bool has_inode(const std::string& segment, ino_t inode) {
  return segment.ends_with(fmt::format(":{}", inode));
}

/// One byte of a segment's file, past those that the host library locks.
struct flock agent_byte() {
  return {
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = std::numeric_limits<off_t>::max() - 1, .l_len = 1};
}

}  // namespace

std::string segment_of(const Domain& domain) { return mapping_of(domain).file; }

fs::path directory_of(const Domain& domain) { return fs::path(mapping_of(domain).path).parent_path(); }

std::vector<std::string> names_of(const std::string& segment, const fs::path& directory) {
  const std::string prefix = host::Segment::path_of("x", "").stem().string() + '.';
  std::vector<std::string> names;
  for (const auto& file : list_directory(directory)) {
    if (!file.starts_with(prefix)) continue;
    struct stat status {};
    if (::lstat((directory / file).c_str(), &status) != 0) {
      if (errno != ENOENT) throw_errno("examine", directory / file);
    } else if (has_inode(segment, status.st_ino)) {
      names.push_back(file.substr(prefix.size()));
    }
  }
  return names;
}

std::optional<AgentLock> AgentLock::await(const Domain& domain, bool (*is_free)(const File& file)) {
  using namespace std::chrono_literals;
  AgentLock lock;
  const auto directory = directory_of(domain);
  const auto names = names_of(segment_of(domain), directory);
  if (names.empty()) return lock;
  lock.file_ = File(host::Segment::path_of(names.front(), directory), O_RDWR);
  for (const auto end = std::chrono::steady_clock::now() + 500ms; !is_free(lock.file_);) {
    if (std::chrono::steady_clock::now() > end) return std::nullopt;
    host::sleep_for(10ms);
  }
  return lock;
}

std::optional<AgentLock> AgentLock::take(const Domain& domain) {
  return await(domain, [](const File& file) {
    const struct flock byte = agent_byte();
    if (::fcntl(file.fd(), F_OFD_SETLK, &byte) == 0) return true;
    if (errno != EAGAIN && errno != EACCES) throw_errno("lock", "the domain");
    return false;
  });
}

bool AgentLock::is_held(const Domain& domain) {
  return !await(domain, [](const File& file) {
    struct flock byte = agent_byte();
    if (::fcntl(file.fd(), F_OFD_GETLK, &byte) != 0) throw_errno("examine", "the domain");
    return byte.l_type == F_UNLCK;
  });
}

SegmentName::SegmentName(const Domain& domain, std::string_view name)
    : path_(host::Segment::path_of(name, kDefaultDirectory)) {
  struct stat status {};
  if (::stat(path_.c_str(), &status) == 0 && status.st_ino == mapping_of(domain).inode)
    inode_ = status.st_ino;
}

void SegmentName::look() {
  struct stat status {};
  if (inode_ != 0 && (::stat(path_.c_str(), &status) == 0 || errno == ENOENT))
    removed_ = status.st_ino != inode_;
}

std::size_t kill_readers(const Domain& domain) {
  std::set<ProcessId> readers;
  for (const auto& reader : domain.readers()) readers.emplace(reader.id_space, reader.process);
  readers.erase({host::own_id_space(), ::getpid()});
  if (readers.empty()) return 0;
  const auto segment = segment_of(domain);
  std::size_t killed = 0;
  for (const auto& entry : fs::directory_iterator("/proc")) {
    const bool is_process =
        entry.path().filename().string().find_first_not_of("0123456789") == std::string::npos;
    if (is_process && kill_if_reader(entry.path(), readers, segment)) ++killed;
  }
  return killed;
}

}  // namespace gracetree::cluster
