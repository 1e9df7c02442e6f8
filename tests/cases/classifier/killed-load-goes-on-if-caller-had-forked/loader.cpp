// A controller that loads a policy on one thread and starts a worker, by fork() with no exec, on another.
// The worker never calls gracetree.
#include <unistd.h>

#include <gracetree/classifier/cluster.hpp>
#include <iostream>
#include <thread>

using namespace gracetree;
using namespace gracetree::classifier;

int main(int, char** words) {
  const bool forks = words[2][0] == '1';
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient rules(config, config.index_of("host0"));
  std::atomic<bool> building = false;
  std::thread loading([&] {
    rules.load(read_rule_file(words[1]), {.progress = [&](const cluster::LoadProgress& progress) {
                 if (progress.step == cluster::LoadStep::kBuilding) building = true;
               }});
    std::cout << "the load ended" << std::endl;
  });
  while (!building) usleep(1000);
  if (forks && fork() == 0) sleep(60), _exit(0);
  std::cout << "building" << std::endl;
  loading.join();
}
