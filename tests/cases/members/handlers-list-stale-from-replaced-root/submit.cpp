// Submits one record with a handler through host1, and ends as soon as it is accepted.
#include <gracetree/cluster.hpp>

using namespace gracetree::cluster;

int main() {
  const auto config = Config::load(default_cluster_file());
  Client client(config, config.index_of("host1"), {.wait_for_room = true});
  return client.submit({.update = "1", .handler = HandlerKind{1}, .payload = "old"}) ? 0 : 1;
}
