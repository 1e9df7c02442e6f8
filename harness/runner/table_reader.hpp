// Typed, range-checked access to one TOML table, with messages that name the file, line and key.
#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "harness/runner/workload.hpp"

namespace gracetree::workload {

// Each `read` leaves `value` as it is and returns false when the key is absent, and throws BadWorkload when
// it is present and wrong.
class TableReader {
 public:
  TableReader(const toml::table& table, std::string file, std::string prefix);

  bool read(std::string_view key, std::string& value);
  bool read(std::string_view key, bool& value);
  bool read(std::string_view key, double& value, double least, double most);
  bool read(std::string_view key, Duration& value, Duration least);
  template <std::unsigned_integral T>
  bool read(std::string_view key, T& value, std::uint64_t least, std::uint64_t most) {
    const toml::node* node = find(key);
    if (node != nullptr) value = static_cast<T>(to_count(key, *node, least, most));
    return node != nullptr;
  }
  bool read_size(std::string_view key, std::uint64_t& value, std::uint64_t least, std::uint64_t most);
  // `names` lists the enumerators in order.
  template <class Enum>
  bool read_choice(std::string_view key, Enum& value, std::span<const std::string_view> names) {
    const toml::node* node = find(key);
    if (node != nullptr) value = static_cast<Enum>(to_choice(key, *node, names));
    return node != nullptr;
  }

  const toml::node* find(std::string_view key);
  bool is_word(std::string_view key, std::string_view word);
  std::uint64_t to_size(std::string_view key, const toml::node& node, std::uint64_t least,
                        std::uint64_t most) const;
  std::optional<TableReader> table(std::string_view key);
  std::vector<TableReader> tables(std::string_view key);

  // Refuses the first key that nothing asked for.
  void finish() const;
  [[noreturn]] void fail(std::string_view key, std::string_view cause) const;

 private:
  std::uint64_t to_count(std::string_view key, const toml::node& node, std::uint64_t least,
                         std::uint64_t most) const;
  std::size_t to_choice(std::string_view key, const toml::node& node,
                        std::span<const std::string_view> names) const;

  const toml::table* table_;
  std::string file_;
  std::string prefix_;
  std::set<std::string, std::less<>> known_;
};

}  // namespace gracetree::workload
