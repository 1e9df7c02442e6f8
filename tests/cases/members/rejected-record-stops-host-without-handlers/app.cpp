// app agent MEMBER  The update "fill" fills the heap, and any other is rejected. Only host0 has a handler.
// app fill HOST     Submits that update.
// app write HOST    Submits a record that names the handler.
#include <gracetree/cluster.hpp>
#include <gracetree/gracetree.hpp>
#include <iostream>

using namespace gracetree;
using namespace std::chrono_literals;

struct Filler final : cluster::Replica {
  explicit Filler(const Domain& in) : domain(in) {}
  cluster::Verdict decide(const cluster::Record& record) override {
    if (record.update != "fill") return {1, 0};
    Processor self(domain, "filler", Admission::exempt);
    while (Draft draft = self.allocate(4096)) static_cast<void>(self.keep(std::move(draft)));
    return {};
  }
  void release(cluster::Position) override {}
  void snapshot(std::ostream&) override {}
  void restore(std::istream&) override {}
  const Domain domain;
};

int main(int, char** words) {
  constexpr cluster::HandlerKind kKind{1};
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const auto member = config.index_of(words[2]);
  if (words[1] == std::string("agent")) {
    auto domain = config.open_domain(member);
    Filler replica(domain);
    cluster::AgentOptions options;
    if (words[2] == std::string("host0"))
      options.handlers[kKind] = [](cluster::HandlerTicket, std::string_view) {};
    cluster::Agent(config, member, domain, replica, options).run();
    return 0;
  }
  cluster::Client client(config, member, {.timeout = 15s});
  if (words[1] == std::string("fill")) return !client.submit({.update = "fill"});
  const cluster::Outcome outcome = client.submit({"change", 0, kKind, "payload"}).outcome;
  std::cout << "the record got outcome " << int(outcome);
  return outcome != cluster::Outcome::kRejected;
}
