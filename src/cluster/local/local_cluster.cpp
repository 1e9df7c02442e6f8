#include "cluster/local/local_cluster.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <map>
#include <set>

#include "cluster/agent/identity/folder.hpp"
#include "cluster/agent/status_details.hpp"
#include "cluster/config/founding.hpp"
#include "cluster/io/address.hpp"
#include "cluster/io/child.hpp"
#include "cluster/store/lone/lone_log.hpp"
#include "gracetree/cluster_client.hpp"
#include "gracetree/domain.hpp"
#include "host/os/clock.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kPoll = 50ms;
constexpr auto kFailurePatience = 5s;
constexpr auto kStopPatience = 10s;

fs::path log_of(const Config& config, MemberIndex member) {
  return config.directory_of(member) / "agent.log";
}

std::string last_line(const fs::path& path) {
  std::ifstream file(path);
  std::string last;
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

bool has_memory(pid_t process) { return std::ifstream(fmt::format("/proc/{}/maps", process)).peek() != EOF; }

/// Empty once the member is ready.
std::string not_ready(const Config& config, MemberIndex member) {
  try {
    const auto status = Client(config, member, {.timeout = 500ms}).node_status();
    // With a new domain, a host that has left first confirms that with the root.
    const auto folder = FolderIdentity::read(config.directory_of(member));
    const bool confirms_leave = status.state == "leaving" && folder && folder->left;
    // A host refuses writers until it has found the root again.
    const bool lacks_root = status.joined() && status.detail == kNoRootDetail;
    if (status.state != "starting" && status.state != "stopping" && status.state != "catching-up" &&
        !confirms_leave && !lacks_root)
      return {};
    return status.detail.empty() ? status.state : status.detail;
  } catch (const Error& error) {
    return error.what();
  }
}

/// Coordinators that fail for one cause do so within a moment of each other.
bool keeps_a_coordinator(const Config& config, std::map<MemberIndex, Child>& started) {
  for (const auto deadline = Clock::now() + kFailurePatience;; host::sleep_for(kPoll)) {
    bool any = false;
    for (MemberIndex member = 0; member < config.coordinator_count(); ++member) {
      const auto child = started.find(member);
      any |= (child != started.end() && !child->second.exit_status()) || Folder::holder(config, member);
    }
    if (!any || Clock::now() > deadline) return any;
  }
}

bool has_replica_in_memory(const Member& member) {
  return std::ranges::count(Domain::list(), member.domain, &SegmentInfo::name) != 0;
}

/// What the coordinators would say. The logs are looked for last, since they may be making theirs.
std::optional<std::string> missing_log(const Config& config) {
  std::optional<std::string> refusal;
  for (MemberIndex member = 0; member < config.members.size() && !refusal; ++member)
    refusal = why_not_found_log(config, member);
  for (MemberIndex member = 0; member < config.coordinator_count(); ++member) {
    const auto folder = config.directory_of(member);
    if (has_lone_log(folder) || !list_directory(folder / "etcd").empty()) return std::nullopt;
  }
  return refusal;
}

}  // namespace

void start_members(const Config& config, const fs::path& file, const fs::path& program,
                   std::chrono::seconds timeout) {
  for (const auto& member : config.members) {
    if (loopback_address(member.address)) continue;
    throw Error(fmt::format("{} is at {}, not on loopback; run `gracetree agent` on each machine instead",
                            member.name, member.address));
  }
  for (MemberIndex member = 0; member < config.members.size(); ++member)
    FolderIdentity::read_own(config, member);
  if (!Folder::holder(config, 0)) require_convertible_log(config.directory_of(0));
  config.issue_certificates();
  std::map<MemberIndex, Child> started;
  const auto start_if_down = [&](MemberIndex member) {
    if (started.contains(member) || Folder::holder(config, member)) return;
    make_private_directory(config.directory_of(member));
    const std::vector<std::string> arguments{
        program, "agent", "--cluster", fs::absolute(file), "--name", config.members[member].name};
    started.try_emplace(member, arguments, log_of(config, member), Child::Lifetime::kDetached);
  };
  if (const auto refusal = missing_log(config)) {
    // A replica in memory may be the last copy, and is read through its agent.
    for (MemberIndex member = 0; member < config.members.size(); ++member) {
      if (has_replica_in_memory(config.members[member])) start_if_down(member);
    }
    throw Error(*refusal);
  }
  try {
    for (MemberIndex member = 0; member < config.members.size(); ++member) start_if_down(member);
    const auto deadline = Clock::now() + timeout;
    // The first members may have lost the root while the last were awaited, so all must be ready in a row.
    for (MemberIndex next = 0, ready = 0; ready < config.members.size();) {
      const auto problem = not_ready(config, next);
      if (problem.empty()) {
        next = static_cast<MemberIndex>((next + 1) % config.members.size());
        ++ready;
        continue;
      }
      ready = 0;
      // An agent that was on its way out held its folder a moment ago.
      for (MemberIndex member = 0; member < config.members.size(); ++member) start_if_down(member);
      for (auto& [member, child] : started) {
        // An agent that an earlier `up` had just started may have taken the folder first.
        if (!child.exit_status() || Folder::holder(config, member)) continue;
        const auto log = log_of(config, member);
        throw Error(fmt::format("{} stopped; {} ends with: {}", config.members[member].name, log.string(),
                                last_line(log)));
      }
      if (Clock::now() > deadline)
        throw Error(fmt::format("{} is not ready: {}", config.members[next].name, problem));
      host::sleep_for(kPoll);
    }
  } catch (const Error& error) {
    // The agents that run may be the quorum, or hosts for which every free would wait. But without a
    // coordinator they are of no use.
    if (!keeps_a_coordinator(config, started)) {
      for (auto& [member, child] : started) {
        if (!child.exit_status()) ::kill(child.pid(), SIGTERM);
      }
      throw;
    }
    throw Error(
        fmt::format("{}\nThe members that run are left running; `gracetree down` stops them", error.what()));
  }
}

std::size_t stop_members(const Config& config, std::vector<MemberIndex> members) {
  std::set<pid_t> processes;
  const auto signal_all = [&](int signal) {
    std::erase_if(members, [&](MemberIndex member) {
      const auto process = Folder::holder(config, member);
      // A holder in another process namespace has no number here.
      if (process && (*process <= 0 || (::kill(*process, signal) != 0 && errno != ESRCH))) {
        throw Error(fmt::format("cannot signal the agent of {}", config.members[member].name));
      }
      if (process) processes.insert(*process);
      return !process;
    });
    return members.size();
  };
  const auto running = signal_all(SIGTERM);
  const auto deadline = Clock::now() + kStopPatience;
  while (signal_all(Clock::now() < deadline ? SIGCONT : SIGKILL) > 0) host::sleep_for(kPoll);
  // An agent gives up its folder a moment before its domain.
  for (const auto process : processes) {
    while (has_memory(process) && Clock::now() < deadline) host::sleep_for(kPoll / 10);
  }
  return running;
}

}  // namespace gracetree::cluster
