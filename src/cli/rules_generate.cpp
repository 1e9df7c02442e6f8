// gracetree rules generate
#include <fmt/compile.h>
#include <fmt/format.h>

#include <memory>

#include "classifier/generate/generator.hpp"
#include "classifier/in_order.hpp"
#include "classifier/text/input.hpp"
#include "cli/rules_session.hpp"

namespace gracetree::cli {
namespace {

using namespace classifier;

struct Arguments {
  std::uint32_t count = 0;
  std::uint64_t seed = 0;
  bool actions = false;
  bool trace = false;
};

void append_line(std::string& text, const Arguments& arguments, const Generator& generator,
                 std::uint32_t index) {
  const std::uint32_t number = Generator::number(index);
  if (arguments.trace) {
    const Packet packet = generator.packet(index);
    fmt::format_to(std::back_inserter(text), FMT_COMPILE("{} {} {} {} {} {}\n"), packet.source,
                   packet.destination, packet.source_port, packet.destination_port, packet.protocol, number);
  } else if (arguments.actions) {
    append_rule_line(text, {generator.key(index), seal(number, 1), 1});
  } else {
    append_rule_line(text, {{.match = generator.key(index).match}});
  }
}

// The generator makes whole families. The rules that are left off come last, so they hide no other.
void generate(const Arguments& arguments) {
  constexpr std::uint32_t kRulesInPiece = 16 * 1024;
  const std::uint32_t families = (arguments.count + Generator::kFamilySize - 1) / Generator::kFamilySize;
  const Generator generator(
      {arguments.seed, std::max(families * Generator::kFamilySize, Generator::kMinRules)});
  InOrder<std::string> printers(0, write_output);
  for (std::uint32_t first = 0; first < arguments.count; first += kRulesInPiece) {
    printers.add([&, first] {
      std::string text;
      const std::uint32_t end = std::min(first + kRulesInPiece, arguments.count);
      for (std::uint32_t index = first; index < end; ++index) append_line(text, arguments, generator, index);
      return text;
    });
  }
  printers.finish();
}

}  // namespace

void add_rules_generate_command(CLI::App& rules) {
  const auto arguments = std::make_shared<Arguments>();
  const auto unused = std::make_shared<RulesOptions>();  // so that a script can give every command the same
  CLI::App& command =
      unused->add_change(rules, "generate", "Print a rule file of any size; it needs no cluster");
  for (const char* name : {"--cluster", "--host", "--timeout", "--wait", "--wait-healthy", "--allowance",
                           "--table", "--author", "--server", "--credentials"})
    command.get_option(name)->group("");
  command.callback([arguments, unused] { generate(*arguments); });
  command.add_option("--count", arguments->count, "How many rules")
      ->required()
      ->check(CLI::Range(0U, Table::kMaxCapacity));
  command.add_option("--seed", arguments->seed, "The same count and seed give the same file")
      ->capture_default_str();
  CLI::Option* actions = command.add_flag("--actions", arguments->actions,
                                          "Give each rule its number, and an action that a reader can check");
  command.add_flag("--trace", arguments->trace, "Print instead, for each rule, a packet that it wins")
      ->excludes(actions);
}

}  // namespace gracetree::cli
