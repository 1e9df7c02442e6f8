// gracetree classify RULES PACKETS
#include <fmt/format.h>

#include <iostream>
#include <memory>

#include "classifier/details/details.hpp"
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

// Only the part that is used takes memory.
std::uint64_t heap_for(std::span<const classifier::RuleLine> lines) {
  using namespace classifier;
  constexpr std::uint64_t kSpansForEverySize = 128 << 20;
  std::uint64_t bytes =
      heap_bytes(static_cast<std::uint32_t>(lines.size()), {kMinRuleBytes, kMinRuleBytes}, 0);
  std::uint64_t detailed = 0;
  for (const RuleLine& line : lines) {
    if (line.details) detailed += Domain::rounded_bytes(block_bytes(kMinRuleBytes, line.details.get()));
  }
  if (detailed != 0) bytes += detailed + detailed / 4 + kSpansForEverySize;
  return bytes;
}

void classify(const Arguments& arguments) {
  using namespace classifier;
  const std::vector<RuleLine> lines = read_rule_file(arguments.rules);
  if (lines.empty()) std::cerr << fmt::format("gracetree: warning: {} holds no rules\n", arguments.rules);
  const Domain domain = Domain::anonymous({
      .heap_bytes = heap_for(lines),
      .max_processors = 16,
      .housekeeping = false,
  });
  const Table table = Table::create(domain);
  Processor processor(domain, "classify");
  std::vector<NewRule> rules;
  rules.reserve(lines.size());
  // The table is that of a load at this moment. Only numbers are printed, so it needs no notes.
  const auto now = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  for (const auto& [key, action, version, details] : lines) {
    if (details && details->deadline() <= now) continue;
    rules.push_back({{key, action.value_or(0), 1}, kMinRuleBytes, without_notes(key.match, details)});
  }
  TableBuilder builder(table, rules.size());
  builder.add(rules);
  if (const Result result = Writer(table, processor).switch_to(builder); !result)
    throw Error(std::string(describe(result)));
  if (print_answers(table, processor, arguments.packets, stdout) == 0) {
    std::cerr << fmt::format("gracetree: warning: {} holds no packets\n", arguments.packets);
  }
}

const CommandRegistration registration([](CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  CLI::App* command =
      app.add_subcommand("classify", "Print the number of the first rule that matches each packet, or 0");
  command->add_option("RULES", arguments->rules, "A file of rules, in words or in ClassBench's form")
      ->required();
  command->add_option("PACKETS", arguments->packets, "A header trace, or a pcap or pcapng capture")
      ->required();
  command->callback([arguments] { classify(*arguments); });
});

}  // namespace
}  // namespace gracetree::cli
