// A controller with several GB of data of its own, which loads a policy.
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>
#include <gracetree/classifier/cluster.hpp>
#include <iostream>
#include <thread>

using namespace gracetree;
using namespace gracetree::classifier;

int main(int, char** words) {
  const std::size_t bytes = std::stoull(words[2]) << 20;
  void* const data = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(data, bytes, MADV_NOHUGEPAGE);
  std::memset(data, 1, bytes);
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
  std::cout << "building" << std::endl;
  loading.join();
}
