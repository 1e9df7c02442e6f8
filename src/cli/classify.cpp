// gracetree classify RULES PACKETS
#include <fmt/format.h>

#include <memory>

#include "classifier/generate/fill.hpp"
#include "classifier/text/input.hpp"
#include "classifier/text/print_answers.hpp"
#include "cli/command.hpp"
#include "gracetree/classifier.hpp"

namespace gracetree::cli {
namespace {

struct Arguments {
  std::string rules;
  std::string packets;
};

void classify(const Arguments& arguments) {
  using namespace classifier;
  const std::vector<RuleLine> lines = read_rule_file(arguments.rules);
  if (lines.empty()) fmt::print(stderr, "gracetree: warning: {} holds no rules\n", arguments.rules);
  const RuleBytes rule_bytes{kMinRuleBytes, kMinRuleBytes};
  const Domain domain = Domain::anonymous({
      .heap_bytes = heap_bytes(static_cast<std::uint32_t>(lines.size()), rule_bytes, 0),
      .max_processors = 16,
      .housekeeping = false,
  });
  const Table table = Table::create(domain);
  Processor processor(domain, "classify");
  std::vector<NewRule> rules;
  rules.reserve(lines.size());
  for (const RuleLine& line : lines) rules.push_back({{line.key, line.action.value_or(0), 1}});
  TableBuilder builder(table, rules.size());
  builder.add(rules);
  if (const Result result = Writer(table, processor).switch_to(builder); !result)
    throw Error(std::string(describe(result)));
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
