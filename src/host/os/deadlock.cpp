#include "host/os/deadlock.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <filesystem>
#include <fstream>
#include <optional>
#include <string>

namespace gracetree::host {
namespace {

namespace fs = std::filesystem;

constexpr const char* kThreads = "/proc/self/task";

bool waits_without_limit(const fs::path& thread) {
  std::ifstream file(thread / "syscall");
  file.imbue(std::locale::classic());
  long call = 0;
  std::uint64_t word = 0, operation = 0, value = 0, limit = 0;
  if (!(file >> call >> std::hex >> word >> operation >> value >> limit)) return false;
  const int command = static_cast<int>(operation) & FUTEX_CMD_MASK;
  return call == SYS_futex && limit == 0 && (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET);
}

// The program's threads, with how often each has slept. Nothing if one of them can go on by itself.
std::optional<std::string> list_sleepers(const fs::path& first) {
  std::string sleepers;
  for (const fs::path& thread : fs::directory_iterator(kThreads)) {
    std::string status;
    std::getline(std::ifstream(thread / "status"), status, '\0');
    const bool is_own = thread != first && status.starts_with("Name:\tgracetree-");
    if (is_own || status.find("\nState:\tZ") != std::string::npos) continue;
    const std::size_t sleeps = status.find("\nvoluntary_ctxt_switches");
    if (sleeps == std::string::npos || !waits_without_limit(thread)) return std::nullopt;
    sleepers += thread.string() + status.substr(sleeps);
  }
  return sleepers;
}

}  // namespace

bool program_is_deadlocked(pid_t first) noexcept try {
  const fs::path path = fs::path(kThreads) / std::to_string(first);
  if (!waits_without_limit(path)) return false;
  const std::optional<std::string> sleepers = list_sleepers(path);
  return sleepers && sleepers == list_sleepers(path);
} catch (const std::exception&) {
  return false;
}

}  // namespace gracetree::host
