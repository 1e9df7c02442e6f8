#include "cli/health.hpp"

#include <fmt/format.h>

#include "observe/text.hpp"

namespace gracetree::cli {
namespace {

constexpr std::chrono::seconds kAnswerTimeout{1};
constexpr std::chrono::milliseconds kBriefTimeout{400};

std::string problem_of(const cluster::NodeStatus& member) {
  if (member.joined())
    return member.segment_removed ? "its segment was removed, so new readers cannot find it" : "";
  if (member.state == "standby" && member.lacks_quorum) return "its etcd has no quorum";
  if (member.is_root() || member.state == "standby") return {};
  // Its etcd is not meant to have a quorum yet.
  if (member.state == "learner" && (member.detail.empty() || member.detail.starts_with("etcd has no quorum")))
    return "its state is learner; `gracetree coordinators list` says what it waits for";
  return fmt::format("its state is {}{}{}", member.state, member.detail.empty() ? "" : ": ", member.detail);
}

Health ask(const cluster::Config& config, cluster::MemberIndex member) {
  const std::string& name = config.members[member].name;
  try {
    return {name, true,
            problem_of(cluster::Client(config, member, {.timeout = kAnswerTimeout}).node_status())};
  } catch (const cluster::Error& error) {
    return {name, false, error.what()};
  }
}

}  // namespace

std::vector<Health> health_of(const ClusterOptions& options) {
  const cluster::Config config = options.config();
  if (!options.host.empty()) return {ask(config, config.index_of(options.host))};
  std::vector<Health> members;
  for (cluster::MemberIndex member = 0; member < config.members.size(); ++member) {
    if (std::filesystem::exists(config.directory_of(member))) members.push_back(ask(config, member));
  }
  if (members.empty()) return {{"this machine", false, "no member of the cluster has been started here"}};
  return members;
}

std::string why_no_root(const cluster::Config& config, cluster::MemberIndex host) {
  const auto line = [](std::string_view name, std::string_view cause) {
    return fmt::format("gracetree: {}: {}\n", name, observe::printable(cause));
  };
  cluster::Client client(config, host, {.timeout = kBriefTimeout});
  std::string text;
  try {
    if (const std::string problem = problem_of(client.node_status()); !problem.empty())
      return line(config.members[host].name, problem);
    for (const cluster::NodeStatus& coordinator : client.coordinators()) {
      if (!coordinator.detail.empty()) text += line(coordinator.name, coordinator.detail);
    }
  } catch (const cluster::Error& error) {
    text += line(config.members[host].name, error.what());
  }
  return text;
}

std::string readable_text(std::span<const Health> members) {
  std::string text;
  for (const Health& member : members) {
    text += member.is_ready()
                ? fmt::format("{} is ready\n", member.name)
                : fmt::format("{} is not ready: {}\n", member.name, observe::printable(member.problem));
  }
  return text;
}

}  // namespace gracetree::cli
