// A small application that builds against 0.3.0 and later. A record is a format byte and a payload, and is
// counted.
//   counter agent NAME | add NAME COUNT FORMAT BYTES | count NAME
#include <signal.h>

#include <gracetree/cluster.hpp>
#include <gracetree/gracetree.hpp>
#include <iostream>
#include <thread>

namespace cluster = gracetree::cluster;
using namespace std::chrono_literals;

struct Counter : cluster::Replica {
  explicit Counter(const gracetree::Domain& own)
      : domain(own), count(*reinterpret_cast<std::atomic<long>*>(own.region("count", 8).data())) {}
  void apply(const cluster::Record& record) override { count += !record.update.empty(); }
  void release(cluster::Position through) override { domain.open_gate(std::uint64_t(through)); }
  void snapshot(std::ostream& out) override { out << "counter " << count; }
  void restore(std::istream& in) override {
    std::string word;
    long value = 0;
    if (!(in >> word >> value) || word != "counter") throw std::runtime_error("not a counter's snapshot");
    count = value;
  }
  gracetree::Domain domain;
  std::atomic<long>& count;
};

int main(int, char** words) try {
  const std::string command = words[1];
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const auto self = config.index_of(words[2]);
  const auto open = [&] {
    return gracetree::Domain::open(config.members[self].domain, {.heap_bytes = config.heap_bytes});
  };
  if (command == "agent") {
    sigset_t term;
    sigemptyset(&term);
    sigaddset(&term, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &term, nullptr);
    Counter replica(open());
    cluster::Agent agent(config, self, replica.domain, replica);
    std::thread([&] {
      int which;
      sigwait(&term, &which);
      agent.stop();
    }).detach();
    agent.run();
    return 0;
  }
  cluster::Client client(config, self);
  if (!client.wait_until_joined(15s)) throw std::runtime_error("the host has not joined");
  if (command == "count") return std::cout << Counter(open()).count << '\n', 0;
  const std::string update = char(std::stoi(words[4])) + std::string(std::stoi(words[5]), 'x');
  for (int left = std::stoi(words[3]); left > 0; --left) {
    if (!client.submit({.update = update})) throw std::runtime_error("refused");
  }
} catch (const std::exception& error) {
  std::cerr << "counter: " << error.what() << '\n';
  return 1;
}
