// gracetree rules watch|counters
#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "classifier/text/fields.hpp"
#include "classifier/text/times.hpp"
#include "cli/command.hpp"
#include "cli/rules_session.hpp"

namespace gracetree::cli {
namespace {

using namespace classifier;
using service::PrintedChange;

struct Arguments : RulesOptions {
  std::optional<std::uint64_t> from_revision;
  bool json = false;
};

// Authors and edits have no control characters, so in_quotes() makes JSON's strings of them.
void append_json(std::string& text, const PrintedChange& change) {
  fmt::format_to(std::back_inserter(text), R"({{"revision":{},"time":"{}","author":{},"kind":"{}","edits":[)",
                 change.revision, format_time(change.time), in_quotes(change.author), word_for(change.kind));
  for (const std::string& edit : change.edits) text.append(in_quotes(edit)) += ',';
  if (text.ends_with(',')) text.pop_back();
  text += "]}\n";
}

// As `rules apply` takes it.
void append_text(std::string& text, const PrintedChange& change) {
  fmt::format_to(std::back_inserter(text), "# revision {}: {} by {} at {}\n", change.revision,
                 word_for(change.kind), change.author, format_time(change.time));
  if (change.edits.size() > 1) text += "begin\n";
  for (const std::string& edit : change.edits) text.append(edit) += '\n';
  if (change.edits.size() > 1) text += "commit\n";
}

bool has_lost_its_reader() {
  pollfd output{STDOUT_FILENO, 0, 0};
  return poll(&output, 1, 0) > 0;
}

void watch(const Arguments& arguments) {
  RulesSession session(arguments);
  const auto print = [&](std::uint64_t /*revision*/, std::span<const PrintedChange> changes) {
    std::string text;
    for (const PrintedChange& change : changes) (arguments.json ? append_json : append_text)(text, change);
    write_output(text);
    return !changes.empty() || !has_lost_its_reader();
  };
  or_broken([&] { session.service().watch(arguments.from_revision, print); });
}

void counters(const Arguments& arguments) {
  RulesSession session(arguments);
  const RuleCounts counts = or_broken([&] { return session.service().counters(); });
  std::vector<std::string> rules;
  for (const auto& [key, packets, bytes] : counts.rules) {
    rules.push_back(
        arguments.json ? fmt::format(R"({{"number":{},"packets":{},"bytes":{}}})", key.number, packets, bytes)
                       : fmt::format("{} packets {} bytes {}\n", key.number, packets, bytes));
  }
  if (arguments.json) {
    return fmt::print("{{\"rules\":[{}],\"missing_hosts\":{}}}\n", fmt::join(rules, ","),
                      nlohmann::json(counts.missing_hosts).dump());
  }
  write_output(fmt::format("{}", fmt::join(rules, "")));
  if (!counts.missing_hosts.empty())
    std::cerr << fmt::format("gracetree: these hosts did not answer: {}\n",
                             fmt::join(counts.missing_hosts, ", "));
}

}  // namespace

void add_rules_observe_commands(CLI::App& rules) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      arguments->add_query(rules, "watch", "Print each change with its time and author, and go on");
  command.callback([arguments] { watch(*arguments); });
  command.add_option("--from-revision", arguments->from_revision,
                     "Begin after this revision; by default the latest");
  command.add_flag("--json", arguments->json, "Print a line of JSON for each change");
  arguments
      ->add_query(rules, "counters",
                  "Print the packets and bytes of each rule that has a counter, over all hosts")
      .callback([arguments] { counters(*arguments); })
      ->add_flag("--json", arguments->json, "Print JSON");
}

}  // namespace gracetree::cli
