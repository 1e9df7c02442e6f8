// gracetree rules, and its commands insert, replace, delete, lookup, list and revision.
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <memory>

#include "classifier/cluster/client/listing.hpp"
#include "classifier/in_order.hpp"
#include "classifier/table/timed_section.hpp"
#include "classifier/text/input.hpp"
#include "classifier/text/print_answers.hpp"
#include "cli/command.hpp"
#include "cli/rules_session.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::cli {
namespace {

using namespace classifier;

struct Arguments : RulesOptions {
  bool verbose = false;
  bool local = false;
  std::uint32_t number = 0;
  std::vector<std::string> words;  // a rule or a packet, quoted or not
  std::optional<std::uint32_t> action;

  std::string text() const { return fmt::format("{}", fmt::join(words, " ")); }
};

struct Verb {
  Operation operation;
  const char* name;
  const char* past;
  const char* help;
};

constexpr std::array<Verb, 3> kVerbs = {{
    {Operation::kInsert, "insert", "inserted", "Add a rule"},
    {Operation::kReplace, "replace", "replaced", "Change a rule's match, its action or both"},
    {Operation::kErase, "delete", "deleted", "Remove a rule"},
}};

void change(const Arguments& arguments, const Verb& verb) {
  RuleEdit edit{.operation = verb.operation, .number = arguments.number, .action = arguments.action};
  if (!arguments.words.empty()) {
    const bool lacks_action = verb.operation != Operation::kErase && !edit.action;
    edit.match = lacks_action ? parse_match_without_action(arguments.text()) : parse_match(arguments.text());
  }
  if (verb.operation == Operation::kReplace && !edit.match && !edit.action) {
    throw InputError("give the rule's new match, its new --action, or both");
  }
  RulesSession session(arguments);
  ChangeReceipt receipt = session.client().submit(edit);
  if (receipt.rejection == Rejection::kAbsent) {
    const bool by_match = verb.operation == Operation::kErase && edit.match;
    throw InputError(fmt::format("there is no rule {}{}", edit.number, by_match ? " with that match" : ""));
  }
  session.finish(receipt, fmt::format("{} rule {}", verb.name, edit.number),
                 fmt::format("{} rule {}", verb.past, edit.number));
}

void lookup(const Arguments& arguments) {
  const std::string text = arguments.text();
  const bool spaced = text.find_first_of(" \t") != std::string::npos;
  const bool is_file = arguments.words.size() == 1 && (!spaced || std::filesystem::exists(text));
  if (is_file && arguments.verbose) throw InputError("--verbose is for one packet, not a file");
  const Packet packet = is_file ? Packet{} : parse_packet(text);
  RulesSession session(arguments);
  const Table& table = session.client().table();
  Processor processor(table.domain(), fmt::format("rules-command/{}", getpid()));
  Rule answer;
  try {
    if (is_file) {
      print_answers(table, processor, text, stdout, arguments.timeout());
      return;
    }
    const classifier::TimedSection section(processor, arguments.timeout());
    if (const Rule* rule = table.lookup(packet)) answer = *rule;
  } catch (const cluster::Error& error) {
    throw Broken(error.what());
  }
  const bool whole = arguments.verbose && answer.key.number != 0;
  fmt::print("{}\n", whole ? format_rule(answer) : fmt::to_string(answer.key.number));
}

std::vector<Rule> current_rules(const Arguments& arguments) {
  RulesSession session(arguments);
  // Unlike catch_up(), an empty record is taken by a full log.
  RulesSession::require_applied(
      classifier::RuleClient::interpret(session.client().cluster().submit({})),
      "cannot learn whether this host has every change (--local lists its rules as they are)");
  try {
    return session.client().list().rules;
  } catch (const cluster::Error& error) {
    throw Broken(error.what());
  }
}

// It needs no agent and no root, so it can save a table whose log is lost.
std::vector<Rule> local_rules(const Arguments& arguments) {
  const cluster::Config config = arguments.cluster.config();
  const cluster::Member& member = config.members[arguments.cluster.member(config)];
  RuleClient::Listing listing = list_local_rules(config, member, arguments.timeout());
  fmt::print(stderr, "gracetree: {} holds revision {}; other hosts may hold later ones\n", member.name,
             listing.revision);
  return std::move(listing.rules);
}

void list(const Arguments& arguments) {
  constexpr std::size_t kRulesInPiece = 16 * 1024;
  std::vector<Rule> rules = arguments.local ? local_rules(arguments) : current_rules(arguments);
  for (auto first = rules.begin(); first != rules.end();) {
    const auto end = std::find_if(first, rules.end(),
                                  [&](const Rule& rule) { return rule.key.number != first->key.number; });
    std::ranges::sort(std::exchange(first, end), end, precedes, &Rule::key);
  }
  write_output(fmt::format("{}\n", kListBegins));
  InOrder<std::string> printers(0, write_output);
  for (std::size_t first = 0; first < rules.size(); first += kRulesInPiece) {
    printers.add([piece = std::span(rules).subspan(first, std::min(kRulesInPiece, rules.size() - first))] {
      std::string text;
      for (const Rule& rule : piece) append_rule_line(text, {rule.key, rule.action, rule.version});
      return text;
    });
  }
  printers.finish();
  write_output(fmt::format("{}\n", kListEnds));
}

void revision(const Arguments& arguments) {
  const ChangeReceipt receipt = RulesSession(arguments).client().catch_up();
  RulesSession::require_applied(receipt, "cannot learn the latest revision");
  fmt::print("{}\n", receipt.revision);
}

const CommandRegistration registration([](CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& rules = *app.add_subcommand("rules", "Change or query the rules of a running system");
  rules.require_subcommand(1);
  add_rules_load_commands(rules);
  add_rules_apply_command(rules);

  for (const Verb& verb : kVerbs) {
    CLI::App& command = arguments->add_change(rules, verb.name, verb.help);
    command.callback([arguments, &verb] { change(*arguments, verb); });
    command.add_option("NUMBER", arguments->number, "The rule's priority; the lowest number wins")
        ->required()
        ->check(CLI::Range(1U, kMaxRuleNumber));
    command
        .add_option("RULE", arguments->words,
                    "A match, such as '@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF'")
        ->required(verb.operation == Operation::kInsert);
    if (verb.operation == Operation::kErase) continue;
    command.add_option("--action", arguments->action, "The number that the rule carries as its verdict");
  }

  CLI::App& command = arguments->add_query(
      rules, "lookup", "Print the number of the rule that wins each packet on this host, or 0");
  command.callback([arguments] { lookup(*arguments); });
  command
      .add_option("PACKETS", arguments->words,
                  "SOURCE DESTINATION SPORT DPORT PROTOCOL, or a trace or capture file")
      ->required();
  command.add_flag("-v,--verbose", arguments->verbose, "Print the whole rule");
  arguments->add_query(rules, "list", "Print the current rules in order of priority, as a rule file")
      .callback([arguments] { list(*arguments); })
      ->add_flag("--local", arguments->local,
                 "Read the host's table as it is, even if the host has not joined");
  arguments->add_query(rules, "revision", "Print the table's revision").callback([arguments] {
    revision(*arguments);
  });
  add_rules_generate_command(rules);
});

}  // namespace
}  // namespace gracetree::cli
