// A rule is deleted and inserted again in one change. CONTROL=1 uses two changes.
#include <cstdio>
#include <cstdlib>
#include <gracetree/classifier.hpp>

using namespace gracetree;
using namespace gracetree::classifier;

int main() {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient rules(config, config.index_of("host0"));
  const std::array edits{parse_edit("delete 1"), parse_edit("insert 1 ipv4 counter")};
  if (!rules.submit(edits[1])) return 2;
  {
    Processor self(rules.table().domain(), "forwarder");
    const Guard guard(self);
    rules.table().count(std::array{rules.table().lookup(Packet{})}, std::array{100U});
  }
  if (getenv("CONTROL") ? !rules.submit(edits[0]) || !rules.submit(edits[1]) : !rules.submit(edits)) return 2;
  const RuleCount count = rules.counters().rules.at(0);
  std::printf("%s: the new rule has %lu packets and %lu bytes\n", count.packets ? "BUG" : "right",
              count.packets, count.bytes);
  return count.packets != 0;
}
