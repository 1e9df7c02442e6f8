// gracetree tables create|set|delete|list
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "classifier/cluster/client/listing.hpp"
#include "classifier/cluster/client/room_words.hpp"
#include "classifier/text/fields.hpp"
#include "cli/command.hpp"
#include "cli/quota_option.hpp"
#include "cli/rules_session.hpp"

namespace gracetree::cli {
namespace {

using namespace classifier;

struct Arguments : RulesOptions {
  std::string name;
  TableSettings settings;
  bool json = false;
  bool local = false;
};

void create(const Arguments& arguments) {
  RulesSession session(arguments);
  session.finish(
      or_broken([&] { return session.service().create_table(arguments.name, arguments.settings); }),
      "create table " + classifier::quoted(arguments.name), "created table " + arguments.name);
}

void tell_of_unfinished_move(int signal) {
  constexpr std::string_view kText =
      "gracetree: the table may now be on both its old and its new hosts; run the command again to finish\n";
  std::ignore = ::write(STDERR_FILENO, kText.data(), kText.size());
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void set(const Arguments& arguments) {
  if (!arguments.settings.quota_bytes && !arguments.settings.placed_on)
    throw InputError("give --quota, --on or both");
  RulesOptions options = arguments;
  if (arguments.settings.quota_bytes) options.table_to_hold = arguments.name;
  RulesSession session(options);
  if (arguments.settings.placed_on) {
    for (const int signal : {SIGINT, SIGTERM}) {
      if (std::signal(signal, tell_of_unfinished_move) == SIG_IGN) std::signal(signal, SIG_IGN);
    }
  }
  session.finish(or_broken([&] { return session.service().set_table(arguments.name, arguments.settings); }),
                 "set table " + classifier::quoted(arguments.name), "set table " + arguments.name,
                 RulesSession::Revision::kLeftOut);
}

void erase(const Arguments& arguments) {
  RulesSession session(arguments);
  session.finish(or_broken([&] { return session.service().delete_table(arguments.name); }),
                 "delete table " + classifier::quoted(arguments.name), "deleted table " + arguments.name);
}

std::vector<TableInfo> tables_of(const Arguments& arguments) {
  if (arguments.local) {
    const cluster::Config config = arguments.cluster.config();
    std::vector<TableInfo> tables =
        list_tables(open_local_replica(config, config.members[arguments.cluster.member(config)]));
    std::erase_if(tables, [](const TableInfo& table) { return !table.is_held; });
    return tables;
  }
  RulesSession session(arguments);
  return or_broken([&] { return session.service().tables(); });
}

std::string use_of_quota(const TableInfo& table) {
  if (!table.quota_bytes) return {};
  return fmt::format(", {} of a quota of {}", format_size(table.size_bytes), format_size(*table.quota_bytes));
}

CLI::Option* add_quota(CLI::App& command, TableSettings& settings) {
  return add_quota_option(
      command, settings.quota_bytes,
      fmt::format("The most that the table may hold, such as 100MB, or none. A rule counts as "
                  "its block and {} bytes",
                  kIndexBytesOfRule));
}

std::string selection(std::string_view what, const std::vector<std::string>& selectors) {
  return selectors.empty() ? "" : fmt::format(", {} on {}", what, fmt::join(selectors, " or "));
}

std::string placement_of(const TableInfo& table) {
  return selection("placed", table.placed_on) + (table.placed_on.size() > 1 ? " (a move is unfinished)" : "");
}

void add_placement(CLI::App& command, TableSettings& settings) {
  command.add_option("--on", settings.placed_on, "The hosts that hold the table, such as site=east, or all")
      ->type_name("SELECTOR");
}

void list(const Arguments& arguments) {
  auto all = nlohmann::ordered_json::array();
  const std::vector<TableInfo> tables = tables_of(arguments);
  const bool unfinished = !tables.empty() && tables.front().unfinished_restore;
  if (unfinished && !arguments.json)
    fmt::print("A restore is unfinished. If it is not running, run `gracetree restore` again.\n");
  for (const TableInfo& table : tables) {
    all.push_back({{"name", table.name},
                   {"rules", table.rules},
                   {"revision", table.revision},
                   {"used_bytes", table.used_bytes},
                   {"size_bytes", table.size_bytes},
                   {"quota_bytes", nullptr},
                   {"staged_on", table.staged_on},
                   {"placed_on", table.placed_on},
                   {"held", table.is_held}});
    if (table.quota_bytes) all.back()["quota_bytes"] = *table.quota_bytes;
    // A table that has an allotment has had a change, unless that was refused.
    const bool is_unknown = !table.is_held && table.revision == 0 && table.used_bytes != 0;
    if (is_unknown) all.back()["rules"] = all.back()["revision"] = all.back()["size_bytes"] = nullptr;
    if (is_unknown && !arguments.json)
      fmt::print("{:<15} rules unknown, since no host that holds it has told them{}\n", table.name,
                 placement_of(table));
    if (!is_unknown && !arguments.json)
      fmt::print("{:<15} {} rules at revision {}{}{}{}\n", table.name, table.rules, table.revision,
                 use_of_quota(table), placement_of(table), selection("staged", table.staged_on));
  }
  if (arguments.json)
    fmt::print("{}\n", nlohmann::ordered_json{{"tables", all}, {"unfinished_restore", unfinished}}.dump());
}

const CommandRegistration registration([](CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& tables =
      *app.add_subcommand("tables", "Create, set, delete or list the rule tables of a running system");
  tables.require_subcommand(1);
  const auto runs = [&](CLI::App& command, void (*run)(const Arguments&)) {
    for (const char* unused : {"--table", "--author"})
      command.remove_option(command.get_option_no_throw(unused));
    return command.callback([arguments, run] { run(*arguments); });
  };
  CLI::App& creation = *runs(arguments->add_change(tables, "create", "Add an empty table"), create);
  creation.add_option("NAME", arguments->name, "Up to 63 letters, digits, '.', '_' and '-'")->required();
  add_quota(creation, arguments->settings);
  add_placement(creation, arguments->settings);
  CLI::App& setting =
      *runs(arguments->add_change(tables, "set", "Change a table's quota, or move it to other hosts"), set);
  setting.add_option("NAME", arguments->name, "Any table")->required();
  add_quota(setting, arguments->settings);
  add_placement(setting, arguments->settings);
  runs(arguments->add_change(tables, "delete", "Remove a table and all its rules, for good"), erase)
      ->add_option("NAME", arguments->name, "Any table but main")
      ->required();
  CLI::App* const listing =
      runs(arguments->add_query(tables, "list", "Print each table's name, rules and revision"), list);
  listing->add_flag("--json", arguments->json, "Print JSON");
  listing
      ->add_flag("--local", arguments->local, "Read the tables that the host holds as they are, with no root")
      ->excludes("--server");
});

}  // namespace
}  // namespace gracetree::cli
