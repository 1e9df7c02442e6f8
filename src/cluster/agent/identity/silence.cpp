#include "cluster/agent/identity/silence.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>

#include "cluster/agent/identity/folder.hpp"

namespace gracetree::cluster {
namespace {

/// The limit on a process's descriptors, if it has reached that.
std::optional<rlim_t> exhausted_limit(pid_t process) {
  rlimit limit{};
  if (::prlimit(process, RLIMIT_NOFILE, nullptr, &limit) != 0) return std::nullopt;
  const auto open =
      std::ranges::count_if(list_directory(fmt::format("/proc/{}/fd", process)),
                            [&](const std::string& number) { return std::stoul(number) < limit.rlim_cur; });
  // One may be free for a moment.
  return static_cast<rlim_t>(open) + 1 >= limit.rlim_cur ? std::optional(limit.rlim_cur) : std::nullopt;
}

}  // namespace

std::string explain_silence(const fs::path& folder) {
  auto text = fmt::format("the agent in {} does not answer", folder.string());
  try {
    const pid_t process = Folder::holder(folder).value_or(0);
    if (const auto limit = process > 0 ? exhausted_limit(process) : std::nullopt) {
      text += fmt::format(
          ": process {} has used all of its {} file descriptors; end some of its clients, or raise its "
          "limit on open files",
          process, *limit);
    }
  } catch (const std::runtime_error&) {
    // The process has just ended, or is another user's.
  }
  return text;
}

}  // namespace gracetree::cluster
