#include "cluster/config/host_list.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "cluster/io/lock.hpp"

namespace gracetree::cluster {
namespace {

std::vector<std::string> lines_of(const std::string& text) {
  std::vector<std::string> lines;
  std::istringstream in(text);
  for (std::string line; std::getline(in, line);) lines.push_back(line + '\n');
  return lines;
}

std::string without(Role role, const std::string& text, const Config& config,
                    const std::set<std::string>& names) {
  const std::string kind = role == Role::kHost ? "host" : "coordinator";
  if (std::ranges::count(config.members, role, &Member::role) == 0) return text;
  const toml::table parsed = toml::parse(text);
  const auto ids = config.ids();
  auto lines = lines_of(text);
  auto place = role == Role::kHost ? config.coordinator_count() : 0;
  bool follows_a_gap = false;
  for (const toml::node& node : *parsed[kind].as_array()) {
    const toml::table& host = *node.as_table();
    if (host.is_inline()) throw Error(fmt::format("its {0}s are not written as [[{0}]] tables", kind));
    const std::size_t header = host.source().begin.line - 1;
    if (names.contains(config.members[place].name)) {
      std::size_t end = header;
      for (const auto& [key, value] : host) end = std::max<std::size_t>(end, value.source().end.line);
      for (std::size_t line = lines[header - 1] == "\n" ? header - 1 : header; line < end; ++line)
        lines[line].clear();
      follows_a_gap = true;
    } else if (follows_a_gap && config.members[place].id == 0) {
      lines[header] += fmt::format("id = {}\n", ids[place]);
      follows_a_gap = false;
    }
    ++place;
  }
  return fmt::to_string(fmt::join(lines, ""));
}

void replace_keeping_owner(const fs::path& target, const std::string& text) {
  struct stat before {};
  if (::stat(target.c_str(), &before) != 0) throw_errno("examine", target);
  replace_file(target, text, before.st_mode & ACCESSPERMS);
  // The agent's user must still be able to read a file that root has edited.
  if (::geteuid() == 0 && ::chown(target.c_str(), before.st_uid, before.st_gid) != 0)
    throw_errno("restore the owner of", target);
}

}  // namespace

void edit_hosts(const fs::path& file, std::span<const std::string> dropped, std::span<const Member> added) {
  const auto target = fs::canonical(file);
  const auto lock = wait_for_lock(target.parent_path());
  Config config = Config::load(file);
  std::set<std::string> names(dropped.begin(), dropped.end());
  for (const Member& host : added) names.insert(host.name);

  std::string text = without(Role::kHost, read_file(target), config, names);
  for (const Member& host : added) text += table_of(host);

  const auto ids = config.ids();
  for (MemberIndex place = 0; place < ids.size(); ++place) config.members[place].id = ids[place];
  std::erase_if(config.members, [&](const Member& member) { return names.contains(member.name); });
  config.members.insert(config.members.end(), added.begin(), added.end());
  config.validate();

  replace_keeping_owner(target, text);
}

void edit_coordinators(const fs::path& file, std::span<const std::string> dropped,
                       std::span<const Member> added) {
  const auto target = fs::canonical(file);
  const auto lock = wait_for_lock(target.parent_path());
  Config config = Config::load(file);
  std::set<std::string> names(dropped.begin(), dropped.end());
  for (const Member& coordinator : added) names.insert(coordinator.name);

  std::string text = without(Role::kCoordinator, read_file(target), config, names);
  for (const Member& coordinator : added) text += table_of(coordinator);
  if (!dropped.empty() && config.first_coordinators == 0) {
    config.first_coordinators = config.founder_count();
    text.insert(text.starts_with("\xEF\xBB\xBF") ? 3 : 0,
                fmt::format("first_coordinators = {}\n", config.first_coordinators));
  }

  const auto ids = config.ids();
  for (MemberIndex place = 0; place < ids.size(); ++place) config.members[place].id = ids[place];
  std::erase_if(config.members, [&](const Member& each) {
    return each.role == Role::kCoordinator && names.contains(each.name);
  });
  config.members.insert(config.members.begin() + static_cast<std::ptrdiff_t>(config.coordinator_count()),
                        added.begin(), added.end());
  config.validate();

  replace_keeping_owner(target, text);
}

void edit_address(const fs::path& file, std::string_view name, const std::string& address) {
  const auto target = fs::canonical(file);
  const auto lock = wait_for_lock(target.parent_path());
  Config config = Config::load(file);
  const auto member = std::ranges::find(config.members, name, &Member::name);
  if (member == config.members.end() || member->role != Role::kHost) return;
  const std::string old = std::exchange(member->address, address);
  config.validate();

  const std::string text = read_file(target);
  const toml::table parsed = toml::parse(text);
  const auto place = static_cast<std::size_t>(member - config.members.begin()) - config.coordinator_count();
  const toml::node* value = parsed["host"][place]["address"].node();
  auto lines = lines_of(text);
  std::string& line = lines[value != nullptr ? value->source().begin.line - 1 : 0];
  const std::size_t found = value != nullptr ? line.find(old, value->source().begin.column) : line.npos;
  if (found == line.npos) throw Error("it does not spell out that host's address");
  line.replace(found, old.size(), address);
  replace_keeping_owner(target, fmt::to_string(fmt::join(lines, "")));
}

}  // namespace gracetree::cluster
