// Labels, and the selectors that pick hosts by them. Both are logged as text, so what is valid and whom a
// selector picks must never change.
#pragma once

#include <optional>

#include "gracetree/classifier/rollout.hpp"

namespace gracetree::classifier {

// A key or a value: up to 63 letters, digits, '.', '_' and '-', as for a host's name or site.
bool is_label_word(std::string_view word);
inline bool is_built_in_label(std::string_view key) { return key == "name" || key == "site"; }

// `KEY=VALUE` sets a label, and `KEY-` removes it.
struct LabelChange {
  // Throws InputError.
  static LabelChange parse(std::string_view text);
  std::string text() const { return value ? key + '=' + *value : key + '-'; }

  std::string key;
  std::optional<std::string> value;
};

// What a selector can ask about a host.
struct HostProfile {
  // Empty if the host lacks the label.
  std::string_view value_of(std::string_view key) const;

  std::string name;
  std::string site = {};
  Labels labels = {};
};

// The same on every member, and for good.
std::uint64_t hash_of_host(std::string_view name);

class Selector {
 public:
  // Throws InputError.
  static Selector parse(std::string_view text);

  // In one form for all the ways to write it.
  std::string text() const;
  const Labels& terms() const { return terms_; }
  bool selects(const HostProfile& host) const;
  // Whether it selects every host that the other could.
  bool covers(const Selector& other) const;

 private:
  static constexpr std::uint32_t kWhole = 10'000;

  Labels terms_;
  std::uint32_t share_ = kWhole;  // in hundredths of a percent
};

}  // namespace gracetree::classifier
