// gracetree backup create|verify, and gracetree restore
#include "gracetree/classifier/backup.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "classifier/cluster/client/layout_client.hpp"
#include "classifier/text/times.hpp"
#include "cli/rules_session.hpp"
#include "cli/stop_signals.hpp"

namespace gracetree::cli {
namespace {

using namespace classifier;

struct Arguments : RulesOptions {
  std::string folder;
  std::optional<std::string> at_time;
  bool follow = false;
  bool json = false;
};

std::string describe(const BackupEnd& end) {
  return fmt::format("every change through position {}, and all that were accepted before {}",
                     static_cast<std::uint64_t>(end.position), format_time(end.time));
}

nlohmann::ordered_json to_json(const BackupEnd& end) {
  return {{"position", static_cast<std::uint64_t>(end.position)}, {"time", format_time(end.time)}};
}

void print(const Arguments& arguments, std::string_view lead, const BackupContents& contents) {
  auto json = to_json(contents.end);
  std::string text = fmt::format("{} {}\n", lead, describe(contents.end));
  for (const TableInfo& table : contents.tables) {
    json["tables"].push_back({{"name", table.name}, {"revision", table.revision}, {"rules", table.rules}});
    text += fmt::format("table {}: {} rules at revision {}\n", table.name, table.rules, table.revision);
  }
  for (const SetInfo& set : contents.sets) {
    json["sets"].push_back({{"name", set.name}, {"revision", set.revision}, {"prefixes", set.prefixes()}});
    text += fmt::format("set {}: {} prefixes at revision {}\n", set.name, set.prefixes(), set.revision);
  }
  write_output(arguments.json ? json.dump() + '\n' : text);
}

void print_end(const Arguments& arguments, const BackupEnd& end) {
  write_output(arguments.json ? to_json(end).dump() + '\n'
                              : fmt::format("the backup has {}\n", describe(end)));
}

void create(const Arguments& arguments) {
  using namespace std::chrono_literals;
  if (!arguments.servers.addresses.empty()) {
    const auto client = remote_api().connect(arguments.servers, arguments.timeout(), {});
    return print_end(arguments, or_broken([&] { return client->back_up(arguments.folder); }));
  }
  const cluster::Config config = arguments.cluster.config();
  BackupOptions options{.timeout = arguments.timeout(), .follow = arguments.follow};
  std::stop_source stop;
  options.stop = stop.get_token();
  // Until the first save, a signal simply ends the command.
  std::atomic<bool> follows = false;
  std::jthread listener;
  if (arguments.follow) {
    listener = std::jthread([&, signals = StopSignals()](const std::stop_token& finished) {
      int signal = 0;
      while (signal == 0 && !finished.stop_requested()) signal = signals.wait_for(100ms);
      if (signal != 0 && !follows) {
        signals.unblock();
        std::raise(signal);
      }
      stop.request_stop();
    });
  }
  options.saved = [&](const BackupEnd& end) {
    if (!follows.exchange(true) || arguments.json) print_end(arguments, end);
  };
  options.stalled = [](const std::string& why) {
    fmt::print(stderr, "gracetree: the backup is falling behind: {}\n", why);
  };
  options.skipped = [](LogTime after, LogTime before) {
    fmt::print(stderr,
               "gracetree: no coordinator still has the log after {}, so the backup has taken a fresh copy; "
               "no moment between then and {} can be restored\n",
               format_time(after), format_time(before));
  };
  const cluster::MemberIndex member = arguments.cluster.member(config);
  print_end(arguments, or_broken([&] { return create_backup(config, member, arguments.folder, options); }));
}

void verify(const Arguments& arguments) {
  print(arguments, "the backup is whole, and has", verify_backup(arguments.folder));
}

void restore(const Arguments& arguments) {
  RestoreOptions options{.timeout = arguments.timeout()};
  if (arguments.at_time) options.at_time = parse_past_time(*arguments.at_time);
  const cluster::Config config = arguments.cluster.config();
  const cluster::MemberIndex host = choose_host(arguments, config);
  print(arguments, "restored",
        or_broken([&] { return restore_backup(config, host, arguments.folder, options); }));
  fmt::print(stderr, "{}", warn_of_stranded_tables(config));
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add = [&](CLI::App& parent, const char* name, const char* help, void (*run)(const Arguments&)) {
    CLI::App* command = parent.add_subcommand(name, help)->callback([arguments, run] { run(*arguments); });
    command->add_option("DIR", arguments->folder, "The backup's folder")
        ->required()
        ->check([](const std::string& folder) { return folder.empty() ? "it is empty" : ""; });
    command->add_flag("--json", arguments->json, "Print JSON");
    return command;
  };
  const auto with_cluster = [&](CLI::App* command) {
    arguments->cluster.add_to(*command);
    command
        ->add_option("--timeout", arguments->timeout_seconds,
                     "Seconds that the cluster may go without answering")
        ->check(CLI::Range(0.001, 1e6))
        ->capture_default_str();
    return command;
  };
  CLI::App& backup = *app.add_subcommand("backup", "Copy a whole cluster's data")->require_subcommand(1);
  CLI::App& creating = *with_cluster(
      add(backup, "create", "Copy every table and the settings of the running cluster", create));
  add_servers(creating, arguments->servers);
  creating.add_flag("--follow", arguments->follow, "Go on adding each change, until the command is stopped")
      ->excludes("--server");
  add(backup, "verify", "Check that a backup is whole, and say what it has", verify);
  with_cluster(add(app, "restore", "Fill a new, running cluster from a backup", restore))
      ->add_option("--at-time", arguments->at_time,
                   "Restore the state of this time, such as 2027-01-10T06:00:00Z");
});

}  // namespace
}  // namespace gracetree::cli
