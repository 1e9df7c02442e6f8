#include "harness/runner/kernel_counts.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <charconv>
#include <filesystem>
#include <string>

namespace gracetree::workload {
namespace {

std::string read_task_file(pid_t process, pid_t thread, std::string_view name) {
  constexpr std::size_t kLongest = 8192;
  const int file =
      open(fmt::format("/proc/{}/task/{}/{}", process, thread, name).c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return {};
  std::string text(kLongest, '\0');
  text.resize(static_cast<std::size_t>(std::max<ssize_t>(0, read(file, text.data(), text.size()))));
  close(file);
  return text;
}

std::uint64_t number_after(std::string_view text, std::string_view label) {
  const std::size_t found = text.find(label);
  const std::size_t digits = text.find_first_of("0123456789", found);
  std::uint64_t number = 0;
  if (digits != std::string_view::npos)
    std::from_chars(text.data() + digits, text.data() + text.size(), number);
  return number;
}

}  // namespace

std::optional<ThreadStatus> thread_status(pid_t process, pid_t thread) {
  const std::string status = read_task_file(process, thread, "status");
  if (status.empty()) return std::nullopt;
  return ThreadStatus{.sleeping = status.find("\nState:\tS") != std::string::npos,
                      .context_switches = number_after(status, "\nvoluntary_ctxt_switches:") +
                                          number_after(status, "\nnonvoluntary_ctxt_switches:")};
}

std::chrono::nanoseconds cpu_time(pid_t process, pid_t thread) {
  return std::chrono::nanoseconds(number_after(read_task_file(process, thread, "schedstat"), ""));
}

std::vector<pid_t> threads_of(pid_t process) {
  std::vector<pid_t> threads;
  std::error_code gone;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", process), gone), end;
       !gone && entry != end; entry.increment(gone)) {
    threads.push_back(std::stoi(entry->path().filename()));
  }
  return threads;
}

std::uint64_t private_memory(pid_t process) {
  const std::string status = read_task_file(process, process, "status");
  return 1024 * (number_after(status, "\nRssAnon:") + number_after(status, "\nVmPTE:"));
}

}  // namespace gracetree::workload
