// `gracetree segments`: lists, exports, imports and removes domains' segments, and vouches for one in doubt.
#include <sys/stat.h>
#include <unistd.h>

#include <iostream>
#include <memory>

#include "cli/command.hpp"
#include "cli/domain_removal.hpp"
#include "cluster/agent/fencing/evidence.hpp"
#include "cluster/agent/identity/ownership.hpp"
#include "gracetree/domain.hpp"
#include "observe/json.hpp"
#include "observe/text.hpp"

namespace gracetree::cli {
namespace {

struct SegmentsArguments {
  std::filesystem::path directory = kDefaultDirectory;
  std::vector<std::string> remove;
  std::optional<std::pair<std::string, std::string>> exported;  // a name and a file
  std::optional<std::pair<std::string, std::string>> imported;  // a file and a name
  std::optional<std::string> vouch;
  std::string origin;
  bool remove_abandoned = false;
  bool group_access = false;
  bool json = false;
};

struct MembersDomain {
  std::filesystem::path folder;
  DomainId id;
};

// Nothing for a domain that cannot be read, or whose folder is not this user's.
std::optional<MembersDomain> find_member(const std::string& name,
                                         const std::filesystem::path& directory) try {
  const auto domain = Domain::open(name, {.directory = directory, .create = false, .housekeeping = false});
  const auto folder = cluster::folder_of(domain);
  struct stat status {};
  if (!folder || ::stat(folder->c_str(), &status) != 0 || status.st_uid != ::geteuid()) return std::nullopt;
  return MembersDomain{*folder, domain.id()};
} catch (const Error&) {
  return std::nullopt;
}

// Spares the member's next agent a proof that it may be unable to make.
void note_removal(const MembersDomain& member) try {
  cluster::note_destroyed(member.folder, member.id);
} catch (const cluster::Error& error) {
  std::cout << error.what() << "; the next agent must prove by itself that its domain is gone\n";
}

bool remove_if_abandoned(const SegmentInfo& segment, const std::filesystem::path& directory) {
  const auto member = segment.in_use ? std::nullopt : find_member(segment.name, directory);
  if (!Domain::remove_if_abandoned(segment.name, directory)) return false;
  std::cout << "removed " << segment.name << " (" << observe::size_text(segment.resident_bytes) << ")\n";
  if (member) note_removal(*member);
  return true;
}

// False if it is in use.
bool remove_named(const std::string& name, const std::filesystem::path& directory) {
  const auto all = Domain::list(directory);
  const auto segment = std::ranges::find(all, name, &SegmentInfo::name);
  if (segment == all.end()) throw Error("there is no domain " + name + " in " + directory.string());
  return !segment->in_use && remove_if_abandoned(*segment, directory);
}

void segments(const SegmentsArguments& arguments) {
  const Options options{.group_access = arguments.group_access, .directory = arguments.directory};
  const bool original = arguments.origin == "original";
  if (arguments.imported && !original) {
    const auto& [file, name] = *arguments.imported;
    (arguments.origin.empty() ? Domain::import_from : Domain::import_copy)(file, name, options);
    std::cout << "imported " << name << ", with a new id\n";
    return;
  }
  if (arguments.vouch) {
    Domain::vouch(*arguments.vouch, original ? Origin::original : Origin::copy, options);
    std::cout << *arguments.vouch << " now opens, with "
              << (original ? "the id that it had\n" : "a new id\n");
    return;
  }
  if (!arguments.origin.empty()) throw CLI::ValidationError("--as needs --vouch, or is `copy` with --import");
  if (arguments.exported) {
    const auto& [name, file] = *arguments.exported;
    Domain::export_to(name, file, options);
    std::cout << "exported " << name << '\n';
    return;
  }
  if (arguments.group_access)
    throw CLI::ValidationError("--group-access needs --export, --import or --vouch");
  const auto all = Domain::list(arguments.directory);
  if (arguments.remove_abandoned) {
    for (const auto& segment : all) remove_if_abandoned(segment, arguments.directory);
  } else if (!arguments.remove.empty()) {
    const auto try_remove = [&](const std::string& name) { return remove_named(name, arguments.directory); };
    for (const auto& name : arguments.remove) {
      if (!remove_once_closed(std::vector{name}, try_remove).empty())
        throw Error("domain " + name + " is in use; stop its processes first");
    }
  } else {
    std::cout << (arguments.json ? observe::json_text(all) + '\n' : observe::readable_text(all));
  }
}

const CommandRegistration registration([](CLI::App& app) {
  auto arguments = std::make_shared<SegmentsArguments>();
  auto* command = app.add_subcommand("segments", "List, export, import or remove shared-memory segments");
  command->add_option("--directory", arguments->directory, "Where the segments are")
      ->check(CLI::ExistingDirectory)
      ->capture_default_str();
  auto* json = command->add_flag("--json", arguments->json, "List them as JSON");
  auto* named =
      command->add_option("--remove", arguments->remove, "Remove these abandoned domains, with their data")
          ->excludes(json);
  auto* abandoned = command
                        ->add_flag("--remove-abandoned", arguments->remove_abandoned,
                                   "Remove every domain that no process has open")
                        ->excludes(json, named);
  auto* exported = command
                       ->add_option("--export", arguments->exported,
                                    "Write a checksummed backup of a domain that no process has open")
                       ->type_name("NAME FILE")
                       ->excludes(json, named, abandoned);
  auto* imported = command->add_option("--import", arguments->imported, "Make a new domain of a backup")
                       ->type_name("FILE NAME")
                       ->excludes(json, named, abandoned, exported);
  auto* origin =
      command
          ->add_option("--as", arguments->origin,
                       "Your word: the file was never restored, or nothing changed it while it was copied")
          ->check(CLI::IsMember({"original", "copy"}));
  command
      ->add_option("--vouch", arguments->vouch, "Let this domain open, though it is refused as perhaps torn")
      ->excludes(json, named, abandoned, exported, imported)
      ->needs(origin);
  command->add_flag("--group-access", arguments->group_access, "The segment is shared with its group");
  command->callback([arguments] { segments(*arguments); });
});

}  // namespace
}  // namespace gracetree::cli
