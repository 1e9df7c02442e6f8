// Reading and writing the cluster file.
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <charconv>
#include <set>
#include <sstream>

#include "cluster/io/files.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {
namespace {

constexpr unsigned kVersion = 1;
constexpr std::uintmax_t kMaxFileBytes = 4 << 20;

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
    const auto* node = find(key);
    if (node == nullptr) return;
    const auto value = node->value_exact<std::int64_t>();
    if (!value || !std::in_range<T>(*value)) {
      fail(key, *node, fmt::format("must be a whole number from 0 to {}", std::numeric_limits<T>::max()));
    }
    out = static_cast<T>(value.value_or(0));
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
      if (!read_.contains(key.str())) fail(key.str(), node, "is not a known key");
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
  keys.read("name", member.name);
  keys.read("address", member.address);
  keys.read("port", member.port);
  member.domain = member.name;
  keys.read("domain", member.domain);
  if (role == Role::kCoordinator) {
    keys.read("etcd_client_port", member.etcd_client_port);
    keys.read("etcd_peer_port", member.etcd_peer_port);
  } else {
    keys.read("near_root", member.near_root);
  }
  keys.refuse_unread();
  return member;
}

Config read_config(const toml::table& table, const fs::path& folder) {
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
  std::string state = "state";
  std::string tls;
  std::string etcd = "etcd";
  keys.read("state_directory", state);
  keys.read("tls_directory", tls);
  keys.read("etcd_program", etcd);
  keys.read("log_limit_bytes", config.log_limit_bytes);
  keys.read("fanout", config.fanout);
  keys.read("root_fanout", config.root_fanout);
  keys.read("batch_period_us", config.batch_period);
  keys.read("max_batch_delay_us", config.max_batch_delay);
  keys.read("submit_period_us", config.submit_period);
  keys.read("max_waves", config.max_waves);
  keys.read("heap_bytes", config.heap_bytes);
  keys.read("retired_limit_bytes", config.retired_limit_bytes);
  keys.read("checkpoint_bytes", config.checkpoint_bytes);
  keys.read("early_checkpoint_bytes", config.early_checkpoint_bytes);
  keys.read("fence_program", config.fence_program);
  keys.read("fence_after_ms", config.fence_after);
  for (auto& member : keys.tables("coordinator"))
    config.members.push_back(read_member(member, Role::kCoordinator));
  for (auto& member : keys.tables("host")) config.members.push_back(read_member(member, Role::kHost));
  keys.refuse_unread();

  const auto program = [&](const fs::path& name) { return name.has_parent_path() ? folder / name : name; };
  config.state_directory = folder / state;
  if (!tls.empty()) config.tls_directory = folder / tls;
  config.etcd_program = program(etcd);
  if (!config.fence_program.empty()) config.fence_program[0] = program(config.fence_program[0]);
  config.validate();
  return config;
}

std::string in_quotes(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

}  // namespace

Config Config::load(const fs::path& file) {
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
    return read_config(toml::parse(text), fs::absolute(file).parent_path());
  } catch (const toml::parse_error& error) {
    throw Error(
        fmt::format("{}: line {}: {}", file.string(), error.source().begin.line, error.description()));
  } catch (const Error& error) {
    throw Error(fmt::format("{}: {}", file.string(), error.what()));
  }
}

void Config::save(const fs::path& file) const {
  validate();
  const auto folder = fs::absolute(file).parent_path();
  const auto portable = [&](const fs::path& path) {
    const auto inside = fs::absolute(path).lexically_normal().lexically_relative(folder.lexically_normal());
    return in_quotes(inside.empty() || *inside.begin() == ".." ? fs::absolute(path) : inside);
  };
  std::vector<std::string> fence;
  std::transform(fence_program.begin(), fence_program.end(), std::back_inserter(fence), in_quotes);

  auto text = fmt::format("version = {}\nid = \"{:016x}\"\n", kVersion, id);
  const auto add = [&](std::string_view key, const auto& value) {
    text += fmt::format("{} = {}\n", key, value);
  };
  add("state_directory", portable(state_directory));
  if (!tls_directory.empty()) add("tls_directory", portable(tls_directory));
  add("etcd_program", in_quotes(etcd_program.has_parent_path() ? fs::absolute(etcd_program) : etcd_program));
  add("log_limit_bytes", log_limit_bytes);
  add("fanout", fanout);
  add("root_fanout", root_fanout);
  add("batch_period_us", batch_period.count());
  add("max_batch_delay_us", max_batch_delay.count());
  add("submit_period_us", submit_period.count());
  add("max_waves", max_waves);
  add("heap_bytes", heap_bytes);
  add("retired_limit_bytes", retired_limit_bytes);
  add("checkpoint_bytes", checkpoint_bytes);
  add("early_checkpoint_bytes", early_checkpoint_bytes);
  add("fence_program", fmt::format("[{}]", fmt::join(fence, ", ")));
  add("fence_after_ms", fence_after.count());
  text += "\n# Members are known by their order. Add hosts at the end, and do not remove or reorder any.\n";
  for (const auto& member : members) {
    text += member.role == Role::kCoordinator ? "\n[[coordinator]]\n" : "\n[[host]]\n";
    add("name", in_quotes(member.name));
    add("address", in_quotes(member.address));
    add("port", member.port);
    if (member.role == Role::kCoordinator) {
      add("etcd_client_port", member.etcd_client_port);
      add("etcd_peer_port", member.etcd_peer_port);
    }
    add("domain", in_quotes(member.domain));
    if (member.near_root) add("near_root", true);
  }
  make_directory(folder);
  replace_file(file, text, 0644);
}

}  // namespace gracetree::cluster
