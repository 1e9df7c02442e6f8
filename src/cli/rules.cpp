// gracetree rules, and its commands insert, replace, delete, lookup, list and revision.
#include <fmt/format.h>

#include <algorithm>
#include <iostream>
#include <memory>

#include "classifier/cluster/client/listing.hpp"
#include "classifier/text/input.hpp"
#include "cli/command.hpp"
#include "cli/json_lines.hpp"
#include "cli/rules_session.hpp"

namespace gracetree::cli {
namespace {

using namespace classifier;

struct Arguments : RulesOptions {
  bool verbose = false;
  bool local = false;
  std::optional<std::uint64_t> at_revision;
  std::optional<std::string> at_time;
  std::optional<Side> side;
  bool in_words = false;
  bool json = false;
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
    {Operation::kReplace, "replace", "replaced", "Change a rule's match, action or notes"},
    {Operation::kErase, "delete", "deleted", "Remove a rule"},
}};

void change(const Arguments& arguments, const Verb& verb) {
  const RuleEdit edit = parse_typed_edit({.operation = verb.operation,
                                          .number = arguments.number,
                                          .action = arguments.action,
                                          .if_unchanged_since = arguments.if_unchanged_since},
                                         arguments.words);
  RulesSession session(arguments);
  const std::string remark = session.service().remark_on(edit);
  ChangeReceipt receipt = session.service().change(edit, session.edit_options());
  if (receipt && !remark.empty()) std::cerr << fmt::format("gracetree: warning: {}\n", remark);
  if (receipt.rejection == Rejection::kAbsent && !receipt.side) {
    const bool by_match = verb.operation == Operation::kErase && edit.match;
    throw InputError(fmt::format("there is no rule {}{}", edit.number, by_match ? " with that match" : ""));
  }
  session.finish(receipt, fmt::format("{} rule {}", verb.name, edit.number),
                 fmt::format("{} rule {}", verb.past, edit.number));
}

void lookup(const Arguments& arguments) {
  const std::string text = arguments.text();
  const bool spaced = text.find_first_of(" \t") != std::string::npos;
  std::error_code no_such_name;
  const bool is_file =
      arguments.words.size() == 1 && (!spaced || std::filesystem::exists(text, no_such_name));
  if (is_file && arguments.verbose) throw InputError("--verbose is for one packet, not a file");
  const WidePacket packet = is_file ? WidePacket{} : parse_wide_packet(text);
  RulesSession session(arguments);
  if (is_file) return or_broken([&] { session.service().print_answers(text); });
  const RuleLine answer = or_broken([&] { return session.service().look_up({&packet, 1}); }).at(0);
  const bool whole = arguments.verbose && answer.key.number != 0;
  fmt::print("{}\n", whole ? format_rule_line(answer) : fmt::to_string(answer.key.number));
}

// A local list needs no agent and no root, so it can save a table whose log is lost.
RuleClient::Listing local_rules(const Arguments& arguments) {
  const cluster::Config config = arguments.cluster.config();
  const cluster::Member& member = config.members[arguments.cluster.member(config)];
  RuleClient::Listing listing = list_local_rules(config, member, arguments.timeout(), arguments.scope.table);
  std::cerr << fmt::format("gracetree: {} holds revision {}; other hosts may hold later ones\n", member.name,
                           listing.revision);
  return listing;
}

// Gives the revision.
std::uint64_t write_list(const Arguments& arguments, const service::Service::Write& write) {
  const RuleForm form = arguments.in_words ? RuleForm::kWords : RuleForm::kColumns;
  if (arguments.local) {
    const RuleClient::Listing listing = local_rules(arguments);
    service::write_listing(listing, write, form);
    return listing.revision;
  }
  if (arguments.at_revision || arguments.at_time) {
    Moment moment{.revision = arguments.at_revision, .side = arguments.side.value_or(Side::kStable)};
    if (arguments.at_time) moment.time = parse_past_time(*arguments.at_time);
    RulesOptions on_main = arguments;  // The table itself may have been deleted since.
    on_main.scope.table = kMainTableName;
    RulesSession session(on_main);
    return or_broken([&] { return session.service().list_at(arguments.scope.table, moment, write, form); });
  }
  RulesSession session(arguments);
  return or_broken([&] { return session.service().list(write, form, arguments.side); });
}

void list(const Arguments& arguments) {
  if (!arguments.json) return void(write_list(arguments, write_output));
  JsonLines json("rules");
  json.finish(write_list(arguments, std::ref(json)));
}

void revision(const Arguments& arguments) {
  RulesSession session(arguments);
  fmt::print("{}\n", or_broken([&] { return session.service().revision(); }));
}

const CommandRegistration registration([](CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& rules = *app.add_subcommand("rules", "Change or query the rules of a running system");
  rules.require_subcommand(1);
  add_rules_load_commands(rules);
  add_rules_apply_command(rules);

  for (const Verb& verb : kVerbs) {
    CLI::App& command = arguments->add_edit(rules, verb.name, verb.help);
    command.callback([arguments, &verb] { change(*arguments, verb); });
    command.add_option("NUMBER", arguments->number, "The rule's priority; the lowest number wins")
        ->required()
        ->check(CLI::Range(1U, kMaxRuleNumber));
    command
        .add_option("RULE", arguments->words,
                    "Words, such as 'dst 2001:db8::/48 proto udp sport 53,123', or ClassBench's '@10.0.0.0/8 "
                    "0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF'")
        ->required(verb.operation == Operation::kInsert);
    if (verb.operation == Operation::kErase) continue;
    command.add_option("--action", arguments->action, "The number that the rule carries as its verdict");
  }

  CLI::App& command = arguments->add_query(
      rules, "lookup", "Print the number of the rule that wins each packet on this host, or 0");
  command.callback([arguments] { lookup(*arguments); });
  command
      .add_option("PACKETS", arguments->words,
                  "Words, such as 'dst 10.0.0.1 dport 22 tcp-flags syn', or SOURCE DESTINATION SPORT DPORT "
                  "PROTOCOL, or a trace or capture file")
      ->required();
  command.add_flag("-v,--verbose", arguments->verbose, "Print the whole rule");
  CLI::App& listing =
      arguments->add_query(rules, "list", "Print the current rules in order of priority, as a rule file");
  listing.callback([arguments] { list(*arguments); });
  listing
      .add_flag("--local", arguments->local,
                "Read the host's table as it is, even if the host has not joined")
      ->excludes("--server");
  listing
      .add_option("--at-revision", arguments->at_revision, "Print the rules as they were at this revision")
      ->excludes("--local");
  listing.add_option("--at-time", arguments->at_time, kPastTimeHelp)->excludes("--local", "--at-revision");
  listing
      .add_option_function<std::string>(
          "--side",
          [arguments](const std::string& side) {
            arguments->side = side == "staged" ? Side::kStaged : Side::kStable;
          },
          "During a rollout, the side to print; by default the host's own, or for the past the stable one")
      ->check(CLI::IsMember({"stable", "staged"}))
      ->excludes("--local");
  listing.add_flag("--words", arguments->in_words, "Print the revision, and the rules in words");
  listing.add_flag("--json", arguments->json, "Print the rules and their revision as JSON");
  arguments->add_query(rules, "revision", "Print the table's revision").callback([arguments] {
    revision(*arguments);
  });
  add_rules_observe_commands(rules);
  add_rules_history_commands(rules);
  add_rules_rollout_commands(rules);
  add_rules_generate_command(rules);
});

}  // namespace
}  // namespace gracetree::cli
