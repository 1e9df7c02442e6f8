#include "cluster/agent/evidence.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <set>
#include <sstream>

#include "gracetree/cluster_config.hpp"
#include "host/os/os.hpp"

namespace gracetree::cluster {
namespace {

std::string first_word(const char* path) {
  std::string word;
  std::ifstream(path) >> word;
  return word;
}

constexpr const char* kMachineId = "/etc/machine-id";

IdSource id_source() {
  constexpr std::uint64_t kFirstPidNamespace = 0xEFFFFFFC;  // The kernel fixes this number.
  if (host::own_id_space() == kFirstPidNamespace) return IdSource::kMachine;
  struct statx file {};
  const bool mounted =
      ::statx(AT_FDCWD, kMachineId, 0, 0, &file) == 0 && (file.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
  return mounted ? IdSource::kMachine : IdSource::kContainerImage;
}

struct Mapping {
  std::uintptr_t begin = 0, end = 0;
  std::string file;
};

std::vector<Mapping> mappings_of(const std::string& process) {
  std::vector<Mapping> all;
  std::ifstream maps("/proc/" + process + "/maps");
  for (std::string line; std::getline(maps, line);) {
    Mapping mapping;
    char dash = 0;
    std::string skipped;
    std::string device;
    std::string inode;
    std::istringstream(line) >> std::hex >> mapping.begin >> dash >> mapping.end >> skipped >> skipped >>
        device >> inode;
    mapping.file = fmt::format("{}:{}", device, inode);
    all.push_back(std::move(mapping));
  }
  return all;
}

std::string segment_of(const Domain& domain) {
  const auto base = reinterpret_cast<std::uintptr_t>(domain.base());
  for (const auto& mapping : mappings_of("self")) {
    if (mapping.begin <= base && base < mapping.end) return mapping.file;
  }
  throw Error("cannot find the domain in /proc/self/maps");
}

/// A domain is mapped through a file that holds an open-file-description lock. The kernel lists such a lock
/// until the last mapping ends, whatever its process's user or namespace, and even if the file is unlinked.
/// Empty if the list cannot be read. It looks no further once it has seen `sought`.
std::set<std::string> locked_files(const std::string& sought) {
  std::set<std::string> words;
  // The list is read a page at a time, so one reading can miss an entry while others come and go.
  for (int reading = 0; reading < 8 && !words.contains(sought); ++reading) {
    std::ifstream locks("/proc/locks");
    for (std::string word; locks >> word;) words.insert(word);
  }
  return words;
}

}  // namespace

bool identifies_machine(std::string_view machine_id, IdSource source) {
  constexpr std::size_t kDigits = 32;
  return source == IdSource::kMachine && machine_id.size() == kDigits &&
         machine_id.find_first_not_of("0123456789abcdef") == std::string_view::npos &&
         machine_id.find_first_not_of('0') != std::string_view::npos;
}

Evidence Evidence::gather(const Domain& domain, std::uint64_t folder_token) {
  auto boot = first_word("/proc/sys/kernel/random/boot_id");
  if (boot.empty()) throw Error("cannot read /proc/sys/kernel/random/boot_id");
  const auto machine_id = first_word(kMachineId);
  return {fmt::format("{:016x}/{:.32}", folder_token, machine_id), std::move(boot), segment_of(domain),
          identifies_machine(machine_id, id_source())};
}

Evidence Evidence::parse(const std::string& text) {
  Evidence evidence;
  std::istringstream(text) >> evidence.machine >> evidence.boot >> evidence.segment;
  return evidence;
}

std::string Evidence::text() const { return fmt::format("{} {} {}", machine, boot, segment); }

bool Evidence::proves_gone(const Evidence& earlier) const {
  if (earlier.machine != machine || earlier.segment.empty()) return false;
  if (earlier.boot != boot) return identified;
  // Our own segment must be listed, or the list says nothing about segments here.
  const auto locked = locked_files(earlier.segment);
  return locked.contains(segment) && !locked.contains(earlier.segment);
}

bool may_be_reading(const ProcessorInfo& processor) {
  return processor.mode != Mode::offline || processor.in_section;
}

std::size_t kill_readers(const Domain& domain) {
  std::set<int> processes;
  for (const auto& processor : domain.snapshot().processors) {
    if (may_be_reading(processor) && processor.process != ::getpid()) processes.insert(processor.process);
  }
  const auto segment = segment_of(domain);
  std::size_t killed = 0;
  for (const int process : processes) {
    // The number may have been reused, or be from another namespace.
    const auto mappings = mappings_of(std::to_string(process));
    const bool reads = std::any_of(mappings.begin(), mappings.end(),
                                   [&](const Mapping& each) { return each.file == segment; });
    if (reads && ::kill(process, SIGKILL) == 0) ++killed;
  }
  return killed;
}

}  // namespace gracetree::cluster
