// gracetree tables create|delete|list
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "classifier/cluster/client/listing.hpp"
#include "classifier/text/fields.hpp"
#include "cli/command.hpp"
#include "cli/rules_session.hpp"

namespace gracetree::cli {
namespace {

using namespace classifier;

struct Arguments : RulesOptions {
  std::string name;
  bool json = false;
  bool local = false;
};

void create(const Arguments& arguments) {
  RulesSession session(arguments);
  session.finish(or_broken([&] { return session.service().create_table(arguments.name); }),
                 "create table " + classifier::quoted(arguments.name), "created table " + arguments.name);
}

void erase(const Arguments& arguments) {
  RulesSession session(arguments);
  session.finish(or_broken([&] { return session.service().delete_table(arguments.name); }),
                 "delete table " + classifier::quoted(arguments.name), "deleted table " + arguments.name);
}

std::vector<TableInfo> tables_of(const Arguments& arguments) {
  if (arguments.local) {
    const cluster::Config config = arguments.cluster.config();
    return list_tables(open_local_replica(config, config.members[arguments.cluster.member(config)]));
  }
  RulesSession session(arguments);
  return or_broken([&] { return session.service().tables(); });
}

void list(const Arguments& arguments) {
  auto all = nlohmann::ordered_json::array();
  for (const TableInfo& table : tables_of(arguments)) {
    all.push_back({{"name", table.name},
                   {"rules", table.rules},
                   {"revision", table.revision},
                   {"used_bytes", table.used_bytes}});
    if (!arguments.json)
      fmt::print("{:<15} {} rules at revision {}\n", table.name, table.rules, table.revision);
  }
  if (arguments.json) fmt::print("{}\n", nlohmann::ordered_json{{"tables", all}}.dump());
}

const CommandRegistration registration([](CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& tables =
      *app.add_subcommand("tables", "Create, delete or list the rule tables of a running system");
  tables.require_subcommand(1);
  const auto runs = [&](CLI::App& command, void (*run)(const Arguments&)) {
    for (const char* unused : {"--table", "--author"})
      command.remove_option(command.get_option_no_throw(unused));
    return command.callback([arguments, run] { run(*arguments); });
  };
  runs(arguments->add_change(tables, "create", "Add an empty table"), create)
      ->add_option("NAME", arguments->name, "Up to 63 letters, digits, '.', '_' and '-'")
      ->required();
  runs(arguments->add_change(tables, "delete", "Remove a table and all its rules, for good"), erase)
      ->add_option("NAME", arguments->name, "Any table but main")
      ->required();
  CLI::App* const listing =
      runs(arguments->add_query(tables, "list", "Print each table's name, rules and revision"), list);
  listing->add_flag("--json", arguments->json, "Print JSON");
  listing->add_flag("--local", arguments->local, "Read the host's tables as they are, with no root")
      ->excludes("--server");
});

}  // namespace
}  // namespace gracetree::cli
