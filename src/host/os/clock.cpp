#include "host/os/clock.hpp"

#include <linux/futex.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <filesystem>

#include "host/os/files.hpp"

namespace gracetree::host {
namespace {

constinit thread_local Duration longest_back_off = 10ms;

timespec to_timespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

// /proc/self is the first thread, whose file is empty once it has ended. /proc/thread-self has no such file,
// but the thread's id is also a name in /proc.
std::optional<std::string> read_offsets() {
  std::optional<std::string> offsets = read_small_file("/proc/self/timens_offsets");
  if (!offsets || !offsets->empty()) return offsets;
  std::error_code error;
  const std::filesystem::path thread = std::filesystem::read_symlink("/proc/thread-self", error).filename();
  errno = error.value();
  return error ? std::nullopt : read_small_file("/proc" / thread / "timens_offsets");
}

// 0 if it cannot be told.
std::uint64_t namespace_at(const char* path) {
  struct stat status {};
  return stat(path, &status) == 0 ? status.st_ino : 0;
}

}  // namespace

// The file describes the namespace of the process's children, which after unshare() is not its own.
bool learn_clock_offset() {
  constexpr std::uint64_t kMachinesNamespace = 0xEFFF'FFFA;
  static constinit std::atomic<std::uint64_t> learnt_in{kMachinesNamespace};
  const std::uint64_t own = namespace_at("/proc/self/ns/time");
  if (const std::uint64_t childrens = namespace_at("/proc/self/ns/time_for_children");
      own != 0 && childrens != 0 && own != childrens) {
    errno = ENOTSUP;
    return own == learnt_in;
  }
  const std::optional<std::string> offsets = read_offsets();
  if (!offsets) return errno == ENOENT;  // a kernel without time namespaces
  constexpr std::string_view kClock = "monotonic";
  if (const std::size_t at = offsets->find(kClock); at != std::string::npos) {
    char* rest = nullptr;
    const std::chrono::seconds seconds{std::strtoll(&(*offsets)[at + kClock.size()], &rest, 10)};
    clock_offset = seconds + Duration{std::strtoll(rest, nullptr, 10)};
  }
  if (own != 0) learnt_in = own;
  return true;
}

void futex_wait(Futex& futex, std::uint32_t seen, Duration limit) noexcept {
  const timespec timeout = to_timespec(limit);
  syscall(SYS_futex, &futex, FUTEX_WAIT, seen, &timeout, nullptr, 0);
}

int futex_signal(Futex& futex, int count, std::uint32_t channels) noexcept {
  futex.fetch_add(1);
  return static_cast<int>(syscall(SYS_futex, &futex, FUTEX_WAKE_BITSET, count, nullptr, nullptr, channels));
}

void futex_wake(Futex& futex, std::uint32_t channels, int count) noexcept {
  syscall(SYS_futex, &futex, FUTEX_WAKE_BITSET, count, nullptr, nullptr, channels);
}

void futex_wait_until(Futex& futex, std::uint32_t seen, Instant deadline, std::uint32_t channels) noexcept {
  const timespec timeout =
      to_timespec(deadline.time_since_epoch() + clock_offset.load(std::memory_order_relaxed));
  syscall(SYS_futex, &futex, FUTEX_WAIT_BITSET, seen, &timeout, nullptr, channels);
}

void nap(Duration length) noexcept {
  const timespec pause = to_timespec(length);
  syscall(SYS_clock_nanosleep, CLOCK_MONOTONIC, 0, &pause, nullptr);
}

void sleep_for(Duration length) noexcept {
  const Instant end = now() + length;
  for (Duration left = length; left > Duration::zero(); left = end - now()) nap(left);
}

void back_off(Duration waited, Duration remaining) noexcept {
  nap(std::min(remaining, std::clamp<Duration>(waited / 8, 10us, longest_back_off)));
}

void back_off_patiently() noexcept { longest_back_off = 125ms; }

Duration tick_period() noexcept {
  timespec period{};
  clock_getres(CLOCK_MONOTONIC_COARSE, &period);
  return std::max<Duration>(Duration{period.tv_nsec}, 1ms);
}

Duration thread_cpu_time() noexcept {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

}  // namespace gracetree::host
