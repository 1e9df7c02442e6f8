// A thread is cancelled while it uses a cluster. It should go on to its own pthread_testcancel().
#include "case.hpp"

#include <functional>
#include <gracetree/classifier/cluster.hpp>
#include <gracetree/classifier/watch.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

cluster::Config config() { return cluster::Config::load(cluster::default_cluster_file()); }

bool fails(const char* name, const std::function<void(RuleClient&)>& call) {
  const pid_t child = spawn([&] {
    RuleClient rules(config(), config().index_of("host0"), {.timeout = 60s});
    bool returned = false;
    std::thread([&] {
      if (!control()) pthread_cancel(pthread_self());
      call(rules), returned = true, pthread_testcancel();
    }).join();
    _exit(returned ? 0 : 3);
  });
  int status = 0;
  waitpid(child, &status, 0);
  if (status != 0)
    std::printf("%s: %s\n", name, WIFSIGNALED(status) ? "aborted" : "cancelled inside the call");
  return status != 0;
}

int main() {
  const cluster::Config file = config();
  const cluster::MemberIndex host = file.index_of("host0");
  const std::vector<RuleLine> lines = read_rule_file("policy");
  LoadPreview preview;
  bool bug = fails("Config::load", [](auto&) { config(); });
  bug |= fails("read_rule_file", [](auto&) { read_rule_file("policy"); });
  bug |= fails("running_members", [&](auto&) { cluster::running_members(file); });
  bug |= fails("RuleClient", [&](auto&) { RuleClient(file, host, {.timeout = 60s}); });
  bug |= fails("submit", [](auto& rules) { rules.submit(parse_edit("insert 1 any counter")); });
  bug |= fails("watch", [](auto& rules) { rules.watch(0)->next(10s); });
  bug |= fails("counters", [](auto& rules) { rules.counters(); });
  bug |= fails("load", [&](auto& rules) { rules.load(lines); });
  bug |= fails("preview", [&](auto& rules) { rules.preview(lines, preview); });
  bug |= fails("list", [](auto& rules) { rules.list(); });
  bug |= fails("roll_back", [](auto& rules) { rules.roll_back(); });
  bug |= fails("status", [](auto& rules) { rules.cluster().status(); });
  bug |= fails("synchronize", [](auto& rules) { rules.cluster().synchronize(); });
  bug |= fails("wait_in_force", [](auto& rules) {
    std::ignore = rules.cluster().wait_in_force(cluster::Position{UINT64_MAX}, 10ms);
  });
  finish(bug);
}
