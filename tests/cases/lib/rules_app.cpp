// rules_app agent MEMBER [handlers]   The stock replica, with one handler if asked.
// rules_app reject HOST KIND          Replaces a rule that is not there, naming that handler (0 for none).
// rules_app pin MEMBER                Leaves one block at the top of its heap, as a table that was once large
// may.
#include <algorithm>
#include <gracetree/classifier.hpp>
#include <gracetree/classifier/cluster.hpp>
#include <iostream>

using namespace gracetree;

int main(int count, char** words) {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  const auto member = config.index_of(words[2]);
  if (std::string(words[1]) == "reject") {
    const auto receipt =
        classifier::RuleClient(config, member)
            .submit({.number = 999999, .action = 1}, {.handler = cluster::HandlerKind(std::stoi(words[3]))});
    std::cout << receipt.reason << '\n';
    return receipt.rejection != classifier::Rejection::kAbsent;
  }
  Domain domain = config.open_domain(member);
  if (std::string(words[1]) == "pin") {
    Processor self(domain, "pin", Admission::exempt);
    std::vector<Ref> blocks;
    while (Draft draft = self.allocate(1 << 20)) blocks.push_back(self.keep(std::move(draft)));
    std::ranges::sort(blocks, std::greater(), &Ref::offset);
    for (const Ref block : std::span(blocks).subspan(1)) (void)domain.free_now(block);
    return 0;
  }
  const auto replica = classifier::make_replica(domain);
  cluster::AgentOptions options;
  if (count > 3) options.handlers[cluster::HandlerKind{1}] = [](cluster::HandlerTicket, std::string_view) {};
  cluster::Agent(config, member, domain, *replica, options).run();
}
