// The same with cluster::Client, in which a callback's request is never answered.
#include <gracetree/cluster.hpp>
#include <iostream>
#include <thread>
using namespace gracetree::cluster;
int main() {
  const auto config = Config::load(default_cluster_file());
  std::atomic<long> submitted = 0, answered = 0;
  std::atomic<bool> stop = false;
  std::function<void()> submit;
  {
    Client client(config, config.index_of("host0"));
    submit = [&] {
      ++submitted, client.submit({}, [&](Receipt) {
        if (++answered; !stop && submitted < 1000000) submit();
      });
    };
    for (int i = 0; i < 64; ++i) submit();
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    stop = std::getenv("CONTROL") != nullptr;
    if (stop) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  std::cout << submitted << " submitted, " << answered << " answered\n";
  return submitted != answered;
}
