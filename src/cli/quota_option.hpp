// The option --quota of tables and of sets.
#pragma once

#include "cli/command.hpp"
#include "gracetree/classifier/cluster.hpp"

namespace gracetree::cli {

// `none` gives kNoQuota.
inline CLI::Option* add_quota_option(CLI::App& command, std::optional<std::uint64_t>& bytes,
                                     const std::string& help) {
  const auto none_or_size = [](std::string& text) {
    if (text == "none") text = std::to_string(classifier::kNoQuota);
    return text.find('-') != std::string::npos ? "a size cannot be negative" : CLI::AsSizeValue(true)(text);
  };
  return command.add_option("--quota", bytes, help)->transform(CLI::Validator(none_or_size, "SIZE"));
}

}  // namespace gracetree::cli
