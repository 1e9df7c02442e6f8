// gracetree sets create|set|delete|list|show|add|remove|sync|history
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "classifier/cluster/client/listing.hpp"
#include "classifier/cluster/client/room_words.hpp"
#include "classifier/sets/feed.hpp"
#include "classifier/text/fields.hpp"
#include "classifier/text/times.hpp"
#include "cli/quota_option.hpp"
#include "cli/rules_session.hpp"

namespace gracetree::cli {
namespace {

using namespace classifier;
using Json = nlohmann::ordered_json;
using Kind = service::SetChange::Kind;

struct Arguments : RulesOptions {
  std::string name;
  std::vector<std::string> entries;
  std::string file;
  std::optional<std::uint64_t> quota, if_revision, at_revision;
  std::optional<std::string> time;
  bool allow_empty = false;
  bool json = false;
  bool local = false;
};

// `verb` and `done` come before the set's name.
void make(const Arguments& arguments, service::SetChange change, std::string_view verb,
          std::string_view done) {
  change.name = arguments.name;
  const bool syncs = change.kind == Kind::kSync;
  using Revision = RulesSession::Revision;
  const Revision revision = change.kind == Kind::kDelete ? Revision::kLeftOut : Revision::kPrinted;
  RulesSession session(arguments);
  const SyncReceipt receipt = or_broken([&] { return session.service().sets().change(std::move(change)); });
  std::string outcome = fmt::format("{} {}", done, arguments.name);
  if (syncs && receipt.added + receipt.removed == 0)
    outcome = fmt::format("set {} is unchanged", arguments.name);
  if (receipt.added + receipt.removed != 0)
    outcome += fmt::format(", adding {} and removing {}", receipt.added, receipt.removed);
  session.finish(receipt, fmt::format("{} {}", verb, classifier::quoted(arguments.name)), outcome, revision);
}

void create(const Arguments& arguments) {
  make(arguments, {.kind = Kind::kCreate, .quota_bytes = arguments.quota.value_or(kNoQuota)}, "create set",
       "created set");
}

void set_quota(const Arguments& arguments) {
  make(arguments, {.kind = Kind::kSetQuota, .quota_bytes = arguments.quota.value_or(kNoQuota)},
       "set the quota of set", "set the quota of set");
}

void erase(const Arguments& arguments) {
  make(arguments, {.kind = Kind::kDelete}, "delete set", "deleted set");
}

SetEdit edit_of(const Arguments& arguments, Prefixes SetEdit::*list) {
  SetEdit edit{.if_revision = arguments.if_revision, .emergency = arguments.emergency};
  for (const std::string& entry : arguments.entries) parse_set_entry(entry, edit.*list);
  return edit;
}

void add(const Arguments& arguments) {
  make(arguments, {.edit = edit_of(arguments, &SetEdit::add)}, "add to set", "added to set");
}

void remove(const Arguments& arguments) {
  make(arguments, {.edit = edit_of(arguments, &SetEdit::remove)}, "remove from set", "removed from set");
}

void sync(const Arguments& arguments) {
  service::SetChange change{
      .kind = Kind::kSync, .edit = {read_feed(arguments.file)}, .sync = {arguments.allow_empty}};
  if (change.edit.add.empty() && !arguments.allow_empty)
    throw InputError(
        fmt::format("{}: the file has no address; to empty the set, add --allow-empty", arguments.file));
  make(arguments, std::move(change), "sync set", "synced set");
}

Domain local_domain(const Arguments& arguments) {
  const cluster::Config config = arguments.cluster.config();
  return open_local_replica(config, config.members[arguments.cluster.member(config)]);
}

Json json_of(const SetInfo& set) {
  return {{"name", set.name},
          {"prefixes", set.prefixes()},
          {"ipv4_prefixes", set.ipv4_prefixes},
          {"ipv6_prefixes", set.ipv6_prefixes},
          {"revision", set.revision},
          {"used_bytes", set.used_bytes},
          {"size_bytes", set.size_bytes()},
          {"quota_bytes", set.quota_bytes ? Json(*set.quota_bytes) : Json()}};
}

Json json_of(const Prefixes& prefixes) {
  Json texts = Json::array();
  for (const IpPrefix& prefix : prefixes) texts.push_back(format_prefix(prefix));
  return texts;
}

void list(const Arguments& arguments) {
  const std::vector<SetInfo> sets =
      arguments.local ? list_sets(local_domain(arguments))
                      : or_broken([&] { return RulesSession(arguments).service().sets().list(); });
  Json all = Json::array();
  std::string text;
  for (const SetInfo& set : sets) {
    all.push_back(json_of(set));
    text += fmt::format("{:<15} {} prefixes at revision {}", set.name, set.prefixes(), set.revision);
    if (set.quota_bytes)
      text +=
          fmt::format(", {} of a quota of {}", format_size(set.size_bytes()), format_size(*set.quota_bytes));
    text += '\n';
  }
  write_output(arguments.json ? Json{{"sets", all}}.dump() + '\n' : text);
}

SetListing listing_of(const Arguments& arguments) {
  if (arguments.local) {
    if (auto listing = read_set(local_domain(arguments), arguments.name)) return *std::move(listing);
    throw NoSet(arguments.name);
  }
  Moment moment{.revision = arguments.at_revision};
  if (arguments.time) moment.time = parse_past_time(*arguments.time);
  return or_broken([&] { return RulesSession(arguments).service().sets().read(arguments.name, moment); });
}

void show(const Arguments& arguments) {
  const SetListing listing = listing_of(arguments);
  if (arguments.json) {
    Json json = json_of(listing.set);
    json["entries"] = json_of(listing.prefixes);
    return write_output(json.dump() + '\n');
  }
  write_output(fmt::format("{}\n", kSetBegins));
  service::write_prefixes(listing.prefixes, write_output);
  write_output(fmt::format("{}\n", kSetEnds));
}

void history(const Arguments& arguments) {
  constexpr std::array<std::string_view, 4> kKinds = {"edit", "creation", "quota", "deletion"};
  constexpr std::size_t kBytesAtOnce = 64 << 10;
  const auto since = arguments.time ? std::optional(parse_past_time(*arguments.time)) : std::nullopt;
  std::string text;
  const auto print = [&](const PastSetChange& change) {
    const std::string_view kind = kKinds.at(static_cast<std::size_t>(change.kind));
    if (arguments.json) {
      text += Json{{"revision", change.revision},
                   {"time", format_time(change.time)},
                   {"author", change.author},
                   {"kind", kind},
                   {"removed", json_of(change.removed)},
                   {"added", json_of(change.added)}}
                  .dump() +
              '\n';
    } else {
      text += fmt::format("# revision {}: {} by {} at {}\n", change.revision, kind, change.author,
                          format_time(change.time));
      for (const IpPrefix& prefix : change.removed) text.append("- ").append(format_prefix(prefix)) += '\n';
      for (const IpPrefix& prefix : change.added) text.append("+ ").append(format_prefix(prefix)) += '\n';
    }
    if (text.size() >= kBytesAtOnce) write_output(std::exchange(text, {}));
    return true;
  };
  or_broken([&] { RulesSession(arguments).service().sets().history(arguments.name, since, print); });
  write_output(text);
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& sets = *app.add_subcommand("sets", "Change or list the address sets that rules name as @NAME");
  sets.require_subcommand(1);
  const auto runs = [&](CLI::App& command, void (*run)(const Arguments&)) -> CLI::App& {
    for (const char* unused : {"--table", "--if-unchanged-since"})
      command.remove_option(command.get_option_no_throw(unused));
    if (run != list) command.add_option("NAME", arguments->name, "The set")->required();
    return *command.callback([arguments, run] { run(*arguments); });
  };
  const std::string quota_help = fmt::format(
      "The most that the set may hold, such as 100MB, or none. An IPv4 prefix counts as {} bytes, and an "
      "IPv6 prefix as {}",
      kSizeOfIpv4Prefix, kSizeOfIpv6Prefix);
  add_quota_option(runs(arguments->add_change(sets, "create", "Add an empty set"), create), arguments->quota,
                   quota_help);
  add_quota_option(runs(arguments->add_change(sets, "set", "Change a set's quota"), set_quota),
                   arguments->quota, quota_help)
      ->required();
  runs(arguments->add_change(sets, "delete", "Remove a set that no rule names"), erase);
  for (CLI::App* command :
       {&runs(arguments->add_edit(sets, "add", "Add entries to a set, as one change"), add),
        &runs(arguments->add_edit(sets, "remove", "Remove entries that a set has, as one change"), remove)}) {
    command->add_option("ENTRY", arguments->entries, "An address, a prefix or a range A-B")->required();
    command->add_option("--if-revision", arguments->if_revision,
                        "Refuse the change unless the set is at this revision");
  }
  CLI::App& syncing =
      runs(arguments->add_change(sets, "sync", "Make a set equal to a file, as one change"), sync);
  syncing
      .add_option("FILE", arguments->file,
                  "An address, a prefix or a range on each line; - is standard input")
      ->required();
  syncing.add_flag("--allow-empty", arguments->allow_empty, "Empty the set if the file has no address");
  CLI::App& listing =
      runs(arguments->add_query(sets, "list", "Print each set's name, prefixes and revision"), list);
  CLI::App& showing =
      runs(arguments->add_query(sets, "show", "Print a set's prefixes, as a file that sync reads"), show);
  for (CLI::App* command : {&listing, &showing}) {
    command->add_flag("--json", arguments->json, "Print JSON");
    command->add_flag("--local", arguments->local, "Read the host's sets as they are, with no root")
        ->excludes("--server");
  }
  showing.add_option("--at-revision", arguments->at_revision, "Print the set as it was at this revision")
      ->excludes("--local");
  showing.add_option("--at-time", arguments->time, kPastTimeHelp)->excludes("--local", "--at-revision");
  CLI::App& past = runs(
      arguments->add_query(sets, "history", "Print a set's earlier changes, with their authors"), history);
  past.add_option("--since", arguments->time, kPastTimeHelp);
  past.add_flag("--json", arguments->json, "Print a line of JSON for each change");
});

}  // namespace
}  // namespace gracetree::cli
