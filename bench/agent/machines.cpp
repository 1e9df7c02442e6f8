#include "machines.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "gracetree/cluster_client.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::bench {

namespace fs = std::filesystem;
using cluster::MemberIndex;

OnCore::OnCore(unsigned core) {
  ::sched_getaffinity(0, sizeof earlier_, &earlier_);
  cpu_set_t one{};
  CPU_SET(core % std::thread::hardware_concurrency(), &one);
  ::sched_setaffinity(0, sizeof one, &one);
}

Machines::Machines(unsigned hosts, unsigned fanout, unsigned first_core)
    : folder_(fs::temp_directory_path() / fmt::format("gracetree-bench-agent-{}", ::getpid())),
      first_core_(first_core) {
  config = cluster::Config::loopback(hosts, folder_);
  if (fanout != 0) config.fanout = fanout;
  config.save(folder_ / "cluster.toml");
  for (MemberIndex member = 0; member < config.members.size(); ++member) {
    start(member);
    if (member >= kFirstHost && !cluster::Client(config, member).wait_until_joined(std::chrono::seconds(60)))
      throw cluster::Error("a host has not joined; see " + folder_.string());
  }
}

Machines::~Machines() {
  agents_.clear();
  for (const auto& member : config.members) Domain::remove(member.domain);
  std::error_code ignored;
  fs::remove_all(folder_, ignored);
}

void Machines::start(MemberIndex member) {
  const auto& name = config.members[member].name;
  const auto program = fs::read_symlink("/proc/self/exe").parent_path() / "gracetree";
  std::optional<OnCore> core;
  if (member >= kFirstHost) core.emplace(first_core_ + member - kFirstHost);
  agents_.try_emplace(
      member,
      std::vector<std::string>{program, "agent", "--cluster", folder_ / "cluster.toml", "--name", name},
      folder_ / (name + ".log"), cluster::Child::Lifetime::kBound);
}

void Machines::kill(MemberIndex member) {
  ::kill(pid(member), SIGKILL);
  agents_.erase(member);
}

}  // namespace gracetree::bench
