#include "cluster/config/settings.hpp"

#include <fmt/format.h>

#include <charconv>

#include "cluster/config/keys.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::string_view kReclaim = "reclaim";

std::uint64_t number_of(const auto& field) {
  if constexpr (requires { field.count(); }) {
    return static_cast<std::uint64_t>(field.count());
  } else {
    return static_cast<std::uint64_t>(field);
  }
}

}  // namespace

protocol::Settings settings_of(const Config& config) {
  protocol::Settings settings;
  for_each_logged_setting(
      config, [&](const Key& key, const auto& field) { settings.emplace(key.name, number_of(field)); });
  return settings;
}

void assign(Config& config, const protocol::Settings& settings) {
  for_each_logged_setting(config, [&]<class Field>(const Key& key, Field& field) {
    const auto found = settings.find(std::string(key.name));
    if (found != settings.end()) field = static_cast<Field>(found->second);
  });
}

std::string to_string(Reclaim reclaim) { return reclaim == Reclaim::kHost ? "host" : "cluster"; }

std::string spell_setting(std::string_view key, std::uint64_t value) {
  return key == kReclaim ? to_string(static_cast<Reclaim>(value)) : fmt::to_string(value);
}

Reclaim parse_reclaim(std::string_view text) {
  for (const Reclaim each : {Reclaim::kCluster, Reclaim::kHost}) {
    if (text == to_string(each)) return each;
  }
  throw Error(R"(reclaim must be "cluster" or "host")");
}

void require_setting(std::string_view key) {
  const Config any;
  if (settings_of(any).contains(std::string(key))) return;
  for_each_setting(any, [&](const Key& known, const auto&) {
    if (known.name == key)
      throw Error(fmt::format("{} stays in each member's cluster file; edit it there", key));
  });
  throw Error(fmt::format("{:?} is not a setting; `gracetree settings get` lists them", key));
}

std::uint64_t parse_setting(std::string_view key, std::string_view text) {
  require_setting(key);
  if (key == kReclaim) return number_of(parse_reclaim(text));
  const std::uint64_t most = key.ends_with("_bytes") ? std::uint64_t{1} << 60 : UINT32_MAX;
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || end != text.data() + text.size() || value > most)
    throw Error(fmt::format("{} must be a whole number from 0 to {}", key, most));
  return value;
}

}  // namespace gracetree::cluster
