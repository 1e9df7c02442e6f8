// Twenty times: names handler 1, waits until the record is in force, and drops that ticket.
// Prints how many drops gave 0, and how many handlers still wait a second later.
#include <cstdlib>
#include <gracetree/cluster.hpp>
#include <iostream>
#include <thread>

using namespace gracetree::cluster;
using namespace std::chrono_literals;

int main(int, char** words) {
  const auto config = Config::load(default_cluster_file());
  Client client(config, config.index_of("host0"));
  unsigned missed = 0, waiting = 0;
  for (int round = 0; round < 20; ++round) {
    const Receipt receipt = client.submit({"change", 0, HandlerKind{1}, "payload"});
    if (!receipt || !client.wait_in_force(receipt.position, 5s)) return 2;
    std::this_thread::sleep_for(std::atoi(words[1]) * 1ms);
    missed += client.drop_handlers(HandlerKind{1}, receipt.position) == 0;
  }
  std::this_thread::sleep_for(1s);
  for (const HandlerBacklog& backlog : client.pending_handlers()) waiting += backlog.count;
  std::cout << missed << ' ' << waiting << '\n';
}
