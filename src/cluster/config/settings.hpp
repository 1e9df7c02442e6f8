// The settings that the log keeps: as fields of a Config, as the log's numbers, and as text.
#pragma once

#include "cluster/protocol/config.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

protocol::Settings settings_of(const Config& config);
/// Ignores a key that this release does not know.
void assign(Config& config, const protocol::Settings& settings);

std::string to_string(Reclaim reclaim);
std::string spell_setting(std::string_view key, std::uint64_t value);

struct KeyDescription {
  std::string_view name;
  /// "log" for a setting that the log keeps. Otherwise where it stands: "file", "member", "coordinator" or
  /// "host".
  std::string_view place;
  std::string default_value;  ///< As the cluster file would have it.
  std::string range;          ///< Empty if any value of its type will do.
  std::string_view meaning;
};
/// Every key of the cluster file, but for `version` and `id`.
std::vector<KeyDescription> describe_keys();

// These throw Error, saying what is allowed.
Reclaim parse_reclaim(std::string_view text);
void require_setting(std::string_view key);
/// Checks only that the field can hold the value; Config::validate() has the rest.
std::uint64_t parse_setting(std::string_view key, std::string_view text);

}  // namespace gracetree::cluster
