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
constexpr std::string_view kSleeps = "\nvoluntary_ctxt_switches:";
constexpr Duration kHoldLasts = 50ms;

constinit std::array<std::atomic<pid_t>, 1024> library_threads{};
constinit std::array<std::atomic<Instant>, 1024> held_until{};  // by the remainder of a thread's id

std::atomic<Instant>& hold_of(pid_t thread) {
  return held_until[static_cast<std::size_t>(thread) % held_until.size()];
}

fs::path path_of(pid_t thread) { return fs::path(kThreads) / std::to_string(thread); }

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
std::string sleeps_in(const std::string& status) { return status.substr(status.find(kSleeps)); }

std::ifstream system_call_of(const fs::path& thread) {
  std::ifstream file(thread / "syscall");
  file.imbue(std::locale::classic());
  return file;
}

bool waits_without_limit(const fs::path& thread, bool children_are_blocked) {
  std::ifstream file = system_call_of(thread);
  long call = 0;
  std::uint64_t word = 0, operation = 0, value = 0, limit = 0;
  if (!(file >> call >> std::hex >> word >> operation >> value >> limit)) return false;
  if (call == SYS_wait4 || call == SYS_waitid) return children_are_blocked;
  const int command = static_cast<int>(operation) & FUTEX_CMD_MASK;
  return call == SYS_futex && limit == 0 && (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET);
}

// The program's other threads, with how often each has slept. Nothing if one of them can go on by itself.
std::optional<std::string> list_sleepers(const fs::path& first, bool children_are_blocked) {
  std::string sleepers;
  for (const fs::path& thread : fs::directory_iterator(kThreads)) {
    const std::string status = status_of(thread);
    if (thread == first || is_library_thread(thread, status) ||
        status.find("\nState:\tZ") != std::string::npos ||
        now() < hold_of(std::stoi(thread.filename())).load())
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

Activity activity_of(pid_t thread) {
  const std::string status = status_of(path_of(thread));
  if (status.find("\nState:\tR") != std::string::npos || status.find("\nState:\tD") != std::string::npos)
    return Activity::working;
  long call = 0;
  std::ifstream file = system_call_of(path_of(thread));
  if (file.is_open() && !(file >> call)) return Activity::working;  // The thread has just woken.
  return call == SYS_clock_nanosleep || call == SYS_nanosleep ? Activity::sleeping : Activity::waiting;
}

std::uint64_t count_sleeps(pid_t thread) {
  const std::string status = status_of(path_of(thread));
  const std::size_t label = status.find(kSleeps);
  return label != std::string::npos ? std::stoull(status.substr(label + kSleeps.size())) : 0;
}

bool others_are_blocked(pid_t first, bool children_are_blocked) {
  const std::optional<std::string> sleepers = list_sleepers(path_of(first), children_are_blocked);
  return sleepers && sleepers == list_sleepers(path_of(first), children_are_blocked);
}

bool program_is_deadlocked(pid_t first, bool children_are_blocked) noexcept try {
  static constinit std::atomic<std::uint64_t> deadlocked_wait{0};
  const std::uint64_t wait = count_sleeps(first);
  const auto is_in_that_wait = [&] {
    return waits_without_limit(path_of(first), children_are_blocked) && count_sleeps(first) == wait;
  };
  if (!is_in_that_wait()) return false;
  if (wait == deadlocked_wait) return true;
  if (!others_are_blocked(first, children_are_blocked) || !is_in_that_wait()) return false;
  deadlocked_wait = wait;
  return true;
} catch (const std::exception&) {
  return false;
}

}  // namespace gracetree::host
