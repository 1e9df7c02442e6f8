#include "harness/runner/table_reader.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "harness/runner/units.hpp"

namespace gracetree::workload {

TableReader::TableReader(const toml::table& table, std::string file, std::string prefix)
    : table_(&table), file_(std::move(file)), prefix_(std::move(prefix)) {}

void TableReader::fail(std::string_view key, std::string_view cause) const {
  const toml::node* node = table_->get(key);
  const auto line = (node != nullptr ? node->source() : table_->source()).begin.line;
  std::string shown(key);
  std::ranges::replace_if(
      shown, [](unsigned char c) { return std::iscntrl(c) != 0; }, '?');
  throw BadWorkload(fmt::format("{}:{}: {}{}: {}", file_, line, prefix_, shown, cause));
}

const toml::node* TableReader::find(std::string_view key) {
  known_.emplace(key);
  return table_->get(key);
}

bool TableReader::is_word(std::string_view key, std::string_view word) {
  const toml::node* node = find(key);
  return node != nullptr && node->value<std::string_view>() == word;
}

bool TableReader::read(std::string_view key, std::string& value) {
  const toml::node* node = find(key);
  if (node == nullptr) return false;
  if (!node->is_string()) fail(key, "must be text in quotes");
  value = node->as_string()->get();
  return true;
}

bool TableReader::read(std::string_view key, bool& value) {
  const toml::node* node = find(key);
  if (node == nullptr) return false;
  if (!node->is_boolean()) fail(key, "must be true or false");
  value = node->as_boolean()->get();
  return true;
}

bool TableReader::read(std::string_view key, double& value, double least, double most) {
  const toml::node* node = find(key);
  if (node == nullptr) return false;
  const auto number = node->value<double>();
  if (!number || !(*number >= least && *number <= most)) {
    fail(key, fmt::format("must be a number from {} to {}", least, most));
  }
  value = *number;
  return true;
}

bool TableReader::read(std::string_view key, Duration& value, Duration least) {
  constexpr std::chrono::hours kLongest{24 * 30};
  const toml::node* node = find(key);
  if (node == nullptr) return false;
  const auto duration = parse_duration(node->value_or(std::string_view()));
  if (!duration) fail(key, R"(must be a duration such as "150ms" or "3s")");
  if (*duration < least || *duration > kLongest) {
    fail(key, fmt::format("must be from {} to 30 days", format_microseconds(seconds(least) * 1e6)));
  }
  value = *duration;
  return true;
}

std::uint64_t TableReader::to_count(std::string_view key, const toml::node& node, std::uint64_t least,
                                    std::uint64_t most) const {
  const auto number = node.is_number() ? node.value<std::uint64_t>() : std::nullopt;
  if (!number || *number < least || *number > most) {
    fail(key, fmt::format("must be a whole number from {} to {}", least, most));
  }
  return *number;
}

std::uint64_t TableReader::to_size(std::string_view key, const toml::node& node, std::uint64_t least,
                                   std::uint64_t most) const {
  const auto size =
      node.is_number() ? node.value<std::uint64_t>() : parse_size(node.value_or(std::string_view()));
  if (!size) fail(key, R"(must be a number of bytes or a size such as "12GB" or "512MiB")");
  if (*size < least || *size > most) fail(key, fmt::format("must be from {} to {} bytes", least, most));
  return *size;
}

bool TableReader::read_size(std::string_view key, std::uint64_t& value, std::uint64_t least,
                            std::uint64_t most) {
  const toml::node* node = find(key);
  if (node != nullptr) value = to_size(key, *node, least, most);
  return node != nullptr;
}

std::size_t TableReader::to_choice(std::string_view key, const toml::node& node,
                                   std::span<const std::string_view> names) const {
  const auto found = std::ranges::find(names, node.value_or(std::string_view()));
  if (found == names.end()) fail(key, fmt::format("must be one of: {}", fmt::join(names, ", ")));
  return static_cast<std::size_t>(found - names.begin());
}

std::optional<TableReader> TableReader::table(std::string_view key) {
  const toml::node* node = find(key);
  if (node == nullptr) return std::nullopt;
  if (!node->is_table()) fail(key, "must be a table");
  return TableReader(*node->as_table(), file_, fmt::format("{}{}.", prefix_, key));
}

std::vector<TableReader> TableReader::tables(std::string_view key) {
  std::vector<TableReader> all;
  const toml::node* node = find(key);
  if (node == nullptr) return all;
  if (!node->is_array_of_tables()) fail(key, fmt::format("must be written [[{}]]", key));
  for (const toml::node& element : *node->as_array()) {
    all.emplace_back(*element.as_table(), file_, fmt::format("{}{}.", prefix_, key));
  }
  return all;
}

void TableReader::finish() const {
  for (const auto& [key, node] : *table_) {
    if (!known_.contains(key.str())) {
      fail(key.str(), fmt::format("unknown key; the keys here are: {}", fmt::join(known_, ", ")));
    }
  }
}

}  // namespace gracetree::workload
