// An application with a replica and handlers of its own, after examples/shared_files.cpp.
//   app agent MEMBER           Each call of a handler adds "begin TICKET MEMBER" and "end TICKET MEMBER" to
//   the file `calls`.
//     Kind 1 talks to a destination that takes 20 ms. It throws after that time while the file `broken`
//     exists. Kind 2 waits while the file `slow` exists, and then reads the current version under a Guard.
//     The replica throws while the file `MEMBER.fails` exists.
//   app submit HOST KIND COUNT Returns once the records are in force.
#include <fcntl.h>
#include <unistd.h>

#include <gracetree/cluster.hpp>
#include <gracetree/gracetree.hpp>
#include <iostream>
#include <latch>
#include <thread>

namespace cluster = gracetree::cluster;
using namespace std::chrono_literals;

struct Version final : cluster::Replica {
  Version(const gracetree::Domain& domain, const std::string& member)
      : fails(member + ".fails"),
        number(*reinterpret_cast<std::atomic<int>*>(domain.region("version", sizeof(int)).data())) {}
  void apply(const cluster::Record& record) override {
    if (access(fails.c_str(), F_OK) == 0) throw std::runtime_error("no room");
    number = std::stoi(std::string(record.update));
  }
  void release(cluster::Position) override {}
  void snapshot(std::ostream& out) override { out << number; }
  void restore(std::istream& in) override {
    int read = 0;
    in >> read;
    number = read;
  }
  const std::string fails;
  std::atomic<int>& number;
};

int main(int, char** words) try {
  const auto config = cluster::Config::load(std::getenv("GRACETREE_CLUSTER"));
  const std::string name = words[2];
  const auto member = config.index_of(name);
  if (words[1] == std::string("submit")) {
    cluster::Client client(config, member, {.wait_for_room = true});
    const int count = std::stoi(words[4]);
    std::latch answered(count);
    std::atomic<int> refused = 0;
    for (int i = 0; i < count; ++i) {
      client.submit({.update = std::to_string(i),
                     .handler = cluster::HandlerKind(std::stoi(words[3])),
                     .payload = "old"},
                    [&](cluster::Receipt receipt) { refused += !receipt, answered.count_down(); });
    }
    answered.wait();
    return refused == 0 && client.synchronize() ? 0 : 1;
  }
  auto domain = gracetree::Domain::open(config.members[member].domain);
  Version version(domain, name);
  const int calls = open("calls", O_WRONLY | O_CREAT | O_APPEND, 0600);
  const auto note = [&](const char* what, cluster::HandlerTicket ticket) {
    dprintf(calls, "%s %lu %s\n", what, std::stoul(to_string(ticket)), name.c_str());
  };
  cluster::AgentOptions options;
  options.handlers[cluster::HandlerKind{1}] = [&](cluster::HandlerTicket ticket, std::string_view) {
    note("begin", ticket);
    std::this_thread::sleep_for(20ms);
    if (access("broken", F_OK) == 0) throw std::runtime_error("the destination refuses");
    note("end", ticket);
  };
  options.handlers[cluster::HandlerKind{2}] = [&](cluster::HandlerTicket ticket, std::string_view) {
    note("begin", ticket);
    while (access("slow", F_OK) == 0) std::this_thread::sleep_for(10ms);
    gracetree::Processor self(domain, "handler");
    {
      const gracetree::Guard guard(self);
      [[maybe_unused]] const int current = version.number;
    }
    note("end", ticket);
  };
  cluster::Agent(config, member, domain, version, options).run();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
