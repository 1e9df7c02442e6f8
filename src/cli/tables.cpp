// gracetree tables create|delete|list
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "classifier/text/fields.hpp"
#include "cli/command.hpp"
#include "cli/rules_session.hpp"

namespace gracetree::cli {
namespace {

using namespace classifier;

struct Arguments : RulesOptions {
  std::string name;
  bool json = false;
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

void list(const Arguments& arguments) {
  RulesSession session(arguments);
  auto all = nlohmann::ordered_json::array();
  for (const TableInfo& table : or_broken([&] { return session.service().tables(); })) {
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
  runs(arguments->add_query(tables, "list", "Print each table's name, rules and revision"), list)
      ->add_flag("--json", arguments->json, "Print JSON");
});

}  // namespace
}  // namespace gracetree::cli
