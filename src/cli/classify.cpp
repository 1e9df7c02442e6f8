// gracetree classify RULES PACKETS
#include <fmt/format.h>

#include <iostream>
#include <memory>

#include "classifier/details/details.hpp"
#include "classifier/generate/fill.hpp"
#include "classifier/sets/draft.hpp"
#include "classifier/table/layout.hpp"
#include "classifier/text/fields.hpp"
#include "classifier/text/input.hpp"
#include "classifier/text/print_answers.hpp"
#include "cli/command.hpp"
#include "gracetree/classifier.hpp"

namespace gracetree::cli {
namespace {

struct Arguments {
  std::string rules;
  std::string packets;
  std::vector<std::string> sets;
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

using Feeds = std::map<std::string, classifier::Prefixes>;

Feeds read_feeds(const Arguments& arguments, std::span<const classifier::RuleLine> lines) {
  using namespace classifier;
  Feeds feeds;
  for (const std::string& given : arguments.sets) {
    const std::string name = given.substr(0, given.find('='));
    if (name == given || !is_set_name(name) || feeds.contains(name))
      throw InputError(
          fmt::format("--set takes NAME=FILE, once for each set, and not {}", classifier::quoted(given)));
    feeds[name] = read_feed(given.substr(name.size() + 1));
  }
  AddressTerms terms;
  for (const RuleLine& line : lines) terms.add(line.details.get());
  for (const std::string& name : terms.sets) {
    if (!feeds.contains(name))
      throw InputError(fmt::format("{0}: a rule names the set {1}; give its addresses with --set {1}=FILE",
                                   arguments.rules, name));
  }
  return feeds;
}

// No prefix takes more than a node and a leaf.
std::uint64_t heap_for(const Feeds& feeds) {
  std::uint64_t bytes = 0;
  for (const auto& [name, prefixes] : feeds)
    bytes += 8 * kExtentUnitBytes + 2 * sizeof(classifier::sets::Node) * prefixes.size();
  return std::min<std::uint64_t>(bytes, classifier::sets::SetStore::kMostChunks * kExtentUnitBytes);
}

void give_sets(const classifier::Table& table, const Feeds& feeds) {
  using namespace classifier::sets;
  if (feeds.empty()) return;
  Arena arena(table.domain());
  RootDraft draft(arena);
  for (const auto& [name, prefixes] : feeds) {
    StoredSet set = StoredSet::empty(name, 0);
    draft.edit(set, {}, prefixes);
    draft.put(set);
  }
  draft.publish();
  classifier::TableAccess::header(table).sets = table.domain().root(SetStore::kName).load().offset();
}

void classify(const Arguments& arguments) {
  using namespace classifier;
  const std::vector<RuleLine> lines = read_rule_file(arguments.rules);
  if (lines.empty()) std::cerr << fmt::format("gracetree: warning: {} holds no rules\n", arguments.rules);
  const Feeds feeds = read_feeds(arguments, lines);
  const Domain domain = Domain::anonymous({
      .heap_bytes = heap_for(lines) + heap_for(feeds),
      .max_processors = 16,
      .housekeeping = false,
  });
  const Table table = Table::create(domain);
  give_sets(table, feeds);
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
  if (const Result result = TableAccess::sole_writer(table, processor).switch_to(builder); !result)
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
  command->add_option("--set", arguments->sets, "The addresses of a set that the rules name; may be repeated")
      ->type_name("NAME=FILE")
      ->allow_extra_args(false);
  command->callback([arguments] { classify(*arguments); });
});

}  // namespace
}  // namespace gracetree::cli
