#include "host/os/deadlock.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>

#include "host/os/clock.hpp"

namespace gracetree::host {
namespace {

namespace fs = std::filesystem;

constexpr const char* kThreads = "/proc/self/task";
constexpr Duration kHoldLasts = 50ms;
constexpr Duration kVerdictLasts = 100us;  // since a look takes far longer than most closures

constinit std::array<std::atomic<pid_t>, 1024> library_threads{};
constinit std::array<std::atomic<Instant>, 1024> held_until{};  // by the remainder of a thread's id

std::atomic<Instant>& hold_of(pid_t thread) {
  return held_until[static_cast<std::size_t>(thread) % held_until.size()];
}

std::string status_of(const fs::path& thread) {
  std::string status;
  std::getline(std::ifstream(thread / "status"), status, '\0');
  return status;
}

// The list has the parent's threads too after a fork(), whose ids may be used again.
bool is_library_thread(const fs::path& thread, const std::string& status) {
  const pid_t id = std::stoi(thread.filename());
  return status.starts_with("Name:\tgracetree-") &&
         std::ranges::any_of(library_threads, [&](const std::atomic<pid_t>& entry) { return entry == id; });
}

// Throws if the thread has ended.
std::string sleeps_in(const std::string& status) {
  return status.substr(status.find("\nvoluntary_ctxt_switches"));
}

bool waits_without_limit(const fs::path& thread, bool children_are_blocked) {
  std::ifstream file(thread / "syscall");
  file.imbue(std::locale::classic());
  long call = 0;
  std::uint64_t word = 0, operation = 0, value = 0, limit = 0;
  if (!(file >> call >> std::hex >> word >> operation >> value >> limit)) return false;
  if (call == SYS_wait4 || call == SYS_waitid) return children_are_blocked;
  const int command = static_cast<int>(operation) & FUTEX_CMD_MASK;
  return call == SYS_futex && limit == 0 && (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET);
}

// The program's threads, with how often each has slept. Nothing if one of them can go on by itself.
std::optional<std::string> list_sleepers(const fs::path& first, bool children_are_blocked) {
  std::string sleepers;
  for (const fs::path& thread : fs::directory_iterator(kThreads)) {
    const std::string status = status_of(thread);
    if (thread != first &&
        (is_library_thread(thread, status) || status.find("\nState:\tZ") != std::string::npos ||
         now() < hold_of(std::stoi(thread.filename())).load()))
      continue;
    if (!waits_without_limit(thread, children_are_blocked)) return std::nullopt;
    sleepers += thread.string() + sleeps_in(status);
  }
  return sleepers;
}

}  // namespace

LibraryThreadMark::LibraryThreadMark() noexcept {
  const pid_t id = gettid();
  for (std::atomic<pid_t>& entry : library_threads) {
    if (pid_t none = 0; !entry.compare_exchange_strong(none, id)) continue;
    entry_ = &entry;
    return;
  }
}

LibraryThreadMark::~LibraryThreadMark() {
  if (entry_ != nullptr) *entry_ = 0;
}

void note_held_at_cap() noexcept { hold_of(gettid()) = now() + kHoldLasts; }

bool program_is_deadlocked(pid_t first, bool children_are_blocked) noexcept try {
  static constinit std::atomic<Instant> known_until{};
  static constinit std::atomic<std::size_t> deadlocked_wait{0};
  if (now() < known_until.load()) return true;
  const fs::path path = fs::path(kThreads) / std::to_string(first);
  if (!waits_without_limit(path, children_are_blocked)) return false;
  const std::size_t wait = std::hash<std::string>{}(sleeps_in(status_of(path)));
  if (wait == deadlocked_wait) {
    known_until = now() + kVerdictLasts;
    return true;
  }
  const std::optional<std::string> sleepers = list_sleepers(path, children_are_blocked);
  if (!sleepers || sleepers != list_sleepers(path, children_are_blocked)) return false;
  deadlocked_wait = wait;
  return true;
} catch (const std::exception&) {
  return false;
}

}  // namespace gracetree::host
