// Reading and writing the cluster file.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <charconv>
#include <set>
#include <sstream>

#include "cluster/config/host_list.hpp"
#include "cluster/config/keys.hpp"
#include "cluster/config/relative_paths.hpp"
#include "cluster/config/settings.hpp"
#include "cluster/io/files.hpp"
#include "gracetree/cluster_config.hpp"
#include "host/os/cancellation.hpp"

namespace gracetree::cluster {
namespace {

constexpr unsigned kVersion = 1;
constexpr std::uintmax_t kMaxFileBytes = 4 << 20;

bool is_setting(std::string_view name) {
  bool found = false;
  const Config defaults;
  for_each_setting(defaults,
                   [&](const Key& key, const auto& /*value*/) { found = found || key.name == name; });
  return found;
}

/// Reads one table's keys into variables, leaving those of absent keys alone.
class Keys {
 public:
  explicit Keys(const toml::table& table) : table_(table) {}

  void read(std::string_view key, std::string& out) {
    if (const auto* node = find(key)) out = text(key, *node);
  }

  void read(std::string_view key, bool& out) {
    const auto* node = find(key);
    if (node == nullptr) return;
    if (!node->is_boolean()) fail(key, *node, "must be true or false");
    out = node->as_boolean()->get();
  }

  template <std::unsigned_integral T>
  void read(std::string_view key, T& out) {
    if (const auto* node = find(key)) out = number<T>(key, *node);
  }

  void read(std::string_view key, Reclaim& out) {
    if (const auto* node = find(key)) out = parse_reclaim(text(key, *node));
  }

  void read(std::string_view key, fs::path& out) {
    if (const auto* node = find(key)) out = text(key, *node);
  }

  void read(std::string_view key, std::vector<unsigned>& out) {
    for (const auto& element : array(key)) out.push_back(number<unsigned>(key, element));
  }

  template <typename Rep, typename Period>
  void read(std::string_view key, std::chrono::duration<Rep, Period>& out) {
    auto count = static_cast<std::uint32_t>(out.count());
    read(key, count);
    out = std::chrono::duration<Rep, Period>(count);
  }

  void read(std::string_view key, std::vector<std::string>& out) {
    for (const auto& element : array(key)) out.push_back(text(key, element));
  }

  std::vector<Keys> tables(std::string_view key) {
    std::vector<Keys> out;
    for (const auto& element : array(key)) {
      if (!element.is_table()) fail(key, element, "must be a list of tables");
      out.emplace_back(*element.as_table());
    }
    return out;
  }

  void refuse_unread() const {
    for (const auto& [key, node] : table_) {
      if (read_.contains(key.str())) continue;
      fail(key.str(), node,
           is_setting(key.str()) ? "belongs at the top of the file, above the first [[coordinator]]"
                                 : "is not a known key");
    }
  }

 private:
  [[noreturn]] static void fail(std::string_view key, const toml::node& node, std::string_view problem) {
    throw Error(fmt::format("line {}: {} {}", node.source().begin.line, key, problem));
  }

  static std::string text(std::string_view key, const toml::node& node) {
    if (!node.is_string()) fail(key, node, "must be text in quotes");
    return node.as_string()->get();
  }

  template <std::unsigned_integral T>
  static T number(std::string_view key, const toml::node& node) {
    const auto value = node.value_exact<std::int64_t>();
    if (!value || !std::in_range<T>(*value))
      fail(key, node, fmt::format("must be a whole number from 0 to {}", std::numeric_limits<T>::max()));
    return static_cast<T>(value.value_or(0));
  }

  const toml::node* find(std::string_view key) {
    read_.insert(key);
    return table_.get(key);
  }

  const toml::array& array(std::string_view key) {
    static const toml::array kEmpty;
    const auto* node = find(key);
    if (node != nullptr && !node->is_array()) fail(key, *node, "must be a list");
    return node != nullptr ? *node->as_array() : kEmpty;
  }

  const toml::table& table_;
  std::set<std::string_view> read_;
};

Member read_member(Keys& keys, Role role) {
  Member member{.role = role};
  for_each_member_key(member, [&](const Key& key, auto& value) { keys.read(key.name, value); });
  if (member.domain.empty()) member.domain = member.name;
  keys.refuse_unread();
  return member;
}

Config read_config(const toml::table& table, const fs::path& file, Signposts signposts) {
  Keys keys(table);
  unsigned version = 0;
  keys.read("version", version);
  if (version != kVersion) throw Error(fmt::format("version must be {}", kVersion));

  Config config;
  std::string id;
  keys.read("id", id);
  const auto parsed = std::from_chars(id.data(), id.data() + id.size(), config.id, 16);
  if (parsed.ec != std::errc{} || parsed.ptr != id.data() + id.size()) {
    throw Error("id must be up to 16 hexadecimal digits");
  }
  config.state_directory = "state";
  for_each_setting(config, [&](const Key& key, auto& value) { keys.read(key.name, value); });
  for (auto& member : keys.tables("coordinator"))
    config.members.push_back(read_member(member, Role::kCoordinator));
  for (auto& member : keys.tables("host")) config.members.push_back(read_member(member, Role::kHost));
  keys.refuse_unread();

  resolve_paths(config, file, signposts);
  config.validate();
  config.retired_limit_bytes = std::min(config.retired_limit_bytes, config.heap_bytes / 4);
  return config;
}

std::string spell(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

std::string spell(std::integral auto value) { return fmt::to_string(value); }
std::string spell(Reclaim reclaim) { return spell(to_string(reclaim)); }

template <typename Rep, typename Period>
std::string spell(std::chrono::duration<Rep, Period> time) {
  return spell(time.count());
}

template <typename Element>
std::string spell(const std::vector<Element>& list) {
  std::vector<std::string> spelled;
  spelled.reserve(list.size());
  for (const auto& element : list) spelled.push_back(spell(element));
  return fmt::format("[{}]", fmt::join(spelled, ", "));
}

template <typename Value>
std::string line_of(const Key& key, const Value& value) {
  return key.omit_if_empty && value == Value{} ? "" : fmt::format("{} = {}\n", key.name, spell(value));
}

/// The parser recurses over the parts of a dotted key, and limits only the nesting of values.
void refuse_deep_keys(std::string_view text) {
  constexpr int kMostDots = 8;
  int dots = 0;
  for (std::size_t at = 0; at < text.size();) {
    const char next = text[at];
    if (next == '#') {
      at = text.find('\n', at);
    } else if (next == '"' || next == '\'') {
      const std::string three(3, next);
      const auto quote = text.substr(at, text.substr(at).starts_with(three) ? 3 : 1);
      at += quote.size();
      while (at < text.size() && !text.substr(at).starts_with(quote))
        at += next == '"' && text[at] == '\\' ? 2 : 1;
      // A long string may end with up to two quotes of its own.
      at = quote.size() == 3 ? text.find_first_not_of(next, at) : at + 1;
    } else {
      if (next == '\n' || next == ',' || next == '=') dots = 0;
      if (next == '.' && ++dots > kMostDots) {
        throw Error(fmt::format("line {}: no key has so many parts",
                                1 + std::ranges::count(text.substr(0, at), '\n')));
      }
      ++at;
    }
  }
}

}  // namespace

std::vector<KeyDescription> describe_keys() {
  std::vector<KeyDescription> all;
  std::string_view place;
  const auto add = [&](const Key& key, const auto& value) {
    const auto known = std::ranges::find_if(all, [&](const KeyDescription& each) {
      return each.name == key.name && each.place == (place == "file" ? "log" : "coordinator");
    });
    if (known != all.end()) {
      if (place == "host") known->place = "member";
      return;
    }
    std::string range;
    if (key.most != Key::kUnbounded) {
      range = fmt::format("{} to {}", key.spell(key.least), key.spell(key.most));
    } else if (key.least > 1) {
      range = "at least " + key.spell(key.least);
    }
    all.push_back({key.name, place, spell(value), std::move(range), key.meaning});
  };
  const Config config{.state_directory = "state"};
  const Member coordinator{.role = Role::kCoordinator};
  const Member host;
  place = "log";
  for_each_logged_setting(config, add);
  place = "file";
  for_each_setting(config, add);
  place = "coordinator";
  for_each_member_key(coordinator, add);
  place = "host";
  for_each_member_key(host, add);
  return all;
}

Config Config::load(const fs::path& file) { return load_config(file, Signposts::kOnlyFollow); }

Config load_config(const fs::path& file, Signposts signposts) {
  const host::CancellationHeld held;
  if (!fs::exists(file)) {
    throw Error(fmt::format("there is no cluster file at {}; `gracetree up` or `gracetree init` makes one",
                            file.string()));
  }
  try {
    if (!fs::is_regular_file(file) || fs::file_size(file) > kMaxFileBytes) {
      throw Error("a cluster file is a TOML file of at most 4 MiB");
    }
    const auto text = read_file(file);
    if (text.find('\0') != std::string::npos) throw Error("this is not UTF-8 text; was it saved as UTF-16?");
    refuse_deep_keys(text);
    return read_config(toml::parse(text), file, signposts);
  } catch (const toml::parse_error& error) {
    throw Error(
        fmt::format("{}: line {}: {}", file.string(), error.source().begin.line, error.description()));
  } catch (const Error& error) {
    throw Error(fmt::format("{}: {}", file.string(), error.what()));
  }
}

std::string table_of(const Member& member) {
  std::string text = member.role == Role::kCoordinator ? "\n[[coordinator]]\n" : "\n[[host]]\n";
  for_each_member_key(member, [&](const Key& key, const auto& value) { text += line_of(key, value); });
  return text;
}

void Config::save(const fs::path& file) const {
  validate();
  const auto folder = fs::absolute(file).parent_path();
  const auto portable = [&](const fs::path& path) {
    const auto inside = fs::absolute(path).lexically_normal().lexically_relative(folder.lexically_normal());
    return inside.empty() || *inside.begin() == ".." ? fs::absolute(path) : inside;
  };
  Config saved = *this;
  saved.state_directory = portable(state_directory);
  if (!tls_directory.empty()) saved.tls_directory = portable(tls_directory);
  if (etcd_program.has_parent_path()) saved.etcd_program = fs::absolute(etcd_program);

  auto text = fmt::format("version = {}\nid = \"{:016x}\"\n", kVersion, id);
  for_each_setting(saved, [&](const Key& key, const auto& value) { text += line_of(key, value); });
  text +=
      "\n# A host with no id is known by its place. Change the list with `gracetree host add` and "
      "`remove`.\n";
  for (const auto& member : members) text += table_of(member);
  make_directory(folder);
  replace_file(file, text, 0644);
}

}  // namespace gracetree::cluster
