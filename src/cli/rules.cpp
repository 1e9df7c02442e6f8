// gracetree rules load|insert|replace|delete|lookup|list
#include <fmt/format.h>

#include <memory>

#include "classifier/input.hpp"
#include "classifier/plan.hpp"
#include "classifier/print_answers.hpp"
#include "cli/command.hpp"
#include "cli/rules_session.hpp"

namespace gracetree::cli {
namespace {

using namespace classifier;

struct Arguments {
  ClusterOptions cluster;
  double timeout_seconds = 10;
  bool wait = false;
  bool verbose = false;
  std::string file;
  std::uint32_t step = 1;
  std::uint32_t number = 0;
  std::vector<std::string> words;  // a rule or a packet, quoted or not
  std::optional<std::uint32_t> action;

  RulesSession connect() const {
    return {cluster, std::chrono::milliseconds(static_cast<long>(timeout_seconds * 1000))};
  }
  std::string text() const { return fmt::format("{}", fmt::join(words, " ")); }
  std::optional<Match> match() const {
    return words.empty() ? std::nullopt : std::optional(parse_match(text()));
  }
};

void print_rule(const Rule& rule) {
  fmt::print("{} {} action {} version {}\n", rule.key.number, format_match(rule.key.match), rule.action,
             rule.version);
}

void finish(RulesSession& session, const Arguments& arguments, std::span<const Edit> edits,
            std::string_view what) {
  const cluster::Position position = session.submit(edits);
  if (arguments.wait) session.wait_in_force(position);
  fmt::print("{}: {} at position {}\n", what, arguments.wait ? "in force" : "accepted",
             static_cast<std::uint64_t>(position));
}

void load(const Arguments& arguments) {
  const std::vector<Match> matches = read_rules(arguments.file);
  if (matches.empty())
    throw InputError(arguments.file + ": the file has no rules, and loading it would delete them all");
  RulesSession session = arguments.connect();
  session.catch_up();
  const std::vector<Rule> current = session.rules();
  const std::vector<Edit> edits = plan_load(current, matches, arguments.step);
  const std::size_t inserted = (edits.size() + matches.size() - current.size()) / 2;
  finish(session, arguments, edits,
         fmt::format("loaded {} rules ({} inserted, {} deleted)", matches.size(), inserted,
                     edits.size() - inserted));
}

void insert(const Arguments& arguments) {
  const Edit edit{
      Operation::kInsert, {arguments.number, parse_match(arguments.text())}, arguments.action.value_or(0)};
  RulesSession session = arguments.connect();
  finish(session, arguments, {&edit, 1}, fmt::format("inserted rule {}", arguments.number));
}

void replace(const Arguments& arguments) {
  const auto match = arguments.match();
  if (!match && !arguments.action) throw InputError("give the rule's new match, its new --action, or both");
  RulesSession session = arguments.connect();
  session.catch_up();
  const std::vector<Edit> edits =
      plan_replace(session.rules(arguments.number), arguments.number, match, arguments.action);
  finish(session, arguments, edits, fmt::format("replaced rule {}", arguments.number));
}

void erase(const Arguments& arguments) {
  const auto match = arguments.match();
  RulesSession session = arguments.connect();
  session.catch_up();
  const Edit edit = plan_delete(session.rules(arguments.number), arguments.number, match);
  finish(session, arguments, {&edit, 1}, fmt::format("deleted rule {}", arguments.number));
}

void lookup(const Arguments& arguments) {
  const std::string text = arguments.text();
  const bool spaced = text.find_first_of(" \t") != std::string::npos;
  if (arguments.words.size() == 1 && (!spaced || std::filesystem::exists(text))) {
    if (arguments.verbose) throw InputError("--verbose is for one packet, not a file");
    RulesSession session = arguments.connect();
    print_answers(session.table(), session.processor(), text, stdout);
    return;
  }
  const Packet packet = parse_packet(text);
  RulesSession session = arguments.connect();
  Rule answer;
  {
    const Guard guard(session.processor());
    if (const Rule* rule = session.table().lookup(packet)) answer = *rule;
  }
  if (arguments.verbose && answer.key.number != 0) {
    print_rule(answer);
  } else {
    fmt::print("{}\n", answer.key.number);
  }
}

void list(const Arguments& arguments) {
  for (const Rule& rule : arguments.connect().rules()) print_rule(rule);
}

const CommandRegistration registration([](CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* rules = app.add_subcommand("rules", "Change or query the rules of a running system");
  rules->require_subcommand(1);

  const auto add = [&](const char* name, const char* help, void (*run)(const Arguments&)) {
    CLI::App* command = rules->add_subcommand(name, help);
    arguments->cluster.add_to(*command);
    command->add_option("--timeout", arguments->timeout_seconds, "Seconds to wait for each step")
        ->check(CLI::Range(0.001, 1e6))
        ->capture_default_str();
    command->callback([arguments, run] { run(*arguments); });
    return command;
  };
  const auto add_change = [&](const char* name, const char* help, void (*run)(const Arguments&)) {
    CLI::App* command = add(name, help, run);
    command->add_flag("--wait", arguments->wait, "Wait until the change is in force on every host");
    return command;
  };
  const auto add_rule_change = [&](const char* name, const char* help, void (*run)(const Arguments&)) {
    CLI::App* command = add_change(name, help, run);
    command->add_option("NUMBER", arguments->number, "The rule's priority; the lowest number wins")
        ->required()
        ->check(CLI::Range(1U, kMaxRuleNumber));
    command
        ->add_option("RULE", arguments->words,
                     "A match, such as '@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF'")
        ->required(run == insert);
    if (run != erase)
      command->add_option("--action", arguments->action, "The number that the rule carries as its verdict");
  };

  CLI::App* command = add_change("load", "Make the table hold exactly the rules of a file", load);
  command->add_option("FILE", arguments->file, "A ClassBench rule file")->required();
  command->add_option("--step", arguments->step, "Number the rules in steps, to leave room between them")
      ->capture_default_str();
  add_rule_change("insert", "Add a rule", insert);
  add_rule_change("replace", "Change a rule's match, its action or both", replace);
  add_rule_change("delete", "Remove a rule", erase);
  command = add("lookup", "Print the number of the rule that wins each packet on this host, or 0", lookup);
  command
      ->add_option("PACKETS", arguments->words,
                   "SOURCE DESTINATION SPORT DPORT PROTOCOL, or a trace or capture file")
      ->required();
  command->add_flag("-v,--verbose", arguments->verbose, "Print the whole rule");
  add("list", "Print this host's rules in order of priority", list);
});

}  // namespace
}  // namespace gracetree::cli
