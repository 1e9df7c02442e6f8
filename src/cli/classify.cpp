// gracetree classify RULES PACKETS
#include <fmt/format.h>

#include <memory>

#include "classifier/fill.hpp"
#include "classifier/input.hpp"
#include "classifier/print_answers.hpp"
#include "cli/command.hpp"

namespace gracetree::cli {
namespace {

struct Arguments {
  std::string rules;
  std::string packets;
};

void classify(const Arguments& arguments) {
  using namespace classifier;
  const std::vector<Match> matches = read_rules(arguments.rules);
  if (matches.empty()) fmt::print(stderr, "gracetree: warning: {} holds no rules\n", arguments.rules);
  const RuleBytes rule_bytes{kMinRuleBytes, kMinRuleBytes};
  const Domain domain = Domain::anonymous({
      .heap_bytes = heap_bytes(static_cast<std::uint32_t>(matches.size()), rule_bytes, 0),
      .max_processors = 16,
      .housekeeping = false,
  });
  const Table table = fill(domain, matches, rule_bytes);
  Processor processor(domain, "classify");
  if (print_answers(table, processor, arguments.packets, stdout) == 0) {
    fmt::print(stderr, "gracetree: warning: {} holds no packets\n", arguments.packets);
  }
}

const CommandRegistration registration([](CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  CLI::App* command =
      app.add_subcommand("classify", "Print the number of the first rule that matches each packet, or 0");
  command->add_option("RULES", arguments->rules, "A ClassBench rule file")->required();
  command->add_option("PACKETS", arguments->packets, "A header trace, or a pcap or pcapng capture")
      ->required();
  command->callback([arguments] { classify(*arguments); });
});

}  // namespace
}  // namespace gracetree::cli
