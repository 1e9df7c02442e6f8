// gracetree rules rollout status|widen|promote|abort, and gracetree host label
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "classifier/text/fields.hpp"
#include "cli/rules_session.hpp"

namespace gracetree::cli {
namespace {

using namespace classifier;
using nlohmann::ordered_json;
using service::RolloutStep;

struct Arguments : RulesOptions {
  std::string selector;
  std::optional<std::uint64_t> if_revision;
  std::string host;
  std::vector<std::string> labels;
  bool json = false;
};

ordered_json json_of(const RolloutSide& side) {
  auto counters = ordered_json::array();
  for (const auto& [key, packets, bytes] : side.counters)
    counters.push_back({{"number", key.number}, {"packets", packets}, {"bytes", bytes}});
  return {{"rules", side.rules}, {"hosts", side.hosts}, {"counters", counters}};
}

ordered_json json_of(const RolloutStatus& status) {
  return {{"in_progress", status.in_progress},    {"revision", status.revision},
          {"staged_at", status.staged_at},        {"selectors", status.selectors},
          {"stable", json_of(status.stable)},     {"staged", json_of(status.staged)},
          {"missing_hosts", status.missing_hosts}};
}

std::string text_of(Side which, const RolloutSide& side) {
  std::string text = fmt::format("{} side: {} rules on {} host{}\n", to_string(which), side.rules,
                                 side.hosts.size(), side.hosts.size() == 1 ? "" : "s");
  if (!side.hosts.empty()) text += fmt::format("  hosts: {}\n", fmt::join(side.hosts, ", "));
  for (const auto& [key, packets, bytes] : side.counters)
    text += fmt::format("  rule {}: packets {} bytes {}\n", key.number, packets, bytes);
  return text;
}

std::string text_of(const RolloutStatus& status, std::string_view table) {
  if (!status.in_progress)
    return fmt::format("{} is in no rollout, at revision {}\n", table, status.revision);
  std::string text =
      fmt::format("{} is at revision {}, and has been staged since revision {}\nselectors: {}\n", table,
                  status.revision, status.staged_at, fmt::join(status.selectors, " or "));
  text += text_of(Side::kStaged, status.staged) + text_of(Side::kStable, status.stable);
  if (!status.missing_hosts.empty())
    text += fmt::format("no answer from: {}\n", fmt::join(status.missing_hosts, ", "));
  return text;
}

void status(const Arguments& arguments) {
  RulesSession session(arguments);
  const RolloutStatus status = or_broken([&] { return session.service().rollout_status(); });
  write_output(arguments.json ? json_of(status).dump() + '\n' : text_of(status, arguments.scope.table));
}

void take_step(const Arguments& arguments, RolloutStep::Kind kind, std::string_view what,
               std::string_view done) {
  RulesSession session(arguments);
  const RolloutStep step{kind, arguments.selector, arguments.if_revision};
  session.finish(or_broken([&] { return session.service().step_rollout(step); }), what, done);
}

void label(const Arguments& arguments) {
  RulesSession session(arguments);
  const ChangeReceipt receipt =
      or_broken([&] { return session.service().label_host(arguments.host, arguments.labels); });
  session.finish(receipt, "label " + classifier::quoted(arguments.host), "labelled " + arguments.host,
                 RulesSession::Revision::kLeftOut);
}

}  // namespace

void add_rules_rollout_commands(CLI::App& rules) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& rollout =
      *rules.add_subcommand("rollout", "Follow, widen or end the rollout that `load --stage` has begun");
  rollout.require_subcommand(1);
  arguments->add_query(rollout, "status", "Show which hosts serve each side, and what they have counted")
      .callback([arguments] { status(*arguments); })
      ->add_flag("--json", arguments->json, "Print JSON");
  const auto add = [&](RolloutStep::Kind kind, const std::string& verb, const std::string& past,
                       const char* help) -> CLI::App& {
    CLI::App& command = arguments->add_change(rollout, verb, help);
    command.callback([=] { take_step(*arguments, kind, verb + " the rollout", past + " the rollout"); });
    command.add_option("--if-revision", arguments->if_revision,
                       "Refuse unless the table is still at this revision");
    return command;
  };
  add(RolloutStep::Kind::kWiden, "widen", "widened", "Move more hosts to the staged rules")
      .add_option("SELECTOR", arguments->selector, kSelectorHelp)
      ->required();
  add(RolloutStep::Kind::kPromote, "promote", "promoted",
      "Give every host the staged rules, and end the rollout");
  add(RolloutStep::Kind::kAbort, "abort", "aborted", "Give every host the stable rules, and end the rollout");
}

void add_label_command(CLI::App& host) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = arguments->add_change(host, "label", "Set or remove a host's labels, for selectors");
  command.remove_option(command.get_option("--table"));
  command.callback([arguments] { label(*arguments); });
  command.add_option("NAME", arguments->host, "The host")->required();
  command.add_option("LABELS", arguments->labels, "KEY=VALUE sets a label, and KEY- removes it")->required();
}

}  // namespace gracetree::cli
