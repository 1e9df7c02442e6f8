// A replica with one lease, written to the header of 0.6.0: propose() is "called on the root from that time
// on", and its record carries its condition, that the lease has not been renewed.
//   case agent MEMBER | case submit HOST RECORD | case read HOST
#include <gracetree/cluster.hpp>
#include <gracetree/gracetree.hpp>
#include <iostream>
#include <thread>

namespace cluster = gracetree::cluster;
using namespace std::chrono_literals;
using cluster::LogTime;

struct Lease final : cluster::Replica {
  Lease(const gracetree::Domain& domain, bool slow)
      : is_slow(slow), end(*reinterpret_cast<std::atomic<std::int64_t>*>(domain.region("lease", 8).data())) {}
  void apply(const cluster::Record& record) override {
    if (record.update == "grant") end = LogTime(record.time + 1h).time_since_epoch().count();
    if (record.update == "expire " + std::to_string(end)) end = 0;
    if (record.update == "work" && is_slow) std::this_thread::sleep_for(1500ms);
  }
  LogTime proposal_due() const override {
    const std::int64_t at = end;
    return at != 0 ? LogTime(LogTime::duration(at)) : LogTime::max();
  }
  std::optional<cluster::Proposal> propose(LogTime) override {
    if (end == 0) return std::nullopt;
    return cluster::Proposal{"expire " + std::to_string(end)};
  }
  void release(cluster::Position) override {}
  void snapshot(std::ostream& out) override { out << end; }
  void restore(std::istream& in) override {
    std::int64_t read = 0;
    in >> read;
    end = read;
  }
  const bool is_slow;
  std::atomic<std::int64_t>& end;
};

int main(int, char** words) {
  const auto config = cluster::Config::load(std::getenv("GRACETREE_CLUSTER"));
  const std::string verb = words[1], name = words[2];
  const auto member = config.index_of(name);
  if (verb == "submit") {
    cluster::Client client(config, member);
    return client.submit({.update = words[3]}) && client.synchronize() ? 0 : 1;
  }
  auto domain = gracetree::Domain::open(config.members[member].domain);
  Lease lease(domain, name.starts_with("coordinator"));
  if (verb == "read") return std::cout << lease.end << '\n', 0;
  cluster::Agent(config, member, domain, lease).run();
}
