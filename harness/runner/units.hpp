// Sizes and durations as people write them.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace gracetree::workload {

// "12GB", "512MiB", "1.5 GB".
std::optional<std::uint64_t> parse_size(std::string_view text);
// "150ms", "3s", "2m".
std::optional<std::chrono::nanoseconds> parse_duration(std::string_view text);

std::string format_size(std::uint64_t bytes);
std::string format_microseconds(double microseconds);
std::string format_count(double count);

}  // namespace gracetree::workload
