// gracetree rules history|revert, and gracetree history
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "classifier/text/times.hpp"
#include "cli/rules_session.hpp"

namespace gracetree::cli {
namespace {

using namespace classifier;

struct Arguments : RulesOptions {
  std::optional<std::uint32_t> number;
  std::optional<std::string> since;
  std::uint64_t revision = 0;
  bool in_words = false;
  bool json = false;
};

void append_json(std::string& text, const PastChange& change, RuleForm form) {
  const auto texts_of = [form](const std::vector<RuleLine>& lines) {
    auto texts = nlohmann::ordered_json::array();
    for (const RuleLine& line : lines) texts.push_back(format_rule_line(line, form));
    return texts;
  };
  nlohmann::ordered_json json{{"revision", change.revision},       {"time", format_time(change.time)},
                              {"author", change.author},           {"kind", word_for(change.kind)},
                              {"before", texts_of(change.before)}, {"after", texts_of(change.after)}};
  if (!change.rollout.empty()) json["rollout"] = change.rollout;
  text.append(json.dump()) += '\n';
}

void append_text(std::string& text, const PastChange& change, RuleForm form) {
  fmt::format_to(std::back_inserter(text), "# revision {}: {} by {} at {}\n", change.revision,
                 change.rollout.empty() ? word_for(change.kind) : change.rollout, change.author,
                 format_time(change.time));
  for (const RuleLine& line : change.before) text.append("- ").append(format_rule_line(line, form)) += '\n';
  for (const RuleLine& line : change.after) text.append("+ ").append(format_rule_line(line, form)) += '\n';
}

void history(const Arguments& arguments) {
  constexpr std::size_t kBytesAtOnce = 64 << 10;
  HistoryQuery query{.number = arguments.number};
  if (arguments.since) query.since = parse_past_time(*arguments.since);
  RulesSession session(arguments);
  std::string text;
  or_broken([&] {
    session.service().history(query, [&](const PastChange& change) {
      (arguments.json ? append_json : append_text)(
          text, change, arguments.in_words ? RuleForm::kWords : RuleForm::kColumns);
      if (text.size() >= kBytesAtOnce) write_output(std::exchange(text, {}));
      return true;
    });
  });
  write_output(text);
}

void revert(const Arguments& arguments) {
  RulesSession session(arguments);
  const ChangeReceipt receipt = or_broken([&] { return session.service().revert(arguments.revision); });
  session.finish(receipt, fmt::format("revert revision {}", arguments.revision),
                 fmt::format("reverted revision {}", arguments.revision));
}

void events(const Arguments& arguments) {
  const auto since = arguments.since ? std::optional(parse_past_time(*arguments.since)) : std::nullopt;
  RulesSession session(arguments);
  std::string text;
  for (const ClusterEvent& event : or_broken([&] { return session.service().events(since); })) {
    const std::string time = format_time(event.time);
    const nlohmann::ordered_json json{{"position", static_cast<std::uint64_t>(event.position)},
                                      {"time", time},
                                      {"author", event.author},
                                      {"text", event.text}};
    text += arguments.json ? json.dump() + '\n'
                           : fmt::format("{} {}{}{}\n", time, event.text, event.author.empty() ? "" : ", by ",
                                         event.author);
  }
  write_output(text);
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      arguments->add_query(app, "history", "Print the earlier changes of tables, settings and hosts");
  command.remove_option(command.get_option("--table"));
  command.callback([arguments] { events(*arguments); });
  command.add_option("--since", arguments->since, kPastTimeHelp);
  command.add_flag("--json", arguments->json, "Print a line of JSON for each change");
});

}  // namespace

LogTime parse_past_time(const std::string& text) try {
  if (text.find('-') != std::string::npos || text.empty()) return parse_deadline(text);
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now()) -
         parse_duration(text);
} catch (const InputError&) {
  throw InputError(fmt::format(
      "{:?} is neither a time with its zone, such as 2027-01-10T06:00:00Z, nor a length of time, such as 10m",
      text));
}

void add_rules_history_commands(CLI::App& rules) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& listing = arguments->add_query(
      rules, "history", "Print earlier changes, with their authors and their old and new rules");
  listing.callback([arguments] { history(*arguments); });
  listing.add_option("NUMBER", arguments->number, "Only the changes of the rules with this number")
      ->check(CLI::Range(1U, kMaxRuleNumber));
  listing.add_option("--since", arguments->since, kPastTimeHelp);
  listing.add_flag("--words", arguments->in_words, "Print every rule in words");
  listing.add_flag("--json", arguments->json, "Print a line of JSON for each change");
  arguments
      ->add_change(rules, "revert", "Undo one earlier change, unless a later one has touched the same rules")
      .callback([arguments] { revert(*arguments); })
      ->add_option("REVISION", arguments->revision, "The revision that the change made")
      ->required();
}

}  // namespace gracetree::cli
