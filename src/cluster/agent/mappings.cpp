#include "cluster/agent/mappings.hpp"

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

bool kill_if_reader(const fs::path& entry, const std::set<ProcessId>& readers, const std::string& segment) {
  // The open folder stands for one process. If that ends and its number is used again, the signal fails.
  File process;
  try {
    process = File(entry, O_RDONLY | O_DIRECTORY);
  } catch (const Error&) {
    return false;
  }
  return readers.contains(own_id_of(entry)) &&
         std::ranges::count(mappings_of(entry), segment, &Mapping::file) > 0 &&
         ::syscall(SYS_pidfd_send_signal, process.fd(), SIGKILL, nullptr, 0) == 0;
}

Mapping mapping_of(const Domain& domain) {
  const auto base = reinterpret_cast<std::uintptr_t>(domain.base());
  for (const auto& mapping : mappings_of("/proc/self")) {
    if (mapping.begin <= base && base < mapping.end) return mapping;
  }
  throw Error("cannot find the domain in /proc/self/maps");
}

}  // namespace

std::string segment_of(const Domain& domain) { return mapping_of(domain).file; }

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
